// Package merkle holds the hash type and the two kinds of tree that Quayside uses.
//
// A fixed-depth tree, such as the state or the machine's memory, joins nodes
// with [Pair] and checks paths with [Fold]. Its proofs all have one length, so
// an inner node cannot pass as a leaf.
//
// A list tree, such as a batch's frames, has any number of leaves. Leaves,
// nodes and the root are hashed under different prefixes, and the root covers
// the count. A node without a partner moves up unchanged. For three leaves:
//
//	root = H(2, count, node(node(a, b), c))
//
// so the path of a is [b, c] and the path of c is [node(a, b)].
package merkle

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
)

// Hash is a SHA-256 digest. As text it is 64 hex digits.
type Hash [32]byte

// String returns the hash in hex.
func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// Short returns the first eight hex digits, for messages.
func (h Hash) Short() string { return hex.EncodeToString(h[:4]) }

// MarshalText implements [encoding.TextMarshaler].
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (h *Hash) UnmarshalText(text []byte) error {
	if len(text) != 2*len(h) {
		return fmt.Errorf("a hash has %d hex digits, not %d", 2*len(h), len(text))
	}
	_, err := hex.Decode(h[:], text)
	return err
}

// Pair returns the parent of two nodes in a fixed-depth tree.
func Pair(left, right Hash) Hash {
	var both [64]byte
	copy(both[:32], left[:])
	copy(both[32:], right[:])
	return sha256.Sum256(both[:])
}

// Fold returns the root of a fixed-depth tree from one node and its siblings,
// lowest first. It reads only len(siblings) bits of index: the caller checks
// that the path has the tree's depth and that the index is inside the tree.
func Fold(node Hash, index uint64, siblings []Hash) Hash {
	for _, sibling := range siblings {
		if index&1 == 0 {
			node = Pair(node, sibling)
		} else {
			node = Pair(sibling, node)
		}
		index >>= 1
	}
	return node
}
