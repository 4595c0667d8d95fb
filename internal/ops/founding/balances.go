package founding

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/parallel"
	"github.com/tidewell/quayside/internal/sys/disk"
	"github.com/tidewell/quayside/internal/user/amount"
	"github.com/tidewell/quayside/internal/user/sheet"
)

var balanceColumns = []sheet.Column{
	{Names: []string{"public key", "key"}},
	{Names: []string{"amount", "balance", "opening balance"}},
	{Names: []string{"asset", "currency"}, Optional: true},
	{Names: []string{"account", "account number", "account no", "account id"}, Optional: true},
}

// Balances is a checked file of opening balances.
type Balances struct {
	Totals []uint64 // by asset
	Unread []string // the headings of columns that were passed over

	accounts []account
	holdings []holding
}

// An account's holdings are a list through one slice, so that millions of them
// cost no pointers. A link is an index plus one.
type (
	account struct {
		key         genesis.Address
		row, newest uint32
		number      uint64 // as the file gives it, or unnumbered
	}
	holding struct {
		amount     uint64
		row, older uint32
		asset      uint16
	}
)

const unnumbered = math.MaxUint64

// ReadBalances reads and checks the whole file at path. Mark is as for [ReadCatalog].
func ReadBalances(path string, mark amount.Mark, assets []genesis.Asset) (_ *Balances, err error) {
	notation, amounts := &amount.Notation{Mark: mark}, amount.Of(assets)
	tally, places := amount.NewTally(amounts), map[genesis.Address]uint32{}
	b := &Balances{Totals: tally.Totals}
	b.Unread, err = sheet.Read(path, balanceColumns, func(row sheet.Row) error {
		if row.Total != sheet.NoTotal {
			return tally.Check(row.Total, notation, row.Cells[1], row.Cells[2])
		}
		named, err := accountIn(row, notation)
		if err != nil {
			return err
		}
		asset, units, err := amounts.Cell(notation, row.Cells[1], row.Cells[2])
		if err != nil {
			return err
		}
		if supply := assets[asset].Supply; units > supply-b.Totals[asset] {
			return fmt.Errorf("it takes the total past the supply of %s", amounts.Format(asset, supply))
		}
		place, known := places[named.key]
		if !known {
			place = uint32(len(b.accounts))
			places[named.key], b.accounts = place, append(b.accounts, named)
		}
		owner := &b.accounts[place]
		if named.number != owner.number {
			return fmt.Errorf("row %d gives this key another account number", owner.row)
		}
		for h := range b.holdingsOf(owner) {
			if h.asset == asset {
				return fmt.Errorf("row %d already gives this key's %s", h.row, amounts.Symbol(asset))
			}
		}
		b.holdings = append(b.holdings, holding{units, uint32(row.Number), owner.newest, asset})
		owner.newest = uint32(len(b.holdings))
		return tally.Add(asset, units)
	})
	if err != nil {
		return nil, err
	} else if len(b.accounts) == 0 {
		return nil, fmt.Errorf("%s has no rows below its header", path)
	}
	return b, errors.Join(b.checkKeys(path), b.sortByNumber(path))
}

func accountIn(row sheet.Row, notation *amount.Notation) (a account, err error) {
	a.row, a.number = uint32(row.Number), unnumbered
	if a.key, err = genesis.ParseChecksummed(strings.TrimPrefix(row.Cells[0], "0x")); err != nil {
		return a, fmt.Errorf("%.70q is not a public key: %w", row.Cells[0], err)
	}
	if row.Cells[3] != "" {
		a.number, err = notation.Account(row.Cells[3])
	}
	return a, err
}

// sortByNumber gives the accounts the numbers that the file asks for, if it asks for any.
func (b *Balances) sortByNumber(path string) error {
	if !slices.ContainsFunc(b.accounts, func(a account) bool { return a.number != unnumbered }) {
		return nil
	}
	slices.SortFunc(b.accounts, func(x, y account) int { return cmp.Or(cmp.Compare(x.number, y.number), cmp.Compare(x.row, y.row)) })
	for i, a := range b.accounts {
		var cause error
		switch next := uint64(i); a.number {
		case next:
			continue
		case unnumbered:
			cause = errors.New("it has no account number, though other rows have")
		case next - 1:
			cause = fmt.Errorf("account %d is given to another key in row %d", a.number, b.accounts[i-1].row)
		default:
			cause = fmt.Errorf("it is account %d, but no row is account %d; the numbers must run from 0 with no gap, "+
				"or else rename the column to have them given in order", a.number, next)
		}
		return fmt.Errorf("%s, row %d: %w", path, a.row, cause)
	}
	return nil
}

// WriteNumbers saves the list of the accounts' numbers and keys, which their owners need to be paid.
func WriteNumbers(path string, accounts iter.Seq[exchange.OpeningAccount]) error {
	return disk.Replace(path, 0o644, func(w io.Writer) error {
		out, number := sheet.NewWriter(w, "account", "public key"), 0
		for account := range accounts {
			out.Row(strconv.Itoa(number), genesis.Address(account.PublicKey).Checksummed())
			number++
		}
		return out.Flush()
	})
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
func (b *Balances) Accounts() iter.Seq[exchange.OpeningAccount] {
	return func(yield func(exchange.OpeningAccount) bool) {
		var holdings []exchange.Holding
		for i := range b.accounts {
			holdings = holdings[:0]
			for h := range b.holdingsOf(&b.accounts[i]) {
				holdings = append(holdings, exchange.Holding{Asset: h.asset, Amount: h.amount})
			}
			slices.SortFunc(holdings, func(x, y exchange.Holding) int { return int(x.Asset) - int(y.Asset) })
			if !yield(exchange.OpeningAccount{PublicKey: b.accounts[i].key, Holdings: holdings}) {
				return
			}
		}
	}
}
