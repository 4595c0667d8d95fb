package verifier

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/node/verifier/replica"
)

func TestTheDiskForADisputeCountsAllTheWorkOfTurns(t *testing.T) {
	serial, wide := genesis.Default().Terms(), genesis.Default().Terms()
	wide.Limits.BlockWork, wide.Limits.Width = serial.Limits.BlockWork/2, 2
	require.Equal(t, DisputeDiskBytes(serial, 3), DisputeDiskBytes(wide, 3))
	require.Less(t, DisputeDiskBytes(wide, 4), DisputeDiskBytes(serial, 4), "edition 4 has none")
}

func TestHistoryLeavesRoomForAnImageOfTheStateAsItGrows(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{})
	p, running := w.watcher(), new(atomic.Pointer[node])
	p.adjust = running.Store
	p.start()
	n := running.Load()
	opening := n.DiskReserve()
	image := must(os.Stat(filepath.Join(n.Data, "replay", "images", "0000000000.image")))
	require.GreaterOrEqual(t, opening, replica.ReserveBytes+image.Size())

	p.reach(w.trade(3))
	require.Greater(t, n.DiskReserve(), opening, "the books have cells now")
}
