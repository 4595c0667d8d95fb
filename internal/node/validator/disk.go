package validator

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/data"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// A start replays at most this much after the last checkpoint.
const (
	checkpointBlocks = ledgerclient.CheckpointBlocks
	checkpointBytes  = 128 << 20
	// namedDiscount is how much faster the bytes that a block names replay than those that it carries.
	namedDiscount = 4
)

var checkpointFormat = disk.Format{Name: "ledgerstate", Version: 1}

// storage names what a node keeps in its data directory.
type storage string

func (d storage) blocks() string     { return filepath.Join(string(d), "blocks") }
func (d storage) checkpoint() string { return filepath.Join(string(d), "checkpoint") }
func (d storage) consensus() string  { return filepath.Join(string(d), "consensus") }

// chunksDir is inside the folder of blocks, so that no copy of that can lack it.
const chunksDir = "chunks"

func (d storage) chunks() string { return filepath.Join(d.blocks(), chunksDir) }

// savedState is what the checkpoint file holds.
type savedState struct {
	// oldest is the block from which all are kept. It is saved before any is removed.
	oldest  int64
	needed  uint64 // see [neededFrom]; it is not saved
	encoded []byte // an [ledgerclient.Checkpoint]
}

type checkpointHead struct {
	Chain        frame.ChainID
	Oldest, Size int64
}

func (d storage) save(id frame.ChainID, s savedState) error {
	return checkpointFormat.Write(d.checkpoint(), s.body(id))
}

func (s savedState) body(id frame.ChainID) func(io.Writer) error {
	return func(w io.Writer) error {
		if err := binary.Write(w, binary.LittleEndian, checkpointHead{id, s.oldest, int64(len(s.encoded))}); err != nil {
			return err
		}
		_, err := w.Write(s.encoded)
		return err
	}
}

func (d storage) readSaved(id frame.ChainID, use func(oldest int64, size int, encoded io.Reader) error) error {
	return checkpointFormat.Read(d.checkpoint(), func(r *bufio.Reader) error {
		var head checkpointHead
		if err := binary.Read(r, binary.LittleEndian, &head); err != nil {
			return err
		}
		if head.Chain != id {
			return fmt.Errorf("this data is of chain %x, and %s is of chain %x", head.Chain[:], genesis.FileName, id[:])
		}
		return use(head.Oldest, int(head.Size), r)
	})
}

// restore returns the last checkpoint, after making the first if there is none.
func (d storage) restore(g *genesis.Genesis, machines ledger.Machines) (c ledgerclient.Checkpoint, oldest int64, err error) {
	err = d.readSaved(g.ID(), func(kept int64, _ int, r io.Reader) error {
		encoded, err := io.ReadAll(r)
		if err == nil {
			c, err = ledgerclient.DecodeCheckpoint(g, machines, encoded)
		}
		oldest = kept
		return err
	})
	if !errors.Is(err, os.ErrNotExist) {
		return c, oldest, err
	}
	if c.State, err = machines.New(g); err != nil {
		return c, 0, err
	}
	c.NextStart = g.Created
	return c, 1, d.save(c.State.ID(), savedState{oldest: 1, encoded: c.Encode()})
}

// saveCheckpoints writes what the application hands over, off the consensus goroutine.
func (n *node) saveCheckpoints(ctx context.Context) error {
	for {
		select {
		case saved := <-n.app.checkpoints:
			saved.oldest = max(n.anchored(saved.oldest), n.store.oldestHeight())
			if err := n.disk.save(n.id, saved); err != nil {
				return err
			}
			n.keeper.release(saved.needed)
			if err := n.disk.prune(n.store, saved.oldest); err != nil {
				return err
			}
		case <-ctx.Done():
			return nil
		}
	}
}

// diskFailed reports whether err comes from a file, and not from a peer or a client.
func diskFailed(err error) bool {
	_, badFile := errors.AsType[*os.PathError](err)
	_, badRename := errors.AsType[*os.LinkError](err)
	return badFile || errors.Is(err, data.ErrDisk) || badRename || errors.Is(err, disk.ErrDamaged) || errors.Is(err, disk.ErrVersion)
}

// explain adds what to do about an error that has stopped the node.
func (d storage) explain(err error) error {
	switch {
	case disk.Full(err):
		return fmt.Errorf("the disk is full: %w; nothing is lost, so make room in %s and start the node again", err, d)
	case errors.Is(err, errForked):
		return fmt.Errorf("%w; keep %s, which may be the only copy of what was posted, and stop every ledger node until their owners have chosen a chain", err, d)
	case errors.Is(err, disk.ErrDamaged), errors.Is(err, ledger.ErrDamaged), errors.Is(err, ledgerclient.ErrStateMismatch):
		return fmt.Errorf("%w; keep %s, which may be the only copy of some blocks. If the other validators are making blocks, "+
			"give it another name and start the node again, and it will fetch the ledger from them", err, d)
	}
	return err
}
