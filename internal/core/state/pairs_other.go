//go:build !amd64 && !arm64

package state

import "github.com/tidewell/quayside/internal/core/merkle"

// hashPairs sets out[i] to the SHA-256 of in[2i] and in[2i+1].
func hashPairs(out, in [][32]byte) {
	for i := range out {
		out[i] = merkle.Pair(in[2*i], in[2*i+1])
	}
}
