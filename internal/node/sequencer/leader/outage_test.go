package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/node/sequencer/job"
)

func TestAHoldLastsUntilCancelsHaveHadTheirChance(t *testing.T) { // SQ108
	type step struct {
		second               int
		height, added, ahead uint64
		unreached, holds     bool
	}
	for name, steps := range map[string][]step{
		"a short gap": {{second: 10, height: 5}},
		"a halt, of which the leader was open for the most": {{second: 2, height: 1}, {second: 11, height: 1}, {second: 16, height: 2, holds: true}},
		"missed blocks come before the ledger makes any": {
			{second: 30, height: 1, holds: true}, {second: 30, height: 3, holds: true},
			{second: 38, height: 6, holds: true}, {second: 42, height: 7, holds: true}, {second: 44, height: 8},
		},
		"the inbox takes longer than the grace": {
			{second: 30, height: 15, added: 900, ahead: 128, holds: true}, {second: 40, height: 20, added: 950, ahead: 768, holds: true},
			{second: 42, height: 21, added: 1000, ahead: 896, holds: true}, {second: 44, height: 22, added: 1050, ahead: 950},
		},
		"the leader was open, and out of reach": {
			{second: 6, height: 3, unreached: true}, {second: 12, height: 6, unreached: true, holds: true},
			{second: 22, height: 11, holds: true}, {second: 30, height: 15, holds: true}, {second: 32, height: 16},
		},
	} {
		start := time.Now()
		o := outage{patience: 10 * time.Second, grace: 10 * time.Second, blockTime: 2 * time.Second, lastOpen: start}
		var last moment
		for _, s := range steps {
			m := moment{now: start.Add(time.Duration(s.second) * time.Second), reached: !s.unreached, quoted: true, height: s.height, added: s.added, ahead: s.ahead}
			if m.seen = last.seen; m.height > last.height {
				m.seen = m.now
			}
			last = m
			require.Equal(t, s.holds, o.holds(m), "%s: %+v", name, s)
		}
	}
}

func TestAKeyThatStartsAgainAfterAGapGetsItsWait(t *testing.T) { // SQ110
	var p parking
	now, early := time.Now(), &job.Tx{Key: 1, Sequence: 1}
	p.miss(slot{1, 0}, now)
	p.miss(slot{1, 0}, now.Add(abandonedAfter/2))
	require.False(t, p.mayCome(early, 0, now.Add(abandonedAfter)), "it has gone on without the number")
	require.True(t, p.mayCome(early, 0, now.Add(2*abandonedAfter)))
}
