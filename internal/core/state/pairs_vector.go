//go:build amd64 || arm64

package state

import (
	"github.com/prysmaticlabs/gohashtree"

	"github.com/tidewell/quayside/internal/core/vector"
)

// hashPairs sets out[i] to the SHA-256 of in[2i] and in[2i+1]. It may write to out's spare capacity.
func hashPairs(out, in [][32]byte) {
	// Sixteen lanes take as long as five hashes by the library, so it pays to fill them up with whatever is there.
	const lanes, worthFilling = 16, 5
	if filled := (len(out) + lanes - worthFilling) / lanes * lanes; filled > len(out) && filled <= min(cap(out), cap(in)/2) {
		if vector.Best.SHA256Pairs(out[:filled], in[:2*filled]) > 0 {
			return
		}
	}
	if done := vector.Best.SHA256Pairs(out, in); done < len(out) {
		gohashtree.HashChunks(out[done:], in[2*done:])
	}
}
