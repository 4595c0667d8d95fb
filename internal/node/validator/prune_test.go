package validator_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/sys/disk"
	"github.com/tidewell/quayside/internal/sys/disk/disktest"
)

// fullDisk has no room for a new file while another is there.
type fullDisk struct {
	disk.FS
	hog string
}

func (d fullDisk) OpenFile(path string, flag int, mode fs.FileMode) (disk.File, error) {
	if _, err := os.Stat(d.hog); err == nil && flag&os.O_CREATE != 0 {
		return nil, &fs.PathError{Op: "open", Path: path, Err: syscall.ENOSPC}
	}
	return d.FS.OpenFile(path, flag, mode)
}

func TestANodeWhoseDiskIsFullPrunesAndGoesOn(t *testing.T) {
	t.Parallel()
	const keep = 25
	w := newWorld(t, 1, shortWindow)
	w.StartAll()
	w.advance(2 * keep)
	c := chunker{id: w.state.ID()}
	w.land(w.back(0, w.sealBatch(&c), merkle.Hash{2}))
	w.followUntil("a final root", func(ledgerclient.Block, *ledger.Effects) bool { return w.state.Final().Batch > 0 })
	w.advance(110) // past a checkpoint
	w.Stop(0)

	data := w.Data(0)
	t.Cleanup(disk.Mount(data, fullDisk{new(disktest.Freezer), filepath.Join(data, "blocks", "0", "1")}))
	w.Restart(0)
	wantError(t, w.AwaitExit(0), "the disk is full")

	w.Nodes[0].Config.KeepBlocks = keep
	w.Restart(0)
	w.advance(5)
	_, err := w.up.Block(t.Context(), 1)
	require.ErrorIs(t, err, ledgerclient.ErrPruned)
}
