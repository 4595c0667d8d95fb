package amount

import (
	"fmt"
	"math/bits"
	"strings"
)

// Rate is a share below 100%, in millionths.
type Rate uint32

const million = 1_000_000

// ParseRate reads a percentage such as "0.25%".
func ParseRate(text string) (Rate, error) {
	number, isPercent := strings.CutSuffix(strings.TrimSpace(text), "%")
	millionths, err := Unit(4).Parse(strings.TrimSpace(number))
	if !isPercent || err != nil || millionths >= million {
		return 0, fmt.Errorf("%.40q is not a percentage below 100 with at most 4 decimals, such as 0.25%%", text)
	}
	return Rate(millionths), nil
}

// Of returns that share of an amount, rounded down.
func (r Rate) Of(units uint64) uint64 {
	high, low := bits.Mul64(units, uint64(r))
	share, _ := bits.Div64(high, low, million)
	return share
}
