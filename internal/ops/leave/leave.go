// Package leave takes all of an account's money to the base ledger, with no node of the operator's.
//
// It runs a verifier of its own, to learn the balances and later to prove the payout.
// It forces the withdrawals through the ledger's inbox. If nobody backs the roots that
// cover them, it does so with one bond. If any root is disputed, it defends them all until it is paid.
// It then takes the bond back. Each step starts from what the chain shows, so a second run goes on where the first stopped.
package leave

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/sys/clock"
)

// ErrLacks means that the account cannot leave until somebody pays for something. The error says what.
var ErrLacks = errors.New("it cannot go on")

// Config says who leaves, and who pays for it.
type Config struct {
	Network *client.Network
	Key     ed25519.PrivateKey // has full rights to the account
	Account *uint64            // by default, the one that Key opened
	To      client.Address
	Payer   ed25519.PrivateKey // its ledger address pays the fees, and lends any bond
	Tip     uint64

	Dir      string        // the verifier's home
	Patience time.Duration // how long the verifier may make no progress
	Log      *slog.Logger  // the verifier's
	Tell     func(format string, args ...any)
	// Moving wraps each call that may move money.
	Moving func(func() error) error
}

// Result is what has become of the account.
type Result struct {
	Account   uint64        `json:"account"`
	Withdrawn []*api.Payout `json:"withdrawn"`          // by this run
	Sold      []uint64      `json:"sold,omitempty"`     // the numbers of those that their payee sold meanwhile
	PaidAsOf  uint64        `json:"paid_as_of"`         // the block up to which all its withdrawals have been paid
	Left      []string      `json:"left"`               // amounts that are in the account at the end
	Earmarks  int           `json:"earmarks,omitempty"` // how many hold some of that
}

type run struct {
	Config
	client   *client.Client
	ledger   *ledgerclient.Client
	verifier apiconnect.VerifierServiceClient
	result   Result
	guarded  bool

	backThrough atomic.Uint64          // the last batch that the verifier may back
	defends     atomic.Bool            // it may back every batch
	fees        atomic.Pointer[uint64] // that a bond must leave to the payer; nil until the key is known to be good
	backedAt    uint64                 // the last block at which no root was known to want a backer
	told        string
	toldAt      time.Time
	waitsSince  time.Time
}

// Run returns once the money is on the ledger, and any bond is back.
func Run(ctx context.Context, cfg Config) (Result, error) {
	r := &run{Config: cfg}
	err := r.withVerifier(ctx, r.leave)
	return r.result, err
}

func (r *run) leave(ctx context.Context) error {
	tasks, unpaid := errgroup.WithContext(ctx)
	guarding, paid := context.WithCancel(unpaid)
	tasks.Go(func() error {
		if err := r.guard(guarding); guarding.Err() == nil {
			return err
		}
		return nil
	})
	tasks.Go(func() error {
		defer paid()
		return r.getPaid(unpaid)
	})
	if err := tasks.Wait(); err != nil {
		if ctx.Err() == nil && r.mayBack(1) && !errors.Is(err, client.ErrRestored) {
			r.Tell("It cannot leave, but stays until its bond is back: %v", err)
			err = errors.Join(err, r.takeBondBack(ctx))
		}
		return err
	}
	if err := r.takeBondBack(ctx); err != nil {
		return err
	}
	r.noteSold(ctx)
	if err := r.noteLeft(ctx, r.result.Account); err != nil || !r.guarded || len(r.result.Left) == 0 {
		return err
	}
	return fmt.Errorf("the ledger has paid all of the account's withdrawals so far, and %s is left in it: %w", strings.Join(r.result.Left, " and "), ErrGuarded)
}

func (r *run) getPaid(ctx context.Context) error {
	if err := r.foreseeFees(ctx); err != nil {
		return err
	}
	if err := r.drainInbox(ctx); err != nil {
		return err
	}
	entry, err := r.entry(ctx)
	if err != nil {
		return err
	}
	r.result.Account = entry.Account
	if r.guarded = entry.Owner; !r.guarded {
		if err := r.withdraw(ctx, entry); err != nil {
			return err
		}
	}
	r.fees.Store(new(uint64))
	emptied, err := r.cursors(ctx)
	if err != nil {
		return err
	}
	if err := r.awaitPayout(ctx, entry.Account); err != nil {
		return err
	}
	r.result.PaidAsOf = emptied.Height
	return nil
}

