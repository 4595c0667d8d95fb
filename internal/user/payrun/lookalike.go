package payrun

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/user/sheet"
)

// checkLookalikes asks about the rows that may be among a statement's payments up to a height.
func (f *File) checkLookalikes(due []*Row, lines []*api.StatementLine, height uint64) error {
	bare, retyped := f.findLookalikes(due, lines, height, func(row *Row) bool { return row.Reference == 0 })
	return errors.Join(ask(bare, f.newOrOut()),
		ask(retyped, "If they are those payments, put their references or their run's name back. If they are further ones, add --rest to make them."))
}

// checkMeanwhile is [File.checkLookalikes] for a run that goes on, or has --rest or --new.
// Nothing says when those were first given, so only --since will do.
func (f *File) checkMeanwhile(due []*Row, lines []*api.StatementLine, height, next uint64, why string) error {
	bare, retyped := f.findLookalikes(due, lines, height, func(row *Row) bool { return row.reference == "" })
	advice := why + " " + vouchFor(next)
	return errors.Join(ask(bare, advice), ask(retyped, advice))
}

// vouchFor asks about the rows, and not about the payments shown, which may be another invoice's.
func vouchFor(next uint64) string {
	return fmt.Sprintf("The statement may have more equal payments than are named here. Take out any row that has been paid, under whatever reference. "+
		"If you know that none of the rows has been paid, add --since %d.", next)
}

// shownAlike is how many of a row's lookalikes are named, for each way of looking alike.
const shownAlike = 5

// findLookalikes returns the bare rows that equal a payment, and the other rows whose references look like an equal payment's.
// A question names only its first rows, so those with the latest payments come first: a row that was paid by hand is among them.
func (f *File) findLookalikes(due []*Row, lines []*api.StatementLine, height uint64, isBare func(*Row) bool) (bare, retyped *sheet.RowsError) {
	latest, similar := map[Payment]*api.StatementLine{}, map[lookalike][]*api.StatementLine{}
	for _, line := range slices.Backward(slices.SortedStableFunc(slices.Values(lines), byHeight)) {
		if payment, ok := paymentIn(line); ok && line.Height <= height {
			latest[payment] = cmp.Or(latest[payment], line)
			for _, h := range gistOf(strings.TrimSuffix(line.Reference, Qualified("", payment.Account))) {
				if like := (lookalike{payment, h}); len(similar[like]) < shownAlike && !slices.Contains(similar[like], line) {
					similar[like] = append(similar[like], line)
				}
			}
		}
	}
	due = slices.DeleteFunc(slices.Clone(due), func(row *Row) bool { return latest[row.money()] == nil })
	slices.SortStableFunc(due, func(a, b *Row) int { return byHeight(latest[b.money()], latest[a.money()]) })
	bare, retyped = &sheet.RowsError{Path: f.Path}, &sheet.RowsError{Path: f.Path}
	for _, row := range due {
		if isBare(row) {
			bare.Add(row.Number, fmt.Errorf("it has no reference, and %s was paid in block %d", f.describe(row.Payment), latest[row.money()].Height))
			continue
		}
		reference := cmp.Or(row.reference, row.onChain) // which has the run's name
		var alike []string
		for _, h := range gistOf(reference) {
			for _, line := range similar[lookalike{row.money(), h}] {
				if how := fmt.Sprintf("under %q in block %d", line.Reference, line.Height); !slices.Contains(alike, how) {
					alike = append(alike, how)
				}
			}
		}
		if len(alike) > 0 {
			retyped.Add(row.Number, fmt.Errorf("it has the reference %q, and %s was paid %s", reference, f.describe(row.Payment), strings.Join(alike, ", and ")))
		}
	}
	return bare, retyped
}

func byHeight(a, b *api.StatementLine) int { return cmp.Compare(a.Height, b.Height) }

// checkUnseen asks about the rows that have no reference, when the statement lacks its earlier lines.
func (f *File) checkUnseen(due []*Row, from, now uint64) error {
	doubts := &sheet.RowsError{Path: f.Path}
	for _, row := range due {
		if row.reference == "" {
			doubts.Add(row.Number, fmt.Errorf("it has no reference, and no verifier can show whether it was paid before transaction %d", from))
		}
	}
	return ask(doubts, fmt.Sprintf("Give the rows references. Or, if you know that none of them has been paid, add --since %d.", now))
}

// gist is what retyping leaves of a reference, as three hashes. All have its letters in lower case.
// One has its numbers without their leading zeros, and one its digits however they were grouped.
// The third is the second, but for a reference that a spreadsheet would take for a number, without the zeros at either end that it would add or drop.
type gist [3]uint64

var (
	numeric       = regexp.MustCompile(`^\d[\d.,' ]*$`)
	fractionZeros = regexp.MustCompile(`([.,]\d*?)0+$`)
	separators    = strings.NewReplacer(".", "", ",", "", "'", "", " ", "")
)

func gistOf(reference string) gist {
	numbers, digits := []rune{}, []rune{' '}
	inNumber, leading := false, false
	for _, r := range caseless(reference) {
		digit := unicode.IsDigit(r)
		if digit && !inNumber {
			numbers, leading = append(numbers, '#'), true
		}
		inNumber, leading = digit, leading && r == '0'
		if digit || unicode.IsLetter(r) {
			if digits = append(digits, r); !leading {
				numbers = append(numbers, r)
			}
		}
	}
	g := gist{hash(string(numbers)), hash(string(digits))}
	if g[2] = g[1]; numeric.MatchString(reference) {
		short := separators.Replace(fractionZeros.ReplaceAllString(reference, "$1"))
		g[2] = hash(" " + strings.TrimLeft(short, "0"))
	}
	return g
}

func (r *Row) gist() gist { return gistOf(cmp.Or(r.original, r.reference)) }

func (g gist) matches(other gist) bool {
	return slices.ContainsFunc(g[:], func(h uint64) bool { return slices.Contains(other[:], h) })
}

// lookalikes finds payments by their money and the gist of their references.
type lookalikes[T any] map[lookalike]*T

type lookalike struct {
	Payment
	gist uint64
}

func (l lookalikes[T]) add(p Payment, g gist, payment *T) {
	for _, h := range g {
		l[lookalike{p.money(), h}] = payment
	}
}

func (l lookalikes[T]) find(p Payment, g gist) *T {
	return cmp.Or(l[lookalike{p.money(), g[0]}], l[lookalike{p.money(), g[1]}], l[lookalike{p.money(), g[2]}])
}
