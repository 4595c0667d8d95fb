package genesis

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/tidewell/quayside/internal/core/frame"
)

// Catalog is the assets and markets that a chain lists, each at the place of its number. It only grows, and
// all that can change in an entry is an asset's issuer and a market's status. Do not change one in place.
type Catalog struct {
	// Revision counts its changes since genesis.
	Revision uint64
	// Admin is the key that lists, or zero if the chain has none.
	Admin   Address
	Assets  []Asset
	Markets []Market
}

// Catalog returns what the chain began with. The ledger's state has the present one.
func (g *Genesis) Catalog() Catalog {
	return Catalog{Admin: g.Admin, Assets: g.Assets, Markets: g.Markets}
}

// Check says what is wrong with the entries of a catalog that somebody has told of.
func (c Catalog) Check() error {
	var p problems
	p.need(len(c.Assets) > BondAsset, "it has no asset")
	for _, asset := range c.Assets {
		asset.check(&p)
	}
	for _, market := range c.Markets {
		market.check(&p, len(c.Assets))
	}
	return errors.Join(p[:min(len(p), 1)]...)
}

// Listing is one change that the admin makes. Fields that its Action does not use are ignored.
type Listing struct {
	Action frame.ListingAction
	// Number is the market's or the asset's. A new one names the next, so that what follows can rely on it.
	Number uint16
	Asset  Asset  // for frame.ListAsset
	Market Market // for frame.ListMarket

	MakerFee, TakerFee uint16 // for frame.SetFees, in millionths
	FeeAccount         uint64
}

// Item returns what the exchange's rules are told.
func (l *Listing) Item() frame.ListingItem {
	item := frame.ListingItem{Action: l.Action, Number: l.Number}
	switch l.Action {
	case frame.ListAsset:
		item.Decimals = l.Asset.Decimals
		copy(item.Symbol[:], l.Asset.Symbol)
	case frame.ListMarket:
		item.Base, item.Quote, item.Lot, item.Tick = l.Market.Base, l.Market.Quote, l.Market.Lot, l.Market.Tick
	case frame.SetFees:
		item.MakerFee, item.TakerFee, item.FeeAccount = l.MakerFee, l.TakerFee, l.FeeAccount
	}
	return item
}

// With returns the catalog after some changes, or says what is wrong with the first that cannot be made.
func (c Catalog) With(changes ...Listing) (Catalog, error) {
	d := c.Draft()
	for _, l := range changes {
		if err := d.Change(l); err != nil {
			return c, err
		}
	}
	return d.Catalog, nil
}

// Draft is a catalog's next revision, in the making.
type Draft struct {
	Catalog
	symbols, markets names
}

// Draft returns a copy to change.
func (c Catalog) Draft() *Draft {
	d := &Draft{Catalog: c, symbols: names{}, markets: names{}}
	d.Revision, d.Assets, d.Markets = c.Revision+1, slices.Clone(c.Assets), slices.Clone(c.Markets)
	for _, asset := range c.Assets {
		d.symbols.take(asset.Symbol)
	}
	for _, market := range c.Markets {
		d.markets.take(market.Name)
	}
	return d
}

// Change makes one change, or leaves the draft as it was and says why not.
func (d *Draft) Change(l Listing) error {
	if err := d.check(&l); err != nil {
		return err
	}
	switch l.Action {
	case frame.ListAsset:
		d.symbols.take(l.Asset.Symbol)
		d.Assets = append(d.Assets, l.Asset)
	case frame.ListMarket:
		d.markets.take(l.Market.Name)
		d.Markets = append(d.Markets, l.Market)
	case frame.HaltMarket:
		d.Markets[l.Number].Status = frame.Halted
	case frame.ReopenMarket:
		d.Markets[l.Number].Status = frame.Open
	case frame.CloseMarket:
		d.Markets[l.Number].Status = frame.Closed
	}
	return nil
}

