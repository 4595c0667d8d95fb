package client

import (
	"fmt"
	"strings"

	"github.com/tidewell/quayside/internal/user/amount"
)

// Asset returns the number of the asset with this symbol, in any letter case.
func (c *Client) Asset(symbol string) (uint16, error) { return c.assets.Find(symbol) }

// Market returns the number of the market with this name, in any letter case.
func (c *Client) Market(name string) (uint16, error) {
	var known []string
	for i, market := range c.genesis.Markets {
		known = append(known, market.Name)
		if strings.EqualFold(market.Name, name) {
			return uint16(i), nil
		}
	}
	return 0, fmt.Errorf("there is no market %q; the markets are %s", name, strings.Join(known, ", "))
}

// ParseAmount reads text such as "1,250.50 USD" as an asset and a count of its smallest unit.
func (c *Client) ParseAmount(text string) (asset uint16, units uint64, err error) {
	fields := strings.Fields(text)
	if len(fields) != 2 {
		return 0, 0, fmt.Errorf("%q is not an amount and an asset, such as \"1,250.50 %s\"", text, c.genesis.Assets[0].Symbol)
	}
	if asset, err = c.Asset(fields[1]); err != nil {
		return 0, 0, err
	}
	units, err = c.assets.Unit(asset).Parse(fields[0])
	return asset, units, err
}

// ParseLots reads an amount of a market's base asset, such as "40", as a count of lots.
func (c *Client) ParseLots(market uint16, text string) (uint64, error) {
	return c.parseStep(market, c.lot, text)
}

// ParsePrice reads the price of one whole unit of a market's base asset, such as "12.50", as ticks.
func (c *Client) ParsePrice(market uint16, text string) (uint64, error) {
	return c.parseStep(market, c.tick, text)
}

func (c *Client) parseStep(market uint16, step func(market uint16) amount.Step, text string) (uint64, error) {
	if int(market) >= len(c.genesis.Markets) {
		return 0, fmt.Errorf("there is no market %d; the chain has %d, numbered from 0", market, len(c.genesis.Markets))
	}
	return step(market).Parse(strings.TrimSpace(text))
}

// FormatAmount is the reverse of ParseAmount.
func (c *Client) FormatAmount(asset uint16, units uint64) string {
	return c.assets.Format(asset, units)
}

// FormatLots writes lots as an amount of the market's base asset.
func (c *Client) FormatLots(market uint16, lots uint64) string {
	return c.lot(market).Format(lots) + " " + c.genesis.Assets[c.genesis.Markets[market].Base].Symbol
}

// FormatPrice writes ticks as the price of one whole unit of the market's base asset.
func (c *Client) FormatPrice(market uint16, ticks uint64) string {
	return c.tick(market).Format(ticks) + " " + c.genesis.Assets[c.genesis.Markets[market].Quote].Symbol
}

func (c *Client) lot(market uint16) amount.Step {
	m := c.genesis.Markets[market]
	return c.assets.Unit(m.Base).Times(m.Lot)
}

func (c *Client) tick(market uint16) amount.Step {
	m := c.genesis.Markets[market]
	return c.assets.Unit(m.Quote).Times(m.Tick).Per(c.lot(market))
}
