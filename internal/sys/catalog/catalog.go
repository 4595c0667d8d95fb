// Package catalog turns a chain's assets and markets into the API's messages, and back.
package catalog

import (
	"fmt"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
)

// pageEntries of each kind make under half a megabyte.
const pageEntries = 2048

func keyText(key genesis.Address) string {
	if key == (genesis.Address{}) {
		return ""
	}
	return key.String()
}

func readKey(text string) (genesis.Address, error) {
	if text == "" {
		return genesis.Address{}, nil
	}
	return genesis.ParseAddress(text)
}

// Assets describes up to limit of a catalog's assets, from a number on.
func Assets(c genesis.Catalog, from, limit int) (out []*api.Asset) {
	for id := from; id < len(c.Assets) && len(out) < limit; id++ {
		a := c.Assets[id]
		out = append(out, &api.Asset{Id: uint32(id), Symbol: a.Symbol, Decimals: uint32(a.Decimals), Supply: a.Supply, Issuer: keyText(a.Issuer)})
	}
	return out
}

// Markets is [Assets] for markets.
func Markets(c genesis.Catalog, from, limit int) (out []*api.Market) {
	for id := from; id < len(c.Markets) && len(out) < limit; id++ {
		m := c.Markets[id]
		out = append(out, &api.Market{
			Id: uint32(id), Name: m.Name, Base: uint32(m.Base), Quote: uint32(m.Quote), Lot: m.Lot, Tick: m.Tick, Status: api.MarketStatus(m.Status),
		})
	}
	return out
}

// Page returns the part of a catalog that a request asks for.
func Page(c genesis.Catalog, r *api.LedgerGetCatalogRequest) *api.LedgerGetCatalogResponse {
	fromAsset, fromMarket := int(r.FromAsset), int(r.FromMarket)
	return &api.LedgerGetCatalogResponse{
		Revision: c.Revision, Admin: keyText(c.Admin), Assets: Assets(c, fromAsset, pageEntries), Markets: Markets(c, fromMarket, pageEntries),
		More: fromAsset+pageEntries < len(c.Assets) || fromMarket+pageEntries < len(c.Markets),
	}
}

// Extend adds the page that starts where a catalog ends.
func Extend(c *genesis.Catalog, page *api.LedgerGetCatalogResponse) error {
	admin, err := readKey(page.Admin)
	if err != nil {
		return err
	}
	c.Revision, c.Admin = page.Revision, admin
	for _, a := range page.Assets {
		issuer, err := readKey(a.Issuer)
		if err != nil {
			return err
		}
		c.Assets = append(c.Assets, genesis.Asset{Symbol: a.Symbol, Decimals: uint8(a.Decimals), Supply: a.Supply, Issuer: issuer})
	}
	for _, m := range page.Markets {
		c.Markets = append(c.Markets, genesis.Market{
			Name: m.Name, Base: uint16(m.Base), Quote: uint16(m.Quote), Lot: m.Lot, Tick: m.Tick, Status: frame.MarketStatus(m.Status),
		})
	}
	if len(c.Assets) > frame.MaxAssets || len(c.Markets) > frame.MaxMarkets {
		return fmt.Errorf("no chain has %d assets and %d markets", len(c.Assets), len(c.Markets))
	}
	if page.More {
		return nil
	}
	return c.Check()
}
