package comet

import (
	"context"
	"crypto/ed25519"
	"errors"
	"testing"

	"github.com/cometbft/cometbft/consensus"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/era"
)

// unsaving is an application whose disk takes no block.
type unsaving struct{ diary }

func (*unsaving) Save(Block) error { return errors.New("no room") }

// The first run decides a block and cannot save it. The second does so again as it replays its log.
func TestAFailedStartLeavesNoLogAtWork(t *testing.T) {
	g, keys := testGenesis(1)
	dir := t.TempDir()
	run := func() error {
		ctx, stop := context.WithCancelCause(t.Context())
		defer stop(nil)
		e := must(New(ctx, Config{
			Genesis: g, Era: era.First(g), Key: ed25519.PrivateKey(keys[0]), Network: listen(t, g, keys[0]), Dir: dir, App: &unsaving{diary{calls: make([]string, 2)}},
			Log: quiet, Fail: stop, DiskFailed: func(error) bool { return false },
		}))
		err := e.Run(ctx, func() {})
		require.False(t, walOf(e.consensus).(*consensus.BaseWAL).IsRunning(), "the log outlives the engine")
		return err
	}
	require.NoError(t, run())
	require.ErrorContains(t, run(), "start consensus: save block 1: no room")
}
