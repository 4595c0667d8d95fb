package edition2

import "github.com/tidewell/quayside/internal/core/exchange/host"

// An index is a digital search tree on 128 bits of a
// hash. A node sits in the first free place on the path that its name spells,
// two bits at a time, so no path is longer than 65 nodes. Whoever wants one of
// n nodes must try about 4ⁿ inputs, and a million honest names are 13 deep.
//
// Each account has an index of its references, and the chain has one of the keys
// that opened accounts.

// digest is a node's name: the first 16 bytes of a SHA-512.
type digest struct{ low, high uint64 }

func digestOf(data []byte) (d digest) {
	d.low, d.high = host.Digest(data)
	return d
}

// place is where a node is, or would be.
type place struct {
	at     ref // 0 if the place is free
	parent ref // 0 at the root
	branch uint8
}

// node starts every cell of an index.
type node struct {
	name     digest
	children [4]ref
}

// indexCell is any cell of an index.
type indexCell struct {
	node
	Rest [4]uint64
}

// lookUp walks an index to the node with a name, which it loads, or to the free place for one.
func (x *exchange) lookUp(region uint64, root ref, name digest, found *indexCell) place {
	var p place
	p.at = root
	for low, high := name.low, name.high; p.at != 0; low, high = low>>2|high<<62, high>>2 {
		x.host.Load(p.at.in(region), raw(found))
		if found.name.low == name.low && found.name.high == name.high {
			break
		}
		p.parent, p.branch, p.at = p.at, uint8(low&3), found.children[low&3]
	}
	return p
}

// link makes a place in an index point to a node, or to none. The caller stores the root.
func (x *exchange) link(region uint64, root *ref, p place, to ref) {
	if p.parent == 0 {
		*root = to
		return
	}
	var parent indexCell
	x.host.Load(p.parent.in(region), raw(&parent))
	parent.children[p.branch&3] = to
	x.host.Store(p.parent.in(region), raw(&parent))
}

// unlink takes a node out of its index, and puts a leaf from below it in its place.
func (x *exchange) unlink(region uint64, root *ref, p place, gone *indexCell) {
	branch, hasChild := firstBranch(&gone.children)
	if !hasChild {
		x.link(region, root, p, 0)
		return
	}
	leafPlace, leaf := p, *gone
	for hasChild {
		leafPlace.parent, leafPlace.branch, leafPlace.at = leafPlace.at, branch, leaf.children[branch&3]
		x.host.Load(leafPlace.at.in(region), raw(&leaf))
		branch, hasChild = firstBranch(&leaf.children)
	}
	leaf.children = gone.children
	if leafPlace.parent == p.at {
		leaf.children[leafPlace.branch&3] = 0
	} else {
		x.link(region, root, leafPlace, 0)
	}
	x.host.Store(leafPlace.at.in(region), raw(&leaf))
	x.link(region, root, p, leafPlace.at)
}

func firstBranch(children *[4]ref) (uint8, bool) {
	for branch := range uint8(len(children)) {
		if children[branch] != 0 {
			return branch, true
		}
	}
	return 0, false
}
