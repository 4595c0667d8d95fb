package amount

import (
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/tidewell/quayside/internal/user/accountno"
)

// Mark is a decimal mark. The zero value means that nobody has said which.
type Mark byte

// The decimal marks.
const (
	Point Mark = '.'
	Comma Mark = ','
	// Typed is the point of a command line, which its user has not stated. So 5.000 is refused where there is no third decimal.
	Typed Mark = 't'
)

func (m Mark) String() string { return map[Mark]string{Point: "point", Comma: "comma"}[m] }

// UnmarshalText reads "point" or "comma".
func (m *Mark) UnmarshalText(text []byte) error {
	mark, ok := map[string]Mark{"point": Point, "comma": Comma}[strings.ToLower(string(text))]
	if !ok {
		return fmt.Errorf("the decimal mark is point or comma, not %q", text)
	}
	*m = mark
	return nil
}

func (m Mark) other() Mark { return Point + Comma - m }

// Notation reads the numbers of one file, which must all use one decimal mark.
type Notation struct {
	// Mark is the one that the user stated. Without it, a number that the two
	// marks would read differently is refused, whatever the file's others show.
	Mark Mark

	seen   Mark
	seenBy string
}

const longest = 60 // bytes; 64 bits take 20 digits

// Some countries separate thousands by these, which are never decimal marks.
var spacers = strings.NewReplacer("\u00a0", " ", "\u202f", " ", "\u2009", " ", "'", " ", "’", " ")

var scientific = regexp.MustCompile(`^[\d.,]+[eE][-+]?\d+$`)

// Parse returns how many steps text is.
func (n *Notation) Parse(text string, step Step) (uint64, error) {
	if n.Mark == Typed {
		if twoReadings(text) && strings.Contains(text, ".") && step.places < 3 {
			return 0, fmt.Errorf("%q is ambiguous, since there is no third decimal here: leave out the last digit, or write %s if the point separates thousands",
				text, strings.ReplaceAll(text, ".", ""))
		}
		return (&Notation{Mark: Point}).Parse(text, step)
	}
	if len(text) > longest {
		return 0, fmt.Errorf("%.20q... is too long for a number", text)
	}
	number := strings.TrimPrefix(text, "+")
	if strings.Trim(number, "0123456789.,") != "" {
		number = spacers.Replace(number)
	}
	mark := n.Mark
	if mark == 0 {
		if twoReadings(number) {
			return 0, fmt.Errorf("%q is ambiguous: its %s may separate thousands or decimals; write it another way, or give --decimal-mark point or comma",
				text, Mark(number[len(number)-4]))
		}
		mark = markOf(number)
	}
	whole, fraction, ok := split(number, mark)
	switch {
	case !ok:
		return 0, n.whyNot(text)
	case n.Mark != 0 || mark == 0:
	case n.seen == 0:
		n.seen, n.seenBy = mark, text
	case n.seen != mark:
		return 0, fmt.Errorf("%q is written for a decimal %s, but the earlier %q for a decimal %s", text, mark, n.seenBy, n.seen)
	}
	return step.count(whole, fraction, text)
}

var one = Unit(0)

// Account reads an account's number. A spreadsheet may have formatted one that has no check letter as it does amounts.
func (n *Notation) Account(text string) (uint64, error) {
	if accountno.HasLetter(text) {
		return accountno.Parse(text)
	}
	account, err := n.Parse(text, one)
	if err != nil {
		return 0, fmt.Errorf("account: %w", err)
	}
	return account, nil
}

func (n *Notation) whyNot(text string) error {
	switch {
	case text == "":
		return errors.New("the number is missing")
	case strings.ContainsAny(text, "-−(") && strings.ContainsAny(text, "0123456789") && strings.Trim(text, "-−()0123456789., ") == "":
		return fmt.Errorf("%q is negative", text)
	case scientific.MatchString(text):
		return fmt.Errorf("%q is in scientific notation, which may have lost digits; write it in full", text)
	case n.Mark == Comma:
		return fmt.Errorf("%q is not a number like 1250,50 or 1.250,50", text)
	case n.Mark == Point:
		return fmt.Errorf("%q is not a number like 1250.50 or 1,250.50: the decimal mark is a point, and commas only separate thousands", text)
	}
	return fmt.Errorf("%q is not a number like 1250.50 or 1,250.50", text)
}

// twoReadings reports whether number is like 1,250 or 12.500.
func twoReadings(number string) bool {
	at := len(number) - 4
	return at >= 1 && at <= 3 && (number[at] == '.' || number[at] == ',') &&
		number[0] != '0' && digits(number[:at]) && digits(number[at+1:])
}

// markOf returns the decimal mark of a number with one reading, or 0 if it does not tell.
func markOf(number string) Mark {
	at := strings.LastIndexAny(number, ".,")
	switch {
	case at < 0:
		return 0
	case strings.IndexByte(number, number[at]) < at: // only a separator can repeat
		return Mark(number[at]).other()
	}
	return Mark(number[at])
}

// split returns the digits before and after the mark, if any separators are between thousands.
func split(number string, mark Mark) (whole, fraction string, ok bool) {
	whole = number
	if at := strings.IndexByte(number, byte(mark)); mark != 0 && at >= 0 {
		whole, fraction = number[:at], number[at+1:]
		if fraction == "" || !digits(fraction) {
			return "", "", false
		}
	}
	if digits(whole) {
		return whole, fraction, number != ""
	}
	separator := " "
	if mark != 0 && !strings.Contains(whole, separator) {
		separator = string(rune(mark.other()))
	}
	groups := strings.Split(whole, separator)
	for i, group := range groups {
		if !digits(group) || i > 0 && len(group) != 3 || i == 0 && (group == "" || len(group) > 3 || group[0] == '0') {
			return "", "", false
		}
	}
	return strings.Join(groups, ""), fraction, true
}

func digits(text string) bool {
	for i := range len(text) {
		if text[i] < '0' || text[i] > '9' {
			return false
		}
	}
	return true
}
