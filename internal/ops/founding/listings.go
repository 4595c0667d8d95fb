package founding

import (
	"slices"
	"strings"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/user/amount"
	"github.com/tidewell/quayside/internal/user/sheet"
)

// Additions collects the listings that a running chain lacks. A row that is listed already, on the same terms, adds nothing.
type Additions struct {
	Changes []genesis.Listing

	catalog  *genesis.Draft
	amounts  amount.Assets
	notation *amount.Notation
	issuer   genesis.Address
	// fromFile passes over closed markets and the genesis's assets too, since a file keeps its old rows.
	fromFile bool
}

// AddTo starts from a catalog. Issuer is that of every new asset.
func AddTo(catalog genesis.Catalog, mark amount.Mark, issuer genesis.Address) *Additions {
	return &Additions{catalog: catalog.Draft(), amounts: amount.Of(catalog.Assets), notation: &amount.Notation{Mark: mark}, issuer: issuer}
}

// ReadFile adds the rows of a file in the form that [ReadCatalog] takes, and returns the headings that it passed over.
func (a *Additions) ReadFile(path string) (unread []string, _ error) {
	a.fromFile = true
	markets, unread, err := readRows(path, a.Add)
	if err != nil {
		return nil, err
	}
	problems := &sheet.RowsError{Path: path}
	for _, r := range markets {
		if err := a.Add(r); err != nil {
			problems.Add(r.number, err)
		}
	}
	return unread, problems.Err()
}

// Add adds an asset or a market.
func (a *Additions) Add(r Row) error {
	r.Name = strings.ToUpper(r.Name)
	if r.isMarket() {
		return a.addMarket(r)
	}
	capped := r.Supply != ""
	if !capped {
		r.Supply = "1"
	}
	asset, err := r.asset(a.notation)
	if err != nil {
		return err
	}
	asset.Issuer = a.issuer
	if !capped {
		asset.Supply = genesis.MaxSupply
	}
	founded := asset
	founded.Issuer = genesis.Address{}
	if slices.Contains(a.catalog.Assets, asset) || a.fromFile && slices.Contains(a.catalog.Assets, founded) {
		return nil
	}
	return a.take(genesis.Listing{Action: frame.ListAsset, Number: uint16(len(a.catalog.Assets)), Asset: asset})
}

func (a *Additions) addMarket(r Row) error {
	if a.amounts.Len() != len(a.catalog.Assets) {
		a.amounts = amount.Of(a.catalog.Assets)
	}
	market, err := r.market(a.notation, a.amounts)
	if err != nil {
		return err
	}
	halted, closed := market, market
	halted.Status, closed.Status = frame.Halted, frame.Closed
	if slices.Contains(a.catalog.Markets, market) || slices.Contains(a.catalog.Markets, halted) || a.fromFile && slices.Contains(a.catalog.Markets, closed) {
		return nil
	}
	return a.take(genesis.Listing{Action: frame.ListMarket, Number: uint16(len(a.catalog.Markets)), Market: market})
}

func (a *Additions) take(l genesis.Listing) error {
	err := a.catalog.Change(l)
	if err == nil {
		a.Changes = append(a.Changes, l)
	}
	return err
}
