package cli

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

type keyCmd struct {
	New    keyNewCmd    `cmd:"" help:"Make a key, in a file that only you can read."`
	Show   keyShowCmd   `cmd:"" help:"Print a key's public half, which is also its ledger address."`
	Add    keyAddCmd    `cmd:"" help:"Let another key sign for your account, or only trade or pay for it."`
	Limit  keyLimitCmd  `cmd:"" help:"Set what a trading key may lose, anew."`
	Revoke keyRevokeCmd `cmd:"" help:"End another key's rights to your account, and its orders."`
	List   keyListCmd   `cmd:"" help:"List an account's keys."`
}

type keyNewCmd struct {
	File string `arg:"" help:"Where to save the key." type:"path"`
}

func (keyNewCmd) Help() string { return "Example:\n\n  quayside key new carrier.key" }

func (c keyNewCmd) Run(out *Output) error {
	key, err := keyfile.Generate(c.File)
	if err != nil {
		return err
	}
	return printKey(out, key)
}

type keyShowCmd struct {
	File string `arg:"" help:"The key file." type:"path"`
}

func (keyShowCmd) Help() string { return "Example:\n\n  quayside key show carrier.key" }

func (c keyShowCmd) Run(out *Output) error {
	key, err := keyfile.Read(c.File)
	if err != nil {
		return err
	}
	return printKey(out, key)
}

func printKey(out *Output, key ed25519.PrivateKey) error {
	address := client.AddressOf(key)
	return out.Result(map[string]string{"public_key": address.String(), "address": address.Checksummed()}, "%s", address.Checksummed())
}

type keyAddCmd struct {
	watchFlags
	PublicKey string `arg:"" help:"The other key, as from 'quayside key show'."`
	limitFlags
	payFlags
	proposeFlag
	keyFeeFlag
	// It spares the owner choosing a limit, and is the only way on rules older than edition 2. It is off because its thief could trade
	// away everything. Use it for an account that holds only what the program may lose. See journal/grants.md.
	NoLimit bool `help:"Let it trade with no limit, so that a thief could lose all that the account holds."`
	// It makes a key that can replace a lost one; that was not measured. It is off because its thief could
	// withdraw everything. Use it for an owner's spare key, and not a program's. See journal/bugs/M17-trading-key-called-safe.md.
	FullRights bool `help:"Let it also transfer, withdraw and change keys. By default it can only place and cancel orders."`
}

// keyFeeFlag is for the commands that may add a key.
type keyFeeFlag struct {
	// It gets a key from a full table; that was not measured. It is off because the price can be 32,768 times the
	// usual fee. Give it when the command names a price that you accept. See journal/bugs/RU10-a-spare-key-cost-more-than-was-listed.md.
	MaxFee string `default:"0" help:"Agree to a fee up to this, in the fee's asset. It is needed only once a full key table has raised the fee."`
}

func (keyAddCmd) Help() string {
	return "A key that can only trade is not safe from theft by that alone, since a thief can trade with itself. So say what it may lose.\n\n" +
		"Example:\n\n  quayside key add --key owner.key $(quayside key new trader.key) " + limitExample
}

func (k keyAddCmd) Run(ctx context.Context, out *Output) error {
	if _, err := parseAddress(k.PublicKey); err != nil {
		return err
	}
	return k.with(ctx, func(ctx context.Context, c *client.Client) error {
		public, err := recipient(ctx, c, k.PublicKey, k.Key)
		if err != nil {
			return err
		}
		if k.Pay != "" {
			return k.addPaying(ctx, out, c, public)
		}
		limits, err := k.wanted(c)
		if err != nil {
			return usage(err)
		}
		account, err := accountFlags{Key: k.Key, Account: k.Account}.account(ctx, c)
		if err == nil {
			err = k.checkRights(ctx, c, public, account)
		}
		if err != nil {
			return err
		}
		if k.Propose != "" {
			return k.proposeTrading(ctx, out, c, public, account, limits)
		}
		var done client.Cancelled
		if limits == nil {
			done.Transaction, err = k.add(ctx, out, c, public, account)
		} else {
			done, err = k.addLimited(ctx, out, c, public, account, limits)
		}
		if err != nil {
			return err
		}
		heading := fmt.Sprintf("Key %s has %s. Use it with --account %s.%s",
			public.Short(), rights(&api.Key{TradeOnly: !k.FullRights, Limited: limits != nil}), client.FormatAccount(account), describeLimits(c, limits))
		return out.Result(done.Transaction, "%s", withEvents(c, heading, done.Events))
	})
}

