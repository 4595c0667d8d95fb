package machine

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/machine/abi"
	"github.com/tidewell/quayside/internal/core/machine/riscv"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/state"
)

// Run is the trace of one frame. Each method runs the frame from the nearest
// bookmark that an earlier call left, as far as it needs to. It is safe for concurrent use.
type Run struct {
	image   *Image
	frame   Frame
	root    merkle.Hash // before the frame
	patches []Patch     // by step

	bookmarks *bookmarks
}

// NewRun returns the trace of the exchange's rules on a frame, in the edition that is in force there.
func NewRun(f Frame) (*Run, error) {
	edition := exchange.EditionFor(f.Placed, f.State)
	if edition > exchange.Draft {
		return nil, fmt.Errorf("frame %d is under edition %d of the rules, which this release lacks", f.Index, edition)
	}
	return OfEdition(edition).NewRun(f)
}

// NewRun is [NewRun] for any program.
func (image *Image) NewRun(f Frame) (*Run, error) {
	if f.Index < f.Batch.Count {
		if len(f.Placed.Bytes) > frame.MaxFrameSize {
			return nil, fmt.Errorf("frame %d has %d bytes, and the limit is %d", f.Index, len(f.Placed.Bytes), frame.MaxFrameSize)
		}
		if !merkle.Verify(f.Batch.Frames, f.Placed.Leaf(), int(f.Index), int(f.Batch.Count), f.Path) {
			return nil, fmt.Errorf("the frame is not number %d of batch %s", f.Index, f.Batch.Frames.Short())
		}
	}
	return &Run{image: image, frame: f, root: f.State.Root(), bookmarks: new(bookmarks)}, nil
}

// PastEnd returns the trace of any frame past a batch's end, whose root is given.
func PastEnd(root merkle.Hash) *Run {
	return &Run{frame: Frame{State: state.New().Witness(nil)}, root: root, bookmarks: new(bookmarks)}
}

// Frame returns what the run was made from.
func (r *Run) Frame() Frame { return r.frame }

// Hashes returns the machine's hash before each of steps, which may be in any
// order. Step [FrameSteps] gives the frame's result.
func (r *Run) Hashes(steps []uint32) ([]merkle.Hash, error) {
	order := make([]int, len(steps))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(steps[a], steps[b]) })
	hashes := make([]merkle.Hash, len(steps))
	if len(steps) == 0 {
		return hashes, nil
	}
	p := r.startNear(steps[order[0]])
	defer p.recycle()
	for _, i := range order {
		if err := p.seek(steps[i]); err != nil {
			return nil, err
		}
		hashes[i] = p.hash()
	}
	return hashes, nil
}

// Prove returns the proof that [Image.Check] needs to run a step.
func (r *Run) Prove(step uint32) ([]byte, error) {
	if step > lastStep {
		return nil, fmt.Errorf("step %d is past a frame's last, %d", step, lastStep)
	}
	p := r.startNear(step)
	defer p.recycle()
	if err := p.seek(step); err != nil {
		return nil, err
	}
	record := &recorder{witness: &p.witness, proof: p.appendTo(nil)}
	if p.world = record; p.phase == running {
		record.watch(p.ram)
	}
	p.advance(step + 1)
	return record.proof, record.err()
}

// End says how a frame ended.
type End struct {
	Root merkle.Hash
	// Steps counts the real steps, from the boot to the halt. So step Steps-1
	// is the last real one, and step Steps is the first of the padding.
	Steps uint32
	// Void says why the frame was discarded, or is empty. The exchange's rules should never give it cause (GM900).
	Void string
}

// Result runs the whole frame.
func (r *Run) Result() (End, error) {
	p := r.startNear(FrameSteps)
	defer p.recycle()
	err := p.seek(FrameSteps)
	p.end.Root = p.result
	return p.end, err
}

// HostCall is a step that is a host call.
type HostCall struct {
	Step        uint32
	Call        abi.Call
	Transaction int         // its index in the frame, or -1
	Index       state.Index // for LoadCell and StoreCell
	Cell        state.Cell  // for StoreCell, the value written
}

// Calls runs the whole frame and lists its host calls.
func (r *Run) Calls() ([]HostCall, error) {
	var calls []HostCall
	p := r.start()
	defer p.recycle()
	p.onCall = func(call abi.Call) {
		seen := HostCall{Step: p.step - 1, Call: call, Transaction: int(p.label) - 1}
		if call == abi.LoadCell || call == abi.StoreCell {
			seen.Index = state.Index(p.x[riscv.A0])
		}
		if call == abi.StoreCell {
			copy(seen.Cell[:], p.ram.read(p.x[riscv.A0+1], state.CellBytes))
		}
		calls = append(calls, seen)
	}
	err := p.seek(FrameSteps)
	return calls, err
}

// Bytes estimates the memory that the run holds once it has all its bookmarks. It never changes.
func (r *Run) Bytes() int {
	const bookmarkBytes, bookmarkBytesPerCell = 128 << 10, 128
	return len(r.frame.Placed.Bytes) + r.frame.State.Bytes() + bookmarkBytes + bookmarkBytesPerCell*r.frame.State.Len()
}
