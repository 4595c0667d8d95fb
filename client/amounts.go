package client

import (
	"errors"
	"fmt"
	"strings"

	"github.com/tidewell/quayside/internal/user/amount"
)

var errMoreMayBeListed = errors.New("more may be listed")

// Asset returns the number of the asset with this symbol, in any letter case.
func (c *Client) Asset(symbol string) (uint16, error) {
	return c.find(func(k *known) (uint16, error) { return k.amounts.Find(symbol) })
}

// ListedMarket is [Client.Market] by the ledger's word alone.
func (c *Client) ListedMarket(name string) (uint16, error) {
	return c.find(func(k *known) (uint16, error) { return k.markets.Find(name) })
}

func (c *Client) find(in func(*known) (uint16, error)) (uint16, error) {
	now, unread := c.learn(func(k *known) bool {
		_, err := in(k)
		return err == nil
	})
	number, err := in(now)
	if unread != nil {
		return 0, fmt.Errorf("%w; %w, but %s", err, errMoreMayBeListed, unread.Error())
	}
	return number, err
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
	units, err = c.unit(asset).Parse(fields[0])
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
	if _, listed := c.MarketInfo(market); !listed {
		return 0, fmt.Errorf("there is no market %d; the chain has %d, numbered from 0", market, len(c.known.Load().Markets))
	}
	return step(market).Parse(strings.TrimSpace(text))
}

// FormatAmount is the reverse of ParseAmount.
func (c *Client) FormatAmount(asset uint16, units uint64) string {
	return c.unit(asset).Format(units) + " " + c.Symbol(asset)
}

// FormatLots writes lots as an amount of the market's base asset.
func (c *Client) FormatLots(market uint16, lots uint64) string {
	m, _ := c.MarketInfo(market)
	return c.lot(market).Format(lots) + " " + c.Symbol(m.Base)
}

// FormatPrice writes ticks as the price of one whole unit of the market's base asset.
func (c *Client) FormatPrice(market uint16, ticks uint64) string {
	m, _ := c.MarketInfo(market)
	return c.tick(market).Format(ticks) + " " + c.Symbol(m.Quote)
}

func (c *Client) unit(asset uint16) amount.Step {
	if _, listed := c.AssetInfo(asset); !listed {
		return amount.Unit(0)
	}
	return c.known.Load().amounts.Unit(asset)
}

func (c *Client) lot(market uint16) amount.Step {
	m, _ := c.MarketInfo(market)
	return c.unit(m.Base).Times(m.Lot)
}

func (c *Client) tick(market uint16) amount.Step {
	m, _ := c.MarketInfo(market)
	return c.unit(m.Quote).Times(m.Tick).Per(c.lot(market))
}
