package verifier

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
)

func TestAFalseHeightFromAnotherNodeStopsNoRead(t *testing.T) { // LV6
	t.Parallel()
	w := newWorld(t, setup{})
	p := w.watcher().start()
	p.reach(w.trade(1))
	read := func(verified uint64) (*api.GetAccountResponse, error) {
		return p.GetAccount(t.Context(), &api.GetAccountRequest{AtLeast: &api.Position{Height: 1 << 50, VerifiedHeight: &verified}})
	}
	posted := w.trade(1)
	w.until("it answers", func() bool {
		answer, err := read(1)
		require.True(t, err != nil || answer.Position.Height >= posted.Height, "it lacks a block that was truly reported")
		return err == nil
	})
	requireCode(t, "unavailable", second(read(1<<40)))
}
