package amount

import (
	"errors"
	"fmt"
	"strings"
	"unicode"

	"github.com/tidewell/quayside/internal/core/genesis"
)

// Assets reads and writes amounts of a chain's assets.
type Assets struct {
	symbols Names
	units   []Step
}

// Of returns the reader for these assets.
func Of(assets []genesis.Asset) Assets {
	a := Assets{symbols: NamesOf("asset", assets, func(a genesis.Asset) string { return a.Symbol })}
	for _, asset := range assets {
		a.units = append(a.units, Unit(asset.Decimals))
	}
	return a
}

// Find returns the number of the asset with this symbol, in any letter case.
func (a Assets) Find(symbol string) (uint16, error) { return a.symbols.Find(symbol) }

// Len returns how many assets there are.
func (a Assets) Len() int { return len(a.units) }

// Symbol returns an asset's symbol.
func (a Assets) Symbol(asset uint16) string { return a.symbols.all[asset] }

// Unit returns the step of an asset's smallest unit.
func (a Assets) Unit(asset uint16) Step { return a.units[asset] }

// Format writes an amount such as "1,250.50 USD".
func (a Assets) Format(asset uint16, units uint64) string {
	return a.units[asset].Format(units) + " " + a.symbols.all[asset]
}

// signs are what a spreadsheet's currency format puts beside a number.
var signs = map[string]string{"$": "USD", "€": "EUR", "£": "GBP"}

// Cell reads a file's amount. Its asset is named by symbol, or beside the number, or both ways alike.
func (a Assets) Cell(n *Notation, text, symbol string) (asset uint16, units uint64, err error) {
	number, label := cutLabel(text)
	accountingZero := number == "-" && signs[label] != "" // a dash alone may mean that the amount is not known
	if currency, isSign := signs[label]; isSign {
		if symbol == "" { // many countries have a dollar or a pound
			return 0, 0, fmt.Errorf("%q does not say its asset; add a column named asset", text)
		}
		label = currency
	}
	switch {
	case symbol == "" && label == "":
		return 0, 0, errors.New("the asset is missing; give it in a column named asset, or after the amount")
	case symbol == "":
		symbol = label
	case label != "" && !strings.EqualFold(label, symbol):
		return 0, 0, fmt.Errorf("the amount %q is not in the row's asset, %.40q", text, symbol)
	}
	if asset, err = a.Find(symbol); err == nil && !accountingZero {
		units, err = n.Parse(number, a.units[asset])
	}
	return asset, units, err
}

// cutLabel takes a symbol or a currency sign off either end of text.
func cutLabel(text string) (number, label string) {
	if text == "" || digits(text[:1]) && digits(text[len(text)-1:]) && !strings.ContainsFunc(text, unicode.IsLetter) {
		return text, ""
	}
	for sign := range signs {
		if before, after, found := strings.Cut(text, sign); found && (before == "" || after == "") {
			return strings.TrimSpace(before + after), sign
		}
	}
	if words := strings.Fields(text); len(words) > 1 {
		if last := words[len(words)-1]; unicode.IsLetter(rune(last[0])) {
			return strings.Join(words[:len(words)-1], " "), last
		} else if unicode.IsLetter(rune(words[0][0])) {
			return strings.Join(words[1:], " "), words[0]
		}
	}
	return text, ""
}
