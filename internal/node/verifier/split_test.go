package verifier

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/lab/liar"
	"github.com/tidewell/quayside/internal/lab/liar/cast"
)

func TestAChallengerWithNoReadsWinsADuelThatAReplicaTellsOf(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{})
	honest, reader := w.challenger(), w.watcher().start()
	honest.config.NoReads = true
	honest.start()
	report := w.attack(liar.WrongHalt, cast.Attack{Batch: 1})
	at := w.trade(3)
	report()
	reader.settle(at)
	requireWon(t, reader.dispute(1), 1)

	honest.stop()
	require.NotZero(t, honest.start().status().Challenger.Staked)
	requireCode(t, "unavailable", second(honest.GetAccount(t.Context(), &api.GetAccountRequest{})))
	feed := must(honest.WatchTrades(t.Context(), &api.WatchTradesRequest{}))
	require.False(t, feed.Receive())
	requireCode(t, "unavailable", feed.Err())
	require.NoDirExists(t, filepath.Join(honest.home, "data", "history"))
}
