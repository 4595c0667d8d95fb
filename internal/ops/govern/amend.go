package govern

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/ledgerclient"
)

// State returns the ledger's present state, checked against the validators' signatures.
func (l Ledger) State(ctx context.Context) (*ledger.State, error) {
	at, err := l.current(ctx)
	if err != nil {
		return nil, err
	}
	checkpoint, err := l.Client.Checkpoint(ctx, ledger.BuiltIn(), 0)
	state := checkpoint.State
	if err != nil { // a young chain has no checkpoint
		state, err = ledger.New(l.Genesis)
	}
	if err != nil || state.Height() >= at.Height {
		return state, err
	}
	reached := errors.New("reached")
	err = l.Client.FollowState(ctx, state, func(b ledgerclient.Block, _ *ledger.Effects) error {
		if b.Height >= at.Height {
			return reached
		}
		return nil
	})
	if !errors.Is(err, reached) {
		return nil, fmt.Errorf("read the ledger's state: %w", err)
	}
	return state, nil
}

// OpenTerms returns the terms in force, with any edits. Unless those
// set the bond, it is the least that covers the money in use and returned units more.
func OpenTerms(state *ledger.State, returned uint64, edit func(*genesis.Terms) error) (genesis.Terms, error) {
	t := state.Terms()
	floor := min(t.Game.MinBond, state.Genesis().Game.MinBond)
	t.Game.MinBond = 0
	if err := edit(&t); err != nil {
		return genesis.Terms{}, err
	}
	if t.Game.MinBond == 0 && t.Game.Tables.Stakes > 0 {
		t.Game.MinBond = max(floor, t.Game.BondFor(state.InUse()+returned, 0))
	}
	return t, nil
}

// RoomTerms returns the terms in force with edits to their fees, rooms and memory, all of which it states in full.
func RoomTerms(state *ledger.State, edit func(*genesis.Terms) error) (genesis.Terms, error) {
	t := state.Terms()
	t.Fees, t.Room, t.MemoryGB = state.Fees(), state.Room(), state.Genesis().MemoryUnder(t)
	before := t
	if err := edit(&t); err != nil || t == before {
		return state.Terms(), err
	}
	return t, nil
}

func describeRoom(t genesis.Terms) string {
	if !t.ChangesExchange() {
		return ""
	}
	f, r := t.Fees, t.Room
	return fmt.Sprintf("; with room for %d new keys, %d orders and %d withdrawals, on verifiers of %d GB; and with fees of "+
		"%d units to open an account, %d for a key, %d to withdraw, %d to rest in a crowd, %d on the ledger and %d for an inbox item",
		r.NewKeys, r.Orders, r.Outbox, t.MemoryGB, f.OpenAccount, f.AddKey, f.Withdrawal, r.CrowdFee, f.Ledger, f.InboxItem)
}

// Amendment returns what an order to [Amend] schedules.
func (o Order) Amendment() ledger.Amendment {
	a := ledger.Amendment{Height: o.Height, Terms: o.Terms}
	if o.Return.Amount > 0 {
		a.Returns = []genesis.Reserve{o.Return}
	}
	return a
}
