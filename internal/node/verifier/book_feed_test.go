package verifier

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/node/verifier/reads"
)

const maker = 1

// force posts the maker's first forced transaction, and nothing after it. So nobody removes an order that ends.
func (w *world) force(ops ...frame.Op) *api.Position {
	signed := frame.Sign(w.people.PrivateKey(maker), w.signingID, frame.DomainForced, maker, 0, ops)
	w.land(ledger.Sign(validatortest.Key("rich"), w.signingID, &ledger.Inbox{Forced: [][]byte{signed}}))
	return w.post()
}

// frameOf returns a frame with an account's next transaction.
func (w *world) frameOf(account uint64, ops ...frame.Op) []byte {
	return w.script.Frame(frame.MaxFrameWork, w.script.Tx(account, ops...)).Bytes
}

// endAll trips an account's dead man's switch, which ends its orders and removes none.
var endAll = frame.Op{Kind: frame.CancelAfter, LastBlock: 1}

func patiently(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 2*validatortest.Patience)
	t.Cleanup(cancel)
	return ctx
}

func bid(id uint32, price, lots, lastBlock uint64) frame.Op {
	return frame.Op{Kind: frame.PlaceOrder, OrderID: id, Price: price, Lots: lots, LastBlock: lastBlock}
}

func TestABookFeedWithTooManyChangesResetsOrEnds(t *testing.T) { // READ-8
	t.Parallel()
	w := newWorld(t, setup{})
	p := w.watcher()
	p.adjust = func(n *node) { n.service.FeedLevels = 2 }
	p.start()
	p.reach(w.post(w.frameOf(2, bid(1, 100, 2, 0)), w.frameOf(maker, bid(1, 100, 5, 0), bid(2, 99, 1, 0), bid(3, 98, 1, 0), endAll)))

	feed := must(p.WatchBook(patiently(t), &api.WatchBookRequest{From: new(uint64(0)), AllowReset: true}))
	for feed.Receive() && len(feed.Msg().Changes) == 0 {
		require.Zero(t, feed.Msg().Next)
	}
	require.True(t, feed.Msg().Reset_, feed.Err())
	require.Len(t, feed.Msg().Changes, 1)
	require.EqualValues(t, 2, feed.Msg().Changes[0].Lots)

	feed = must(p.WatchBook(patiently(t), &api.WatchBookRequest{From: new(uint64(0))}))
	for feed.Receive() {
		require.Empty(t, feed.Msg().Changes)
	}
	requireCode(t, "failed_precondition", feed.Err())
}

// The reader's copy is as a verifier that is ahead would give it: with no more transactions, and both orders ended.
func TestABookFeedNeverTakesItsReaderToAnEarlierBlock(t *testing.T) { // READ-8
	t.Parallel()
	w := newWorld(t, setup{})
	p := w.watcher().start()
	first, second := w.tip()+60, w.tip()+80
	at := p.reach(w.force(bid(1, 100, 5, first), bid(2, 100, 3, second), bid(3, 100, 2, 0)))

	feed := must(p.WatchBook(patiently(t), &api.WatchBookRequest{From: &at.Transactions, Height: second}))
	for feed.Receive() && feed.Msg().Height <= second {
		require.Equal(t, second, feed.Msg().Height)
		for _, change := range feed.Msg().Changes {
			require.EqualValues(t, 2, change.Lots)
		}
	}
	require.NoError(t, feed.Err())
}

func TestAnOrderFeedThatIsBehindSaysSoUntilItHasToldOfEndedOrders(t *testing.T) { // READ-8
	t.Parallel()
	w := newWorld(t, setup{})
	p := w.watcher().start()
	var churn []frame.Op
	for range frame.MaxOps / 2 {
		churn = append(churn, frame.Op{Kind: frame.PlaceOrder, Market: 1, OrderID: 9, Price: 1, Lots: 1}, frame.Op{Kind: frame.Cancel, Market: 1, OrderID: 9})
	}
	var frames [][]byte
	for range 2 * reads.HeldEvents / len(churn) {
		frames = append(frames, w.frameOf(maker, churn...))
	}
	p.reach(w.post(append(frames, w.frameOf(maker, bid(1, 100, 5, 0), endAll))...))

	feed, behind := must(p.WatchOrders(patiently(t), &api.WatchOrdersRequest{Account: maker, From: new(uint64(0))})), 0
	for feed.Receive() && feed.Msg().CatchingUp {
		behind += len(feed.Msg().Events)
	}
	require.NoError(t, feed.Err())
	require.GreaterOrEqual(t, behind, reads.HeldEvents)
	events := feed.Msg().Events
	require.Equal(t, "ended", events[len(events)-1].Kind)
}
