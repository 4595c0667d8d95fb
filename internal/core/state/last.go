package state

import "github.com/tidewell/quayside/internal/core/merkle"

// NothingFollows reports whether all cells after a run of n are empty, given siblings that [VerifyRange] has accepted.
func NothingFollows(first Index, n int, siblings []merkle.Hash) bool {
	left := nodeAbove(first, 0)
	for level, right := 0, left+node(n-1); left > 1; level, left, right = level+1, left/2, right/2 {
		siblings = siblings[left%2:]
		if right%2 == 0 && siblings[0] != empty[level] {
			return false
		}
		siblings = siblings[1-right%2:]
	}
	return true
}
