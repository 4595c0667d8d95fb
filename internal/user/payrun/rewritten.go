package payrun

import (
	"fmt"
	"math/big"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/frame"
)

// A spreadsheet saves what it took for a number or a date in a form of its own, which aliases do not survive.
// No alias could cover those forms without making neighbours in a series look alike, so they are tried one by one.

// rewritings returns an alias of each form that a spreadsheet may make of a reference, or may have made it from.
func rewritings(reference string) (aliases []uint64) {
	first, _ := utf8.DecodeRuneInString(reference)
	afterWord := strings.TrimLeftFunc(reference, unicode.IsLetter)
	if unicode.IsLetter(first) && monthOf(strings.ToLower(strings.TrimSuffix(reference, afterWord))) == 0 {
		return nil // as for most, which spares them the patterns
	}
	for _, text := range slices.Concat(asNumber(reference), asDate(reference), asTime(reference)) {
		aliases = append(aliases, client.AliasesOf(text)[0])
	}
	return aliases
}

// raceAlias is shared by rows whose references may be rewritings of each other. It tells nothing about an earlier payment.
// But the rules refuse a row with it if an equal one has come since the check, and the next check then compares the two.
var raceAlias = hash("\x00rewritable")

// wantsRaceAlias reports whether a row has such a reference, and room for another alias.
func (r *Row) wantsRaceAlias() bool {
	text := r.text()
	rewritable := len(rewritings(text)) > 0 || mayHaveLostDigits(text) || spreadsheetsForm.MatchString(text)
	return rewritable && len(r.carried()) < frame.MaxAliases
}

// spreadsheetError is what is left of a reference such as -A-1, which was taken for a formula. Its words depend on the language.
var spreadsheetError = regexp.MustCompile(`^(#[¿¡]?[\pL/0]+[?!]|#N/?[ADV]|#{3,}|(Err|Fehler):\d{3})$`)

// spreadsheetsForm is how a spreadsheet writes what it took for a date, a time, a percentage, money, a power of ten or a truth.
var spreadsheetsForm = regexp.MustCompile(`^(?:(?:\d\d?[/.]\d\d?[/.](?:\d\d){1,2}|\d{4}-\d\d-\d\d)(?: \d\d?:\d\d(?::\d\d)?(?: [AP]M)?)?|\d+:\d\d:\d\d(?: [AP]M)?|` +
	`[\d.,]+[.,]\d\d ?%|\$[\d,]+\.\d\d|\d[.,]\d\dE-\d\d|TRUE|FALSE|WAHR|FALSCH)$`)

var digitRun = regexp.MustCompile(`\d+`)

// mayBeSourceOf reports whether a reference in [spreadsheetsForm] may have been made from an earlier one, in a way that [rewritings] lacks.
// One that is laid out alike is of the same series. Each number must be left, at least its last two digits, and in a known date no other.
// Only a formula makes numbers out of none.
func mayBeSourceOf(earlier, reference string) bool {
	if digitRun.ReplaceAllString(earlier, "0") == digitRun.ReplaceAllString(reference, "0") {
		return false
	}
	before, now := numberEnds(earlier), numberEnds(reference)
	if len(before) == 0 && len(now) > 0 && !strings.HasPrefix(earlier, "=") {
		return false
	}
	lost := slices.ContainsFunc(before, func(end string) bool { return !slices.Contains(now, end) })
	return !lost && (slices.Equal(before, now) || len(rewritings(earlier)) == 0)
}

// numberEnds returns the last two digits of each number in a text, sorted.
func numberEnds(text string) []string {
	ends := digitRun.FindAllString(text, -1)
	for i, number := range ends {
		ends[i] = ("0" + number)[len(number)-1:]
	}
	slices.Sort(ends)
	return ends
}

// placeholder is what people and programs write where there is no reference.
var placeholder = regexp.MustCompile(`(?i)^[^\pL\pN]*(0+|x+|n[./]?a|k\.? ?a|nan|nil|null|none|undefined|unknown|blank|tb[acd]|no ?(invoice|ref|reference))?[^\pL\pN]*$`)

// keptDigits is how many digits of a number a spreadsheet keeps.
const keptDigits = 15

