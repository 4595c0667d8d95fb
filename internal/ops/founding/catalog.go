// Package founding reads the two spreadsheet files that a chain starts from:
// its assets and markets, and its opening balances.
//
//	name,decimals,supply,base,quote,lot,tick        public key,asset,amount
//	USD,2,1000000000,,,,                            3b6a27bc...,USD,1250.50
//	LAX,0,5000000,,,,                               3b6a27bc...,LAX,40
//	LAX-USD,,,LAX,USD,1,0.01                        8a88e3dd...,USD,0
//
// The first asset is the one that fees and stakes are paid in. Accounts are
// numbered by a column named account, or else from 0 in the order in which their
// keys first appear.
package founding

import (
	"errors"
	"fmt"
	"strings"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/user/amount"
	"github.com/tidewell/quayside/internal/user/sheet"
)

var catalogColumns = []sheet.Column{
	{Names: []string{"name", "symbol"}},
	{Names: []string{"decimals"}},
	{Names: []string{"supply"}},
	{Names: []string{"base"}, Optional: true},
	{Names: []string{"quote"}, Optional: true},
	{Names: []string{"lot"}, Optional: true},
	{Names: []string{"tick"}, Optional: true},
}

// Row is an asset or a market, as a person wrote it.
type Row struct {
	number                                         int
	Name, Decimals, Supply, Base, Quote, Lot, Tick string
}

func (r Row) isMarket() bool { return r.Base+r.Quote+r.Lot+r.Tick != "" }

// readRows keeps the markets apart, since one may stand above its assets.
func readRows(path string, takeAsset func(Row) error) (markets []Row, unread []string, err error) {
	named := map[string]int{}
	unread, err = sheet.Read(path, catalogColumns, func(row sheet.Row) error {
		c := row.Cells
		r := Row{row.Number, strings.ToUpper(c[0]), c[1], c[2], c[3], c[4], c[5], c[6]}
		if first, twice := named[r.Name]; twice && r.Name != "" {
			return fmt.Errorf("%q is also in row %d", r.Name, first)
		}
		named[r.Name] = r.number
		switch isAsset := r.Decimals+r.Supply != ""; {
		case isAsset == r.isMarket():
			return errors.New("fill in decimals and supply for an asset, or else base, quote, lot and tick for a market")
		case isAsset:
			return takeAsset(r)
		}
		markets = append(markets, r)
		return genesis.CheckMarketName(r.Name)
	})
	return markets, unread, err
}

// ReadCatalog replaces g's assets and markets with those of the file at path.
// Mark is the file's decimal mark, or 0 if the user has not stated one. It returns the headings that it passed over.
//
// An asset's row has decimals and a supply. A market's has a base, a quote, a lot
// (the smallest size, in the base asset) and a tick (the step in the price of one whole unit).
func ReadCatalog(path string, mark amount.Mark, g *genesis.Genesis) (unread []string, _ error) {
	notation := &amount.Notation{Mark: mark}
	var assets []genesis.Asset
	later, unread, err := readRows(path, func(r Row) error {
		if len(assets) == genesis.MaxAssets {
			return fmt.Errorf("there may be at most %d assets; list the rest with `quayside market import` once the chain runs", genesis.MaxAssets)
		}
		asset, err := r.asset(notation)
		assets = append(assets, asset)
		return err
	})
	if err != nil {
		return nil, err
	} else if len(assets) == 0 {
		return nil, fmt.Errorf("%s lists no asset", path)
	}
	var markets []genesis.Market
	problems := &sheet.RowsError{Path: path}
	for _, r := range later {
		market, err := r.market(notation, amount.Of(assets))
		markets = append(markets, market)
		if err != nil {
			problems.Add(r.number, err)
		}
	}
	if problems.Count == 0 {
		g.Assets, g.Markets = assets, markets
	}
	return unread, problems.Err()
}

func (r Row) asset(notation *amount.Notation) (genesis.Asset, error) {
	asset := genesis.Asset{Symbol: r.Name}
	if err := genesis.CheckSymbol(r.Name); err != nil {
		return asset, err
	}
	decimals, err := notation.Parse(r.Decimals, amount.Unit(0))
	if err != nil || decimals > genesis.MaxDecimals {
		return asset, fmt.Errorf("decimals is %q, and must be 0 to %d", r.Decimals, genesis.MaxDecimals)
	}
	asset.Decimals = uint8(decimals)
	unit := amount.Unit(asset.Decimals)
	if asset.Supply, err = positive(notation, "supply", r.Supply, unit); err == nil && asset.Supply > genesis.MaxSupply {
		err = fmt.Errorf("supply may be at most %s", unit.Format(genesis.MaxSupply))
	}
	return asset, err
}

func (r Row) market(notation *amount.Notation, assets amount.Assets) (m genesis.Market, err error) {
	m.Name = r.Name
	if m.Base, err = assets.Find(r.Base); err != nil {
		return m, fmt.Errorf("base: %w", err)
	}
	if m.Quote, err = assets.Find(r.Quote); err != nil {
		return m, fmt.Errorf("quote: %w", err)
	} else if m.Base == m.Quote {
		return m, errors.New("base and quote are the same asset")
	}
	if m.Lot, err = positive(notation, "lot", r.Lot, assets.Unit(m.Base)); err != nil {
		return m, err
	}
	// One tick on one lot must be a whole number of the quote's units.
	m.Tick, err = positive(notation, "tick", r.Tick, assets.Unit(m.Quote).Per(assets.Unit(m.Base).Times(m.Lot)))
	return m, err
}

func positive(notation *amount.Notation, column, text string, step amount.Step) (uint64, error) {
	n, err := notation.Parse(text, step)
	if err != nil {
		return 0, fmt.Errorf("%s: %w", column, err)
	} else if n == 0 {
		return 0, fmt.Errorf("%s may not be 0", column)
	}
	return n, nil
}
