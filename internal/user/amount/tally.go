package amount

import (
	"errors"
	"fmt"
	"math/bits"

	"github.com/tidewell/quayside/internal/user/sheet"
)

// Tally adds up a file's amounts, and checks the file's own rows of totals against them.
type Tally struct {
	Totals []uint64 // by asset

	assets Assets
	open   [][sheet.GrandTotal]section // by asset and kind of total
	last   uint16                      // the asset of the last amount
}

// section is the rows since the last total of some kind, or of a greater.
type section struct{ rows, sum uint64 }

// NewTally returns a tally of nothing.
func NewTally(assets Assets) *Tally {
	return &Tally{Totals: make([]uint64, len(assets.units)), open: make([][sheet.GrandTotal]section, len(assets.units)), assets: assets}
}

// Add counts an amount.
func (t *Tally) Add(asset uint16, units uint64) error {
	total, over := bits.Add64(t.Totals[asset], units, 0)
	if over != 0 {
		return errors.New("the amount takes the file's total past 64 bits")
	}
	t.Totals[asset], t.last = total, asset
	for kind := range t.open[asset] {
		t.open[asset][kind].rows++
		t.open[asset][kind].sum += units
	}
	return nil
}

// Check reads a total as [Assets.Cell] reads an amount. It must be the sum of all rows above it, or unless
// it is a grand total, of its own section. One that names no asset is in that of the row above.
func (t *Tally) Check(kind sheet.Total, n *Notation, text, symbol string) error {
	what := "the total"
	if _, label := cutLabel(text); symbol == "" && (label == "" || signs[label] != "") {
		symbol = t.assets.Symbol(t.last)
		what = fmt.Sprintf("the total names no asset, so it is read in %s, as the row above is", symbol)
	}
	asset, stated, err := t.assets.Cell(n, text, symbol)
	if err != nil {
		return fmt.Errorf("%s: %w", what, err)
	}
	open, right := &t.open[asset], stated == t.Totals[asset]
	if kind == sheet.Subtotal || kind == sheet.PlainTotal && open[kind].rows > 0 {
		right = right || stated == open[kind].sum
	}
	clear(open[:min(kind+1, sheet.GrandTotal)])
	if !right {
		return fmt.Errorf("the total is given as %s, but the rows above it come to %s", t.assets.Format(asset, stated), t.assets.Format(asset, t.Totals[asset]))
	}
	return nil
}
