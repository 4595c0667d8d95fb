package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/alecthomas/kong"
	"github.com/gofrs/flock"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/frame"
)

// forcedCancelTimeout covers the life of an earlier forced order, and then a last cancel's wait in the inbox: 90 blocks.
const forcedCancelTimeout = 4 * time.Minute

// watchFlags are for the commands that, with Force, watch until what could undo them has expired.
type watchFlags struct{ signerFlags }

// cancelFlags are for the commands that only lower risk. Those need a sequencer, or with Force the ledger, and nothing else.
type cancelFlags struct {
	watchFlags
	KeyNumber *uint64 `help:"Your key's number, as from 'quayside key list'. It is needed only if no verifier or sequencer answers, and no command has used the key on this machine."`
}

// AfterApply is called by the parser.
func (f *watchFlags) AfterApply(command *kong.Context) error {
	if f.Force && !slices.ContainsFunc(command.Path, func(step *kong.Path) bool { return step.Flag != nil && step.Flag.Name == "timeout" }) {
		f.Timeout = forcedCancelTimeout
	}
	return nil
}

// take is [keyFlags.hold] for a cancel. The command that has the key may be waiting for a verifier, so this one soon goes on without the lock.
func (f cancelFlags) take(ctx context.Context, out *Output, c *client.Client) (*heldKey, error) {
	if err := f.offer(c); err != nil {
		return nil, err
	}
	brief, cancel := context.WithTimeout(ctx, client.ReadPatience/2)
	defer cancel()
	key, err := holdKey(brief, out, f.Key)
	if errors.Is(err, client.ErrNotTaken) {
		key = &heldKey{lock: flock.New(f.Key)}
		key.private, err = client.ReadKey(f.Key)
	}
	if err != nil {
		return nil, err
	}
	public := client.AddressOf(key.private)
	if f.KeyNumber != nil {
		key.entry, err = numberedEntry(ctx, c, public, *f.KeyNumber, f.Account)
	} else {
		noted, _ := notedEntry(c, public, f.Account)
		key.entry, err = f.findToCancel(ctx, c, public, f.Account, noted)
	}
	if err != nil {
		key.release()
		return nil, err
	}
	if f.Force { // no sequencer will refuse a forced transaction of a revoked entry, so look again
		_ = c.Briefly(ctx, func(ctx context.Context) error {
			_, err := c.Forcing(ctx, key.entry) // later reads include the ledger's newest block
			key.renew(ctx, c)
			return err
		})
	}
	return key, nil
}

// catchUpBlocks is how long a cancel waits for a verifier that lacks its key. Believing that takes two or three.
const catchUpBlocks = 6

// numberedEntry checks a number that the user has typed, if a verifier answers.
func numberedEntry(ctx context.Context, c *client.Client, public client.Address, number uint64, account *uint64) (*api.Key, error) {
	entry := &api.Key{Index: number, PublicKey: public.String()}
	if account != nil {
		entry.Account = *account
	}
	read := func(ctx context.Context) error {
		found, err := c.Key(ctx, number)
		if err == nil {
			entry = found.Key
		}
		return err
	}
	err := c.Briefly(ctx, read)
	if client.IsNotFound(err) { // a verifier is up, and the cancel is worthless unless that lags
		patient, cancel := context.WithTimeout(ctx, client.ReadPatience+catchUpBlocks*c.Genesis().BlockTime())
		defer cancel()
		if err = catchUp(patient, c, whereKeyWorks(public)); err == nil {
			err = read(patient)
		}
	}
	if client.IsNotFound(err) {
		return nil, usage(fmt.Errorf("there is no key number %d; leave out --key-number, or see `quayside key list`", number))
	}
	if entry.PublicKey != public.String() {
		return nil, usage(fmt.Errorf("key number %d is %s, and not the one in the key file", number, checksummed(entry.PublicKey)))
	}
	return entry, nil
}

// findToCancel is findEntry with no need of a verifier. A forced cancel guards against the sequencers, so it prefers a noted number to their word.
func (f cancelFlags) findToCancel(ctx context.Context, c *client.Client, public client.Address, account *uint64, noted *api.Key) (entry *api.Key, err error) {
	if noted != nil && f.Force {
		err = c.Briefly(ctx, func(ctx context.Context) (err error) {
			entry, err = client.EntryToCancel(ctx, public, account, c.FindKey)
			return err
		})
		if err != nil && !errors.Is(err, client.ErrNoAccount) {
			return noted, nil
		}
	} else {
		entry, err = client.EntryToCancel(ctx, public, account, c.FindKeyToCancel)
	}
	switch {
	case errors.Is(err, client.ErrNoAccount):
		return nil, err
	case err != nil && f.Force:
		return nil, fmt.Errorf("%w: nobody can say what number key %s has; give the number, if you know it: %w", client.ErrNotTaken, public.Short(), err)
	case err != nil:
		return nil, fmt.Errorf("%w: %w", client.ErrNotTaken, err)
	case entry == nil:
		return findEntry(ctx, c, public, account) // which says why not
	}
	return entry, nil
}

// seeThrough sends a cancel or a revocation until nothing is left of it.
func (f cancelFlags) seeThrough(ctx context.Context, out *Output, c *client.Client, key *heldKey, op client.Op) (done client.Cancelled, _ error) {
	err := out.moving(func() (err error) {
		if f.Force {
			done, err = forceCancel(ctx, out, c, key, op)
		} else {
			done, err = sequenceCancel(ctx, out, c, key, op)
		}
		if _, failed := errors.AsType[*client.OutcomeError](err); failed {
			return failure(ctx, c, done.Transaction)
		} else if err != nil {
			return err
		}
		return f.checkSigner(ctx, c, key.entry.Index)
	})
	return done, err
}

