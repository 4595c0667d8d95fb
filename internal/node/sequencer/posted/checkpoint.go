package posted

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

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
		if v.Lenders.HadLog {
			v.borrowed.Store(1) // as if it had
		}
		return nil, follow.ErrEmpty
	} else if err != nil {
		return nil, errors.Join(disk.ErrDamaged, err)
	}
	return base, nil
}

func (v *View) restore(r *bufio.Reader) (*ledger.State, error) {
	saved, err := readImage(r)
	if err != nil {
		return nil, err
	}
	base, err := ledger.Unmarshal(v.Genesis, saved.ledger)
	if err == nil {
		v.install(headOf(base, saved.taken), nil, saved.cells)
	}
	return base, err
}

// image is a checkpoint's content.
type image struct {
	taken  []Taken
	ledger []byte
	cells  *state.Store
}

// imageWith copies the cells, which have reached the block of that ledger's state. The caller holds whole.
func (v *View) imageWith(encoded []byte) image {
	return image{v.Ran().Taken, encoded, v.runner.Store.Copy()}
}

func (m image) write(w io.Writer) error {
	for _, part := range []any{checkpointHead{Taken: uint64(len(m.taken)), LedgerBytes: uint64(len(m.ledger))}, m.taken, m.ledger} {
		if err := binary.Write(w, le, part); err != nil {
			return err
		}
	}
	return m.cells.WriteSnapshot(w)
}

func readImage(r *bufio.Reader) (m image, err error) {
	var head checkpointHead
	if err := binary.Read(r, le, &head); err != nil {
		return m, err
	}
	if head.Taken > keptChunks || head.LedgerBytes > maxLedgerState {
		return m, fmt.Errorf("a checkpoint lists %d chunks and %d bytes of ledger state", head.Taken, head.LedgerBytes)
	}
	m.taken, m.ledger = make([]Taken, head.Taken), make([]byte, head.LedgerBytes)
	if err := errors.Join(binary.Read(r, le, m.taken), binary.Read(r, le, m.ledger)); err != nil {
		return m, err
	}
	m.cells, err = state.ReadSnapshot(r)
	return m, err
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

// save packs the cells, and writes them in the background. That takes one core about as long as a copy of
// them takes all, and half the memory. A copy held up every answer for 50 to 200 ms.
func (v *View) save(encoded []byte) {
	var packed pieces
	_ = image{v.Ran().Taken, encoded, v.runner.Store}.write(&packed) // which cannot fail
	v.writers.Go(func() {
		defer v.saving.Store(false)
		defer stage.Start("checkpoint").Wait(stage.Disk).Stop()
		if err := checkpointFormat.Write(v.Path, packed.moveTo); err != nil {
			v.Stop(fmt.Errorf("cannot write a checkpoint: %w", err))
		}
	})
}

// pieces is a large file in memory, which no single allocation has to hold.
type pieces [][]byte

func (p *pieces) Write(data []byte) (int, error) {
	*p = append(*p, slices.Clone(data))
	return len(data), nil
}

func (p *pieces) moveTo(w io.Writer) error {
	for i, piece := range *p {
		if _, err := w.Write(piece); err != nil {
			return err
		}
		(*p)[i] = nil
	}
	return nil
}
