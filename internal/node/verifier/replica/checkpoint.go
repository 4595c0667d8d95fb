package replica

import (
	"bufio"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/follow"
	"github.com/tidewell/quayside/internal/follow/delta"
	"github.com/tidewell/quayside/internal/follow/replay"
	"github.com/tidewell/quayside/internal/node/verifier/disputelog"
	"github.com/tidewell/quayside/internal/sys/disk"
)

const (
	// maxQueuedCheckpoints may wait for the disk: as many batches as can be open.
	maxQueuedCheckpoints = 64
	// saveQueueBytes bounds them too, since each holds the ledger's state, which deeds and balances can take to 600 MB.
	saveQueueBytes = 1 << 30
	// QuietBlocks is how often a checkpoint is renewed while no frames come, so
	// that a restart need not fetch all the empty blocks since the last batch.
	QuietBlocks = 256

	checkpointPrefix = "checkpoint-"
)

// CheckpointFormat is that of a checkpoint's file.
var CheckpointFormat = disk.Format{Name: "verifier", Version: 1}

// Checkpoint is all but the exchange's state, at a block after which there has
// been no frame since Batch was sealed.
//
// Three things are saved in turn: history, this, and the engine's state. Each
// needs the ones before it, and the engine's says which batch a restart uses.
// So a crash between any two leaves the last checkpoint whole.
type Checkpoint struct {
	Batch uint64
	// Chain is the ledger's state. The engine saves it at each seal, so on disk there is only Change, a delta from that.
	Chain, Change []byte
	Chronicle     []byte
	Truth         disputelog.Truth
	Agreed        uint64
	Records       ledger.Records
	Waypoint      uint64 // that has the start of Truth and of Records, or 0

	sealed bool // the block sealed Batch, so the engine has not saved it yet
	long   bool // the window is
	height uint64
	// historyDue is when it is saved even if history is not. A crash would then leave a gap in history.
	historyDue time.Time
}

// CheckpointPath returns the file of a batch's checkpoint.
func (r *Replica) CheckpointPath(batch uint64) string {
	return filepath.Join(r.Data, fmt.Sprint(checkpointPrefix, batch))
}

// WriteCheckpoint replaces that file.
func (r *Replica) WriteCheckpoint(c *Checkpoint) error {
	return writeCheckpoint(r.patience, r.CheckpointPath(c.Batch), c)
}

func writeCheckpoint(patience *disk.Patience, path string, c *Checkpoint) error {
	return patience.Write(CheckpointFormat, path, func(w io.Writer) error { return gob.NewEncoder(w).Encode(c) })
}

func readCheckpoint(path string) (*Checkpoint, error) {
	c := new(Checkpoint)
	err := CheckpointFormat.Read(path, func(r *bufio.Reader) error { return gob.NewDecoder(r).Decode(c) })
	if errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("%s: %w: it is missing", path, disk.ErrDamaged)
	}
	return c, err
}

// writeFirstCheckpoint saves a final state, such as the opening one, before its engine is made.
func (r *Replica) writeFirstCheckpoint(start follow.Start) error {
	empty, err := disputelog.New(start.Batch).Marshal()
	if err != nil {
		return err
	}
	truth := disputelog.Truth{First: start.Batch, Roots: []merkle.Hash{start.Root}}
	return r.WriteCheckpoint(&Checkpoint{Batch: start.Batch, Chronicle: empty, Truth: truth, Agreed: start.Batch})
}

// ReadCheckpoint returns the one that goes with the engine's. It also deletes any other that a crash left.
func (r *Replica) ReadCheckpoint(at replay.Checkpoint) (*Checkpoint, error) {
	path := r.CheckpointPath(at.Batch)
	c, err := readCheckpoint(path)
	switch {
	case err != nil:
		return nil, err
	case c.Change != nil:
		if c.Chain, err = delta.Apply(at.Blob, c.Change); err != nil {
			return nil, fmt.Errorf("%s: %w: %w", path, disk.ErrDamaged, err)
		}
	case c.Chain == nil: // the released format has it whole
		c.Chain = at.Blob
	}
	if err := r.lengthen(c); err != nil {
		return nil, err
	}
	return c, r.removeUnneeded(c)
}

func (c *Checkpoint) queuedBytes() int64 {
	return min(int64(len(c.Chain)+len(c.Chronicle)), saveQueueBytes/2)
}

func (r *Replica) queueSave(ctx context.Context, c *Checkpoint) error {
	if err := r.saveRoom.Acquire(ctx, c.queuedBytes()); err != nil {
		return err
	}
	return Send(ctx, r.toSave, c)
}

// save is the last stage.
func (r *Replica) save(ctx context.Context) error {
	atSeal, waypoints := r.Engine.Resumed().Blob, trail{data: r.Data, patience: r.patience, batches: waypointsIn(r.Data)}
	return Each(ctx, r.toSave, func(c *Checkpoint) error {
		defer r.saveRoom.Release(c.queuedBytes())
		if c.sealed {
			atSeal = c.Chain
		} else {
			c.Change = delta.Make(atSeal, c.Chain)
		}
		c.Chain = nil
		if err := r.awaitSynced(ctx, c); err != nil {
			return err
		}
		r.Pause("save", c.Batch)
		forgotten := c.Truth.First
		if err := waypoints.shorten(c); err != nil {
			return err
		}
		if err := r.WriteCheckpoint(c); err != nil || !c.sealed {
			return err
		}
		r.Pause("checkpoint written", c.Batch)
		if err := r.Engine.Checkpoint(c.Batch, atSeal); err != nil {
			return err
		}
		r.ended.forgetThrough(c.height)
		r.Pause("engine saved", c.Batch)
		return errors.Join(disk.Remove(r.CheckpointPath(c.Batch-1)), waypoints.dropThrough(forgotten))
	})
}

func (r *Replica) awaitSynced(ctx context.Context, c *Checkpoint) error {
	patience, cancel := context.WithDeadline(ctx, c.historyDue)
	defer cancel()
	r.Recorder.AwaitSynced(patience, c.height)
	return ctx.Err()
}
