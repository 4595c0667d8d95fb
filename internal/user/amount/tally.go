package amount

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"
)

// Tally adds up a file's amounts, and checks the file's own rows of totals against them.
type Tally struct {
	Totals []uint64 // by asset

	assets  Assets
	checked []uint64 // Totals at each asset's last row of totals
	last    uint16   // the asset of the last amount
}

// NewTally returns a tally of nothing.
func NewTally(assets Assets) *Tally {
	return &Tally{Totals: make([]uint64, len(assets.units)), checked: make([]uint64, len(assets.units)), assets: assets}
}

// Add counts an amount.
func (t *Tally) Add(asset uint16, units uint64) error {
	total, over := bits.Add64(t.Totals[asset], units, 0)
	if over != 0 {
		return errors.New("the amount takes the file's total past 64 bits")
	}
	t.Totals[asset], t.last = total, asset
	return nil
}

// Check reads a total as [Assets.Cell] reads an amount. It must be the sum of all rows above it,
// or of those since the last total. One that names no asset is in that of the row above.
func (t *Tally) Check(n *Notation, text, symbol string) error {
	what := "the total"
	if _, label := cutLabel(text); symbol == "" && (label == "" || signs[label] != "") {
		symbol = t.assets.Symbol(t.last)
		what = fmt.Sprintf("the total names no asset, so it is read in %s, as the row above is", symbol)
	}
	asset, stated, err := t.assets.Cell(n, text, symbol)
	if err != nil {
		return fmt.Errorf("%s: %w", what, err)
	}
	sums := []uint64{t.Totals[asset], t.Totals[asset] - t.checked[asset]}
	t.checked[asset] = t.Totals[asset]
	if !slices.Contains(sums, stated) {
		return fmt.Errorf("the total is given as %s, but the rows above it come to %s", t.assets.Format(asset, stated), t.assets.Format(asset, sums[0]))
	}
	return nil
}
