package cli

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/user/payrun"
)

type keyRevokeCmd struct {
	cancelFlags
	PublicKey string `arg:"" help:"The other key, or its number, as from 'quayside key list'."`
}

func (keyRevokeCmd) Help() string {
	return "Its orders end with it. If this is interrupted, run it again to free their funds. On a chain with rules older than edition 2, all of the account's orders are cancelled.\n\n" +
		"Example:\n\n  quayside key revoke --key owner.key $(quayside key show trader.key)"
}

func (k keyRevokeCmd) Run(ctx context.Context, out *Output) error {
	var public client.Address
	number, err := strconv.ParseUint(k.PublicKey, 10, 31)
	byNumber := err == nil && len(k.PublicKey) < len(public)
	if !byNumber {
		if public, err = parseAddress(k.PublicKey); err != nil {
			return err
		} else if k.KeyNumber != nil && k.Account == nil {
			return usage(errors.New("with --key-number, give the other key by its number too, or name the --account"))
		}
	}
	return k.with(ctx, func(ctx context.Context, c *client.Client) error {
		key, err := k.take(ctx, out, c)
		if err != nil {
			return err
		}
		defer key.release()
		var done client.Cancelled
		name, already, twins := strings.TrimSpace(k.PublicKey), false, false
		var outlast outlasting
		if byNumber {
			outlast = outlastRights(ctx, out, c, k.Force)
			done, err = k.revoke(ctx, out, c, key, number)
		} else {
			name = public.Short()
			_ = c.Briefly(ctx, func(ctx context.Context) error { // this only chooses the words
				had, works, err := keyStanding(ctx, c, public, key.entry.Account)
				already = err == nil && had && !works
				return err
			})
			err = out.moving(func() (err error) { // revoking a key that the account never had changes nothing
				done, err = k.revokePublic(ctx, out, c, key, public)
				return err
			})
		}
		if errors.Is(err, client.ErrNoAccount) || isNoSuchKey(err) {
			if entry := revokedEntry(ctx, c, key.entry.Account, public, number); entry != nil {
				already = already || byNumber
				done, err = k.seeThrough(ctx, out, c, key, client.Sweep(entry.Index))
			}
		}
		if err == nil && byNumber {
			done, twins, err = k.revokeTwins(ctx, out, c, key, number, done, outlast)
		}
		if err != nil {
			return k.unconfirmed(err, "key list")
		}
		heading := "Key %s is revoked, in block %d."
		if twins {
			heading += " It also worked under another number, and no longer does."
		} else if already {
			heading = "Key %s was already revoked. The orders that ended with it are all removed, as of block %d."
		}
		return out.Result(done.Transaction, "%s", withEvents(c, fmt.Sprintf(heading, name, done.Transaction.Height), done.Events))
	})
}

func hasOutcome(err error, outcome string) bool {
	failed, ok := errors.AsType[*client.OutcomeError](err)
	return ok && failed.Outcome == outcome
}

func isNoSuchKey(err error) bool { return hasOutcome(err, "no_such_key") }

// revokedEntry finds one that the rules can sweep for, since an earlier revocation may have left orders that hold funds.
// It goes by number if there is no public key. A failed read gives nil, which leaves the revocation's own error.
func revokedEntry(ctx context.Context, c *client.Client, account uint64, public client.Address, number uint64) *api.Key {
	if rules, err := c.Rules(ctx); err != nil || !rules.Grants {
		return nil
	}
	revoked := func(entry *api.Key) bool { return entry.GetRevoked() && entry.Account == account }
	if public != (client.Address{}) {
		entry, _ := c.FindKey(ctx, public, revoked)
		return entry
	}
	if found, _ := c.Key(ctx, number); revoked(found.GetKey()) {
		return found.Key
	}
	return nil
}

func (k keyRevokeCmd) revoke(ctx context.Context, out *Output, c *client.Client, key *heldKey, number uint64) (client.Cancelled, error) {
	if number == key.entry.Index { // under older rules, the failure would still cancel every order
		return client.Cancelled{}, exitError{errors.New("own_key: a key cannot revoke itself"), exitOutcome}
	}
	return k.seeThrough(ctx, out, c, key, client.RevokeKey(number))
}

// revokeTwins follows the revocation of a number, whose public key may have another or be about to get one, and reports whether it had.
// It spares the signer's own.
func (k keyRevokeCmd) revokeTwins(ctx context.Context, out *Output, c *client.Client, key *heldKey, number uint64, done client.Cancelled, outlast outlasting) (client.Cancelled, bool, error) {
	var works bool
	var public client.Address
	found, err := c.Key(ctx, number)
	if err == nil {
		public, err = client.AddressFromAPI(found.GetKey().GetPublicKey())
	}
	if public == client.AddressOf(key.private) {
		return done, false, nil
	} else if err == nil {
		_, works, err = keyStanding(ctx, c, public, key.entry.Account)
	}
	if err == nil && !works {
		_, works, err = standingAfterAdditions(ctx, c, public, key.entry.Account, outlast)
	}
	if err != nil {
		return done, false, fmt.Errorf("%w: number %d is revoked, but its key may have another: %s; give the command again", client.ErrUnknown, number, err.Error())
	} else if !works {
		return done, false, nil
	}
	rest, err := k.revokePublic(ctx, out, c, key, public)
	rest.Events = append(done.Events, rest.Events...)
	return rest, true, err
}

