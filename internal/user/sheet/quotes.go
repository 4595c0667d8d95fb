package sheet

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// Shapes for a [Column]. They are loose, since a row that is mistyped must not be lost either.
var (
	// Number is an account or an amount, with any check letter, sign or symbol.
	Number = regexp.MustCompile(`^([A-Z]{3,} )?\PL*\d\PL*(\pL{1,3}|[A-Z][A-Z\d]*)?$`)
	// Key is a public key.
	Key = regexp.MustCompile(`[[:xdigit:]]{16}`)
)

// checkQuotes lets a cell of several lines through, unless it is at one of some places or its lines could be parts of rows.
func (h *header) checkQuotes(cells []string, oneLine []int) error {
	for at, cell := range cells {
		if !strings.Contains(cell, "\n") {
			continue
		}
		lines := strings.Split(cell, "\n")
		if slices.Contains(oneLine, at) && strings.Contains(strings.TrimSpace(cell), "\n") || h.swallowsRows(lines, at) {
			return fmt.Errorf("the quote before %.20q is not closed until %d lines further down, so rows may be lost in it; "+
				"remove the quote, or keep the cell on one line", lines[0], len(lines)-1)
		}
	}
	return nil
}

// swallowsRows reports whether the lines of the cell at a place hold a row, or end one and begin the next.
func (h *header) swallowsRows(lines []string, at int) bool {
	split := func(line string) []string { return strings.Split(line, string(h.separator)) }
	first, last := split(lines[0]), split(lines[len(lines)-1])
	if len(first) >= h.cells-at && len(last) > at && (h.mayBeCells(first, at, h.cells) || h.mayBeCells(last, 0, at+1)) {
		return true
	}
	return slices.ContainsFunc(lines[1:], func(line string) bool { return len(split(line)) >= h.cells && h.mayBeCells(split(line), 0, h.cells) })
}

// mayBeCells reports whether any of some pieces, laid out from one place up to another, has its column's shape. With no
// shapes, all do. Where there are too many, any cell may have had separators of its own.
func (h *header) mayBeCells(pieces []string, from, to int) bool {
	surplus := len(pieces) - (to - from)
	for i, column := range h.columns {
		at := h.places[i] - from
		fits := func(piece string) bool { return column.Shape.MatchString(strings.TrimSpace(piece)) }
		if column.Shape != nil && at >= 0 && h.places[i] < to && slices.ContainsFunc(pieces[at:at+surplus+1], fits) {
			return true
		}
	}
	return !slices.ContainsFunc(h.columns, func(column Column) bool { return column.Shape != nil })
}
