package verifier

import (
	"bufio"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/tidewell/quayside/internal/durable"
	"github.com/tidewell/quayside/internal/merkle"
	"github.com/tidewell/quayside/internal/replay"
	"github.com/tidewell/quayside/internal/verifier/chronicle"
)

const (
	// maxQueuedCheckpoints may wait for the disk: as many batches as can be open.
	maxQueuedCheckpoints = 64
	// quietBlocks is how often a checkpoint is renewed while no frames come, so
	// that a restart need not fetch all the empty blocks since the last batch.
	quietBlocks = 256
)

var checkpointFormat = durable.Format{Name: "verifier", Version: 1}

// checkpoint is all but the exchange's state, at a block after which there has
// been no frame since Batch was sealed.
//
// Three things are saved in turn: history, this, and the engine's state. Each
// needs the ones before it, and the engine's says which batch a restart uses.
// So a crash between any two leaves the last checkpoint whole.
type checkpoint struct {
	Batch            uint64
	Chain, Chronicle []byte
	Truth            chronicle.Truth
	Agreed           uint64

	sealed bool // the block sealed Batch, so the engine has not saved it yet
}

func (n *node) checkpointPath(batch uint64) string {
	return filepath.Join(n.data, fmt.Sprintf("checkpoint-%d", batch))
}

func (n *node) writeCheckpoint(c *checkpoint) error {
	return checkpointFormat.Write(n.checkpointPath(c.Batch), func(w io.Writer) error { return gob.NewEncoder(w).Encode(c) })
}

// writeFirstCheckpoint saves a final state, such as the opening one, before its engine is made.
func (n *node) writeFirstCheckpoint(at replay.Checkpoint) error {
	// History without a state is left from an earlier life, and may not lead up to this one.
	if err := os.RemoveAll(n.historyDir()); err != nil {
		return err
	}
	empty, err := chronicle.New(at.Batch).Marshal()
	if err != nil {
		return err
	}
	truth := chronicle.Truth{First: at.Batch, Roots: []merkle.Hash{at.Root}}
	return n.writeCheckpoint(&checkpoint{Batch: at.Batch, Chain: at.Blob, Chronicle: empty, Truth: truth, Agreed: at.Batch})
}

// readCheckpoint also deletes any other that a crash left.
func (n *node) readCheckpoint(batch uint64) (*checkpoint, error) {
	c, path := new(checkpoint), n.checkpointPath(batch)
	err := checkpointFormat.Read(path, func(r *bufio.Reader) error { return gob.NewDecoder(r).Decode(c) })
	if errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("%s: %w: it is missing", path, durable.ErrDamaged)
	} else if err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(n.data)
	for _, entry := range entries {
		if stale, _ := filepath.Match("checkpoint-*", entry.Name()); stale && entry.Name() != filepath.Base(path) {
			err = errors.Join(err, os.Remove(filepath.Join(n.data, entry.Name())))
		}
	}
	return c, err
}

// save is the last stage.
func (n *node) save(ctx context.Context) error {
	return each(ctx, n.toSave, func(c *checkpoint) error {
		n.pause("save", c.Batch)
		if err := n.history.Sync(); err != nil {
			return err
		}
		if err := n.writeCheckpoint(c); err != nil || !c.sealed {
			return err
		}
		n.pause("checkpoint written", c.Batch)
		if err := n.engine.Checkpoint(c.Batch, c.Chain); err != nil {
			return err
		}
		n.pause("engine saved", c.Batch)
		return os.Remove(n.checkpointPath(c.Batch - 1))
	})
}
