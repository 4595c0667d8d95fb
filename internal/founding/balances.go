package founding

import (
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/tidewell/quayside/internal/amount"
	"github.com/tidewell/quayside/internal/genesis"
	"github.com/tidewell/quayside/internal/parallel"
	"github.com/tidewell/quayside/internal/rules"
	"github.com/tidewell/quayside/internal/sheet"
)

var balanceColumns = []sheet.Column{
	{Names: []string{"public key", "key"}},
	{Names: []string{"amount", "balance", "opening balance"}},
	{Names: []string{"asset", "currency"}, Optional: true},
}

// Balances is a checked file of opening balances.
type Balances struct {
	Totals []uint64 // by asset

	accounts []account
	holdings []holding
}

// An account's holdings are a list through one slice, so that millions of them
// cost no pointers. A link is an index plus one.
type (
	account struct {
		key         genesis.Address
		row, newest uint32
	}
	holding struct {
		amount     uint64
		row, older uint32
		asset      uint8
	}
)

// ReadBalances reads and checks the whole file at path. Mark is as for [ReadCatalog].
func ReadBalances(path string, mark amount.Mark, assets []genesis.Asset) (*Balances, error) {
	b := &Balances{Totals: make([]uint64, len(assets))}
	notation, amounts := &amount.Notation{Mark: mark}, amount.Of(assets)
	numbers := map[genesis.Address]uint32{}
	err := sheet.Read(path, balanceColumns, func(row sheet.Row) error {
		key, err := genesis.ParseAddress(strings.TrimPrefix(row.Cells[0], "0x"))
		if err != nil {
			return fmt.Errorf("%.70q is not a public key: %w", row.Cells[0], err)
		}
		asset, units, err := amounts.Cell(notation, row.Cells[1], row.Cells[2])
		if err != nil {
			return err
		}
		if supply := assets[asset].Supply; units > supply-b.Totals[asset] {
			return fmt.Errorf("it takes the total past the supply of %s", amounts.Format(asset, supply))
		}
		number, known := numbers[key]
		if !known {
			number = uint32(len(b.accounts))
			numbers[key], b.accounts = number, append(b.accounts, account{key: key, row: uint32(row.Number)})
		}
		owner := &b.accounts[number]
		for h := range b.holdingsOf(owner) {
			if h.asset == asset {
				return fmt.Errorf("row %d already gives this key's %s", h.row, amounts.Symbol(asset))
			}
		}
		b.holdings = append(b.holdings, holding{units, uint32(row.Number), owner.newest, asset})
		owner.newest = uint32(len(b.holdings))
		b.Totals[asset] += units
		return nil
	})
	if err != nil {
		return nil, err
	} else if len(b.accounts) == 0 {
		return nil, fmt.Errorf("%s has no rows below its header", path)
	}
	return b, b.checkKeys(path)
}

func (b *Balances) holdingsOf(a *account) iter.Seq[*holding] {
	return func(yield func(*holding) bool) {
		for link := a.newest; link != 0 && yield(&b.holdings[link-1]); {
			link = b.holdings[link-1].older
		}
	}
}

// checkKeys is apart from reading because it is most of the work, and can use every core.
func (b *Balances) checkKeys(path string) error {
	const share = 4096
	bad := make([]bool, len(b.accounts))
	parallel.For((len(bad)+share-1)/share, func(task int) {
		for i := task * share; i < min((task+1)*share, len(bad)); i++ {
			if !b.accounts[i].key.Usable() {
				bad[i] = true
			}
		}
	})
	problems := &sheet.RowsError{Path: path}
	for i, a := range b.accounts {
		if bad[i] {
			problems.Add(int(a.row), fmt.Errorf("%s is not an Ed25519 public key that can own money; check it for a typing mistake", a.key))
		}
	}
	return problems.Err()
}

// Len returns the number of accounts.
func (b *Balances) Len() int { return len(b.accounts) }

// Accounts returns the accounts in the order of their numbers.
func (b *Balances) Accounts() iter.Seq[rules.OpeningAccount] {
	return func(yield func(rules.OpeningAccount) bool) {
		var holdings []rules.Holding
		for i := range b.accounts {
			holdings = holdings[:0]
			for h := range b.holdingsOf(&b.accounts[i]) {
				holdings = append(holdings, rules.Holding{Asset: h.asset, Amount: h.amount})
			}
			slices.SortFunc(holdings, func(x, y rules.Holding) int { return int(x.Asset) - int(y.Asset) })
			if !yield(rules.OpeningAccount{PublicKey: b.accounts[i].key, Holdings: holdings}) {
				return
			}
		}
	}
}
