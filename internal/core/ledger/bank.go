package ledger

import (
	"fmt"
	"math"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/state"
)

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
	asset uint16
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

// A cell has one byte for its asset. From wideAsset on, the number is kept where the bond asset has a sequence number.
const (
	wideAsset    = math.MaxUint8 - 1
	reservedByte = math.MaxUint8
)

func putAsset(cell *state.Cell, asset uint16) {
	cell[assetAt] = byte(asset)
	if asset >= wideAsset && asset != reservedAsset {
		cell[assetAt] = wideAsset
		le.PutUint16(cell[sequenceAt:], asset)
	}
}

func assetOf(cell *state.Cell) uint16 {
	switch cell[assetAt] {
	case wideAsset:
		return le.Uint16(cell[sequenceAt:])
	case reservedByte:
		return reservedAsset
	}
	return uint16(cell[assetAt])
}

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
	putAsset(&cell, h.asset)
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

// CheckMoney returns an error unless every outstanding unit is in an account, in
// escrow, staked, pledged, reserved or burned, and no more was paid out than deposited. It reads
// every account, so it is for tests, audits and states from a file.
func (s *State) CheckMoney() error {
	issued, found := s.listed.outstanding, make([]uint64, len(s.escrow))
	found[genesis.BondAsset] = addCapped(addCapped(s.game.Held(), s.burned), addCapped(s.reserved, s.sold.pledged))
	var reserved uint64
	for h := range s.bank.index {
		if h.asset == reservedAsset {
			reserved = addCapped(reserved, s.bank.balance(h))
		} else {
			found[h.asset] = addCapped(found[h.asset], s.bank.balance(h))
		}
	}
	if reserved != s.reserved {
		return fmt.Errorf("accounts have %d units in reserve, and the ledger counts %d", reserved, s.reserved)
	}
	for asset, e := range s.escrow {
		symbol := s.Catalog().Assets[asset].Symbol
		if total := addCapped(found[asset], e.Held); total != issued[asset] {
			return fmt.Errorf("the ledger has %d units of %s, and %d are outstanding", total, symbol, issued[asset])
		}
		if addCapped(e.Paid, e.Held) != e.Deposited {
			return fmt.Errorf("escrow holds %d units of %s, after %d deposited and %d paid", e.Held, symbol, e.Deposited, e.Paid)
		}
	}
	return nil
}
