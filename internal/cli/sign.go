package cli

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/gofrs/flock"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/user/amount"
)

// keyFlags say who signs.
type keyFlags struct {
	clusterFlags
	Key     string  `required:"" env:"QUAYSIDE_KEY" type:"path" help:"Your key file."`
	Account *uint64 `env:"QUAYSIDE_ACCOUNT" type:"account" help:"The account to act for, if the key was added to it. By default, the one that the key opened."`
}

// signerFlags say who signs a transaction, and how it travels.
type signerFlags struct {
	keyFlags
	// It is posted within 30 blocks whatever the operator does. It is off because it costs a ledger fee and
	// takes scarce block space. Use it when the sequencers are gone or refuse you. See journal/leaving.md.
	Force bool `help:"Go through the ledger's inbox, which needs no sequencer. The key's ledger address pays a fee."`
	tipFlag

	madeUp madeUp
}

// heldKey is a key that no other command on this machine is signing with, so
// that none of them loses a block to a race for its next number.
type heldKey struct {
	private ed25519.PrivateKey
	entry   *api.Key
	lock    *flock.Flock
}

func (k *heldKey) release() { _ = k.lock.Close() } // the lock also ends with the process

func holdKey(ctx context.Context, out *Output, path string) (*heldKey, error) {
	private, err := client.ReadKey(path)
	if err != nil {
		return nil, err
	}
	key := &heldKey{private: private, lock: flock.New(path, flock.SetFlag(os.O_RDONLY))}
	notice := time.AfterFunc(time.Second, func() { out.Progress("Waiting for another command that is using %s ...", path) })
	defer notice.Stop()
	if _, err := key.lock.TryLockContext(ctx, 5*time.Millisecond); err != nil {
		return nil, fmt.Errorf("%w: waiting to use %s: %w", client.ErrNotTaken, path, err)
	}
	return key, nil
}

// hold takes the key, and finds its entry in the key table.
func (f keyFlags) hold(ctx context.Context, out *Output, c *client.Client) (*heldKey, error) {
	key, err := holdKey(ctx, out, f.Key)
	if err != nil {
		return nil, err
	}
	if key.entry, err = findEntry(ctx, c, client.AddressOf(key.private), f.Account); err != nil {
		key.release()
		return nil, err
	}
	return key, nil
}

// hold is keyFlags.hold. No sequencer will refuse a forced transaction of a revoked entry, so that looks again first.
func (f signerFlags) hold(ctx context.Context, out *Output, c *client.Client) (*heldKey, error) {
	key, err := f.keyFlags.hold(ctx, out, c)
	if err != nil || !f.Force {
		return key, err
	}
	if _, err := c.Forcing(ctx, key.entry); err != nil { // later reads include the ledger's newest block
		key.release()
		return nil, fmt.Errorf("%w: %w", client.ErrNotTaken, err)
	}
	key.renew(ctx, c)
	return key, nil
}

// renew reports whether the key has a new entry in its account, and takes that. A key that was revoked and
// added again has one, while a verifier that lags still gives the old. So the caller catches up first.
func (k *heldKey) renew(ctx context.Context, c *client.Client) bool {
	entry, err := c.KeyIn(ctx, client.AddressOf(k.private), k.entry.Account)
	if err != nil || entry.Index <= k.entry.Index {
		return false
	}
	k.entry = entry
	return true
}

// do posts one transaction and returns its record, or an error unless all of it was "ok".
func (f signerFlags) do(ctx context.Context, out *Output, c *client.Client, ops ...client.Op) (*api.Transaction, error) {
	return f.doIf(ctx, out, c, func(*heldKey) error { return nil }, ops...)
}

// doIf is do with a check that comes first. No other command on this machine signs with the key between the two.
func (f signerFlags) doIf(ctx context.Context, out *Output, c *client.Client, check func(*heldKey) error, ops ...client.Op) (*api.Transaction, error) {
	if err := f.offer(c); err != nil {
		return nil, err
	}
	for {
		key, err := f.hold(ctx, out, c)
		if err != nil {
			return nil, err
		}
		if err = errNeedsPlan; !needsPlan(key.entry, ops) {
			err = check(key)
		}
		if err != nil {
			key.release()
			return nil, err
		}
		post := sequence
		if f.Force {
			post = f.force
		}
		var tx *api.Transaction
		err = out.moving(func() (err error) {
			if tx, err = post(ctx, out, c, key, ops); err != nil {
				return err
			}
			return failure(ctx, c, tx)
		})
		key.release()
		if !errors.Is(err, client.ErrOvertaken) {
			return tx, err
		}
		out.Progress("Another program took the key's next number; signing again.")
	}
}

func (k *heldKey) signer(ctx context.Context, out *Output, c *client.Client) (*client.Signer, error) {
	notice := time.AfterFunc(5*time.Second, func() { out.Progress("No sequencer has answered yet. A command with --force needs none.") })
	defer notice.Stop()
	signer, err := c.SignerFor(ctx, k.private, k.entry)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", client.ErrNotTaken, err)
	}
	return signer, nil
}

