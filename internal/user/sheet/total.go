package sheet

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// Total is a kind of row that adds up others. A greater kind covers the lesser.
type Total uint8

// The kinds.
const (
	NoTotal Total = iota
	Subtotal
	PlainTotal
	GrandTotal
)

const totalWord = `(?:(grand )|(sub-? ?))?(?:totals?|totaal|sum|summe|gesamt)\b`

var (
	totalLabel = regexp.MustCompile(`(?i)^` + totalWord)
	// groupLabel is what a report adds to a group's name, as in Acme Total or Total for Acme.
	groupLabel = regexp.MustCompile(`(?i)^` + totalWord + `[ :-]*(?:for |of )?|[ :-]+` + totalWord + `:?$`)
	// afterLabel are the words that may follow one. Any other makes it a name, as in Total Logistics.
	afterLabel = regexp.MustCompile(`(?i)^(total|amount|due|payable|to|pay|paid|of|for|all|(row|payment|invoice)s?|week|month|q|` +
		`jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(t|tember)?|oct(ober)?|(nov|dec)(ember)?|usd|eur|gbp)$`)
)

// TotalWords counts the words that reports put in a total's row, wherever they stand. Names have them too.
func TotalWords(cells ...string) (count int) {
	for _, cell := range cells {
		for word := range strings.FieldsFuncSeq(cell, func(r rune) bool { return !unicode.IsLetter(r) }) {
			word = strings.ToLower(word)
			if word == "sum" || word == "result" || slices.ContainsFunc(totalEndings, func(end string) bool { return strings.HasSuffix(word, end) }) {
				count++
			}
		}
	}
	return count
}

var totalEndings = []string{"total", "totals", "totaal", "summe", "gesamt", "ergebnis"}

// totalOf takes a label in the first column asked for, or anywhere if that is empty. A row with anything particular is no total.
func (h *header) totalOf(cells, wanted []string) Total {
	for at, cell := range cells {
		if wanted[0] != "" && at != h.places[0] {
			continue
		}
		if kind := labelOf(cell, wanted); kind != NoTotal && !h.particularBeside(at, wanted) {
			return kind
		}
	}
	return NoTotal
}

func (h *header) particularBeside(at int, wanted []string) bool {
	for i, column := range h.columns {
		if column.Particular != nil && wanted[i] != "" && h.places[i] != at && column.Particular(wanted[i]) {
			return true
		}
	}
	return false
}

// strayLabel returns a cell that makes an ordinary row look like a total, as when a report repeats the account in its subtotal.
// In a particular column that must be the bare word, since "Total for March" can name an invoice.
func (h *header) strayLabel(cells, above, wanted []string) string {
	for at, cell := range cells {
		if h.particularBeside(at, wanted) {
			continue
		} else if at < len(above) && !h.particularBeside(-1, wanted) && closesGroup(cell, above[at]) {
			return cell
		}
		match := totalLabel.FindStringSubmatch(cell)
		if match == nil {
			continue
		}
		noName, bare := match[1] != "" || match[2] != "", strings.Trim(cell[len(match[0]):], " :") == ""
		if noName || bare || labelOf(cell, wanted) != NoTotal && !h.particularBeside(-1, wanted) {
			return cell
		}
	}
	return ""
}

// closesGroup reports whether a cell is the one above it with a total's label.
func closesGroup(cell, above string) bool {
	return above != "" && len(cell) > len(above) && groupLabel.MatchString(cell) &&
		strings.EqualFold(strings.TrimRight(groupLabel.ReplaceAllString(cell, ""), " :"), above)
}

// labelOf lets a label repeat another cell of its row, such as the asset.
func labelOf(cell string, row []string) Total {
	match := totalLabel.FindStringSubmatch(cell)
	if match == nil {
		return NoTotal
	}
	for word := range strings.FieldsFuncSeq(cell[len(match[0]):], func(r rune) bool { return !unicode.IsLetter(r) }) {
		if !afterLabel.MatchString(word) && !slices.Contains(row, word) {
			return NoTotal
		}
	}
	switch {
	case match[1] != "":
		return GrandTotal
	case match[2] != "":
		return Subtotal
	}
	return PlainTotal
}

// withAdvice adds to the error of a row that may have been meant as a total.
func withAdvice(err error, cells []string, row Row) error {
	unnamed := row.Cells[0] == "" && slices.ContainsFunc(cells, totalLabel.MatchString)
	if row.Total == NoTotal && (unnamed || totalLabel.MatchString(row.Cells[0])) {
		return fmt.Errorf(`%w; if the row is a total, leave only "Total" and its sum in it`, err)
	}
	return err
}
