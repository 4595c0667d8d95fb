package machine

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/machine/abi"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/state"
)

// MaxProof bounds a step's proof. The largest loads a frame page: 357 bytes of
// machine, 534 of frame leaf, 576 of path, the page, and five pages of RAM
// with their paths, which is 5,211 bytes.
const MaxProof = 8 << 10

// ErrBadProof means that bytes are not the proof of a step. It says nothing of who is right.
var ErrBadProof = errors.New("bad step proof")

// Check runs the step at position from the state whose hash is pre, and returns
// the hash of the next state. It takes any bytes, and accepts only one proof.
func (image *Image) Check(b Batch, position uint64, pre merkle.Hash, proof []byte) (post merkle.Hash, err error) {
	if position >= BatchSteps {
		return post, fmt.Errorf("%w: position %d is past the last step, %d", ErrBadProof, position, uint64(BatchSteps-1))
	}
	if len(proof) > MaxProof {
		return post, fmt.Errorf("%w: it has %d bytes, and the limit is %d", ErrBadProof, len(proof), MaxProof)
	}
	index, step := Split(position)
	w := &proofWorld{rest: proof, batch: b, index: int(index)}
	m := &machine{image: image, world: w, pastEnd: index >= b.Count, step: step}
	var ramRoot merkle.Hash
	m.core, ramRoot, w.stateRoot = decode(&w.reader)
	switch {
	case (m.phase == atBoundary) != (step == 0):
		w.fail("its phase does not fit step %d of a frame", step)
	case m.phase == atBoundary:
		m.result, w.stateRoot = pre, pre
	case hashOf(proof[:len(proof)-len(w.rest)]) != pre:
		w.fail("its machine does not hash to %s", pre.Short())
	case m.phase == running:
		m.ram = w.memory(ramRoot)
	}
	m.advance(step + 1)
	if len(w.rest) > 0 {
		w.fail("%d bytes are left over", len(w.rest))
	}
	if w.failure != nil {
		return post, w.failure
	}
	return m.hash(), nil
}

// reader takes a proof apart. Past the end it yields zeros, so callers check once.
type reader struct {
	rest    []byte
	failure error
}

func (r *reader) fail(format string, args ...any) {
	if r.failure == nil {
		r.failure = fmt.Errorf("%w: %s", ErrBadProof, fmt.Sprintf(format, args...))
	}
}

func (r *reader) err() error { return r.failure }

func (r *reader) bytes(n int) []byte {
	if len(r.rest) < n {
		r.fail("it ends too soon")
		return make([]byte, n)
	}
	taken := r.rest[:n]
	r.rest = r.rest[n:]
	return taken
}

func (r *reader) byte() byte        { return r.bytes(1)[0] }
func (r *reader) uint32() uint32    { return binary.LittleEndian.Uint32(r.bytes(4)) }
func (r *reader) uint64() uint64    { return binary.LittleEndian.Uint64(r.bytes(8)) }
func (r *reader) hash() merkle.Hash { return merkle.Hash(r.bytes(sha256.Size)) }

func (r *reader) hashes(n int) []merkle.Hash {
	hashes := make([]merkle.Hash, n)
	for i := range hashes {
		hashes[i] = r.hash()
	}
	return hashes
}

// proofWorld answers a step from its proof, and verifies each answer. Its twin is [recorder].
type proofWorld struct {
	reader
	batch     Batch
	index     int
	stateRoot merkle.Hash
}

func (w *proofWorld) memory(root merkle.Hash) *memory {
	ram := new(memory)
	ram.tree[1] = root
	ram.onOpen(func(page int) {
		if !ram.install(page, w.bytes(pageSize), w.hashes(ramDepth)) {
			w.fail("page %d is not in the machine's RAM", page)
		}
	})
	return ram
}

func (w *proofWorld) root() merkle.Hash { return w.stateRoot }

func (w *proofWorld) openCell(i state.Index) (state.Cell, []merkle.Hash) {
	cell, path := state.Cell(w.bytes(state.CellBytes)), w.hashes(state.Depth)
	if !state.VerifyCell(w.stateRoot, i, &cell, path) {
		w.fail("cell %#x is not in the state", uint64(i))
	}
	return cell, path
}

func (w *proofWorld) cell(i state.Index) state.Cell {
	cell, _ := w.openCell(i)
	return cell
}

func (w *proofWorld) setCell(i state.Index, value *state.Cell) {
	_, path := w.openCell(i)
	w.stateRoot = merkle.Fold(value.Leaf(), uint64(i), path)
}

func (w *proofWorld) openFrame() (abi.FrameInfo, []merkle.Hash) {
	var p frame.Placed
	tagSize := p.ReadTag(w.rest)
	w.bytes(tagSize)
	length := w.uint32()
	if tagSize == 0 || length > frame.MaxFrameSize {
		w.fail("its frame's tag or length is out of range")
		return abi.FrameInfo{}, nil
	}
	pages := w.hashes(int(length+frame.PageSize-1) / frame.PageSize)
	leaf := p.LeafOf(length, pages)
	count := int(w.batch.Count)
	if !merkle.Verify(w.batch.Frames, leaf, w.index, count, w.hashes(merkle.PathLen(w.index, count))) {
		w.fail("its frame is not number %d of the batch", w.index)
	}
	return infoOf(&p, length, w.batch.Chain), pages
}

func (w *proofWorld) frameInfo() abi.FrameInfo {
	info, _ := w.openFrame()
	return info
}

func (w *proofWorld) framePage(n int) []byte {
	info, pages := w.openFrame()
	if n >= len(pages) {
		return nil
	}
	start, end := pageBounds(n, int(info.Length))
	page := w.bytes(end - start)
	if sha256.Sum256(page) != pages[n] {
		w.fail("page %d is not the frame's", n)
	}
	return page
}
