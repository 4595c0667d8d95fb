//go:build amd64 || arm64

package state

import (
	"github.com/prysmaticlabs/gohashtree"

	"github.com/tidewell/quayside/internal/avx512"
)

// hashPairs sets out[i] to the SHA-256 of in[2i] and in[2i+1].
func hashPairs(out, in [][32]byte) {
	if avx512.Enabled {
		done := avx512.SHA256Pairs(out, in)
		out, in = out[done:], in[2*done:]
	}
	if len(out) > 0 {
		gohashtree.HashChunks(out, in)
	}
}
