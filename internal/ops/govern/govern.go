// Package govern changes who may post, who validates, and under which rules.
//
// The operator replaces its own key with [Rotate]. Anything else takes a decree
// of more than two thirds of the validators. Their keys never meet: a [Motion]
// is a small file that goes to each validator's machine for a vote, and is then
// sent by anyone. A motion names the chain and the next decree's serial, so
// it takes effect once at most, and lapses when any other decree does.
package govern

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/machine/retired"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/ledgerclient/light"
	"github.com/tidewell/quayside/internal/ops/health"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/keyfile"
	"github.com/tidewell/quayside/internal/user/amount"
	"github.com/tidewell/quayside/internal/user/devkeys"
)

// Ledger is a chain and the way to it.
type Ledger struct {
	Genesis *genesis.Genesis
	Client  *ledgerclient.Client
	// Verifiers asks the cluster's verifiers how they are. Only a change of the game needs it.
	Verifiers func(context.Context) []*health.Answer
	// Tell, if set, hears of a long wait.
	Tell func(format string, args ...any)
}

// Cursors returns where the ledger stands, and keeps trying until ctx ends.
func (l Ledger) Cursors(ctx context.Context) (*api.LedgerGetCursorsResponse, error) {
	for {
		at, err := l.Client.Cursors(ctx)
		if err == nil || ctx.Err() != nil {
			return at, err
		}
	}
}

// current returns cursors that show all that was in a block when it was called. Plain ones may be a block or two old.
func (l Ledger) current(ctx context.Context) (*api.LedgerGetCursorsResponse, error) {
	for patience := time.Second; ; patience = min(2*patience, time.Minute) {
		brief, cancel := context.WithTimeout(ctx, patience) // a roll call waits for silent nodes
		fresh, err := l.Client.FreshHeight(brief)
		cancel()
		for err == nil {
			at, err := l.Cursors(ctx)
			if err != nil || at.Height >= fresh.Height {
				return at, err
			}
			clock.Sleep(ctx, l.Genesis.BlockTime()/4)
		}
		if !clock.Sleep(ctx, l.Genesis.BlockTime()) {
			return nil, err
		}
	}
}

// Rotate replaces the posting key with next, and reports whether it had to: an earlier attempt may have.
func (l Ledger) Rotate(ctx context.Context, current ed25519.PrivateKey, next genesis.Address) (changed bool, _ error) {
	own := genesis.Address(keyfile.Public(current))
	if own == next {
		return false, errors.New("the new key is the old one, so nothing would change; make another with `quayside key new`")
	} else if err := devkeys.Check(l.Genesis, next); err != nil {
		return false, err
	}
	at, err := l.current(ctx)
	if err != nil || bytes.Equal(at.Operator, next[:]) {
		return false, err
	} else if !bytes.Equal(at.Operator, own[:]) {
		return false, fmt.Errorf("the posting key is %x, not %s; if it is lost or stolen, the validators must decree a new one", at.Operator, own)
	}
	for bytes.Equal(at.Operator, own[:]) { // a sequencer may take the serial, to end a pledge
		serial := at.Rotations
		signingID, err := frame.ReadSigningID(at.SigningId, l.Genesis.ID())
		if err != nil {
			return false, err
		}
		tx := ledger.Sign(current, signingID, &ledger.Rotate{Serial: serial, Key: next})
		if at, err = l.include(ctx, tx, func(at *api.LedgerGetCursorsResponse) bool { return at.Rotations > serial }); err != nil {
			return false, err
		}
	}
	if !bytes.Equal(at.Operator, next[:]) {
		return false, fmt.Errorf("someone else changed the posting key first, to %x", at.Operator)
	}
	return true, nil
}

