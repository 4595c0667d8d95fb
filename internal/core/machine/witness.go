package machine

import (
	"encoding/binary"
	"fmt"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/machine/abi"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/state"
)

// Frame is all that it takes to run one frame and prove any of its steps.
type Frame struct {
	Batch  Batch
	Index  uint32
	Placed frame.Placed   // unused past the batch's end
	Path   []merkle.Hash  // from Placed's leaf to Batch.Frames
	State  *state.Partial // before the frame; never changed
}

// MissingCellError means that a frame used a cell that its witness lacks. In
// an honest run, native replay and the guest have disagreed.
type MissingCellError struct{ Index state.Index }

func (e *MissingCellError) Error() string {
	return fmt.Sprintf("the frame uses cell %#x, which is not in its witness", uint64(e.Index))
}

// witness is the world of a running machine.
type witness struct {
	frame   *Frame
	state   *state.Partial
	missing error
	writes  []write // since the last bookmark
}

type write struct {
	index state.Index
	value state.Cell
}

func (w *witness) err() error        { return w.missing }
func (w *witness) root() merkle.Hash { return w.state.Root() }

func (w *witness) cell(i state.Index) state.Cell {
	if cell := w.state.Get(i); cell != nil {
		return *cell
	}
	w.missing = &MissingCellError{i}
	return state.Cell{}
}

func (w *witness) setCell(i state.Index, value *state.Cell) {
	if !w.state.Has(i) {
		w.missing = &MissingCellError{i}
		return
	}
	w.state.Set(i, value)
	w.writes = append(w.writes, write{i, *value})
}

func (w *witness) frameInfo() abi.FrameInfo {
	p := &w.frame.Placed
	return infoOf(p, uint32(len(p.Bytes)), w.frame.Batch.Chain)
}

func infoOf(p *frame.Placed, length uint32, chain frame.ChainID) abi.FrameInfo {
	return abi.FrameInfo{
		Paid: p.Paid, Length: length, Chain: chain, Kind: uint8(p.Kind), First: p.First,
		HeightHigh: uint16(p.Height >> 32), HeightLow: uint32(p.Height),
	}
}

func (w *witness) framePage(n int) []byte {
	data := w.frame.Placed.Bytes
	start, end := pageBounds(n, len(data))
	if start == end {
		return nil
	}
	return data[start:end]
}

// recorder is a witness that writes down what one step reads, as [proofWorld] will read it.
type recorder struct {
	*witness
	proof []byte
}

func (r *recorder) watch(ram *memory) {
	ram.onOpen(func(page int) {
		r.proof = appendHashes(append(r.proof, ram.page(page)...), ram.path(page)...)
	})
}

func (r *recorder) cell(i state.Index) state.Cell {
	cell := r.witness.cell(i)
	if r.missing == nil {
		r.proof = appendHashes(append(r.proof, cell[:]...), r.state.Prove(i)...)
	}
	return cell
}

func (r *recorder) setCell(i state.Index, value *state.Cell) {
	r.cell(i)
	r.witness.setCell(i, value)
}

func (r *recorder) frameInfo() abi.FrameInfo {
	info := r.witness.frameInfo()
	r.proof = r.frame.Placed.AppendTag(r.proof)
	r.proof = binary.LittleEndian.AppendUint32(r.proof, info.Length)
	r.proof = appendHashes(r.proof, frame.AppendPageHashes(nil, r.frame.Placed.Bytes)...)
	r.proof = appendHashes(r.proof, r.frame.Path...)
	return info
}

func (r *recorder) framePage(n int) []byte {
	r.frameInfo()
	page := r.witness.framePage(n)
	r.proof = append(r.proof, page...)
	return page
}
