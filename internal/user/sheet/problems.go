package sheet

import (
	"fmt"
	"strings"
)

// shownProblems bounds a report: one mistake is often repeated on every row.
const shownProblems = 20

// RowsError is what is wrong with a file's rows.
type RowsError struct {
	Path  string
	Count int
	shown []string
}

// Add notes what is wrong with a row.
func (p *RowsError) Add(row int, cause error) {
	p.Count++
	if p.Count <= shownProblems {
		p.shown = append(p.shown, fmt.Sprintf("%s, row %d: %v", p.Path, row, cause))
	}
}

// Err returns p, or nil if nothing is wrong.
func (p *RowsError) Err() error {
	if p.Count == 0 {
		return nil
	}
	return p
}

func (p *RowsError) Error() string {
	text := strings.Join(p.shown, "\n")
	if more := p.Count - len(p.shown); more > 0 {
		text += fmt.Sprintf("\nand %d more rows", more)
	}
	return text
}
