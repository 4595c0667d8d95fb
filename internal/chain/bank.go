package chain

import (
	"fmt"
	"math"

	"github.com/tidewell/quayside/internal/game"
	"github.com/tidewell/quayside/internal/genesis"
	"github.com/tidewell/quayside/internal/state"
)

// Send moves money between two ledger accounts.
type Send struct {
	Sequence uint64 // the signer's next, from 0
	To       Address
	Asset    uint8
	Amount   uint64
	Tip      uint64 // added to the fee, for an earlier place in the pools
}

// Kind implements [Body].
func (*Send) Kind() Kind { return KindSend }

func (b *Send) appendTo(dst []byte) []byte {
	dst = append(appendU64(dst, b.Sequence), b.To[:]...)
	return appendTip(appendU64(append(dst, b.Asset), b.Amount), b.Tip)
}

func decodeSend(r *reader, g *genesis.Genesis) (Body, error) {
	b := &Send{Sequence: r.u64(), To: r.address(), Asset: r.u8(), Amount: r.u64(), Tip: r.tip()}
	if err := r.done(); err != nil {
		return nil, err
	}
	if !b.To.Usable() {
		return nil, fmt.Errorf("%w: nobody could spend from the address %s", ErrMalformed, b.To)
	}
	return b, checkAmount(g, b.Asset, b.Amount)
}

func checkAmount(g *genesis.Genesis, asset uint8, amount uint64) error {
	if int(asset) >= len(g.Assets) {
		return fmt.Errorf("%w: asset %d, of %d", ErrMalformed, asset, len(g.Assets))
	}
	if a := g.Assets[asset]; amount == 0 || amount > a.Supply {
		return fmt.Errorf("%w: an amount of %s must be 1 to %d units, not %d", ErrMalformed, a.Symbol, a.Supply, amount)
	}
	return nil
}

// Escrow is the money of one asset that the ledger holds for the exchange.
type Escrow struct {
	Held uint64
	// Totals since genesis, whose opening money counts as deposited. They stop
	// at 2^64-1, since the same money can go in and out for ever.
	Deposited, Paid uint64
}

func addCapped(a, b uint64) uint64 { return a + min(b, math.MaxUint64-a) }

// holding names one address's money in one asset.
type holding struct {
	owner Address
	asset uint8
}

// bank keeps each holding in a cell of its own Merkle tree, so that a block
// hashes only the holdings that it changed. The cell of the bond asset also
// has the owner's sequence number: whoever has used one has paid a fee.
//
// No sum overflows, since each asset's supply is at most 2^62.
type bank struct {
	cells *state.Store
	index map[holding]state.Index // in order of first use
}

// The layout of a holding's cell.
const (
	assetAt     = 32
	amountAt    = assetAt + 1
	sequenceAt  = amountAt + 8
	holdingSize = sequenceAt + 8
)

func newBank() bank { return bank{cells: state.New(), index: make(map[holding]state.Index)} }

func (b *bank) field(h holding, at int) uint64 {
	i, ok := b.index[h]
	if !ok {
		return 0
	}
	return le.Uint64(b.cells.Get(i)[at:])
}

func (b *bank) setField(h holding, at int, value uint64) {
	i, ok := b.index[h]
	if !ok {
		i = state.Index(len(b.index))
		b.index[h] = i
	}
	cell := *b.cells.Get(i)
	copy(cell[:], h.owner[:])
	cell[assetAt] = h.asset
	le.PutUint64(cell[at:], value)
	b.cells.Set(i, &cell)
}

func (b *bank) balance(h holding) uint64 { return b.field(h, amountAt) }

func (b *bank) credit(h holding, amount uint64) { b.setField(h, amountAt, b.balance(h)+amount) }

func (b *bank) debit(h holding, amount uint64) {
	balance := b.balance(h)
	if amount > balance {
		panic(fmt.Sprintf("chain: a plan let %s spend %d of %d", h.owner, amount, balance))
	}
	b.setField(h, amountAt, balance-amount)
}

func (b *bank) sequence(owner Address) uint64 { return b.field(bond(owner), sequenceAt) }

func bond(owner Address) holding { return holding{owner, genesis.BondAsset} }

// bill is what a transaction takes from its signer, by asset.
type bill map[uint8]uint64

func (b bill) add(asset uint8, amount uint64) { b[asset] = addCapped(b[asset], amount) }

// charge returns the sequence number, the fee and the whole bill of a send or
// an inbox transaction.
func charge(body Body, fees genesis.Fees) (sequence, fee uint64, total bill) {
	fee, total = fees.Ledger, bill{}
	switch b := body.(type) {
	case *Send:
		sequence = b.Sequence
		total.add(b.Asset, b.Amount)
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

// pay adds a send or an inbox transaction, or changes nothing.
func (sp spending) pay(tx *Tx) error {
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

// CheckMoney returns an error unless every unit of genesis is in an account, in
// escrow, staked or burned, and no more was paid out than deposited. It reads
// every account, so it is for tests, audits and states from a file.
func (s *State) CheckMoney() error {
	issued, found := make([]uint64, len(s.escrow)), make([]uint64, len(s.escrow))
	copy(issued, s.genesis.Opening.Totals)
	for _, balance := range s.genesis.Balances {
		issued[balance.Asset] += balance.Amount
	}
	found[genesis.BondAsset] = addCapped(s.game.Held(), s.burned)
	for h := range s.bank.index {
		found[h.asset] = addCapped(found[h.asset], s.bank.balance(h))
	}
	for asset, e := range s.escrow {
		symbol := s.genesis.Assets[asset].Symbol
		if total := addCapped(found[asset], e.Held); total != issued[asset] {
			return fmt.Errorf("the ledger has %d units of %s, and genesis issued %d", total, symbol, issued[asset])
		}
		if addCapped(e.Paid, e.Held) != e.Deposited {
			return fmt.Errorf("escrow holds %d units of %s, after %d deposited and %d paid", e.Held, symbol, e.Deposited, e.Paid)
		}
	}
	return nil
}
