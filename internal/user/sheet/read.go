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
// bars. Columns that nobody asked for and blank rows are passed over. What may be
// a row is never passed over, be it above the header or inside a stray pair of quotes.
// It reads on after a bad row, so that one run reports many.
package sheet

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	encodings "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/tidewell/quayside/internal/sys/keyfile"
)

// headBytes is how far into a file its header may be.
const headBytes = 64 << 10

// Column is one that the caller wants.
type Column struct {
	// Names are the headings that it may have, in lower case. Case, spaces and
	// punctuation do not count. Messages use the first.
	Names    []string
	Optional bool
	// Shape, if set, tells its cells from a part of some text with separators, such as a postal address.
	Shape *regexp.Regexp
	// Particular, if set, picks the cells that no total has here, unless as its label.
	Particular func(cell string) bool
}

// Row is one row of a table.
type Row struct {
	Number int      // its line in the file, from 1
	Cells  []string // trimmed, in the order of the columns asked for; the slice is reused
	Total  Total
	Label  string // a total's, if the row has one and yet is not laid out as a total
	// TotalWords counts those of all its cells: see [TotalWords].
	TotalWords int
}

// Read passes each row of the file at path to take, and returns the headings of the columns that
// it passed over. If take or the reader refuses any row, the error is a [*RowsError].
func Read(path string, columns []Column, take func(Row) error) (unread []string, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text := bufio.NewReaderSize(lineFeeds{bufio.NewReader(Text(file))}, headBytes)
	peeked, _ := text.Peek(headBytes) // an error comes up again when the rows are read
	h, err := findHeader(string(peeked), columns)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	_, _ = text.Discard(h.end) // those bytes were peeked
	problems := &RowsError{Path: path}
	h.checkTitles(problems)
	if err := h.rows(text, take, problems); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return h.unread, problems.Err()
}

// Text returns a file's text as UTF-8, whichever byte-order mark it starts with.
func Text(file io.Reader) io.Reader {
	return transform.NewReader(file, encodings.BOMOverride(transform.Nop))
}

// lineFeeds turns each lone carriage return, as "CSV (Macintosh)" ends its lines, into a line feed.
type lineFeeds struct{ text *bufio.Reader }

func (l lineFeeds) Read(p []byte) (int, error) {
	n, err := l.text.Read(p)
	for rest := p[:n]; ; {
		at := bytes.IndexByte(rest, '\r')
		if at < 0 {
			return n, err
		}
		next := rest[at+1:]
		if len(next) == 0 {
			next, _ = l.text.Peek(1) // an error comes up again at the next read
		}
		if !bytes.HasPrefix(next, []byte("\n")) {
			rest[at] = '\n'
		}
		rest = rest[at+1:]
	}
}

func (h *header) rows(text io.Reader, take func(Row) error, problems *RowsError) error {
	reader := newReader(text, h.separator)
	row := Row{Cells: make([]string, len(h.places))}
	var above []string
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
		line, _ := reader.FieldPos(0)
		row.Number = h.line + line
		if err := h.checkText(cells); err != nil {
			problems.Add(row.Number, err)
			continue
		}
		filled := 0
		for i := range cells {
			cells[i] = strings.TrimSpace(cells[i])
			if cells[i] != "" {
				filled = i + 1
			}
		}
		if filled == 0 {
			continue
		}
		for len(cells) < h.cells && totalLabel.MatchString(cells[0]) && h.places[0] == 0 { // typed under the table by hand
			cells = append(cells, "")
		}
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
		row.Total, row.Label, row.TotalWords = h.totalOf(cells, row.Cells), "", TotalWords(cells...)
		if row.Total == NoTotal {
			row.Label = h.strayLabel(cells, above, row.Cells)
		}
		above = append(above[:0], cells...)
		if err := take(row); err != nil {
			problems.Add(row.Number, withAdvice(err, cells, row))
		}
	}
}

// checkText refuses a private key or text that is not Unicode in a column that is read, and quotes that may have swallowed rows.
func (h *header) checkText(cells []string) error {
	for at, cell := range cells {
		switch {
		case !slices.Contains(h.places, at):
		case keyfile.InData(cell): // any other message would quote it
			return errors.New("it holds a private key; `quayside key show` prints a key's public half")
		case !utf8.ValidString(cell):
			return fmt.Errorf("%.40q is not in UTF-8; save the file as \"CSV UTF-8\"", cell)
		}
	}
	return h.checkQuotes(cells, h.places)
}
