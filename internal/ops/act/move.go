package act

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/sys/keyfile"
	"github.com/tidewell/quayside/internal/user/amount"
)

const (
	// fundedBonds lets a verifier replace a stake that has lost on time.
	fundedBonds = 2
	// mostOrders leaves half of what can be moved for the orders that the notice may add.
	mostOrders = exchange.MaxMovedOrders / 2
)

// Move is what an owner says about a chain from before 0.2.0, which its act must move. The rest follows from the ledger's state.
type Move struct {
	// Verifiers are challengers that the owner trusts. One of them must be able to lock the new bond.
	Verifiers []Verifier
	// Treasury, which only the drafter needs, funds them. It first sets Reserve aside, which makes the bond smaller.
	Treasury ed25519.PrivateKey
	Reserve  string
	// Orders is how many rest in the books. It is needed only if they have more room than edition 1 can take over.
	Orders *uint64
}

// Verifier is a challenger's key, with its `stake` setting if that is known.
type Verifier struct {
	Address genesis.Address
	Limit   uint64
}

// draft returns the move that the chain needs, if it needs one.
func (m Move) draft(state *ledger.State) ([]byte, error) {
	if !state.MustMove() {
		if m.Treasury != nil || m.Reserve != "" || m.Orders != nil {
			return nil, errors.New("--treasury, --reserve and --orders are for a chain from before 0.2.0, and this one needs no move")
		}
		return nil, nil
	}
	reserve, err := m.reserve(state)
	if err != nil {
		return nil, err
	}
	move := ledger.Move{Terms: movedTerms(state, state.InUse()-reserve)}
	move.BooksFit, err = m.booksFit(state)
	if m.Treasury != nil {
		move.Payments = m.payments(state, reserve, move.Terms.Game.MinBond)
	}
	return move.Encode(), err
}

func (m Move) reserve(state *ledger.State) (uint64, error) {
	if m.Reserve == "" {
		return 0, nil
	} else if m.Treasury == nil {
		return 0, errors.New("--reserve needs --treasury, whose money it is")
	}
	assets := amount.Of(state.Genesis().Assets)
	units, err := assets.Unit(genesis.BondAsset).Parse(m.Reserve)
	if has := state.Balance(keyfile.Public(m.Treasury), genesis.BondAsset); err == nil && units > has {
		err = fmt.Errorf("the treasury has %s", assets.Format(genesis.BondAsset, has))
	}
	if err != nil {
		return 0, fmt.Errorf("--reserve: %w", err)
	}
	return units, nil
}

func (m Move) booksFit(state *ledger.State) (bool, error) {
	room := state.Room().Orders
	switch {
	case state.Edition() > 0 || room <= exchange.MaxMovedOrders:
		return false, nil
	case m.Orders == nil:
		return false, fmt.Errorf("the books have room for %d orders, and only %d can be moved; give --orders, with at least as many as rest now", room, mostOrders)
	}
	return *m.Orders <= mostOrders, nil
}

func (m Move) payments(state *ledger.State, reserve, bond uint64) (signed [][]byte) {
	first := state.Sequence(keyfile.Public(m.Treasury))
	add := func(body ledger.Body) { signed = append(signed, ledger.Sign(m.Treasury, state.SigningID(), body)) }
	if reserve > 0 {
		add(&ledger.Reserve{Sequence: first, Amount: reserve})
	}
	for _, v := range m.Verifiers {
		if has := state.AfterSwitch(v.Address); has < fundedBonds*bond {
			add(&ledger.Send{Sequence: first + uint64(len(signed)), To: v.Address, Amount: fundedBonds*bond - has})
		}
	}
	return signed
}

// movedTerms returns the terms in force, with what they lack of a new chain's.
func movedTerms(state *ledger.State, inUse uint64) genesis.Terms {
	was, validators := state.Terms(), len(state.Validators())
	t := was
	if was.Game.Ranked() {
		t.UseOpenGame(validators)
		// A short window must not cost the verifiers their spare clock, or the game its seats.
		whole := game.DefaultParams().Tolerating(validators)
		whole.Window, whole.Clock, whole.MinBond = was.Game.Window, max(whole.Clock, was.Game.Clock), was.Game.MinBond
		if whole.Validate(t.Ledger(validators)) == nil {
			t.Game = whole
		}
	}
	t.Game.MinBond = max(t.Game.MinBond, t.Game.BondFor(inUse, 0))
	usual := t
	usual.Limits.UseSmallestCaps()
	if !t.Limits.HasFloor() && state.CheckMovedTerms(usual, inUse, validators) == nil {
		return usual
	}
	// A chain with limits of its own keeps them.
	l := &t.Limits
	l.ChunkBytes, l.Floor = cmp.Or(l.ChunkBytes, l.TxBytes), l.AtFloor()
	return t
}

