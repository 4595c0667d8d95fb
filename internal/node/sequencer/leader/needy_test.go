package leader

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/node/sequencer/job"
)

// Looking for every cancel's order once halved the rate of a leader that was short of cores.
func TestOrdersAreLookedForOnlyWhereThatCanLetACancelIn(t *testing.T) {
	s := &session{sequences: newSequences(1)}
	for key := range uint64(4) {
		*s.sequences.state(key) = keyState{next: 1, last: lookedUp}
	}
	turn := []sketched{
		{&job.Job{Txs: []job.Tx{{Key: 0, Sequence: 1}, {Key: 1, Sequence: 1}}}, []sketch{{cancels: true}, {}}},
		{&job.Job{Txs: []job.Tx{{Key: 1, Sequence: 2, Spare: true}, {Key: 2, Sequence: 2, Spare: true}, {Key: 3, Sequence: 0, Spare: true}}},
			[]sketch{{cancels: true}, {cancels: true}, {cancels: true}}},
	}
	sought := func() (keys []uint64) {
		for _, cancels := range s.needyCancels(turn) {
			for _, c := range cancels {
				keys = append(keys, c.tx.Key)
			}
		}
		return keys
	}
	require.Equal(t, []uint64{1}, sought(), "key 0 needs no room, key 2 has a gap, and key 3 has used its number")
	s.refusal = job.Overloaded
	require.Equal(t, []uint64{0, 1}, sought())
}
