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
	if len(first) >= h.cells-at && len(last) > at && (h.mayBeCells(first, at) || h.mayBeCells(last, 0)) {
		return true
	}
	return slices.ContainsFunc(lines[1:], func(line string) bool { return len(split(line)) >= h.cells && h.mayBeCells(split(line), 0) })
}

// mayBeCells reports whether any of some pieces, laid out from a place, has its column's shape. With no shapes, all do.
func (h *header) mayBeCells(pieces []string, from int) bool {
	for i, column := range h.columns {
		at := h.places[i] - from
		if column.Shape != nil && at >= 0 && at < len(pieces) && column.Shape.MatchString(strings.TrimSpace(pieces[at])) {
			return true
		}
	}
	return !slices.ContainsFunc(h.columns, func(column Column) bool { return column.Shape != nil })
}
