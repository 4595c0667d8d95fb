package client

import (
	"fmt"
	"math/big"
	"regexp"
	"strings"
)

// number is digits with an optional decimal point, and commas only between thousands.
var number = regexp.MustCompile(`^(\d+|[1-9]\d{0,2}(,\d{3})+)(\.\d+)?$`)

// Asset returns the number of the asset with this symbol, in any letter case.
func (c *Client) Asset(symbol string) (uint8, error) {
	var known []string
	for i, asset := range c.genesis.Assets {
		if known = append(known, asset.Symbol); strings.EqualFold(asset.Symbol, symbol) {
			return uint8(i), nil
		}
	}
	return 0, fmt.Errorf("there is no asset %q; the assets are %s", symbol, strings.Join(known, ", "))
}

// Market returns the number of the market with this name, in any letter case.
func (c *Client) Market(name string) (uint8, error) {
	var known []string
	for i, market := range c.genesis.Markets {
		if known = append(known, market.Name); strings.EqualFold(market.Name, name) {
			return uint8(i), nil
		}
	}
	return 0, fmt.Errorf("there is no market %q; the markets are %s", name, strings.Join(known, ", "))
}

// ParseAmount reads text such as "1,250.50 USD" as an asset and a count of its smallest unit.
func (c *Client) ParseAmount(text string) (asset uint8, units uint64, err error) {
	fields := strings.Fields(text)
	if len(fields) != 2 {
		return 0, 0, fmt.Errorf("%q is not an amount and an asset, such as \"1,250.50 %s\"", text, c.genesis.Assets[0].Symbol)
	}
	if asset, err = c.Asset(fields[1]); err != nil {
		return 0, 0, err
	}
	units, err = count(fields[0], c.unit(asset), c.genesis.Assets[asset].Symbol)
	return asset, units, err
}

// ParseLots reads an amount of a market's base asset, such as "40", as a count of lots.
func (c *Client) ParseLots(market uint8, text string) (uint64, error) {
	return count(text, c.lot(market), c.genesis.Assets[c.genesis.Markets[market].Base].Symbol)
}

// ParsePrice reads the price of one whole unit of a market's base asset, such as "12.50", as ticks.
func (c *Client) ParsePrice(market uint8, text string) (uint64, error) {
	return count(text, c.tick(market), c.genesis.Assets[c.genesis.Markets[market].Quote].Symbol)
}

// FormatAmount is the reverse of ParseAmount.
func (c *Client) FormatAmount(asset uint8, units uint64) string {
	return written(units, c.unit(asset)) + " " + c.genesis.Assets[asset].Symbol
}

// FormatLots writes lots as an amount of the market's base asset.
func (c *Client) FormatLots(market uint8, lots uint64) string {
	return written(lots, c.lot(market)) + " " + c.genesis.Assets[c.genesis.Markets[market].Base].Symbol
}

// FormatPrice writes ticks as the price of one whole unit of the market's base asset.
func (c *Client) FormatPrice(market uint8, ticks uint64) string {
	return written(ticks, c.tick(market)) + " " + c.genesis.Assets[c.genesis.Markets[market].Quote].Symbol
}

// unit, lot and tick return what a count of one is worth as people write it.
func (c *Client) unit(asset uint8) *big.Rat {
	scale := new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(c.genesis.Assets[asset].Decimals)), nil)
	return new(big.Rat).SetFrac(big.NewInt(1), scale)
}

func (c *Client) lot(market uint8) *big.Rat {
	m := c.genesis.Markets[market]
	return times(m.Lot, c.unit(m.Base))
}

func (c *Client) tick(market uint8) *big.Rat {
	m := c.genesis.Markets[market]
	return new(big.Rat).Quo(times(m.Tick, c.unit(m.Quote)), c.lot(market))
}

func times(n uint64, step *big.Rat) *big.Rat {
	return new(big.Rat).Mul(new(big.Rat).SetUint64(n), step)
}

// count returns how many steps text is. Nothing is rounded.
func count(text string, step *big.Rat, symbol string) (uint64, error) {
	const longest = 60
	if len(text) > longest || !number.MatchString(text) {
		return 0, fmt.Errorf("%q is not a number like 1250.50 or 1,250.50: the decimal mark is a point, and commas only separate thousands", text)
	}
	// With fewer than three decimals in use, "1.250" could be a European thousand.
	if whole, decimals, _ := strings.Cut(text, "."); len(decimals) == 3 && len(whole) <= 3 && whole[0] != '0' && places(step) < 3 {
		return 0, fmt.Errorf("%q is ambiguous, since %s has no third decimal here: write %s%s, or leave out the last digit", text, symbol, whole, decimals)
	}
	value, _ := new(big.Rat).SetString(strings.ReplaceAll(text, ",", ""))
	switch value.Quo(value, step); {
	case !value.IsInt():
		return 0, fmt.Errorf("%s is not a multiple of %s %s", text, written(1, step), symbol)
	case !value.Num().IsUint64():
		return 0, fmt.Errorf("%s %s is too large", text, symbol)
	}
	return value.Num().Uint64(), nil
}

// places returns the decimals that show step exactly, or a fair number if none can.
func places(step *big.Rat) int {
	n, exact := step.FloatPrec()
	if !exact {
		n += 9
	}
	return n
}

func written(n uint64, step *big.Rat) string {
	text := times(n, step).FloatString(places(step))
	whole, _, _ := strings.Cut(text, ".")
	for at := len(whole) - 3; at > 0; at -= 3 {
		text = text[:at] + "," + text[at:]
	}
	return text
}
