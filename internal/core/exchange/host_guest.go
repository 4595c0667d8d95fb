//go:build guest

package exchange

import (
	"encoding/binary"

	"github.com/tidewell/quayside/internal/core/machine/hostcall"
)

// Host is the rules' only way to the outside. In the guest that is a few host calls.
type Host struct {
	copies copies
	market market
}

// Get returns a cell to read, until the next Commit.
func (h *Host) Get(index uint64) *[64]byte { return h.copies.get(h, index) }

// Edit returns a cell to change, until the next Commit.
func (h *Host) Edit(index uint64) *[64]byte { return h.copies.edit(h, index) }

// Commit ends a step.
func (h *Host) Commit() { h.copies.commit(h) }

// Load copies a cell out of the state.
func (*Host) Load(index uint64, c *[64]byte) { hostcall.LoadCell(index, c) }

// Store copies a cell into the state.
func (*Host) Store(index uint64, c *[64]byte) { hostcall.StoreCell(index, c) }

// UsableKey reports whether key is a point of the curve and not of small order.
func (*Host) UsableKey(key *[32]byte) bool { return hostcall.CheckKey(key) }

// digest hashes data that fits one block of SHA-512 with its padding.
func (*Host) digest(data []byte) digest {
	var block [128]byte
	var sum [64]byte
	block[copy(block[:], data)] = 0x80
	binary.BigEndian.PutUint16(block[126:], uint16(8*len(data)))
	hostcall.SHA512Block(&sum, &block, true)
	return digest{binary.LittleEndian.Uint64(sum[:]), binary.LittleEndian.Uint64(sum[8:])}
}

// BeginTx labels the following steps with their transaction, for the dispute viewer.
func (*Host) BeginTx(index int) { hostcall.Label(index + 1) }

// editionOf need not look, since an upgrade's frame names the image that runs it.
func editionOf(*[32]byte) uint32 { return Edition }
