//go:build amd64 || arm64

package state

import "github.com/prysmaticlabs/gohashtree"

// hashPairs sets out[i] to the SHA-256 of in[2i] and in[2i+1].
func hashPairs(out, in [][32]byte) {
	if len(out) > 0 {
		gohashtree.HashChunks(out, in)
	}
}
