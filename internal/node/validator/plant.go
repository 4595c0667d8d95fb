package validator

import (
	"errors"
	"path/filepath"

	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/validator/comet"
	"github.com/tidewell/quayside/internal/sys/disk"
	"github.com/tidewell/quayside/internal/sys/home"
)

// Plant gives a new home a checkpoint, and consecutive blocks that reach it and name no chunk, as a leap would. It is for benchmarks.
func Plant(homeDir string, c ledgerclient.Checkpoint, blocks []comet.Block) error {
	d := storage(filepath.Join(homeDir, home.DataDir))
	store := newBlockStore(d.blocks(), blocks[0].Height, true)
	for _, b := range blocks {
		if err := store.write(b); err != nil {
			return err
		}
	}
	return errors.Join(disk.MkdirAll(d.consensus()), d.save(c.State.ID(), savedState{oldest: blocks[0].Height, encoded: c.Encode()}))
}
