package verifier

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
)

// The reader names a transaction that never comes, so it stays at its old block as it would while the node gathers.
func TestAFeedTellsAReaderThatIsBehindFromANodeThatIs(t *testing.T) { // CL102
	t.Parallel()
	w := newWorld(t, setup{})
	p := w.watcher().start()
	at := p.reach(w.trade(1))
	feed := must(p.WatchBook(patiently(t), &api.WatchBookRequest{From: new(at.Transactions + 1000), Height: 1}))
	for feed.Receive() && !feed.Msg().Freshness.ReaderBehind {
		require.EqualValues(t, 1, feed.Msg().Height)
	}
	require.NoError(t, feed.Err())
	require.True(t, feed.Msg().Freshness.Stale)
}
