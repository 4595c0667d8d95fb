package merkle

import (
	"slices"
	"testing"
)

func someLeaves(count int) []Hash {
	leaves := make([]Hash, count)
	for i := range leaves {
		leaves[i] = Leaf([]byte{byte(i)})
	}
	return leaves
}

func TestEachLeafProvesAtItsOwnPlaceOnly(t *testing.T) { // fault B1
	for count := range 35 {
		leaves := someLeaves(count)
		tree := NewTree(leaves)
		if tree.Root() != Root(leaves) {
			t.Fatalf("%d leaves: the tree and the frontier have different roots", count)
		}
		for i, leaf := range leaves {
			for at := -1; at < 4*count; at++ {
				if got := Verify(tree.Root(), leaf, at, count, tree.Prove(i)); got != (at == i) {
					t.Fatalf("leaf %d of %d, claimed at %d: Verify = %v", i, count, at, got)
				}
			}
		}
	}
}

func TestMisshapenProofsAreRefused(t *testing.T) { // fault B2
	l := someLeaves(3)
	tree := NewTree(l)
	root, path := tree.Root(), tree.Prove(0)
	for name, accepted := range map[string]bool{
		"an inner node": Verify(root, node(l[0], l[1]), 0, 2, l[2:]),
		"a fourth leaf": Verify(root, l[2], 3, 4, []Hash{l[2], node(l[0], l[1])}),
		"a short path":  Verify(root, l[0], 0, 3, path[:1]),
		"a long path":   Verify(root, l[0], 0, 3, append(slices.Clone(path), Hash{})),
	} {
		if accepted {
			t.Errorf("%s was accepted", name)
		}
	}
}

func TestFoldFollowsTheIndex(t *testing.T) {
	l := someLeaves(4)
	want := Pair(Pair(l[0], l[1]), Pair(l[2], l[3]))
	if got := Fold(l[2], 2, []Hash{l[3], Pair(l[0], l[1])}); got != want {
		t.Errorf("Fold = %v, want %v", got, want)
	}
}
