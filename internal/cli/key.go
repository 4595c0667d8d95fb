package cli

import (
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
	Add    keyAddCmd    `cmd:"" help:"Let another key sign for your account, or only trade for it."`
	Revoke keyRevokeCmd `cmd:"" help:"End another key's rights to your account."`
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
	signerFlags
	PublicKey string `arg:"" help:"The other key, as from 'quayside key show'."`
	// It makes a key that can replace a lost one; that was not measured. It is off because its thief could
	// withdraw everything. Use it for an owner's spare key, and not a program's. See journal/bugs/M17-trading-key-called-safe.md.
	FullRights bool `help:"Let it also transfer, withdraw and change keys. By default it can only place and cancel orders."`
	// It gets a key from a full table; that was not measured. It is off because the price can be 32,768 times the
	// usual fee. Give it when the command names a price that you accept. See journal/bugs/RU10-a-spare-key-cost-more-than-was-listed.md.
	MaxFee string `default:"0" help:"Agree to a fee up to this, in the fee's asset. It is needed only once a full key table has raised the fee."`
}

func (keyAddCmd) Help() string {
	return "A key that can only trade is not safe from theft: a thief can trade the account's funds to itself at any price. " +
		"To bound that, give the program an account of its own.\n\n" +
		"Example:\n\n  quayside key add --key owner.key $(quayside key new trader.key)"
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
		account, err := accountFlags{Key: k.Key, Account: k.Account}.account(ctx, c)
		if err == nil {
			err = k.checkRights(ctx, c, public, account)
		}
		if err != nil {
			return err
		}
		maxFee, err := k.agreeFee(ctx, out, c)
		if err != nil {
			return err
		}
		tx, err := k.do(ctx, out, c, client.AddKeyFor(public, !k.FullRights, maxFee))
		if err == nil {
			err = k.checkRights(ctx, c, public, account) // another command may have added it meanwhile
		}
		if err != nil {
			return err
		}
		return out.Result(tx, "Key %s has %s. Use it with --account %d.", public.Short(), rights(!k.FullRights), tx.Account)
	})
}

// agreeFee refuses a spare key that costs more than the usual fee, unless the user has agreed to that.
// It returns the highest fee to sign for, or 0 for the usual one.
func (k keyAddCmd) agreeFee(ctx context.Context, out *Output, c *client.Client) (uint64, error) {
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
		return key.Account == account && !key.Revoked && key.TradeOnly == k.FullRights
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
	return usage(fmt.Errorf("in account %d, key %s already has %s; to change that, end it with `quayside key revoke`, and then add it",
		account, public.Short(), rights(other.TradeOnly)))
}

func rights(tradeOnly bool) string {
	if tradeOnly {
		return "the right to trade, and no other"
	}
	return "full rights"
}

type keyRevokeCmd struct {
	signerFlags
	PublicKey string `arg:"" help:"The other key, as from 'quayside key list'."`
}

func (keyRevokeCmd) Help() string {
	return "Its orders stay open.\n\nExample:\n\n  quayside key revoke --key owner.key $(quayside key show trader.key)"
}

func (k keyRevokeCmd) Run(ctx context.Context, out *Output) error {
	public, err := parseAddress(k.PublicKey)
	if err != nil {
		return err
	}
	return k.with(ctx, func(ctx context.Context, c *client.Client) error {
		account, err := accountFlags{Key: k.Key, Account: k.Account}.account(ctx, c)
		if err != nil {
			return err
		}
		// A key can be added twice, and is not revoked while any entry works.
		entry, err := findEntry(ctx, c, public, &account)
		for err == nil {
			tx, failed := k.do(ctx, out, c, client.RevokeKey(entry.Index))
			if failed != nil && (tx == nil || tx.Operations[0].Outcome != "no_such_key") { // a lagging verifier may have given an old entry
				return failed
			}
			tried := entry.Index
			if entry, err = c.KeyIn(ctx, public, account); errors.Is(err, client.ErrNoAccount) {
				return out.Result(tx, "Key %s is revoked, in block %d.", public.Short(), tx.Height)
			} else if err == nil && failed != nil && entry.Index == tried {
				return failed
			}
		}
		return err
	})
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
		lines := []string{fmt.Sprintf("Account %d's keys, as of block %d:", number, account.Position.Height)}
		for _, key := range account.Keys {
			state := rights(key.TradeOnly)
			if key.Revoked {
				state = "revoked"
			}
			lines = append(lines, fmt.Sprintf("  %s  %s", checksummed(key.PublicKey), state))
		}
		return out.Result(account, "%s", orNothing(lines))
	})
}