// Enact sends a motion that has its votes, and reports whether it had to: an earlier attempt may have.
// It fails unless the ledger then shows the motion's effect.
func (l Ledger) Enact(ctx context.Context, m *Motion) (sent bool, _ error) {
	decree, err := m.decree(l.Genesis)
	if err != nil {
		return false, err
	}
	if err := m.checkVotes(decree); err != nil {
		return false, err
	}
	at, err := l.current(ctx)
	if err != nil {
		return false, err
	}
	if sent = at.Decrees <= m.Serial; sent {
		if err := cmp.Or(m.checkEra(at), m.checkNeeded(at)); err != nil {
			return false, err
		}
		if m.Action == ChangeValidators {
			if err := l.awaitChange(ctx); err != nil {
				return false, err
			}
		}
		var before *ledger.State
		if m.Action == Amend || m.leavesNoMark() {
			if before, err = l.State(ctx); err != nil {
				return false, err
			}
		}
		if m.Action == Amend { // the verifiers' money may have moved since the draft
			if err := l.CheckStakeable(ctx, before, m.Order); err != nil {
				return false, err
			}
		}
		_, carrier, _ := ed25519.GenerateKey(nil) // any key may carry a decree, and the system's generator never fails
		at, err = l.include(ctx, ledger.Sign(carrier, m.era.SigningID, decree), func(at *api.LedgerGetCursorsResponse) bool { return at.Decrees > m.Serial })
		if err != nil {
			return false, err
		}
		if m.leavesNoMark() {
			if took, err := l.took(ctx, before, decree); took || err != nil {
				return took, err
			}
		}
	}
	took, err := l.inForce(ctx, m.Order, at)
	if took && m.Action == ChangeValidators { // the next steps need its handover
		err = l.awaitEra(ctx, m.era.Number+1)
	}
	if took || err != nil {
		return sent, err
	}
	return false, errors.New("the ledger does not show the decree's effect: it came too late, or has lapsed since another came first; see `quayside status`, and draft it again")
}

// leavesNoMark reports whether a later state may be the same with the order as without: a change may switch, and a stake may brake again.
func (o Order) leavesNoMark() bool { return o.Action == CancelAmendment || o.Action == Forgive }

// took follows the ledger from state to the decree of ours' serial, which must have come, and reports whether it did the same to the same stake.
func (l Ledger) took(ctx context.Context, state *ledger.State, ours *ledger.Decree) (took bool, _ error) {
	if state.Decrees() > ours.Serial {
		return false, nil
	}
	reached := errors.New("reached")
	err := l.Client.FollowState(ctx, state, func(_ ledgerclient.Block, e *ledger.Effects) error {
		for _, tx := range e.Txs {
			if d, ok := tx.Body.(*ledger.Decree); ok && d.Serial == ours.Serial {
				took = d.Action == ours.Action && d.Stake == ours.Stake
				return reached
			}
		}
		return nil
	})
	if !errors.Is(err, reached) {
		return false, fmt.Errorf("it may have taken effect, and is safe to send again: %w", err)
	}
	return took, nil
}

// checkNeeded refuses an order that would change nothing.
func (o Order) checkNeeded(at *api.LedgerGetCursorsResponse) error {
	switch {
	case o.Action == SetOperator && bytes.Equal(at.Operator, o.Operator[:]):
		return errSameKey
	case o.Action == Cancel && at.UpgradeHeight == 0:
		return errors.New("it is too late to cancel: the upgrade has taken effect")
	case o.Action == CancelAmendment && at.GameMoveHeight == 0:
		return errors.New("it is too late to cancel: the change of the game has taken effect")
	case (o.Action == Cancel || o.Action == CancelAmendment) && o.Height == 0:
		return errors.New("the draft does not say what it cancels; draft it again with this release")
	}
	return nil
}

// inForce reports whether the ledger shows an order's effect.
func (l Ledger) inForce(ctx context.Context, o Order, at *api.LedgerGetCursorsResponse) (bool, error) {
	switch o.Action {
	case SetOperator:
		return bytes.Equal(at.Operator, o.Operator[:]), nil
	case ChangeValidators:
		return o.showsChange(at), nil
	case Upgrade:
		if !bytes.Equal(at.UpgradeImage, o.Image[:]) {
			return at.UpgradeHeight == 0 && bytes.Equal(at.Image, o.Image[:]), nil
		} else if at.UpgradeHeight == o.Height {
			return true, nil
		}
	case Cancel:
		return o.showsCancel(at)
	default: // the cursors cannot tell
	}
	state, err := l.State(ctx)
	if err != nil {
		return false, fmt.Errorf("it may have taken effect, and is safe to send again: %w", err)
	}
	if o.Action == Upgrade {
		return state.MayBeDueAt(o.Height, at.UpgradeHeight), nil
	}
	if o.appoints() {
		return o.showsInCatalog(state.Catalog()), nil
	}
	if o.Action == Amend || o.Action == CancelAmendment {
		return o.showsInTerms(state)
	}
	switch stake, found := state.Game().Stake(o.Stake); {
	case o.Action == Bar:
		return !found || stake.BarredFrom != 0, nil
	case !found:
		return false, unrecorded("stake %d is gone", o.Stake)
	case stake.BarredFrom == 0 && stake.Debt > 0:
		return false, unrecorded("stake %d owes %s now", o.Stake, inBondAsset(state, stake.Debt))
	default:
		return stake.BarredFrom == 0, nil
	}
}

