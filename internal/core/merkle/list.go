package merkle

import (
	"crypto/sha256"
	"encoding/binary"
)

const (
	leafPrefix byte = iota
	nodePrefix
	rootPrefix
)

// Leaf hashes the concatenation of parts as a leaf of a list tree.
func Leaf(parts ...[]byte) Hash {
	digest := sha256.New()
	digest.Write([]byte{leafPrefix})
	for _, part := range parts {
		digest.Write(part)
	}
	var leaf Hash
	digest.Sum(leaf[:0])
	return leaf
}

func node(left, right Hash) Hash {
	both := [65]byte{nodePrefix}
	copy(both[1:], left[:])
	copy(both[33:], right[:])
	return sha256.Sum256(both[:])
}

func seal(top Hash, count int) Hash {
	counted := [41]byte{rootPrefix}
	binary.LittleEndian.PutUint64(counted[1:], uint64(count))
	copy(counted[9:], top[:])
	return sha256.Sum256(counted[:])
}

// Root returns the root of the list tree over leaves, which may be empty.
func Root(leaves []Hash) Hash {
	var f Frontier
	for _, leaf := range leaves {
		f.Append(leaf)
	}
	return f.Root()
}

// Frontier computes a growing list's root without keeping the leaves.
// The zero value is the empty list.
type Frontier struct {
	Count int
	Peaks []Hash // one full subtree for each set bit of Count, largest first
}

// Append adds a leaf to the end of the list.
func (f *Frontier) Append(leaf Hash) {
	for n := f.Count; n&1 == 1; n >>= 1 {
		last := len(f.Peaks) - 1
		leaf, f.Peaks = node(f.Peaks[last], leaf), f.Peaks[:last]
	}
	f.Peaks = append(f.Peaks, leaf)
	f.Count++
}

// Root returns the root of the leaves so far.
func (f *Frontier) Root() Hash {
	if f.Count == 0 {
		return seal(Hash{}, 0)
	}
	top := f.Peaks[len(f.Peaks)-1]
	for i := len(f.Peaks) - 2; i >= 0; i-- {
		top = node(f.Peaks[i], top)
	}
	return seal(top, f.Count)
}

// Tree is a list tree with all its nodes, for making proofs.
type Tree struct{ levels [][]Hash }

// NewTree builds the tree over leaves, and keeps the slice.
func NewTree(leaves []Hash) *Tree {
	t := &Tree{levels: [][]Hash{leaves}}
	for below := leaves; len(below) > 1; {
		level := make([]Hash, (len(below)+1)/2)
		for i := range level {
			if level[i] = below[2*i]; 2*i+1 < len(below) {
				level[i] = node(below[2*i], below[2*i+1])
			}
		}
		t.levels, below = append(t.levels, level), level
	}
	return t
}

// Len returns the number of leaves.
func (t *Tree) Len() int { return len(t.levels[0]) }

// Root returns the tree's root.
func (t *Tree) Root() Hash {
	if t.Len() == 0 {
		return Root(nil)
	}
	return seal(t.levels[len(t.levels)-1][0], t.Len())
}

// Prove returns the path of the leaf at index, lowest sibling first.
func (t *Tree) Prove(index int) []Hash {
	var path []Hash
	for _, level := range t.levels {
		if index^1 < len(level) {
			path = append(path, level[index^1])
		}
		index >>= 1
	}
	return path
}

// PathLen returns the length of the path of leaf index in a list of count.
func PathLen(index, count int) int {
	n := 0
	for ; count > 1; index, count = index>>1, (count+1)/2 {
		if index^1 < count {
			n++
		}
	}
	return n
}

// Verify reports whether leaf is at index in the list of count leaves under root.
func Verify(root, leaf Hash, index, count int, path []Hash) bool {
	if index < 0 || index >= count || len(path) != PathLen(index, count) {
		return false
	}
	for width := count; width > 1; index, width = index>>1, (width+1)/2 {
		switch {
		case index&1 == 1:
			leaf, path = node(path[0], leaf), path[1:]
		case index+1 < width:
			leaf, path = node(leaf, path[0]), path[1:]
		}
	}
	return seal(leaf, count) == root
}
