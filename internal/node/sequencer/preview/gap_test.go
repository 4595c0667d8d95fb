package preview

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
	"github.com/tidewell/quayside/internal/node/sequencer/posted"
)

// A follower that is behind runs the frames of several blocks as one, in which a new key cannot sign.
func TestTheFeedShowsNothingPastASkippedFrameUntilItIsRebuilt(t *testing.T) { // POST-7
	const height, newKey = 5, 2
	people, store := workload.NewPopulation(1, newKey), state.New()
	_, err := exchange.Open(store, workload.Setup(), people.Opening())
	require.NoError(t, err)
	var steps []backlog.Step
	add := func(key, sequence uint64, op frame.Op) {
		tx := frame.Sign(people.PrivateKey(1), frame.ChainID{}, frame.DomainSequenced, key, sequence, []frame.Op{op}) // a preview checks no signature
		steps = append(steps, backlog.Step{Ticket: uint64(len(steps) + 1), Frame: frame.AppendFrame(nil, [][]byte{tx}, new([frame.ScalarSize]byte), frame.TxWork)})
	}
	pay := frame.Op{Kind: frame.Transfer, Amount: 1}
	add(1, 0, frame.Op{Kind: frame.AddKey, PublicKey: people.PublicKey(0)})
	add(newKey, 0, pay)
	add(1, 1, pay)

	feed := new(Feed)
	cursor, leave := feed.Open()
	defer leave()
	shown := func(r *run, atOnce int) (tickets []uint64) {
		feed.reset(1, 1, 0, 0)
		reset, _ := feed.Read(cursor)
		require.NotNil(t, reset)
		for i := 0; i < len(steps); i += atOnce {
			for _, record := range r.take(steps[i:i+atOnce], &posted.Head{Height: height}) {
				feed.publish(record)
			}
		}
		_, records := feed.Read(cursor)
		for _, record := range records {
			for i := range record.Txs {
				tickets = append(tickets, record.Ticket+uint64(i))
			}
		}
		return tickets
	}
	fork := func() *run {
		return &run{Runner: posted.NewRunner(store.Copy()), forkedAt: height, height: height, feed: feed}
	}
	emptyBlock := []posted.Block{{Height: height + 1}}

	behind := fork()
	require.Equal(t, []uint64{1}, shown(behind, len(steps)))
	behind.confirm(nil, height, new(backlog.Log))
	require.False(t, behind.stale, "a rebuild from the same block would end alike")
	behind.confirm(emptyBlock, height+1, new(backlog.Log))
	require.True(t, behind.stale)

	inStep := fork()
	require.Equal(t, []uint64{1, 2, 3}, shown(inStep, 1))
	inStep.confirm(emptyBlock, height+1, new(backlog.Log))
	require.False(t, inStep.stale)
}

// A log from an old disk can hold a number as unposted that the ledger has long had, and lack those after it.
func TestWhatIsPostedAgainIsShownWithNoOutcome(t *testing.T) { // POST-7
	people, store := workload.NewPopulation(1, 2), state.New()
	_, err := exchange.Open(store, workload.Setup(), people.Opening())
	require.NoError(t, err)
	feed := new(Feed)
	_, leave := feed.Open()
	defer leave()
	r := &run{Runner: posted.NewRunner(store), feed: feed}
	pay := func(sequences ...uint64) (outcomes [][]exchange.Outcome) {
		var txs [][]byte
		for _, sequence := range sequences {
			txs = append(txs, frame.Sign(people.PrivateKey(1), frame.ChainID{}, frame.DomainSequenced, 1, sequence, []frame.Op{{Kind: frame.Transfer, Amount: 1}}))
		}
		step := backlog.Step{Ticket: 1, Frame: frame.AppendFrame(nil, txs, new([frame.ScalarSize]byte), frame.TxWork)}
		for _, tx := range r.take([]backlog.Step{step}, new(posted.Head))[0].Txs {
			outcomes = append(outcomes, tx.Outcomes)
		}
		return outcomes
	}
	pay(0, 1, 2)
	require.Equal(t, [][]exchange.Outcome{{}, {exchange.OK}}, pay(0, 3))
}
