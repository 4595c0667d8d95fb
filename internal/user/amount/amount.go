// Package amount reads and writes numbers as people do, exactly.
//
// The exchange counts in whole steps: cents, lots or ticks. With a [Step] of
// 0.01, "1,250.50" is 125,050 steps. Nothing is rounded, and text that has two
// readings is refused: "1,250" is a thousand times more in Chicago than in Bremen.
package amount

import (
	"fmt"
	"math/big"
	"math/bits"
	"strconv"
	"strings"
)

// Step is what a count of one is worth as people write it.
type Step struct {
	value  *big.Rat
	places int  // decimals that show it exactly, or a fair number if none can
	unit   bool // it is 10^-places
}

// Unit returns the step of an asset's smallest unit.
func Unit(decimals uint8) Step {
	return stepOf(new(big.Rat).SetFrac(big.NewInt(1), pow10(int(decimals))))
}

// Times returns a step n times as large.
func (s Step) Times(n uint64) Step { return stepOf(s.times(n)) }

// Per returns the step of a price: s for each other.
func (s Step) Per(other Step) Step { return stepOf(new(big.Rat).Quo(s.value, other.value)) }

func (s Step) times(n uint64) *big.Rat { return new(big.Rat).Mul(new(big.Rat).SetUint64(n), s.value) }

func stepOf(value *big.Rat) Step {
	places, exact := value.FloatPrec()
	if !exact {
		places += 9
	}
	return Step{value, places, value.Num().Cmp(big.NewInt(1)) == 0 && value.Denom().Cmp(pow10(places)) == 0}
}

func pow10(n int) *big.Int { return new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(n)), nil) }

// Plain writes n steps with a decimal point and no separators, as files should hold them.
func (s Step) Plain(n uint64) string {
	if !s.unit {
		return s.times(n).FloatString(s.places)
	}
	digits := strconv.FormatUint(n, 10)
	if s.places == 0 {
		return digits
	}
	digits = strings.Repeat("0", max(0, s.places+1-len(digits))) + digits
	return digits[:len(digits)-s.places] + "." + digits[len(digits)-s.places:]
}

// Format writes n steps for people, with commas between thousands.
func (s Step) Format(n uint64) string { return grouped(s.Plain(n)) }

// Count writes a whole number with commas between thousands.
func Count[N int | uint32 | uint64](n N) string { return grouped(fmt.Sprint(n)) }

// Counted writes a count of something whose plural ends in s: "1 root", or "1,200 roots".
func Counted[N int | uint32 | uint64](n N, thing string) string {
	if n == 1 {
		return "1 " + thing
	}
	return Count(n) + " " + thing + "s"
}

func grouped(text string) string {
	whole, _, _ := strings.Cut(text, ".")
	for at := len(whole) - 3; at > 0; at -= 3 {
		text = text[:at] + "," + text[at:]
	}
	return text
}

// Parse reads what was typed at the command line, where the decimal mark is a point.
func (s Step) Parse(text string) (uint64, error) {
	return (&Notation{Mark: Typed}).Parse(text, s)
}

// count returns how many steps whole.fraction is. Both are digits.
func (s Step) count(whole, fraction, text string) (uint64, error) {
	fraction = strings.TrimRight(fraction, "0")
	if s.unit && len(fraction) <= s.places { // spares millions of rows the big numbers
		n, err := strconv.ParseUint("0"+whole+fraction, 10, 64)
		over := uint64(0)
		for i := len(fraction); i < s.places && over == 0; i++ {
			over, n = bits.Mul64(n, 10)
		}
		if err == nil && over == 0 {
			return n, nil
		}
	}
	value, _ := new(big.Rat).SetString("0" + whole + "." + fraction + "0")
	switch value.Quo(value, s.value); {
	case !value.IsInt():
		return 0, fmt.Errorf("%q is not a multiple of %s", text, s.Format(1))
	case !value.Num().IsUint64():
		return 0, fmt.Errorf("%q is too large", text)
	}
	return value.Num().Uint64(), nil
}
