//go:build guest

package host

import (
	"encoding/binary"

	"github.com/tidewell/quayside/internal/core/machine/hostcall"
)

// Base holds the cells of the step in progress.
type Base struct {
	glanced [8]uint64
	copies  copies
}

// Get returns a cell to read, until the next Commit.
func (h *Base) Get(index uint64) *[64]byte { return h.copies.get(h, index) }

// CanGlance reports whether the step has edited nothing yet.
func (h *Base) CanGlance() bool { return h.copies.edited == 0 }

// Glance is a cheaper Get, for a cell that is read before the next Glance.
func (h *Base) Glance(index uint64) *[64]byte {
	hostcall.LoadCell(index, asCell(&h.glanced))
	return asCell(&h.glanced)
}

// Edit returns a cell to change, until the next Commit.
func (h *Base) Edit(index uint64) *[64]byte { return h.copies.edit(h, index) }

// Commit ends a step.
func (h *Base) Commit() { h.copies.commit(h) }

// Load copies a cell out of the state.
func (*Base) Load(index uint64, c *[64]byte) { hostcall.LoadCell(index, c) }

// Store copies a cell into the state.
func (*Base) Store(index uint64, c *[64]byte) { hostcall.StoreCell(index, c) }

// UsableKey reports whether key is a point of the curve and not of small order.
func (*Base) UsableKey(key *[32]byte) bool { return hostcall.CheckKey(key) }

// Digest returns the first 16 bytes of the SHA-512 of data that fits one block of SHA-512 with its padding.
func Digest(data []byte) (low, high uint64) {
	var block [128]byte
	var sum [64]byte
	block[copy(block[:], data)] = 0x80
	binary.BigEndian.PutUint16(block[126:], uint16(8*len(data)))
	hostcall.SHA512Block(&sum, &block, true)
	return binary.LittleEndian.Uint64(sum[:]), binary.LittleEndian.Uint64(sum[8:])
}