var (
	wholeNumber = regexp.MustCompile(`^[\d,' ]+$`)
	notDigit    = regexp.MustCompile(`\D`)
	exponent    = regexp.MustCompile(`^(\d+)[Ee](\d\d?)$`)
)

// longDigits returns the digits of a whole number that has more than a spreadsheet keeps, and otherwise "".
func longDigits(reference string) string {
	if len(reference) <= keptDigits || !wholeNumber.MatchString(reference) {
		return ""
	}
	digits := strings.TrimLeft(notDigit.ReplaceAllString(reference, ""), "0")
	if len(digits) <= keptDigits {
		return ""
	}
	return digits
}

// mayHaveLostDigits reports whether a reference is what a spreadsheet leaves of a long number. Too many could have been its source to try them.
func mayHaveLostDigits(reference string) bool {
	digits := longDigits(reference)
	return digits != "" && strings.Trim(digits[keptDigits:], "0") == ""
}

// asNumber returns a long number with its end cut off and rounded off, or "12E3" written out.
func asNumber(reference string) []string {
	if parts := exponent.FindStringSubmatch(reference); parts != nil {
		zeros, _ := strconv.Atoi(parts[2]) // it has one or two digits
		return []string{parts[1] + strings.Repeat("0", zeros)}
	}
	digits := longDigits(reference)
	if digits == "" || mayHaveLostDigits(reference) {
		return nil
	}
	kept, _ := new(big.Int).SetString(digits[:keptDigits], 10)
	zeros := strings.Repeat("0", len(digits)-keptDigits)
	forms := []string{kept.String() + zeros}
	if digits[keptDigits] >= '5' {
		forms = append(forms, kept.Add(kept, big.NewInt(1)).String()+zeros)
	}
	return forms
}

// firstYear is where a spreadsheet's dates begin. It takes any four digits from there on for a year.
const firstYear = 1900

// date may lack its day, which is then 0, or its year. Spreadsheets differ on the century of a short year, so it has both.
type date struct {
	years      []int
	month, day int
}

var (
	dateForm  = regexp.MustCompile(`^(\d{1,4}|\pL{3,9})[-/. ]*(\d{1,2}|\pL{3,9}|\d{4})(?:[-/., ]+(\d{1,4}))?\.?(?:[ T]0?0:00(?::00)?)?$`)
	serialDay = regexp.MustCompile(`^[45]\d{4}$`) // from 2009 to 2064
	dayZero   = time.Date(1899, time.December, 30, 0, 0, 0, 0, time.UTC)

	// The orders in which the parts of a date are written.
	dateOrders = []string{"ymd", "dmy", "mdy", "dm", "md", "ym", "my"}
	monthNames = [12][]string{
		{"jan", "january", "januar"}, {"feb", "february", "februar"}, {"mar", "march", "mär", "mrz", "märz"}, {"apr", "april"},
		{"may", "mai"}, {"jun", "june", "juni"}, {"jul", "july", "juli"}, {"aug", "august"},
		{"sep", "sept", "september"}, {"oct", "october", "okt", "oktober"}, {"nov", "november"}, {"dec", "december", "dez", "dezember"},
	}
)

// asDate returns the other ways to write the dates that a reference may stand for.
// It leaves out those of the reference's own shape: 2027-01-02 is no rewriting of 2027-02-01. But Mar-27 is one of March-27.
func asDate(reference string) (forms []string) {
	var parts []string
	var dates []date
	if serialDay.MatchString(reference) {
		days, _ := strconv.Atoi(reference) // it has five digits
		day := dayZero.AddDate(0, 0, days)
		parts, dates = []string{reference}, []date{{[]int{day.Year()}, int(day.Month()), day.Day()}}
	} else if match := dateForm.FindStringSubmatch(strings.ToLower(reference)); match != nil && !isNumber(reference) {
		parts = slices.DeleteFunc(match[1:], func(part string) bool { return part == "" })
		for _, order := range dateOrders {
			if d, ok := readDate(parts, order); ok {
				dates = append(dates, d)
			}
		}
	}
	for _, d := range dates {
		for _, written := range d.spellings() {
			if shapeOf(written) != shapeOf(parts) || renamesMonth(written, parts) {
				forms = append(forms, strings.Join(written, "-"))
			}
		}
	}
	return forms
}

