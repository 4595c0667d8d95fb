package ledger

import (
	"fmt"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/genesis"
)

// bill is what a transaction takes from its signer, by asset.
type bill map[uint8]uint64

func (b bill) add(asset uint8, amount uint64) { b[asset] = addCapped(b[asset], amount) }

// charge returns the sequence number, the fee and the whole bill of a send, a
// reserve or an inbox transaction.
func charge(body Body, fees genesis.Fees) (sequence, fee uint64, total bill) {
	fee, total = fees.Ledger, bill{}
	switch b := body.(type) {
	case *Send:
		sequence = b.Sequence
		total.add(b.Asset, b.Amount)
	case *Reserve:
		sequence = b.Sequence
		total.add(genesis.BondAsset, b.Amount)
	case *Inbox:
		sequence = b.Sequence
		fee += fees.InboxItem * uint64(len(b.Deposits)+len(b.Forced))
		for _, deposit := range b.Deposits {
			total.add(deposit.Asset, deposit.Amount)
		}
	}
	fee = addCapped(fee, tipOf(body))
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

// pay adds a send, a reserve or an inbox transaction, or changes nothing.
func (sp spending) pay(tx *Tx) error {
	if tx.Body.Kind() == KindReserve {
		if err := sp.s.checkReserving(); err != nil {
			return err
		}
	}
	sequence, _, total := charge(tx.Body, sp.s.genesis.Fees)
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
	_, _, total := charge(tx.Body, sp.s.genesis.Fees)
	for asset, amount := range total {
		sp.spent[holding{tx.Signer, asset}] -= amount
	}
	sp.used[tx.Signer]--
}

func (sp spending) take(owner Address, total bill) error {
	for asset, amount := range total {
		if free := sp.free(holding{owner, asset}); amount > free {
			return fmt.Errorf("%w: %s needs %d units of %s, fees included, and has %d",
				ErrFunds, owner.Short(), amount, sp.s.genesis.Assets[asset].Symbol, free)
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
	sequence, fee, total := charge(tx.Body, s.genesis.Fees)
	for asset, amount := range total { // in any order: each of these holdings exists
		s.bank.debit(holding{tx.Signer, asset}, amount)
	}
	s.bank.setField(bond(tx.Signer), sequenceAt, sequence+1)
	s.burned += fee
}
