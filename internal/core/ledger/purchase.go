package ledger

import (
	"fmt"
	"slices"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger/wallet"
	"github.com/tidewell/quayside/internal/core/merkle"
)

const (
	// MaxSales is the most in one purchase. It is so many that a buyer needs only one purchase a block.
	MaxSales = 1000
	// BlockSales is the most in one block. To keep the largest purchase out, others must outbid it for over half of that.
	BlockSales = 2 * MaxSales
	// RecentStates is how many of the last state hashes can be a purchase's basis.
	RecentStates = 64
)

// Sale is a payee's offer of a withdrawal.
type Sale = wallet.Sale

// Purchase pays payees out of the signer's own money, and makes the signer the one whom their withdrawals
// will pay. It never touches escrow. The ledger cannot tell whether those withdrawals exist: that is the buyer's risk.
//
// It pays its fees even if it buys nothing. A bid that could lapse unpaid would let anyone fill the pools for free.
type Purchase struct {
	Sequence uint64 // the signer's next, from 0
	// Basis is [State.Hash] after a block that the buyer has replayed. In a history without that block, nothing is bought.
	Basis merkle.Hash
	Sales []Sale
	Tip   uint64 // added to the fee, for an earlier place in the pools
}

// Kind implements [Body].
func (*Purchase) Kind() Kind { return KindPurchase }

func (b *Purchase) appendTo(dst []byte) []byte {
	dst = appendCount(append(appendU64(dst, b.Sequence), b.Basis[:]...), len(b.Sales))
	for i := range b.Sales {
		dst = b.Sales[i].Append(dst)
	}
	return wallet.AppendTip(dst, b.Tip)
}

// PurchaseFee returns what a purchase burns, apart from its tip. Each sale pays as a send does, since each can add as much to the state.
func PurchaseFee(ledgerFee uint64, sales int) uint64 { return ledgerFee * uint64(1+sales) }

// SalesIn returns how many sales' signatures [State.Decode] could check for these transactions. It goes by their lengths.
func SalesIn(raws [][]byte) (count int) {
	const empty = TxOverhead + 8 + len(merkle.Hash{}) + lengthSize
	for _, raw := range raws {
		if len(raw) > empty && Kind(raw[0]) == KindPurchase {
			count += (len(raw) - empty) / wallet.SaleSize
		}
	}
	return count
}

func decodePurchase(r *reader, listed genesis.Catalog) (Body, error) {
	b := &Purchase{Sequence: r.u64(), Basis: r.hash()}
	count := r.count(wallet.SaleSize)
	sales := r.take(count * wallet.SaleSize)
	b.Tip = r.tip()
	switch err := r.done(); {
	case err != nil:
		return nil, err
	case count == 0:
		return nil, fmt.Errorf("%w: a purchase needs a sale", ErrMalformed)
	case count > MaxSales:
		return nil, fmt.Errorf("%w: a purchase of %d sales, with a limit of %d", ErrTooLarge, count, MaxSales)
	}
	for data := range slices.Chunk(sales, wallet.SaleSize) {
		sale, err := wallet.ParseSale(data)
		if err != nil {
			return nil, fmt.Errorf("%w: sale %d: %w", ErrMalformed, len(b.Sales), err)
		}
		if err := checkAmount(listed, sale.Asset, sale.Amount); err != nil {
			return nil, fmt.Errorf("sale %d: %w", len(b.Sales), err)
		}
		b.Sales = append(b.Sales, sale)
	}
	return b, nil
}

func (b *Purchase) checkSignatures(now *era.Era) error {
	for i := range b.Sales {
		if !b.Sales[i].SignedUnder(now.SigningID) {
			return fmt.Errorf("sale %d: %w", i, errSignature(now))
		}
	}
	return nil
}

// CheckSalesOpen says why the next block can hold no purchase. Nodes of earlier releases know
// of none, so sales open with the first state that none of them can reach.
func (s *State) CheckSalesOpen() error {
	if !s.sized {
		return ErrSalesClosed
	}
	return nil
}

func (p *plan) addPurchase(tx *Tx, b *Purchase) error {
	if err := p.s.CheckSalesOpen(); err != nil {
		return err
	}
	if p.sales+len(b.Sales) > BlockSales {
		return fmt.Errorf("%w: it takes %d sales", ErrBlockFull, BlockSales)
	}
	if err := p.money.pay(tx); err != nil {
		return err
	}
	p.sales += len(b.Sales)
	return nil
}

// buy follows the collection of every price and pledge, and gives back those of the sales that it passes over.
func (s *State) buy(buyer Address, b *Purchase, e *Effects) {
	based := b.Basis == s.Hash() || slices.Contains(s.sold.bases, b.Basis)
	for _, sale := range b.Sales {
		if !based || sale.LastBlock < e.Height || !s.ForSale(sale.Number, sale.Withdrawal) {
			s.bank.credit(holding{buyer, sale.Asset}, sale.Price)
			s.bank.credit(bond(buyer), s.Pledge())
			continue
		}
		bought := Bought{sale.Number, sale.Withdrawal, Deed{Buyer: buyer, Price: sale.Price, Height: e.Height}}
		s.bank.credit(holding{sale.To, sale.Asset}, sale.Price)
		s.recordDeed(bought)
		e.Bought = append(e.Bought, bought)
	}
}
