//go:build !guest

package host

import (
	"crypto/sha512"
	"encoding/binary"
	"slices"
	"unsafe"

	"github.com/tidewell/quayside/internal/core/exchange/events"
	"github.com/tidewell/quayside/internal/core/sig"
	"github.com/tidewell/quayside/internal/core/state"
)

// Base is a store and an optional record. It is for one goroutine at a time.
type Base struct {
	State    *state.Store
	Recorder *events.Recorder // nil records nothing

	writer  *state.Writer
	slabs   state.Directory
	laned   bool
	copying bool // the store is only loaded and set
	copies  copies
}

// On returns a base that edits a store in place, through one of its writers. With none, it loads and sets whole cells, as the guest does.
func On(store *state.Store, writer *state.Writer) *Base {
	h := &Base{State: store, writer: writer, copying: writer == nil}
	if h.copying {
		h.writer = state.Diverted(func(i state.Index) *state.Cell { return (*state.Cell)(h.copies.edit(h, uint64(i))) })
	}
	h.slabs, h.laned = h.writer.Directory(), h.writer.IsLane()
	return h
}

// Find returns nil for a cell that the writer does not go straight to.
func (h *Base) Find(index uint64) *state.Cell { return h.slabs.Find(state.Index(index)) }

// Load copies a cell out of the state.
func (h *Base) Load(index uint64, c *[64]byte) {
	if h.copying {
		h.State.Load(state.Index(index), (*state.Cell)(c))
	} else {
		(*state.Cell)(c).CopyFrom((*state.Cell)(h.Get(index)))
	}
}

// Store copies a cell into the state.
func (h *Base) Store(index uint64, c *[64]byte) {
	switch {
	case h.isFlat(index):
		h.writer.Edit(state.Index(index)).CopyFrom((*state.Cell)(c))
	case h.copying:
		h.State.Set(state.Index(index), (*state.Cell)(c))
	default:
		h.writer.Set(state.Index(index), (*state.Cell)(c))
	}
}

// isFlat reports whether a cell is either in the directory or empty.
func (h *Base) isFlat(index uint64) bool { return h.laned && index < uint64(state.Outbox) }

var emptyCell [8]uint64

// Get returns a cell to read, until the next Commit.
func (h *Base) Get(index uint64) *[64]byte { return h.getOr(index, (*Base).getSlowly) }

// getOr can be inlined, since Go counts a call of a parameter as cheap. So can commitBy.
func (h *Base) getOr(index uint64, slowly func(*Base, uint64) *cell) *cell {
	if slab := h.slabs.Slab(index); slab != nil {
		return (*cell)(unsafe.Add(slab, uint32(uint16(index))*state.CellBytes))
	}
	return slowly(h, index)
}

func (h *Base) getSlowly(index uint64) *cell {
	switch {
	case h.isFlat(index):
		return asCell(&emptyCell)
	case h.copying:
		return h.copies.get(h, index)
	}
	return (*cell)(h.writer.Get(state.Index(index)))
}

// CanGlance is false, since only the guest has a cheaper way than Get.
func (*Base) CanGlance() bool { return false }

// Glance is Get.
func (h *Base) Glance(index uint64) *[64]byte { return h.Get(index) }

// Edit returns a cell to change, until the next Commit.
func (h *Base) Edit(index uint64) *[64]byte { return (*cell)(h.writer.Edit(state.Index(index))) }

// Commit ends a step.
func (h *Base) Commit() { h.commitBy((*Base).commitCopies) }

func (h *Base) commitBy(commit func(*Base)) {
	if h.copying {
		commit(h)
	}
}

//go:noinline
func (h *Base) commitCopies() { h.copies.commit(h) }

// Fold is [state.Writer.Fold], between two steps.
func (h *Base) Fold() { h.writer.Fold() }

// Peek returns a cell to read outside any step. It may miss the edits of one that is under way, and a witness leaves it out.
func (h *Base) Peek(index uint64) *state.Cell {
	return (*state.Cell)(h.getOr(index, (*Base).peekSlowly))
}

func (h *Base) peekSlowly(index uint64) *cell {
	if h.copying {
		return (*cell)(h.State.Peek(state.Index(index)))
	}
	return h.getSlowly(index)
}

// Prefetch asks for some cells to be brought into the cache, and does not wait for them.
func (h *Base) Prefetch(indexes []uint64) {
	if h.laned {
		h.slabs.Prefetch(indexes)
		return
	}
	var cells [16]*state.Cell
	for some := range slices.Chunk(indexes, len(cells)) {
		for n, index := range some {
			cells[n] = h.Peek(index)
		}
		state.Prefetch(cells[:len(some)])
	}
}

// UsableKey reports whether key is a point of the curve and not of small order.
func (*Base) UsableKey(key *[32]byte) bool {
	// The copy escapes, so that every caller's key need not.
	copied := *key
	return sig.UsableKey(&copied)
}

// Digest returns the first 16 bytes of the SHA-512 of data that fits one block with its padding.
func Digest(data []byte) (low, high uint64) {
	sum := sha512.Sum512(data)
	return binary.LittleEndian.Uint64(sum[:]), binary.LittleEndian.Uint64(sum[8:])
}
