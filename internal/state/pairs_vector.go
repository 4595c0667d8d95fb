//go:build amd64 || arm64

package state

import (
	"github.com/prysmaticlabs/gohashtree"

	"github.com/tidewell/quayside/internal/vector"
)

// hashPairs sets out[i] to the SHA-256 of in[2i] and in[2i+1].
func hashPairs(out, in [][32]byte) {
	if done := vector.Best.SHA256Pairs(out, in); done < len(out) {
		gohashtree.HashChunks(out[done:], in[2*done:])
	}
}
