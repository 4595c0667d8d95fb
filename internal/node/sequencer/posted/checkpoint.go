package posted

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/follow"
	"github.com/tidewell/quayside/internal/sys/disk"
	"github.com/tidewell/quayside/internal/sys/stage"
)

const maxLedgerState = 1 << 30

var (
	checkpointFormat = disk.Format{Name: "seq-posted", Version: 1}
	le               = binary.LittleEndian
)

// A checkpoint is this, the last chunks taken, the ledger's state and the cells.
type checkpointHead struct {
	_           uint64
	Taken       uint64
	LedgerBytes uint64
}

// Resume implements [follow.Machine]. Whatever is wrong with a checkpoint, another can be made.
func (v *View) Resume(context.Context) (base *ledger.State, _ error) {
	err := checkpointFormat.Read(v.Path, func(r *bufio.Reader) (err error) {
		base, err = v.restore(r)
		return err
	})
	if errors.Is(err, os.ErrNotExist) {
		return nil, follow.ErrEmpty
	} else if err != nil {
		return nil, errors.Join(disk.ErrDamaged, err)
	}
	return base, nil
}

func (v *View) restore(r *bufio.Reader) (*ledger.State, error) {
	var head checkpointHead
	if err := binary.Read(r, le, &head); err != nil {
		return nil, err
	}
	if head.Taken > keptChunks || head.LedgerBytes > maxLedgerState {
		return nil, fmt.Errorf("a checkpoint lists %d chunks and %d bytes of ledger state", head.Taken, head.LedgerBytes)
	}
	taken, encoded := make([]Taken, head.Taken), make([]byte, head.LedgerBytes)
	if err := errors.Join(binary.Read(r, le, taken), binary.Read(r, le, encoded)); err != nil {
		return nil, err
	}
	base, err := ledger.Unmarshal(v.Genesis, encoded)
	if err != nil {
		return nil, err
	}
	cells, err := state.ReadSnapshot(r)
	if err == nil {
		v.install(headOf(base, taken), nil, cells)
	}
	return base, err
}

// saveIfDue takes the ledger's half of a checkpoint, if one is due and the last has been written.
// The caller runs the result, holding whole, once the cells have reached the same block.
func (v *View) saveIfDue(base *ledger.State) (save func()) {
	if !v.due || !v.saving.CompareAndSwap(false, true) {
		return func() {}
	}
	v.due = false
	encoded := base.Marshal()
	return func() { v.save(encoded) }
}

// save copies the cells, and writes them in the background.
func (v *View) save(encoded []byte) {
	taken, cells := v.Ran().Taken, v.runner.Store.Copy()
	v.writers.Go(func() {
		defer v.saving.Store(false)
		defer cells.Release()
		defer stage.Start("checkpoint").Wait(stage.Disk).Stop()
		err := checkpointFormat.Write(v.Path, func(w io.Writer) error {
			for _, part := range []any{checkpointHead{Taken: uint64(len(taken)), LedgerBytes: uint64(len(encoded))}, taken, encoded} {
				if err := binary.Write(w, le, part); err != nil {
					return err
				}
			}
			return cells.WriteSnapshot(w)
		})
		if err != nil {
			v.Stop(fmt.Errorf("cannot write a checkpoint: %w", err))
		}
	})
}
