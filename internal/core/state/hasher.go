package state

import (
	"sync"
	"unsafe"

	"github.com/tidewell/quayside/internal/core/merkle"
)

// hasherPairs is how many nodes are hashed in one call: enough to fill the
// vector lanes many times, and few enough to stay in the first-level cache.
const hasherPairs = 256

// hasher collects independent hashes and computes them together.
type hasher struct {
	in  [2 * hasherPairs][32]byte
	out [hasherPairs][32]byte
	to  [hasherPairs]*merkle.Hash
	n   int

	stale []uint16 // room for the groups that a chunk has to hash
}

var hashers = sync.Pool{New: func() any { return new(hasher) }}

// pair sets *to to the parent of left and right, by the next flushPairs.
func (h *hasher) pair(to, left, right *merkle.Hash) {
	joinHashes(h.input(h.n), left, right)
	h.to[h.n] = to
	if h.n++; h.n == hasherPairs {
		h.flushPairs()
	}
}

func (h *hasher) input(n int) *Cell { return (*Cell)(unsafe.Pointer(&h.in[2*(n%hasherPairs)])) }

// joinHashes copies in halves, since Go would call a function for more in case they overlap.
func joinHashes(to *Cell, left, right *merkle.Hash) {
	t, l, r := (*[4][16]byte)(unsafe.Pointer(to)), (*[2][16]byte)(unsafe.Pointer(left)), (*[2][16]byte)(unsafe.Pointer(right))
	t[0] = l[0]
	t[1] = l[1]
	t[2] = r[0]
	t[3] = r[1]
}

func (h *hasher) flushPairs() {
	hashPairs(h.out[:h.n], h.in[:2*h.n])
	for i, to := range h.to[:h.n] {
		*to = h.out[i]
	}
	h.n = 0
}

// group returns a place for a group's cells, which the caller fills at once. It
// sets *to to their hash by the next flushGroups. Pairs must not be waiting.
func (h *hasher) group(to *merkle.Hash) *group {
	if h.n == hasherPairs/groupCells {
		h.flushGroups()
	}
	h.to[h.n] = to
	h.n++
	return h.groupAt(h.n - 1)
}

func (h *hasher) groupAt(n int) *group { return (*group)(unsafe.Pointer(&h.in[2*groupCells*n])) }

func (h *hasher) flushGroups() {
	from, to := h.in[:], h.out[:]
	for width := groupCells; width > 0; width /= 2 {
		hashPairs(to[:width*h.n], from[:2*width*h.n])
		from, to = to, from
	}
	for i, to := range h.to[:h.n] {
		*to = from[i]
	}
	h.n = 0
}
