package sheet

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"
)

type header struct {
	line, end int
	separator rune
	cells     int
	width     int   // cells up to the last heading
	places    []int // of each wanted column, or -1
	unread    []string
}

func newReader(text io.Reader, separator rune) *csv.Reader {
	r := csv.NewReader(text)
	r.Comma, r.FieldsPerRecord, r.ReuseRecord, r.TrimLeadingSpace = separator, -1, true, separator != '\t'
	return r
}

func findHeader(head string, columns []Column) (header, error) {
	if strings.HasPrefix(head, "PK\x03\x04") || strings.ContainsRune(head, 0) {
		return header{}, errors.New("this is not text; save it from the spreadsheet as CSV")
	}
	var h header
	for line := range strings.Lines(head) {
		h.line, h.end = h.line+1, h.end+len(line)
		for _, h.separator = range ",;\t|" {
			if cells, err := newReader(strings.NewReader(line), h.separator).Read(); err == nil {
				if found, err := h.match(cells, columns); found {
					return h, err
				}
			}
		}
	}
	var needed []string
	for _, column := range columns {
		if !column.Optional {
			needed = append(needed, column.Names[0])
		}
	}
	return h, fmt.Errorf("no header row names the columns %s", strings.Join(needed, " and "))
}

// match reports whether cells has every needed heading, and notes where.
func (h *header) match(cells []string, columns []Column) (found bool, twice error) {
	h.cells, h.places = len(cells), slices.Repeat([]int{-1}, len(columns))
	for i, column := range columns {
		for at, cell := range cells {
			if strings.TrimSpace(cell) != "" {
				h.width = at + 1
			}
			if !slices.ContainsFunc(column.Names, func(name string) bool { return fold(name) == fold(cell) }) {
				continue
			}
			if h.places[i] >= 0 {
				twice = fmt.Errorf("row %d: both %q and %q could be the %s; rename one", h.line, cells[h.places[i]], cell, column.Names[0])
			}
			h.places[i] = at
		}
		if h.places[i] < 0 && !column.Optional {
			return false, nil
		}
	}
	for at, cell := range cells {
		cell = strings.TrimSpace(cell)
		if cell != "" && !slices.Contains(h.places, at) {
			h.unread = append(h.unread, cell)
		}
	}
	return true, twice
}

// checkTitles refuses a line above the header that has the shape of a row, as after a sort that took the header along.
func (h *header) checkTitles(head string, columns []Column, problems *RowsError) {
	for i, line := range strings.SplitN(head, "\n", h.line)[:h.line-1] {
		cells, _ := newReader(strings.NewReader(line), h.separator).Read()
		isRow := len(cells) >= h.width && isDigits(strings.TrimSpace(cells[h.places[0]]))
		for c, column := range columns {
			isRow = isRow && (column.Optional || strings.ContainsFunc(cells[h.places[c]], unicode.IsDigit))
		}
		if isRow {
			problems.Add(i+1, fmt.Errorf("it looks like a row, but stands above the header in row %d; move the header to the top", h.line))
		}
	}
}

// isDigits reports whether text could be an account's number or a key.
func isDigits(text string) bool {
	return text != "" && strings.Trim(text, "0123456789abcdefABCDEFx") == ""
}

func fold(heading string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsLetter(r) || unicode.IsDigit(r) {
			return unicode.ToLower(r)
		}
		return -1
	}, heading)
}
