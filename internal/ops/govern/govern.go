// Package govern changes who may post, and under which rules.
//
// The operator replaces its own key with [Rotate]. Anything else takes a decree
// of more than two thirds of the validators. Their keys never meet: a [Motion]
// is a small file that goes to each validator's machine for a vote, and is then
// sent by anyone. A motion names the chain and the number of decrees so far, so
// it takes effect once at most, and lapses when any other decree does.
package govern

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/ledgerclient/light"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/keyfile"
	"github.com/tidewell/quayside/internal/user/devkeys"
)

// Ledger is a chain and the way to it.
type Ledger struct {
	Genesis *genesis.Genesis
	Client  *ledgerclient.Client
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

// Rotate replaces the posting key with next. It does nothing if that is the posting key already.
func (l Ledger) Rotate(ctx context.Context, current ed25519.PrivateKey, next genesis.Address) error {
	if err := devkeys.Check(l.Genesis, next); err != nil {
		return err
	}
	at, err := l.Cursors(ctx)
	if err != nil || bytes.Equal(at.Operator, next[:]) {
		return err
	}
	if own := keyfile.Public(current); !bytes.Equal(at.Operator, own[:]) {
		return fmt.Errorf("the posting key is %x, not %x; if it is lost or stolen, the validators must decree a new one", at.Operator, own)
	}
	serial := at.Rotations
	tx := ledger.Sign(current, l.Genesis.ID(), &ledger.Rotate{Serial: serial, Key: next})
	at, err = l.include(ctx, tx, func(at *api.LedgerGetCursorsResponse) bool { return at.Rotations > serial })
	if own := keyfile.Public(current); err == nil && bytes.Equal(at.Operator, own[:]) {
		return l.Rotate(ctx, current, next) // a sequencer took the serial, to end a pledge
	}
	if err == nil && !bytes.Equal(at.Operator, next[:]) {
		return fmt.Errorf("someone else changed the posting key first, to %x", at.Operator)
	}
	return err
}

// Enact sends a motion that has its votes. It does nothing if the motion has just taken effect.
func (l Ledger) Enact(ctx context.Context, m *Motion) error {
	decree, err := m.decree(l.Genesis)
	if err != nil {
		return err
	}
	if len(decree.Votes) < l.Genesis.Quorum() {
		return fmt.Errorf("the decree has %d votes, and needs %d of the %d validators'", len(decree.Votes), l.Genesis.Quorum(), len(l.Genesis.Validators))
	}
	_, carrier, _ := ed25519.GenerateKey(nil) // any key may carry a decree, and the system's generator never fails
	at, err := l.include(ctx, ledger.Sign(carrier, l.Genesis.ID(), decree), func(at *api.LedgerGetCursorsResponse) bool { return at.Decrees > m.Serial })
	took := err == nil && m.inForce(at)
	if took && (m.Action == Forgive || m.Action == Bar) {
		took, err = l.settled(ctx, m.Order)
	}
	if err == nil && !took {
		return errors.New("another decree came first, so this one has lapsed; draft it again")
	}
	return err
}

// settled reports whether an order about a stake's debt has taken effect. A stake that is braking may owe something again.
func (l Ledger) settled(ctx context.Context, o Order) (bool, error) {
	state, err := l.State(ctx)
	if err != nil {
		return false, err
	}
	stake, found := state.Game().Stake(o.Stake)
	if o.Action == Bar {
		return !found || stake.BarredFrom != 0, nil
	}
	return stake.BarredFrom == 0 && stake.Debt <= stake.DebtFor(2*state.Game().Params().Window), nil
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
