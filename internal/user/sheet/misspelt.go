package sheet

import (
	"fmt"
	"slices"
)

// shortestCompared is the shortest heading whose misspellings are looked for. One letter changes a shorter one into another word.
const shortestCompared = 5

// checkSpelling refuses a heading that is one slip of a finger from an optional column which the file lacks.
// Passed over, it would silently leave that column empty.
func (h *header) checkSpelling(columns []Column) error {
	for i, column := range columns {
		if h.places[i] >= 0 {
			continue
		}
		for _, heading := range h.unread {
			typed := []rune(fold(heading))
			at := slices.IndexFunc(column.Names, func(name string) bool {
				return len(fold(name)) >= shortestCompared && oneSlipApart(typed, []rune(fold(name)))
			})
			if at >= 0 {
				return fmt.Errorf("row %d: the heading %q is not read, and looks like %q; correct it, or make it plainly something else", h.first, heading, column.Names[at])
			}
		}
	}
	return nil
}

// oneSlipApart reports whether two texts differ by at most one letter that is wrong, added or lost, or by two that are swapped.
func oneSlipApart(a, b []rune) bool {
	for len(a) > 0 && len(b) > 0 && a[0] == b[0] {
		a, b = a[1:], b[1:]
	}
	for len(a) > 0 && len(b) > 0 && a[len(a)-1] == b[len(b)-1] {
		a, b = a[:len(a)-1], b[:len(b)-1]
	}
	return len(a) <= 1 && len(b) <= 1 || len(a) == 2 && len(b) == 2 && a[0] == b[1] && a[1] == b[0]
}
