package payrun

import (
	"hash/fnv"
	"iter"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Next month's invoices are often saved over last month's. A new invoice keeps the words and punctuation
// of its series, and has other numbers. A spreadsheet changes the first, or the order of the second.

// serial is a reference's place in a series. It is zero if there is no telling.
type serial struct {
	Series  uint64 // a hash of all but its numbers and months
	Numbers uint64 // a hash of those, in any order
}

var decimal = regexp.MustCompile(`^\d+[.,]\d+$`)

// partsOf cuts text into numbers, words and single other characters.
func partsOf(text string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for text != "" {
			first, size := utf8.DecodeRuneInString(text)
			rest := text[size:]
			if unicode.IsLetter(first) {
				rest = strings.TrimLeftFunc(rest, unicode.IsLetter)
			} else if unicode.IsDigit(first) {
				rest = strings.TrimLeftFunc(rest, unicode.IsDigit)
			}
			if !yield(strings.TrimSuffix(text, rest)) {
				return
			}
			text = rest
		}
	}
}

func serialOf(reference string) (s serial) {
	if reference == "" {
		return s
	}
	series := fnv.New64a()
	for part := range partsOf(strings.ToLower(reference)) {
		if month := monthOf(part); month != 0 {
			s.Numbers, part = s.Numbers+hash(strconv.Itoa(month)), "month"
		} else if isNumber(part) {
			s.Numbers, part = s.Numbers+hash(shortest(part)), "0"
		}
		series.Write([]byte(part))
	}
	s.Series = series.Sum64()
	if decimal.MatchString(reference) { // it may be rounded
		s.Series += uint64(len(reference))
	}
	return s
}

// shortest writes a number without its leading zeros, and a year without its century.
func shortest(number string) string {
	number = strings.TrimLeft(number, "0")
	if len(number) == len("2027") && (number[:2] == "19" || number[:2] == "20") {
		return strings.TrimLeft(number[2:], "0")
	}
	return number
}

// month is the paid rows that a file had before others were saved over them.
type month struct{ series, numbers map[monthKey]bool }

type monthKey struct {
	money Payment
	hash  uint64
}

// lastMonth returns nil unless several rows with references have replaced all the paid ones. Anything less may be a correction.
func (f *File) lastMonth(strays []stray) *month {
	gone := slices.DeleteFunc(slices.Clone(strays), func(s stray) bool { return s.Reference == 0 })
	now := f.rows(func(row *Row) bool { return row.reference != "" && row.Result != Zero })
	if len(gone) < 2 || len(now) < 2 || slices.ContainsFunc(now, func(row *Row) bool { return row.Result == Paid || row.Result == Unknown }) {
		return nil
	}
	m := &month{map[monthKey]bool{}, map[monthKey]bool{}}
	for _, s := range strays {
		m.series[monthKey{s.money(), s.serial.Series}], m.numbers[monthKey{s.money(), s.serial.Numbers}] = true, true
	}
	return m
}

// isFollowedBy reports whether a row goes on with the series of an equal payment, and can be none of those.
func (m *month) isFollowedBy(row *Row) bool {
	s, money := serialOf(row.text()), row.money()
	unknown := m.series[monthKey{money, 0}]
	return m.series[monthKey{money, s.Series}] && !m.numbers[monthKey{money, s.Numbers}] && !unknown && !mayHaveLostDigits(row.reference)
}