// noteSold says which payouts went to a buyer. The money has left, so a record that history has dropped is no failure.
func (r *run) noteSold(ctx context.Context) {
	for _, payout := range r.result.Withdrawn {
		if w, _ := r.client.SinceRead().Withdrawal(ctx, payout.Number); w.GetSale() != nil {
			r.result.Sold = append(r.result.Sold, payout.Number)
			r.Tell("Withdrawal %d was sold for %s in block %d, so its payout went to the buyer.",
				payout.Number, r.client.FormatAmount(uint16(payout.Asset), w.Sale.Price), w.Sale.Height)
		}
	}
}

func (r *run) entry(ctx context.Context) (entry *api.Key, err error) {
	if public := client.AddressOf(r.Key); r.Account != nil {
		entry, err = r.client.KeyIn(ctx, public, *r.Account)
	} else {
		entry, err = r.client.OwnKey(ctx, public)
	}
	if entry.GetTradeOnly() || entry.GetPaying() {
		return nil, errors.New("this key can only trade, or only pay; leaving takes one with full rights")
	}
	return entry, err
}

// each calls step once a block, until it is done.
func (r *run) each(ctx context.Context, step func() (done bool, _ error)) error {
	for {
		if done, err := step(); done || err != nil {
			return err
		}
		if !clock.Sleep(ctx, r.Network.Genesis.BlockTime()) {
			return context.Cause(ctx)
		}
	}
}

// cursors returns the ledger's, once the verifier has replayed as far.
func (r *run) cursors(ctx context.Context) (cursors *api.LedgerGetCursorsResponse, _ error) {
	err := r.each(ctx, func() (bool, error) {
		if cursors == nil {
			cursors, _ = r.ledger.Cursors(ctx) // the watchdog ends a wait for a ledger that is down
		}
		status, err := r.verifier.GetVerifierStatus(ctx, &api.GetVerifierStatusRequest{})
		return cursors != nil && err == nil && status.Position.GetHeight() >= cursors.Height, nil
	})
	return cursors, err
}

// noteLeft reads the balances last of all, since anybody may have paid the account during the wait.
// It does not withdraw them, or a stranger could keep the command paying fees for ever.
func (r *run) noteLeft(ctx context.Context, number uint64) error {
	if _, err := r.cursors(ctx); err != nil {
		return err
	}
	account, err := r.client.Account(ctx, number)
	if err != nil {
		return err
	}
	for _, b := range account.Balances {
		if all := b.Available + b.Held; all > 0 {
			r.result.Left = append(r.result.Left, r.client.FormatAmount(uint16(b.Asset), all))
		}
	}
	return r.tellEarmarks(ctx, account)
}

// afford says what the payer lacks of an amount, and how to mend that.
func (r *run) afford(ctx context.Context, cost uint64, purpose string) error {
	address := client.AddressOf(r.Payer)
	account, err := r.client.LedgerAccount(ctx, address)
	if err != nil {
		return err
	}
	var has uint64
	if len(account.Balances) > genesis.BondAsset {
		has = account.Balances[genesis.BondAsset]
	}
	if has >= cost {
		return nil
	}
	return fmt.Errorf("%w without %s on the ledger, for %s, and the paying key has %s. Do one of these, and give the command again:\n"+
		"  add --from FILE, with the key of a friend who has it\n"+
		"  have anyone run: quayside send --key FILE --to %s %s",
		ErrLacks, r.money(cost), purpose, r.money(has), address.Checksummed(), r.money(cost-has))
}

func (r *run) money(units uint64) string { return r.client.FormatAmount(genesis.BondAsset, units) }

func (r *run) blocks(n uint64) string {
	return clock.Blocks(n, r.Network.Genesis.BlockTime()).FromNow()
}

// remind tells of a wait when its state changes, and otherwise every ten seconds, or once it has gone on for a tenth longer. It can last for days.
func (r *run) remind(state, format string, args ...any) {
	if state != r.told {
		r.waitsSince = time.Now()
	}
	if state != r.told || time.Since(r.toldAt) > max(reminder, time.Since(r.waitsSince)/10) {
		r.told, r.toldAt = state, time.Now()
		r.Tell(format, args...)
	}
}

// inboxWait gives the bound in blocks, since a slow ledger keeps none in time.
func (r *run) inboxWait() string {
	n := r.Network.Genesis.Limits.InboxBlocks
	return fmt.Sprintf("at most %d blocks (about %v)", n, r.blocks(n))
}
