package sheet

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"
)

type header struct {
	first, line int // its first line and its last
	end         int
	above       []string // the lines before it
	separator   rune
	cells       int
	width       int   // cells up to the last heading
	places      []int // of each wanted column, or -1
	unread      []string
	columns     []Column
}

func newReader(text io.Reader, separator rune) *csv.Reader {
	r := csv.NewReader(text)
	r.Comma, r.FieldsPerRecord, r.ReuseRecord, r.TrimLeadingSpace = separator, -1, true, separator != '\t'
	return r
}

// recordAt returns a reader of the row that starts at a line of a file's head.
func recordAt(lines []string, at int, separator rune) *csv.Reader {
	const mostLines = 8 // so that an open quote on every line costs little
	text := lines[at]
	if strings.Contains(text, `"`) {
		text = strings.Join(lines[at:min(at+mostLines, len(lines))], "")
	}
	return newReader(strings.NewReader(text), separator)
}

func findHeader(head string, columns []Column) (header, error) {
	if strings.HasPrefix(head, "PK\x03\x04") || strings.ContainsRune(head, 0) {
		return header{}, errors.New("this is not text; save it from the spreadsheet as CSV")
	}
	lines := slices.Collect(strings.Lines(head))
	for at := range lines {
		for _, separator := range ",;\t|" {
			h := header{separator: separator, columns: columns}
			r := recordAt(lines, at, separator)
			cells, err := r.Read()
			if err != nil {
				continue
			}
			h.first, h.line = at+1, at+1+strings.Count(strings.Join(cells, ""), "\n")
			if found, err := h.match(cells, columns); found {
				h.above, h.end = lines[:at], len(strings.Join(lines[:at], ""))+int(r.InputOffset())
				if swallowed := h.checkQuotes(cells, nil); swallowed != nil {
					err = fmt.Errorf("row %d: %w", h.first, swallowed)
				}
				return h, err
			}
		}
	}
	var needed []string
	for _, column := range columns {
		if !column.Optional {
			needed = append(needed, column.Names[0])
		}
	}
	return header{}, fmt.Errorf("no header row names the columns %s", strings.Join(needed, " and "))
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
				twice = fmt.Errorf("row %d: both %q and %q could be the %s; rename one", h.first, cells[h.places[i]], cell, column.Names[0])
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
	return true, cmp.Or(twice, h.checkSpelling(columns))
}

// checkTitles refuses a line above the header that has the shape of a row, as after a sort that took the header along.
func (h *header) checkTitles(problems *RowsError) {
	for at := range h.above {
		r := recordAt(h.above, at, h.separator)
		r.LazyQuotes = true
		if cells, _ := r.Read(); h.isRow(cells) {
			problems.Add(at+1, fmt.Errorf("it looks like a row, but stands above the header in row %d; move the header to the top", h.first))
		}
	}
}

// isRow reports whether two of the wanted columns have digits, and the first has a number or one word, as a title would not.
func (h *header) isRow(cells []string) bool {
	numbers := 0
	for i, at := range h.places {
		var cell string
		if at >= 0 && at < len(cells) {
			cell = strings.TrimSpace(cells[at])
		}
		if i == 0 && (cell == "" || strings.Contains(cell, " ") && strings.ContainsFunc(cell, unicode.IsLetter)) {
			return false
		} else if strings.ContainsFunc(cell, unicode.IsDigit) {
			numbers++
		}
	}
	return numbers >= 2
}

func fold(heading string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsLetter(r) || unicode.IsDigit(r) {
			return unicode.ToLower(r)
		}
		return -1
	}, heading)
}
