package state

import (
	"sync"

	"github.com/tidewell/quayside/internal/merkle"
)

// hasherPairs is how many nodes are hashed in one call: enough to fill the
// vector lanes many times, and few enough to stay in the first-level cache.
const hasherPairs = 128

// hasher collects independent hashes and computes them together.
type hasher struct {
	in  [2 * hasherPairs][32]byte
	out [hasherPairs][32]byte
	to  [hasherPairs]*merkle.Hash
	n   int
}

var hashers = sync.Pool{New: func() any { return new(hasher) }}

// pair sets *to to the parent of left and right, by the next flushPairs.
func (h *hasher) pair(to, left, right *merkle.Hash) {
	h.in[2*h.n], h.in[2*h.n+1], h.to[h.n] = *left, *right, to
	if h.n++; h.n == hasherPairs {
		h.flushPairs()
	}
}

func (h *hasher) flushPairs() {
	hashPairs(h.out[:h.n], h.in[:2*h.n])
	h.deliver()
}

// group sets *to to the hash of four cells, by the next flushGroups. Pairs
// must not be waiting.
func (h *hasher) group(to *merkle.Hash, cells *[groupCells]Cell) {
	in := h.in[2*groupCells*h.n:][:2*groupCells]
	for i := range cells {
		in[2*i], in[2*i+1] = [32]byte(cells[i][:32]), [32]byte(cells[i][32:])
	}
	h.to[h.n] = to
	if h.n++; h.n == hasherPairs/groupCells {
		h.flushGroups()
	}
}

func (h *hasher) flushGroups() {
	hashPairs(h.out[:4*h.n], h.in[:8*h.n])
	hashPairs(h.in[:2*h.n], h.out[:4*h.n])
	hashPairs(h.out[:h.n], h.in[:2*h.n])
	h.deliver()
}

func (h *hasher) deliver() {
	for i, to := range h.to[:h.n] {
		*to = h.out[i]
	}
	h.n = 0
}
