package ledger

import (
	"fmt"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
)

// bill is what a transaction takes from its signer, by asset.
type bill map[uint16]uint64

func (b bill) add(asset uint16, amount uint64) { b[asset] = addCapped(b[asset], amount) }

// OpeningFee returns what the ledger burns for each deposit to a key. Such a deposit can open an account, and
// the rules cannot charge for that, since it may be of another asset. Editions 0 and 1 let it go free.
func (s *State) OpeningFee() uint64 {
	if s.Edition() < amendableEdition {
		return 0
	}
	return s.Fees().OpenAccount
}

// bidOf returns what a send, a reserve, a purchase or an inbox transaction pays for its place in a block. The
// opening fee is no part of it, or those who open accounts in bulk would outbid a forced exit.
func bidOf(body Body, fees genesis.Fees) uint64 {
	fee := fees.Ledger
	if b, ok := body.(queued); ok {
		fee += fees.InboxItem * uint64(b.intake().items)
	}
	if b, ok := body.(*Purchase); ok {
		fee = PurchaseFee(fees.Ledger, len(b.Sales))
	}
	return addCapped(fee, tipOf(body))
}

// charge returns the sequence number, the fee and the whole bill of such a transaction.
func (s *State) charge(body Body) (sequence, fee uint64, total bill) {
	fee, total = bidOf(body, s.Fees()), bill{}
	switch b := body.(type) {
	case *Send:
		sequence = b.Sequence
		total.add(b.Asset, b.Amount)
	case *List:
		sequence = b.Sequence
	case *Supply:
		sequence = b.Sequence
		if b.Redeem {
			total.add(b.Asset, b.Amount)
		}
	case *Purchase:
		sequence = b.Sequence
		for i := range b.Sales {
			total.add(b.Sales[i].Asset, b.Sales[i].Price)
			total.add(genesis.BondAsset, s.Pledge())
		}
	case *Reserve:
		sequence = b.Sequence
		total.add(genesis.BondAsset, b.Amount)
	case *Inbox:
		sequence = b.Sequence
		opening := s.OpeningFee()
		for _, deposit := range b.Deposits {
			total.add(deposit.Asset, deposit.Amount)
			if deposit.Account == frame.NewAccount {
				fee = addCapped(fee, opening)
			}
		}
	}
	total.add(genesis.BondAsset, fee)
	return sequence, fee, total
}

// spending is what some transactions would take from a state's accounts. It
// counts no income, so money received in a block can be spent from the next.
type spending struct {
	s     *State
	spent map[holding]uint64
	used  map[Address]uint64 // sequence numbers
	// locked gives what stakes will take of the bond asset, ahead of all this.
	locked func(game.Key) uint64
}

func (s *State) newSpending(locked func(game.Key) uint64) spending {
	return spending{s: s, spent: make(map[holding]uint64), used: make(map[Address]uint64), locked: locked}
}

// pay adds a send, a reserve, a purchase or an inbox transaction, or changes nothing.
func (sp spending) pay(tx *Tx) error {
	sequence, _, total := sp.s.charge(tx.Body)
	if err := checkTurn("sequence number", sequence, sp.s.bank.sequence(tx.Signer)+sp.used[tx.Signer]); err != nil {
		return err
	}
	if err := sp.take(tx.Signer, total); err != nil {
		return err
	}
	sp.used[tx.Signer]++
	return nil
}

// refund takes back what pay added. It must be given all of a signer's later transactions too.
func (sp spending) refund(tx *Tx) {
	_, _, total := sp.s.charge(tx.Body)
	for asset, amount := range total {
		sp.spent[holding{tx.Signer, asset}] -= amount
	}
	sp.used[tx.Signer]--
}

func (sp spending) take(owner Address, total bill) error {
	for asset, amount := range total {
		if free := sp.free(holding{owner, asset}); amount > free {
			return fmt.Errorf("%w: %s needs %d units of %s, fees included, and has %d",
				ErrFunds, owner.Short(), amount, sp.s.Catalog().Assets[asset].Symbol, free)
		}
	}
	for asset, amount := range total {
		sp.spent[holding{owner, asset}] += amount
	}
	return nil
}

func (sp spending) free(h holding) uint64 {
	free := sp.s.bank.balance(h) - sp.spent[h]
	if h.asset == genesis.BondAsset {
		free -= min(free, sp.locked(game.Key(h.owner)))
	}
	return free
}

// checkTurn compares a number in some strict order with the one expected.
func checkTurn(what string, got, next uint64) error {
	switch {
	case got < next:
		return fmt.Errorf("%w: %s %d, and the next is %d", ErrStale, what, got, next)
	case got > next:
		return fmt.Errorf("%w: %s %d, and the next is %d", ErrGap, what, got, next)
	}
	return nil
}

// collect takes a planned transaction's bill and sequence number, and burns its fee.
func (s *State) collect(tx *Tx) {
	sequence, fee, total := s.charge(tx.Body)
	for asset, amount := range total { // in any order: each of these holdings exists
		s.bank.debit(holding{tx.Signer, asset}, amount)
	}
	s.bank.setField(bond(tx.Signer), sequenceAt, sequence+1)
	s.burned += fee
}
