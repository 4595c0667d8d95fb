package merkle

// A list tree can be built in two storeys. Cut the leaves into runs of a power of two, and make
// a tree of each, and one of their tops. A leaf's path is then its path in the first and its run's in the second.

// Top returns the highest node of a tree that has leaves.
func (t *Tree) Top() Hash { return t.levels[len(t.levels)-1][0] }

// RootOver is for an upper storey. It returns the root of the whole list, which has that many leaves.
func (t *Tree) RootOver(leaves int) Hash { return seal(t.Top(), leaves) }