func (d *Draft) check(l *Listing) error {
	var p problems
	switch {
	case l.Action < frame.ListAsset || l.Action > frame.SetFees:
		return fmt.Errorf("there is no action %d", l.Action)
	case l.Action == frame.ListAsset:
		checkNext(&p, "asset", l.Number, len(d.Assets), frame.MaxAssets)
		l.Asset.check(&p)
		p.need(l.Asset.Issuer != Address{}, "asset %q needs an issuer", l.Asset.Symbol)
		p.add(d.symbols.checkFree("asset", l.Asset.Symbol))
	case l.Action == frame.ListMarket:
		checkNext(&p, "market", l.Number, len(d.Markets), frame.MaxMarkets)
		l.Market.check(&p, len(d.Assets))
		p.need(l.Market.Status == frame.Open, "market %q must start open", l.Market.Name)
		p.add(d.markets.checkFree("market", l.Market.Name))
	case int(l.Number) >= len(d.Markets):
		return fmt.Errorf("there is no market %d", l.Number)
	default:
		m := d.Markets[l.Number]
		p.need(m.Status != frame.Closed || l.Action == frame.CloseMarket, "market %q is closed, and never opens again", m.Name)
		p.need(max(l.MakerFee, l.TakerFee) <= frame.MaxFeeRate, "a fee may be at most %d millionths", frame.MaxFeeRate)
	}
	return errors.Join(p...)
}

func checkNext(p *problems, what string, number uint16, count, most int) {
	p.need(count < most, "the chain has listed all the %d %ss that it ever can", most, what)
	p.need(int(number) == count, "the next %s is number %d, and not %d", what, count, number)
}

// names finds a name by its skeleton.
type names map[string]string

var lookalikes = strings.NewReplacer("-", "", "_", "", "/", "", "O", "0", "I", "1", "L", "1")

// skeleton is the same for names that a reader could take for one another.
func skeleton(name string) string { return lookalikes.Replace(strings.ToUpper(name)) }

func (n names) take(name string) { n[skeleton(name)] = name }

func (n names) checkFree(what, name string) error {
	old, taken := n[skeleton(name)]
	switch {
	case taken && old == name:
		return fmt.Errorf("%s %q has been listed, and no name is used twice", what, name)
	case taken:
		return fmt.Errorf("%s %q could be taken for %q", what, name, old)
	}
	return nil
}

var (
	symbolPattern = regexp.MustCompile(`^[A-Z][A-Z0-9-]{0,15}$`)
	marketPattern = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9/_-]{0,39}$`)
)

// CheckSymbol says why an asset cannot have this symbol, if it cannot.
func CheckSymbol(symbol string) error {
	if !symbolPattern.MatchString(symbol) {
		return fmt.Errorf("asset symbol %q must be a capital letter and up to 15 more capitals, digits or hyphens", symbol)
	}
	return nil
}

// CheckMarketName says why a market cannot have this name, if it cannot.
func CheckMarketName(name string) error {
	if !marketPattern.MatchString(name) {
		return fmt.Errorf("market name %q must be a letter and up to 39 more letters, digits or any of / _ -", name)
	}
	return nil
}

func (a Asset) check(p *problems) {
	p.add(CheckSymbol(a.Symbol))
	p.need(a.Decimals <= MaxDecimals, "asset %q has %d decimals, and may have at most %d", a.Symbol, a.Decimals, MaxDecimals)
	p.need(a.Supply >= 1 && a.Supply <= MaxSupply, "asset %q has a supply of %d, which must be 1 to 2^62", a.Symbol, a.Supply)
	p.need(a.Issuer == Address{} || a.Issuer.Usable(), "the issuer of asset %q is not a usable Ed25519 key", a.Symbol)
}

func (m Market) check(p *problems, assets int) {
	p.add(CheckMarketName(m.Name))
	p.need(m.Base != m.Quote && int(max(m.Base, m.Quote)) < assets, "market %q must trade two different assets of the %d listed", m.Name, assets)
	p.need(m.Lot >= 1 && m.Tick >= 1, "market %q needs a lot and a tick of at least 1", m.Name)
}