// showsCancel is [Ledger.inForce] for an upgrade's cancel. Editions only rise, so an earlier one in force shows that the upgrade never ran.
func (o Order) showsCancel(at *api.LedgerGetCursorsResponse) (bool, error) {
	var image merkle.Hash
	copy(image[:], at.Image)
	switch {
	case o.Height == 0 || image == o.Image || at.UpgradeHeight == o.Height && bytes.Equal(at.UpgradeImage, o.Image[:]):
		return false, nil
	case at.UpgradeHeight != 0: // which a new draft would cancel
		return false, unrecorded("an upgrade is pending for block %d", at.UpgradeHeight)
	case at.Height >= o.Height && retired.Edition(image) >= retired.Edition(o.Image):
		return false, unrecorded("later rules are in force now")
	}
	return true, nil
}

// showsInTerms is [Ledger.inForce] for a change of the game, or its cancel. While another change is pending
// it never just says no, since a new draft would replace or cancel that one.
func (o Order) showsInTerms(state *ledger.State) (bool, error) {
	scheduled, pending := state.Amendment()
	if hold, _ := state.Hold(); hold.Amendment != nil {
		scheduled, pending = *hold.Amendment, true
	}
	switched := state.Height() >= o.Height && state.Terms() == o.Terms
	switch {
	case pending && state.MayBeDueAt(o.Height, scheduled.Height) && scheduled.Terms == o.Terms && slices.Equal(scheduled.Returns, o.Amendment().Returns):
		return o.Action == Amend, nil
	case switched && o.Return.Amount > 0: // the terms may never have been others
		return false, unrecorded("%s has %s in reserve now", o.Return.Address.Checksummed(), inBondAsset(state, state.ReserveOf(o.Return.Address)))
	case switched && o.Action == Amend:
		return true, nil
	case pending && o.Action == Amend && state.Height() < o.Height:
		return false, fmt.Errorf("it has lapsed, or has been replaced: another change of the game is pending, for block %d", scheduled.Height)
	case pending:
		return false, unrecorded("another change of the game is pending, for block %d", scheduled.Height)
	case !switched && state.Height() >= o.Height && o.Height != 0: // it may have switched, and been changed again
		return false, unrecorded("the terms that it names are neither in force nor pending now")
	}
	return o.Action == CancelAmendment && o.Height != 0 && !switched, nil
}

func unrecorded(format string, args ...any) error {
	return fmt.Errorf("a decree of this number has been enacted, and the ledger does not record whether it was this one, or took effect: "+format, args...)
}

func inBondAsset(state *ledger.State, units uint64) string {
	return amount.Of(state.Genesis().Assets).Format(genesis.BondAsset, units)
}

// include sends tx once a block, until the ledger is past it.
func (l Ledger) include(ctx context.Context, tx []byte, past func(*api.LedgerGetCursorsResponse) bool) (*api.LedgerGetCursorsResponse, error) {
	var refusal *ledgerclient.RefusedError
	var refusedAt uint64 // the height at which the present run of refusals began
	for {
		at, err := l.Cursors(ctx)
		switch {
		case err != nil:
			return nil, fmt.Errorf("it may yet take effect, and is safe to send again: %w", err)
		case past(at):
			return at, nil
		case refusal == nil:
			refusedAt = at.Height
		case at.Height >= refusedAt+light.RefusedBlocks:
			return nil, fmt.Errorf("the ledger refuses it: %s", refusal.Message)
		}
		refusal, _ = errors.AsType[*ledgerclient.RefusedError](l.Client.Submit(ctx, tx))
		clock.Sleep(ctx, l.Genesis.BlockTime())
	}
}