// wanted returns the key's limits, or nil if the user has chosen none.
func (k keyAddCmd) wanted(c *client.Client) ([]client.Limit, error) {
	switch limited := k.given(); {
	case k.PayFees != "":
		return nil, errors.New("--pay-fees needs --pay")
	case k.FullRights && k.NoLimit, limited && (k.FullRights || k.NoLimit):
		return nil, errors.New("give only one of a limit, --no-limit and --full-rights")
	case limited:
		return k.limits(c)
	case !k.FullRights && !k.NoLimit:
		return nil, errors.New("say what the key may lose, as in " + limitExample + ". With --no-limit, its thief could lose all that the account holds")
	}
	return nil, nil
}

func (k keyAddCmd) add(ctx context.Context, out *Output, c *client.Client, public client.Address, account uint64) (*api.Transaction, error) {
	maxFee, err := k.agreeFee(ctx, out, c)
	if err != nil {
		return nil, err
	}
	rules, err := c.Rules(ctx)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", client.ErrNotTaken, err)
	}
	op := client.AddKeyFor(public, !k.FullRights, maxFee)
	op.NoLimit = k.NoLimit && rules.Grants
	tx, err := k.do(ctx, out, c, op)
	if err != nil {
		return nil, err
	}
	noteNumber(c, &api.Key{Index: tx.Operations[0].GetNewKey(), PublicKey: public.String(), Account: account}, &account)
	return tx, k.checkRights(ctx, c, public, account) // another command may have added it meanwhile
}

// addLimited takes two transactions, between which the key can place no order. Run again, it adds no second entry.
func (k keyAddCmd) addLimited(ctx context.Context, out *Output, c *client.Client, public client.Address, account uint64, limits []client.Limit) (none client.Cancelled, _ error) {
	if err := checkLimits(ctx, out, c, limits); err != nil {
		return none, err
	}
	entries, err := workingEntries(ctx, c, public, account)
	if err == nil && len(entries) > 0 { // they may just have been revoked
		if err = catchUp(ctx, c, whereKeyWorks(public)); err == nil {
			entries, err = workingEntries(ctx, c, public, account)
		}
	}
	if err == nil && len(entries) == 0 {
		if _, err = k.add(ctx, out, c, public, account); err == nil {
			entries, err = workingEntries(ctx, c, public, account)
		}
	}
	if err != nil {
		return none, err
	} else if len(entries) == 0 {
		return none, fmt.Errorf("key %s was revoked as soon as it was added", public.Short())
	}
	return k.setLimits(ctx, out, c, public, entries[0], limits)
}

// proposeTrading takes two plans, since a grant names its key by a number.
func (k keyAddCmd) proposeTrading(ctx context.Context, out *Output, c *client.Client, public client.Address, account uint64, limits []client.Limit) error {
	if limits == nil {
		return usage(errors.New("a plan can add only a key with limits: give --pay, or " + limitExample + ". To change a guarded account's owners, use `quayside guard`"))
	} else if err := cmp.Or(checkLimits(ctx, out, c, limits), catchUp(ctx, c, whereKeyWorks(public))); err != nil {
		return err
	}
	entries, err := workingEntries(ctx, c, public, account)
	if err != nil {
		return err
	} else if len(entries) > 0 {
		return k.proposeLimits(ctx, out, c, k.keyFlags, public, entries[0], limits)
	}
	maxFee, err := k.agreeFee(ctx, out, c)
	if err != nil {
		return err
	}
	out.Progress("This plan only adds the key, which can then place no order. Once it has run, give the same command again to propose the limits.")
	return k.propose(ctx, out, c, k.keyFlags, client.AddKeyFor(public, true, maxFee))
}

