//go:build !guest

package exchange

import "github.com/tidewell/quayside/internal/core/state"

// NewHostOn returns a host that edits a store in place, through one of its writers.
func NewHostOn(store *state.Store, writer *state.Writer) *Host {
	return &Host{State: store, writer: writer}
}

// Load copies a cell out of the state.
func (h *Host) Load(index uint64, c *[64]byte) {
	if h.writer == nil {
		h.State.Load(state.Index(index), (*state.Cell)(c))
		return
	}
	*c = *h.writer.Get(state.Index(index))
}

// Store copies a cell into the state.
func (h *Host) Store(index uint64, c *[64]byte) {
	if h.writer == nil {
		h.State.Set(state.Index(index), (*state.Cell)(c))
		return
	}
	h.writer.Set(state.Index(index), (*state.Cell)(c))
}

// Get returns a cell to read, until the next Commit.
func (h *Host) Get(index uint64) *[64]byte {
	if h.writer == nil {
		return h.copies.get(h, index)
	}
	if c := h.writer.Find(state.Index(index)); c != nil {
		return (*cell)(c)
	}
	return (*cell)(h.writer.Get(state.Index(index)))
}

// Edit returns a cell to change, until the next Commit.
func (h *Host) Edit(index uint64) *[64]byte {
	if h.writer == nil {
		return h.copies.edit(h, index)
	}
	return (*cell)(h.writer.Edit(state.Index(index)))
}

// Commit ends a step.
func (h *Host) Commit() { h.copies.commit(h) }