// check refuses a move that this owner would not have drafted, or after which any false root could become final.
func (m Move) check(state *ledger.State, move ledger.Move) error {
	fit, err := m.booksFit(state)
	if err != nil {
		return err
	}
	bond, own := move.Terms.Game.MinBond, movedTerms(state, state.InUse())
	if own.Game.MinBond < bond {
		return fmt.Errorf("the draft's bond is larger than the money in use calls for, which is %d units", own.Game.MinBond)
	}
	own.Game.MinBond = bond
	if own != move.Terms || fit != move.BooksFit {
		return errors.New("the draft moves the chain to other terms than this node would")
	}
	if len(m.Verifiers) == 0 {
		return errors.New("this chain must be moved to the open game; give --verifier with the ledger address of each challenger that you trust")
	}
	assets, causes := amount.Of(state.Genesis().Assets), ""
	for _, v := range m.Verifiers {
		has := wealthAfter(state, move, v.Address)
		switch {
		case v.Limit != 0 && v.Limit < bond:
			causes += fmt.Sprintf("\n  %s: raise `stake` in its node.toml from %d to %d", v.Address.Short(), v.Limit, bond)
		case has < bond:
			causes += fmt.Sprintf("\n  %s has %s: draft with --treasury and a key that can fund it", v.Address.Short(), assets.Format(genesis.BondAsset, has))
		default:
			return nil
		}
	}
	return fmt.Errorf("no verifier could lock the new bond of %s, so a false root could become final. With --reserve, idle money does not count towards it.%s",
		assets.Format(genesis.BondAsset, bond), causes)
}

// wealthAfter returns what an address can stake after a move. One that pays in it counts as having nothing.
func wealthAfter(state *ledger.State, move ledger.Move, owner genesis.Address) uint64 {
	has := state.AfterSwitch(owner)
	for _, raw := range move.Payments {
		tx, err := state.Decode(raw)
		if err != nil || tx.Signer == owner {
			return 0
		}
		if send, ok := tx.Body.(*ledger.Send); ok && send.To == owner && send.Asset == genesis.BondAsset {
			has += send.Amount
		}
	}
	return has
}

func describeMove(state *ledger.State, move ledger.Move, o Options) {
	assets, notice := amount.Of(state.Genesis().Assets), 2*move.Terms.Game.Window
	o.say("  It moves the chain to the open game, chunk references and a floor. The bond is %s.", assets.Format(genesis.BondAsset, move.Terms.Game.MinBond))
	o.say("  Stakes are paid back. Nobody can back a root for %d blocks, so that watchers can install this release. Withdrawals wait.", notice)
	for _, raw := range move.Payments {
		tx, err := state.Decode(raw)
		if err != nil {
			continue // the ledger refuses such a move
		}
		switch b := tx.Body.(type) {
		case *ledger.Send:
			o.say("  %s… sends %s to %s….", tx.Signer.Short(), assets.Format(b.Asset, b.Amount), b.To.Short())
		case *ledger.Reserve:
			o.say("  %s… reserves %s.", tx.Signer.Short(), assets.Format(genesis.BondAsset, b.Amount))
		}
	}
}

// tradeStop says how long an act stops trade for on a chain with old rules, if it does.
func tradeStop(state *ledger.State, kind era.Kind, booksFit bool) string {
	const untilEdition2 = "These rules cannot skip the lost accounts' numbers. So trade stops for at least %s windows, " +
		"while users can leave through the inbox. It then goes on under edition 2."
	switch edition := state.Edition(); {
	case edition == 0 && state.Room().Orders > exchange.MaxMovedOrders && !booksFit:
		return "The books are too large for edition 1. Trade stops for good, and users can only leave."
	case edition == 0 && kind == era.Restore:
		return fmt.Sprintf(untilEdition2, "four")
	case edition == 1 && kind == era.Restore:
		return fmt.Sprintf(untilEdition2, "two")
	case edition == 0:
		return "Trade stops for those blocks and one window more, while users can leave through the inbox. It then goes on under edition 1."
	}
	return ""
}
