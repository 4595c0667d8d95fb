//go:build !guest

package host

import (
	"crypto/sha512"
	"encoding/binary"
	"unsafe"

	"github.com/tidewell/quayside/internal/core/exchange/events"
	"github.com/tidewell/quayside/internal/core/sig"
	"github.com/tidewell/quayside/internal/core/state"
)

// Base is a store and an optional record. It is for one goroutine at a time.
type Base struct {
	State    *state.Store
	Recorder *events.Recorder // nil records nothing

	writer *state.Writer // nil if the store is only loaded and set
	slabs  *state.Directory
	copies copies
}

// On returns a base that edits a store in place, through one of its writers. With none, it loads and sets whole cells, as the guest does.
func On(store *state.Store, writer *state.Writer) *Base {
	h := &Base{State: store, writer: writer, slabs: state.NoSlabs}
	if writer != nil {
		h.slabs = writer.Directory()
	}
	return h
}

// Find is the part of Get and Peek that a caller can inline. It returns nil if the rest is needed.
func (h *Base) Find(index uint64) *state.Cell { return h.slabs.Find(state.Index(index)) }

// Load copies a cell out of the state.
func (h *Base) Load(index uint64, c *[64]byte) {
	if h.writer == nil {
		h.State.Load(state.Index(index), (*state.Cell)(c))
		return
	}
	value := *h.Get(index) // or Go would call a function, in case the two overlap
	*c = value
}

// Store copies a cell into the state.
func (h *Base) Store(index uint64, c *[64]byte) {
	if h.writer == nil {
		h.State.Set(state.Index(index), (*state.Cell)(c))
		return
	}
	h.writer.Set(state.Index(index), (*state.Cell)(c))
}

// Get returns a cell to read, until the next Commit.
func (h *Base) Get(index uint64) *[64]byte { return h.getOr(index, (*Base).getSlowly) }

// getOr can be inlined, since Go counts a call of a parameter as cheap. So can editBy.
func (h *Base) getOr(index uint64, slowly func(*Base, uint64) *cell) *cell {
	if slab := h.slabs.Slab(index); slab != nil {
		return (*cell)(unsafe.Add(slab, uint32(uint16(index))*state.CellBytes))
	}
	return slowly(h, index)
}

func (h *Base) getSlowly(index uint64) *cell {
	if h.writer == nil {
		return h.copies.get(h, index)
	}
	return (*cell)(h.writer.Get(state.Index(index)))
}

// CanGlance is false, since only the guest has a cheaper way than Get.
func (*Base) CanGlance() bool { return false }

// Glance is Get.
func (h *Base) Glance(index uint64) *[64]byte { return h.Get(index) }

// Edit returns a cell to change, until the next Commit.
func (h *Base) Edit(index uint64) *[64]byte {
	return h.editBy(index, (*copies).edit, (*state.Writer).Edit)
}

func (h *Base) editBy(index uint64, copied func(*copies, *Base, uint64) *cell, inPlace func(*state.Writer, state.Index) *state.Cell) *cell {
	if h.writer == nil {
		return copied(&h.copies, h, index)
	}
	return (*cell)(inPlace(h.writer, state.Index(index)))
}

// Commit ends a step.
func (h *Base) Commit() { h.copies.commit(h) }

// Fold is [state.Writer.Fold], between two steps.
func (h *Base) Fold() {
	if h.writer != nil {
		h.writer.Fold()
	}
}

// Peek returns a cell to read outside any step. It may miss the edits of one that is under way, and a witness leaves it out.
func (h *Base) Peek(index uint64) *state.Cell {
	if h.writer == nil {
		return h.State.Peek(state.Index(index))
	}
	return (*state.Cell)(h.Get(index))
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
