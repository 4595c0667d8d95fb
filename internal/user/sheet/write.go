package sheet

import (
	"encoding/csv"
	"io"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Writer writes a table in which no cell can be a formula.
type Writer struct{ csv *csv.Writer }

// NewWriter starts a table with its header.
func NewWriter(w io.Writer, headings ...string) *Writer {
	out := &Writer{csv.NewWriter(w)}
	out.Row(headings...)
	return out
}

// Row writes one row, and may change cells. [Writer.Flush] reports any error.
func (w *Writer) Row(cells ...string) {
	for i, cell := range cells {
		cells[i] = inert(cell)
	}
	_ = w.csv.Write(cells)
}

// Flush ends the table.
func (w *Writer) Flush() error {
	w.csv.Flush()
	return w.csv.Error()
}

// A spreadsheet set for another country splits cells at these, even inside our quotes.
const cellBreaks = ";,\t\r\n"

func startsFormula(r rune) bool {
	switch r {
	case '=', '+', '-', '@', '＝', '＋', '－', '＠':
		return true
	}
	return false
}

// inert puts an apostrophe wherever a spreadsheet could see the start of a formula.
func inert(cell string) string {
	if !strings.ContainsFunc(cell, startsFormula) {
		return cell
	}
	var out strings.Builder
	atStart := true
	for _, r := range cell {
		if atStart && startsFormula(r) {
			out.WriteByte('\'')
		}
		out.WriteRune(r)
		atStart = strings.ContainsRune(cellBreaks, r) || atStart && (r == '"' || unicode.IsSpace(r) || !unicode.IsGraphic(r))
	}
	return out.String()
}

// Restore returns the text that [Writer] wrote as cell.
func Restore(cell string) string {
	if !strings.Contains(cell, "'") {
		return cell
	}
	var out strings.Builder
	for i, r := range cell {
		if next, _ := utf8.DecodeRuneInString(cell[min(i+1, len(cell)):]); r != '\'' || !startsFormula(next) {
			out.WriteRune(r)
		}
	}
	if text := out.String(); inert(text) == cell {
		return text
	}
	return cell
}
