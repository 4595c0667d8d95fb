package state

import "github.com/tidewell/quayside/internal/core/merkle"

// Prove returns the [Depth] siblings of the cell at i, lowest first.
func (s *Store) Prove(i Index) []merkle.Hash { return s.ProveRange(i, 1) }

// ProveRange returns the siblings that tie the n cells from first on to the
// root: at each level from the bottom, the one to the left of the run if it
// is needed, then the one to the right. There are at most 2*[Depth].
func (s *Store) ProveRange(first Index, n int) []merkle.Hash {
	s.Root()
	return proveRange(first, n, s.hashOf)
}

func proveRange(first Index, n int, hashOf func(node) merkle.Hash) []merkle.Hash {
	siblings := make([]merkle.Hash, 0, Depth)
	left := nodeAbove(first, 0)
	for right := left + node(n-1); left > 1; left, right = left/2, right/2 {
		if left%2 == 1 {
			siblings = append(siblings, hashOf(left-1))
		}
		if right%2 == 0 {
			siblings = append(siblings, hashOf(right+1))
		}
	}
	return siblings
}

// VerifyCell reports whether siblings prove that cell is at i under root.
func VerifyCell(root merkle.Hash, i Index, cell *Cell, siblings []merkle.Hash) bool {
	return i < Cells && len(siblings) == Depth && merkle.Fold(cell.Leaf(), uint64(i), siblings) == root
}

// VerifyRange reports whether siblings, from [Store.ProveRange], prove that
// cells lie from first on under root. An empty run proves nothing.
func VerifyRange(root merkle.Hash, first Index, cells []Cell, siblings []merkle.Hash) bool {
	if len(cells) == 0 || first >= Cells || Index(len(cells)) > Cells-first {
		return false
	}
	row := make([]merkle.Hash, len(cells), len(cells)+2)
	for i := range cells {
		row[i] = cells[i].Leaf()
	}
	for left := nodeAbove(first, 0); left > 1; left /= 2 {
		if left%2 == 1 {
			if len(siblings) == 0 {
				return false
			}
			row, siblings = append([]merkle.Hash{siblings[0]}, row...), siblings[1:]
		}
		if len(row)%2 == 1 {
			if len(siblings) == 0 {
				return false
			}
			row, siblings = append(row, siblings[0]), siblings[1:]
		}
		for i := range len(row) / 2 {
			row[i] = merkle.Pair(row[2*i], row[2*i+1])
		}
		row = row[:len(row)/2]
	}
	return len(siblings) == 0 && row[0] == root
}