// renamesMonth reports whether two dates of one shape differ in the name of their month alone.
func renamesMonth(a, b []string) bool {
	return !slices.Equal(a, b) && slices.EqualFunc(a, b, func(x, y string) bool {
		return !isNumber(x) || strings.TrimLeft(x, "0") == strings.TrimLeft(y, "0")
	})
}

var timeForm = regexp.MustCompile(`^(?:(.{3,24})[ t])?([01]?\d|2[0-3]):([0-5]\d)(?::([0-5]\d))?(?: ?([ap])m)?$`)

// asTime returns the other ways to write a time of day, and any date before it.
func asTime(reference string) (forms []string) {
	match := timeForm.FindStringSubmatch(strings.ToLower(reference))
	if match == nil {
		return nil
	}
	hour, _ := strconv.Atoi(match[2]) // these are digits, or empty
	minute, _ := strconv.Atoi(match[3])
	second, _ := strconv.Atoi(match[4])
	switch match[5] {
	case "a":
		hour %= 12
	case "p":
		hour = hour%12 + 12
	}
	at, own := time.Date(firstYear, 1, 1, hour, minute, second, 0, time.UTC), client.AliasesOf(reference)[0]
	for _, day := range append(asDate(match[1]), match[1]) {
		for _, layout := range []string{"15:04", "15:04:05", "3:04:05 PM"} {
			if form := strings.TrimSpace(day + " " + at.Format(layout)); client.AliasesOf(form)[0] != own {
				forms = append(forms, form)
			}
		}
	}
	return forms
}

// shapeOf tells names, long numbers and short ones apart.
func shapeOf(parts []string) (shape string) {
	for _, part := range parts {
		switch {
		case !isNumber(part):
			shape += "n"
		case len(part) > 2:
			shape += "l"
		default:
			shape += "s"
		}
	}
	return shape
}

// monthOf returns the number of the month with a name in small letters, or 0.
func monthOf(name string) int {
	return 1 + slices.IndexFunc(monthNames[:], func(names []string) bool { return slices.Contains(names, name) })
}

func readDate(parts []string, order string) (d date, ok bool) {
	if len(parts) != len(order) {
		return d, false
	}
	for i, part := range parts {
		n, err := strconv.Atoi(part)
		switch {
		case order[i] == 'm' && err != nil:
			d.month = monthOf(part)
		case order[i] == 'm' && n <= len(monthNames):
			d.month = n
		case order[i] == 'd' && n >= 1 && n <= 31:
			d.day = n
		case order[i] == 'y' && n >= firstYear:
			d.years = []int{n}
		case order[i] == 'y' && err == nil && n < 100 && (n >= 10 || i == 2): // 3-4 is a day, and 3-4-5 has a year
			d.years = []int{2000 + n, firstYear + n}
		default:
			return d, false
		}
	}
	return d, d.month != 0
}

// spellings returns the parts of each way to write a date. A month stands for its first day, and the year may be left out.
func (d date) spellings() (all [][]string) {
	day := max(d.day, 1)
	forms := map[rune][]string{'m': append([]string{strconv.Itoa(d.month)}, monthNames[d.month-1]...), 'd': {strconv.Itoa(day)}}
	for _, year := range d.years {
		const secondsInDay = 24 * 60 * 60
		forms['y'] = append(forms['y'], strconv.Itoa(year))
		seconds := time.Date(year, time.Month(d.month), day, 0, 0, 0, 0, time.UTC).Unix() - dayZero.Unix() // a Duration ends at 292 years
		all = append(all, []string{fmt.Sprint(seconds / secondsInDay)})
	}
	if d.years != nil {
		forms['y'] = append(forms['y'], strconv.Itoa(d.years[0]%100))
	}
	for _, order := range dateOrders {
		if !strings.Contains(order, "d") && day != 1 || !strings.Contains(order, "y") && d.day == 0 {
			continue
		}
		written := [][]string{nil}
		for _, part := range order {
			var longer [][]string
			for _, start := range written {
				for _, form := range forms[part] {
					longer = append(longer, append(slices.Clone(start), form))
				}
			}
			written = longer
		}
		all = append(all, written...)
	}
	return all
}
