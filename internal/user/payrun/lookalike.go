package payrun

import (
	"cmp"
	"fmt"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/user/sheet"
)

// checkLookalikes asks about the rows that may be among a statement's payments up to a height.
func (f *File) checkLookalikes(due []*Row, lines []*api.StatementLine, height uint64) error {
	type alike struct {
		Payment
		gist string
	}
	equal, hashed, similar := map[Payment]*api.StatementLine{}, map[Payment]*api.StatementLine{}, map[alike]*api.StatementLine{}
	for _, line := range lines {
		if payment, ok := paymentIn(line); ok && line.Height <= height {
			reference := strings.TrimSuffix(line.Reference, Qualified("", payment.Account))
			equal[payment], similar[alike{payment, gist(reference)}] = line, line
			if IsHash(line.Reference) {
				hashed[payment] = line
			}
		}
	}
	bare, retyped := &sheet.RowsError{Path: f.Path}, &sheet.RowsError{Path: f.Path}
	for _, row := range due {
		if equal[row.money()] == nil {
			continue
		}
		reference := cmp.Or(row.reference, row.onChain) // which has the run's name
		line := similar[alike{row.money(), gist(reference)}]
		if line == nil && mayBeRecased(row.reference, row.Account) {
			line = hashed[row.money()]
		}
		if row.Reference == 0 {
			bare.Add(row.Number, fmt.Errorf("it has no reference, and %s was paid in block %d", f.describe(row.Payment), equal[row.money()].Height))
		} else if line != nil {
			retyped.Add(row.Number, fmt.Errorf("it has the reference %q, and %s was paid under %q in block %d",
				reference, f.describe(row.Payment), line.Reference, line.Height))
		}
	}
	if bare.Count > 0 {
		return ask(bare, f.newOrOut())
	}
	return ask(retyped, "If they are those payments, put their references or their run's name back. If they are further ones, add --rest to make them.")
}

// IsHash reports whether a reference on the chain stands for text that it does not show.
func IsHash(reference string) bool { return len(reference) > frame.MaxReferenceText }

// mayBeRecased reports whether a reference can be posted as a hash, and may have lost a mix of capitals that
// no list of [variants] could guess. One long word with no capital is taken for a program's, which nobody retypes.
func mayBeRecased(reference string, payee uint64) bool {
	capitals, small := strings.ContainsFunc(reference, unicode.IsUpper), strings.ContainsFunc(reference, isSmall)
	typed := strings.ContainsFunc(reference, func(r rune) bool { return r == ' ' || r > unicode.MaxASCII })
	return capitals != small && (capitals || typed) && IsHash(frame.NewReference(Qualified(reference, payee)).String())
}

// isSmall is false for a letter such as ß, which stays in a text that is put in capitals.
func isSmall(r rune) bool { return unicode.IsLower(r) && unicode.ToUpper(r) != r }

// gist is a reference's letters in lower case, and its numbers without their leading zeros.
func gist(reference string) string {
	var out []rune
	inNumber, leading := false, false
	for _, r := range norm.NFKC.String(reference) { // so that wide letters equal plain ones
		digit := unicode.IsDigit(r)
		if digit && !inNumber {
			out, leading = append(out, '#'), true
		}
		inNumber, leading = digit, leading && r == '0'
		if !leading && (digit || unicode.IsLetter(r)) {
			out = append(out, unicode.ToLower(r))
		}
	}
	return string(out)
}