// checkSigner has a verifier confirm a key's number, which may have been a sequencer's word. Anyone
// can add a public key to their own account, and a cancel there would be "ok" too.
func (f cancelFlags) checkSigner(ctx context.Context, c *client.Client, index uint64) error {
	found, err := c.Key(ctx, index)
	if err != nil {
		return fmt.Errorf("%w: %w", client.ErrUnknown, err)
	}
	if f.Account != nil && found.Key.Account != *f.Account || f.Account == nil && f.KeyNumber == nil && !found.Key.OpenedAccount {
		return fmt.Errorf("%w: it ran in account %s, since a wrong number was given for the key; give the command again", client.ErrUnknown, client.FormatAccount(found.Key.Account))
	}
	return nil
}

func forceCancel(ctx context.Context, out *Output, c *client.Client, key *heldKey, op client.Op) (client.Cancelled, error) {
	wait, then := c.Genesis().Limits.InboxBlocks, " This waits twice as long, to cancel any order that lands behind it meanwhile."
	if op.Kind != frame.Cancel && op.Kind != frame.CancelAll {
		then = ""
	}
	return c.ForceCancel(ctx, key.private, key.private, key.entry, op, func(sent *client.Sent) {
		key.release() // the wait is long, and a later cancel that loses its number is signed again
		out.Progress("The ledger has %s, and will post it within %d blocks, or about %v.%s", sent.ID, wait, blocksTime(c, wait), then)
	})
}

func sequenceCancel(ctx context.Context, out *Output, c *client.Client, key *heldKey, op client.Op) (client.Cancelled, error) {
	for {
		signer, err := key.signer(ctx, out, c)
		if err != nil {
			return client.Cancelled{}, err
		}
		key.release() // a transaction that loses its number is signed again
		done, err := signer.Cancel(ctx, op)
		signer.Close()
		refused, _ := errors.AsType[*client.RefusalError](err)
		if refused == nil || refused.Refusal.GetCode() != api.Refusal_REVOKED_KEY {
			return done, err
		}
		// The key may have been added again, and a verifier that lags gave its old entry.
		newer, _ := c.FindKeyToCancel(ctx, client.AddressOf(key.private), func(entry *api.Key) bool {
			return client.Signs(&key.entry.Account)(entry) && entry.Index > key.entry.Index
		})
		if newer == nil {
			return done, err
		}
		key.entry = newer
	}
}

// cancel runs a whole command that cancels orders. Say gives the first line of its result.
func (f cancelFlags) cancel(ctx context.Context, out *Output, c *client.Client, op client.Op, say func(client.Cancelled) string) error {
	key, err := f.take(ctx, out, c)
	if err != nil {
		return err
	}
	defer key.release()
	done, err := f.seeThrough(ctx, out, c, key, op)
	if done.Tripped {
		return fmt.Errorf("%w: %s", client.ErrUnknown, switchTripped)
	} else if err != nil {
		return f.unconfirmed(err, "order list")
	}
	return out.Result(done.Transaction, "%s", withEvents(c, say(done), done.Events))
}

const switchTripped = "the ledger has posted it. No verifier answered, so its outcome is not confirmed: check with `quayside order list` once one does. " +
	"To end any number of orders, it has also tripped the account's dead man's switch. No new order can rest until `quayside order cancel-after never`"

// unconfirmed explains a cancel that is posted, and that no verifier can confirm. It may have done nothing, so it is no success.
func (f cancelFlags) unconfirmed(err error, check string) error {
	if !errors.Is(err, client.ErrUnconfirmed) {
		return err
	}
	text := "the sequencers say that it is posted."
	if f.Force {
		text = "the ledger has posted it. Before edition 4 of the rules, one forced transaction ends at most 1,023 orders; `order cancel-all --force` with no market ends them all."
	}
	return fmt.Errorf("%w: %s No verifier answers, so its outcome is not confirmed: check with `quayside %s` once one does", client.ErrUnknown, text, check)
}

type orderCancelCmd struct {
	cancelFlags
	Market string `arg:"" help:"The market's name."`
	ID     uint32 `arg:"" help:"The order's number."`
}

func (orderCancelCmd) Help() string {
	return "Example:\n\n  quayside order cancel --key carrier.key LAX-USD 7"
}

func (o orderCancelCmd) Run(ctx context.Context, out *Output) error {
	return o.with(ctx, func(ctx context.Context, c *client.Client) error {
		c.NamesFromVerifiers = true
		market, err := c.Market(o.Market)
		if err != nil {
			return usage(err)
		}
		return o.cancel(ctx, out, c, client.Cancel(market, o.ID), func(done client.Cancelled) string {
			return fmt.Sprintf("Order %d is cancelled, in block %d.", o.ID, done.Transaction.Height)
		})
	})
}

type orderCancelAllCmd struct {
	cancelFlags
	Market string `arg:"" optional:"" help:"Only in this market."`
}

func (orderCancelAllCmd) Help() string {
	return "Example:\n\n  quayside order cancel-all --key carrier.key"
}

func (o orderCancelAllCmd) Run(ctx context.Context, out *Output) error {
	return o.with(ctx, func(ctx context.Context, c *client.Client) (err error) {
		c.NamesFromVerifiers = true
		market := uint16(client.AllMarkets)
		if o.Market != "" {
			if market, err = c.Market(o.Market); err != nil {
				return usage(err)
			}
		}
		return o.cancel(ctx, out, c, client.CancelAll(market), func(done client.Cancelled) string {
			return fmt.Sprintf("All are cancelled in account %s, as of block %d.", client.FormatAccount(done.Transaction.Account), done.AsOf)
		})
	})
}