// addsKey picks the operations that can give a public key an entry.
func addsKey(public client.Address) func(client.Op) bool {
	return func(op client.Op) bool {
		return (op.Kind == frame.AddKey || op.OrAdd || op.Kind == frame.AddPayingKey || op.Kind == frame.Guard) && op.PublicKey == public
	}
}

// revokePublic succeeds only once the key has no working entry, and none is on its way.
func (k keyRevokeCmd) revokePublic(ctx context.Context, out *Output, c *client.Client, key *heldKey, public client.Address) (client.Cancelled, error) {
	account, outlast := key.entry.Account, outlastRights(ctx, out, c, k.Force)
	all, err := k.seeThrough(ctx, out, c, key, client.RevokePublicKey(public))
	if errors.Is(err, client.ErrOldRules) || hasOutcome(err, "cut_short") { // the rules look through only so many of an account's keys
		all, err = k.revokeEach(ctx, out, c, key, public)
	}
	if err != nil && !errors.Is(err, client.ErrNoAccount) {
		return all, err
	}
	had, works, unread := standingAfterAdditions(ctx, c, public, account, outlast)
	switch {
	case unread != nil:
		return all, fmt.Errorf("%w: key %s may be about to be added: %s; give the command again", client.ErrUnknown, public.Short(), unread.Error())
	case !had:
		return all, errNoSuchKey(account, public)
	case !works:
		return all, err
	}
	again := k.revokeEach
	if k.Force { // a second addition may follow that one
		again = k.revokePublic
	}
	rest, err := again(ctx, out, c, key, public)
	rest.Events = append(all.Events, rest.Events...)
	return rest, err
}

// standingAfterAdditions is [keyStanding] once no earlier addition of the key is on its way, or one has landed.
func standingAfterAdditions(ctx context.Context, c *client.Client, public client.Address, account uint64, outlast outlasting) (had, works bool, err error) {
	if err = payrun.AwaitPending(ctx, c, account, addsKey(public)); err == nil {
		_, err = outlast(func() (_ bool, err error) {
			had, works, err = keyStanding(ctx, c, public, account)
			return works, err
		})
	}
	return had, works, err
}

type outlasting func(undone func() (bool, error)) (bool, error)

// outlastRights returns what watches whether a forced change of a key is undone, until any addition or grant that
// silent sequencers now hold has expired. For a change that the sequencers take, it looks once.
func outlastRights(ctx context.Context, out *Output, c *client.Client, forced bool) outlasting {
	if !forced {
		return func(undone func() (bool, error)) (bool, error) { return undone() }
	}
	end := c.RightsEnd(ctx)
	out.Progress("This waits until block %d, by which any earlier addition, grant or approval has expired.", end)
	return func(undone func() (bool, error)) (bool, error) { return c.Outlast(ctx, end, undone) }
}

// keyStanding reports whether an account has ever had a public key, and whether it works there now.
func keyStanding(ctx context.Context, c *client.Client, public client.Address, account uint64) (had, works bool, err error) {
	_, err = c.FindKey(ctx, public, func(entry *api.Key) bool {
		had, works = had || entry.Account == account, client.Signs(&account)(entry)
		return works
	})
	return had, works, err
}

func errNoSuchKey(account uint64, public client.Address) error {
	return fmt.Errorf("%w numbered %d has key %s, or the key was revoked", client.ErrNoAccount, account, public.Short())
}

// revokeEach revokes a public key's entries by their numbers. It can be added twice, and is not revoked while any of them works.
func (k keyRevokeCmd) revokeEach(ctx context.Context, out *Output, c *client.Client, key *heldKey, public client.Address) (all client.Cancelled, _ error) {
	account := key.entry.Account
	entry, err := k.findToCancel(ctx, c, public, &account, k.notedTarget(ctx, c, public, account))
	if err != nil {
		return all, err
	}
	for tried := map[uint64]bool{}; ; {
		done, failed := k.revoke(ctx, out, c, key, entry.Index)
		blind := errors.Is(failed, client.ErrUnconfirmed)
		if failed != nil && !blind && !isNoSuchKey(failed) { // a lagging verifier may have given an old entry
			return all, failed
		}
		all.Transaction, all.Events = done.Transaction, append(all.Events, done.Events...)
		tried[entry.Index] = true
		untried := func(next *api.Key) bool { return client.Signs(&account)(next) && !tried[next.Index] }
		if blind {
			brief, cancel := context.WithTimeout(ctx, 2*client.ReadPatience)
			revoked := entry.Index
			entry, err = c.FindKeyToCancel(brief, public, untried)
			cancel()
			if err != nil && k.Force { // the ledger alone cannot say whether a noted number is still the key's
				return all, fmt.Errorf("%w: the ledger has posted the revocation of key number %d, and no other node can say whether key %s has another. "+
					"If it was added again, it may still work: revoke its new number too, and check with `quayside key list`", client.ErrUnknown, revoked, public.Short())
			}
		} else if entry, err = c.FindKey(ctx, public, untried); err != nil {
			return all, err
		}
		if entry == nil && isNoSuchKey(failed) {
			return all, nil // somebody else has revoked it
		} else if entry == nil {
			return all, failed
		}
	}
}
