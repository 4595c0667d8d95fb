package govern

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidewell/quayside/internal/core/dispute/game"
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

// OpenTerms returns the terms in force, with the open game and any edits. Unless those
// set the bond, it is the least that covers the money in use and returned units more.
func OpenTerms(state *ledger.State, returned uint64, edit func(*genesis.Genesis) error) (genesis.Terms, error) {
	g := state.Genesis().Under(state.Terms())
	if was := g.Game; was.Ranked() {
		g.UseOpenGame()
		// A short window must not cost the verifiers their spare clock, or the game its seats.
		whole := game.DefaultParams().Tolerating(len(g.Validators))
		whole.Window, whole.Clock, whole.MinBond = was.Window, max(whole.Clock, was.Clock), was.MinBond
		if whole.Validate(g.Ledger()) == nil {
			g.Game = whole
		}
	}
	floor := min(g.Game.MinBond, state.Genesis().Game.MinBond)
	g.Game.MinBond = 0
	if err := edit(g); err != nil {
		return genesis.Terms{}, err
	}
	if g.Game.MinBond == 0 && g.Game.Tables.Stakes > 0 {
		g.Game.MinBond = max(floor, g.Game.BondFor(state.InUse()+returned, 0))
	}
	return g.Terms(), nil
}

// Amendment returns what an order to [Amend] schedules.
func (o Order) Amendment() ledger.Amendment {
	a := ledger.Amendment{Height: o.Height, Terms: o.Terms}
	if o.Return.Amount > 0 {
		a.Returns = []genesis.Reserve{o.Return}
	}
	return a
}