func sequence(ctx context.Context, out *Output, c *client.Client, key *heldKey, ops []client.Op) (*api.Transaction, error) {
	signer, err := key.signer(ctx, out, c)
	if err != nil {
		return nil, err
	}
	defer signer.Close()
	sent, err := signer.Send(ctx, ops...)
	if err != nil {
		return nil, err
	}
	err = sent.Accepted(ctx)
	if refused, ok := errors.AsType[*client.RefusalError](err); ok && refused.Refusal.GetCode() == api.Refusal_REVOKED_KEY &&
		catchUp(ctx, c, whetherPosted) == nil {
		// It signs again only once the chain shows that the first can never run.
		if err = sent.Accepted(ctx); errors.Is(err, client.ErrNotTaken) && key.renew(ctx, c) {
			return sequence(ctx, out, c, key, ops)
		}
	}
	if err != nil {
		return nil, err
	}
	key.release()
	out.Progress("Accepted as %s; waiting for a ledger block.", sent.ID)
	if foreseen, err := sent.Foreseen(ctx); err == nil {
		out.Progress("The sequencers say: %s, with %s.", strings.Join(foreseen.Outcomes, ", "), amount.Counted(len(foreseen.Fills), "fill"))
	}
	return sent.Outcome(ctx)
}

var remedies = map[string]string{
	"insufficient_funds": "the available balance does not cover it, with any trading fee; see `quayside balance`",
	"insufficient_fee":   "the available balance does not also cover a fee that is due when room is short; see `quayside markets` and `quayside balance`",
	"no_such_account":    "check the account's number",
	"similar_reference":  "it came after this command's check; give the command again to see it",
	"no_such_order":      "it has been filled or cancelled, or was never placed",
	"duplicate_order":    "an open order has that --id",
	"would_cross":        "a post-only or forced order may not trade at once",
	"unfilled":           "no other account had enough on offer at that price",
	"still_cancelling":   "a forced cancel has left orders to remove; `quayside order cancel-all` removes them",
	"switch_tripped":     "the account's dead man's switch has tripped; set it again, or to never, with `quayside order cancel-after`",
	"not_allowed":        "this key can only trade, or only pay; or the account is guarded, and its owners neither trade nor change but by `quayside guard`",
	"over_limit":         "see `quayside key list`",
	"reopening":          "after a pause or an outage, no order may trade until everyone has had time to cancel",
	"bad_address":        "nobody can own that address",
	"no_grant":           "this key has no limit for that market, so it may not trade there; its owner can give it one with `quayside key limit`",
	"over_budget":        "the order could lose more than is left of this key's limit; see `quayside key list`",
	"over_position":      "the order could take this key past the position that it may hold; see `quayside key list`",
	"cut_short":          "it would have had to meet too many orders, so nothing has traded",
	"earmarked":          "see `quayside earmark show`",
	"earmark_changed":    "see what remains with `quayside earmark show`",
	"no_such_earmark":    "that payer has none under that reference; see `quayside earmark list --all`",
	"bad_party":          "the payer, the payee and the arbiter must be different accounts",
	"too_long":           "an earmark lasts at most 90 days; give a shorter --for",
	"own_key":            "a key cannot revoke itself",
}

// failure explains the first operation that did nothing. An order that was cut short may have traded, so it is no failure, unless it is fill-or-kill.
func failure(ctx context.Context, c *client.Client, tx *api.Transaction) error {
	failed, ok := errors.AsType[*client.OutcomeError](client.Failure(tx))
	if !ok || failed.Outcome == "cut_short" && failed.Kind != "revoke_public_key" && tx.Operations[0].TimeInForce != client.FillOrKill.String() {
		return nil
	}
	remedy := remedies[failed.Outcome]
	if failed.Kind == "add_key" && failed.Outcome == "state_full" {
		remedy = "the key table is full, and has no spare key at that fee; if there are dearer ones, the same command will now name their price"
	}
	if failed.Kind == "add_key" && failed.Outcome == "not_allowed" {
		remedy += ", or the key to add was once revoked with --force while it did not work; then add it with --force, or make a new one"
	}
	if (failed.Kind == "transfer" || failed.Kind == "earmark") && failed.Outcome == "state_full" {
		remedy = "room is short, and there is none at that fee; if there is dearer room, the same command will now name its price"
	}
	if failed.Outcome == "earmarked" {
		remedy += "; if two payees have an invoice of that number, add this one's account to it, as in '1001 @42'"
	}
	if failed.Kind == "return_earmark" && failed.Outcome == "zero_amount" {
		remedy = "none of it remains; see `quayside earmark show`"
	}
	if failed.Kind == "withdraw" && failed.Outcome == "state_full" {
		remedy = "too many withdrawals wait to be paid; the same command with --force passes them, for a fee on the ledger"
	}
	if fee := feeLacked(ctx, c, failed); fee > 0 {
		price := c.FormatAmount(genesis.BondAsset, fee)
		if failed.Kind == "add_key" {
			price += ", or more once the key table is full"
		}
		remedy = fmt.Sprintf("the available balance must cover it, and also a fee of %s, whatever the asset; "+
			"see `quayside balance`, and anyone can pay in the fee with `quayside transfer --to %s`", price, client.FormatAccount(tx.Account))
		if failed.Kind == "withdraw" && failed.Outcome == "insufficient_fee" {
			remedy += ". An account that cannot pay it may take its whole balance of each asset out once for free"
		}
	}
	if remedy == "" {
		return failed
	}
	return fmt.Errorf("%w: %s (transaction %s)", failed, remedy, tx.Id)
}

// feeLacked returns the usual fee of an operation that failed for want of money, or 0 if it has none or no verifier says.
func feeLacked(ctx context.Context, c *client.Client, failed *client.OutcomeError) uint64 {
	if !strings.HasPrefix(failed.Outcome, "insufficient_") || failed.Kind != "withdraw" && failed.Kind != "add_key" {
		return 0
	}
	fees, err := c.Fees(ctx)
	if err != nil {
		return 0
	}
	return map[string]uint64{"withdraw": fees.Withdrawal, "add_key": fees.AddKey}[failed.Kind]
}