// agreeFee refuses a spare key that costs more than the usual fee, unless the user has agreed to that.
// It returns the highest fee to sign for, or 0 for the usual one.
func (k keyFeeFlag) agreeFee(ctx context.Context, out *Output, c *client.Client) (uint64, error) {
	_, agreed, err := c.ParseAmount(k.MaxFee + " " + c.Genesis().Assets[genesis.BondAsset].Symbol)
	if err != nil {
		return 0, usage(err)
	}
	fees, err := c.Fees(ctx)
	if err != nil {
		return 0, fmt.Errorf("%w: %w", client.ErrNotTaken, err)
	}
	usual := fees.AddKey
	fee, err := c.KeyFee(ctx)
	if err != nil {
		return 0, fmt.Errorf("%w: %w", client.ErrNotTaken, err)
	} else if fee <= usual {
		return 0, nil
	}
	price := fmt.Sprintf("the key table is full, so a key now costs %s, not %s", c.FormatAmount(genesis.BondAsset, fee), c.FormatAmount(genesis.BondAsset, usual))
	if fee > agreed {
		return 0, usage(fmt.Errorf("%s; agree to that with --max-fee", price))
	}
	out.Progress("Note that %s.", price)
	return agreed, nil
}

// checkRights refuses a key that works in the account with other rights. A second entry would not end those.
func (k keyAddCmd) checkRights(ctx context.Context, c *client.Client, public client.Address, account uint64) error {
	differs := func(key *api.Key) bool {
		return key.Account == account && !key.Revoked && (key.Paying || key.TradeOnly == k.FullRights || key.Limited && k.NoLimit)
	}
	other, err := c.FindKey(ctx, public, differs)
	if other != nil { // it may just have been revoked
		if err := catchUp(ctx, c, whereKeyWorks(public)); err != nil {
			return err
		}
		other, err = c.FindKey(ctx, public, differs)
	}
	if other == nil {
		return err
	}
	return errHasRights(public, other)
}

func errHasRights(public client.Address, other *api.Key) error {
	return usage(fmt.Errorf("in account %s, key %s already has %s; to change that, end it with `quayside key revoke`, and then add it",
		client.FormatAccount(other.Account), public.Short(), rights(other)))
}

func rights(key *api.Key) string {
	switch {
	case key.Owner:
		return "an owner's rights, with a second owner's approval"
	case key.Paying:
		return "the right to pay within a daily limit, and no other"
	case key.Limited:
		return "the right to trade within its limits, and no other"
	case key.TradeOnly:
		return "the right to trade with no limit, and no other"
	}
	return "full rights"
}

// describeKey returns a key's lines in a list.
func describeKey(ctx context.Context, c *client.Client, key *api.Key) ([]string, error) {
	line := fmt.Sprintf("  key %d  %s  ", key.Index, checksummed(key.PublicKey))
	if key.Revoked {
		return []string{line + "revoked"}, nil
	}
	lines := []string{line + rights(key)}
	if !key.Limited && !key.Paying && !key.Owner {
		return lines, nil
	}
	found, err := c.Key(ctx, key.Index)
	if found.GetAllowance() != nil {
		lines = append(lines, "    "+describeSpending(c, found))
	} else if a := found.GetApproval(); a != nil {
		lines = append(lines, fmt.Sprintf("    has approved a plan of key %d, until block %d", a.Sender, a.LastBlock))
	}
	for _, g := range found.GetGrants() {
		lines = append(lines, "    "+describeGrant(c, g))
	}
	return lines, err
}

type keyListCmd struct{ accountFlags }

func (keyListCmd) Help() string { return "Example:\n\n  quayside key list --key owner.key" }

func (k keyListCmd) Run(ctx context.Context, out *Output) error {
	return k.with(ctx, func(ctx context.Context, c *client.Client) error {
		number, err := k.account(ctx, c)
		if err != nil {
			return err
		}
		account, err := lookUp(ctx, c, whetherOpen, func() (*api.GetAccountResponse, error) { return c.AccountWithAllKeys(ctx, number) })
		if err != nil {
			return err
		}
		warnIfStale(out, account.Freshness)
		lines := []string{fmt.Sprintf("Account %s's keys, as of block %d:", client.FormatAccount(number), account.Position.Height)}
		for _, key := range account.Keys {
			described, err := describeKey(ctx, c, key)
			if err != nil {
				return err
			}
			lines = append(lines, described...)
		}
		return out.Result(account, "%s", orNothing(lines))
	})
}
