// Package sheet reads and writes tables in the CSV files of spreadsheets.
//
// The reader finds the header by the columns that the caller needs, so it takes
//
//	Payments for March
//
//	Account;Amount;Asset
//	42;1250,50;usd
//
// with any byte-order mark and line ends, and with commas, semicolons, tabs or
// bars. Columns that nobody asked for and blank rows are passed over. It reads on
// after a bad row, so that one run reports many.
package sheet

import (
	"bufio"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"unicode"

	encodings "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/runes"
	"golang.org/x/text/transform"
)

// headBytes is how far into a file its header may be.
const headBytes = 64 << 10

// Column is one that the caller wants.
type Column struct {
	// Names are the headings that it may have, in lower case. Case, spaces and
	// punctuation do not count. Messages use the first.
	Names    []string
	Optional bool
}

// Row is one row of a table.
type Row struct {
	Number int      // its line in the file, from 1
	Cells  []string // trimmed, in the order of the columns asked for; the slice is reused
}

// Read passes each row of the file at path to take. If take or the reader
// refuses any, the error is a [*RowsError].
func Read(path string, columns []Column, take func(Row) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	text, head := decode(file)
	h, err := findHeader(head, columns)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	_, _ = text.Discard(h.end) // those bytes were peeked
	problems := &RowsError{Path: path}
	if err := h.rows(text, take, problems); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return problems.Err()
}

// Text returns a file's text as UTF-8, whichever byte-order mark it starts with.
func Text(file io.Reader) io.Reader {
	return transform.NewReader(file, encodings.BOMOverride(transform.Nop))
}

// decode returns the file's text, and the start of it.
func decode(file io.Reader) (*bufio.Reader, string) {
	text := bufio.NewReaderSize(Text(file), headBytes)
	head, _ := text.Peek(headBytes)                                  // an error comes up again when the rows are read
	if slices.Contains(head, '\r') && !slices.Contains(head, '\n') { // "CSV (Macintosh)"
		return decode(transform.NewReader(text, runes.Map(func(r rune) rune {
			if r == '\r' {
				return '\n'
			}
			return r
		})))
	}
	return text, string(head)
}

type header struct {
	line, end int
	separator rune
	cells     int
	width     int   // cells up to the last heading
	places    []int // of each wanted column, or -1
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
	return true, twice
}

func fold(heading string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsLetter(r) || unicode.IsDigit(r) {
			return unicode.ToLower(r)
		}
		return -1
	}, heading)
}

func (h *header) rows(text io.Reader, take func(Row) error, problems *RowsError) error {
	reader := newReader(text, h.separator)
	row := Row{Cells: make([]string, len(h.places))}
	for {
		cells, err := reader.Read()
		if bad, ok := errors.AsType[*csv.ParseError](err); ok {
			problems.Add(h.line+bad.StartLine, bad.Err)
			continue
		} else if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		filled := 0
		for i := range cells {
			if cells[i] = strings.TrimSpace(cells[i]); cells[i] != "" {
				filled = i + 1
			}
		}
		if filled == 0 {
			continue
		}
		line, _ := reader.FieldPos(0)
		row.Number = h.line + line
		// A bare 1,250.50 is two cells. Only the row's length gives that away.
		if filled > h.width || len(cells) != h.cells {
			want := h.cells
			if len(cells) == want {
				want = h.width
			}
			problems.Add(row.Number, fmt.Errorf("it has %d cells, not %d as the header has; a cell with %q in it needs quotes around it", len(cells), want, h.separator))
			continue
		}
		for i, at := range h.places {
			if at >= 0 {
				row.Cells[i] = cells[at]
			}
		}
		if err := take(row); err != nil {
			problems.Add(row.Number, err)
		}
	}
}
