package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"unicode"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/user/payrun"
)

// amountArg is an amount and its asset, typed as one argument or as two.
type amountArg struct {
	Amount []string `arg:"" help:"Such as 1,250.50 USD."`
}

func (a amountArg) parse(c *client.Client) (asset uint16, units uint64, err error) {
	// Joined, "3 100 USD" would be 3,100.
	numeric := func(arg string) bool { return strings.IndexFunc(arg, unicode.IsDigit) == 0 }
	if len(a.Amount) > 2 || len(a.Amount) == 2 && numeric(a.Amount[0]) && numeric(a.Amount[1]) {
		return 0, 0, usage(fmt.Errorf("%q is not one amount and its asset, such as 1,250.50 USD", a.Amount))
	}
	asset, units, err = c.ParseAmount(strings.Join(a.Amount, " "))
	if err == nil && units == 0 {
		err = errors.New("the amount is 0")
	}
	return asset, units, usage(err)
}

// tipFlag lets a ledger transaction outbid others.
type tipFlag struct {
	// A tip outbids others for a full block; the time saved was not measured. It is off because it buys nothing
	// while blocks have room. Give one when a ledger transaction waits. See journal/independent-reading.md.
	Tip string `default:"0" help:"Pay the ledger this much more than its fee, in the fee's asset, to go first when blocks are full."`
}

func (f tipFlag) offer(c *client.Client) (err error) {
	_, c.Tip, err = c.ParseAmount(f.Tip + " " + c.Genesis().Assets[genesis.BondAsset].Symbol)
	return usage(err)
}

// depositBlocks is the usual wait: one to enter the inbox, and one or two to be placed.
const depositBlocks = 3

type depositCmd struct {
	clusterFlags
	tipFlag
	amountArg
	Key     string  `required:"" env:"QUAYSIDE_KEY" type:"path" help:"Your key file."`
	From    string  `type:"path" help:"The key file whose ledger address pays. By default, your own."`
	Account *uint64 `type:"account" xor:"account" help:"The account to credit. By default, $$QUAYSIDE_ACCOUNT if your key is in it, or the one that your key opened, or else a new one."`
	// It lets a key that a stranger has added to an account open its own; that was not measured. It is off because
	// a trading key would get full rights over the money. Use it only for a key that is yours alone. See journal/bugs/U4-deposit-for-the-wrong-owner.md.
	Open bool `xor:"account" help:"Use or open the key's own account, although the key was first added to another. The key then has full rights over this money."`
}

func (depositCmd) Help() string {
	return "Example:\n\n  quayside deposit --key carrier.key --from .quayside/faucet.key 1,000 USD"
}

func (d depositCmd) Run(ctx context.Context, out *Output) error {
	return d.with(ctx, func(ctx context.Context, c *client.Client) error {
		asset, units, err := d.parse(c)
		if err != nil {
			return err
		}
		if err := d.offer(c); err != nil {
			return err
		}
		key, err := client.ReadKey(d.Key)
		if err != nil {
			return err
		}
		if d.Account == nil && !d.Open {
			if d.Account, err = accountFromEnvironment(ctx, c, client.AddressOf(key)); err != nil {
				return err
			}
		}
		if d.Account == nil {
			if err := d.checkOwner(ctx, c, client.AddressOf(key)); err != nil {
				return err
			}
		} else if _, err := findAccount(ctx, c, *d.Account); err != nil {
			return err
		}
		payer, err := holdKey(ctx, out, cmp.Or(d.From, d.Key))
		if err != nil {
			return err
		}
		defer payer.release()
		out.Progress("Depositing; it takes about %v.", blocksTime(c, depositBlocks))
		var account uint64
		err = out.moving(func() (err error) {
			if d.Account != nil {
				account, err = *d.Account, c.Deposit(ctx, payer.private, *d.Account, asset, units)
			} else {
				account, err = c.DepositTo(ctx, payer.private, client.AddressOf(key), asset, units)
			}
			return err
		})
		if err != nil {
			return err
		}
		amount := c.FormatAmount(asset, units)
		return out.Result(map[string]any{"account": account, "amount": amount}, "Deposited %s into account %s.", amount, client.FormatAccount(account))
	})
}

// checkOwner refuses to guess the account of a key that was first given rights in another's. Its thief could have opened one since.
func (d depositCmd) checkOwner(ctx context.Context, c *client.Client, public client.Address) error {
	switch _, err := c.OwnKey(ctx, public); {
	case err != nil && (!errors.Is(err, client.ErrNoAccount) || errors.Is(err, client.ErrRevoked)):
		return err
	case d.Open:
		return nil
	case err != nil:
		if err := catchUp(ctx, c, whereKeyWorks(public)); err != nil {
			return err
		}
	}
	first, err := c.FindKey(ctx, public, func(*api.Key) bool { return true })
	if first == nil || first.OpenedAccount {
		return err
	}
	return usage(fmt.Errorf("nothing was sent: key %s was first added to account %s. If you know that account to be yours, "+
		"give --account %[2]s. For one that the key fully controls, add --open", public.Short(), client.FormatAccount(first.Account)))
}

// accountFromEnvironment returns the account that the key's other commands act for, or nil if none is set.
// One that does not have the key is refused, since the setting may be left over from other work.
func accountFromEnvironment(ctx context.Context, c *client.Client, public client.Address) (*uint64, error) {
	text := os.Getenv("QUAYSIDE_ACCOUNT")
	if text == "" {
		return nil, nil
	}
	account, err := client.ParseAccount(text)
	if err != nil {
		return nil, usage(fmt.Errorf("QUAYSIDE_ACCOUNT: %w", err))
	}
	if _, err := findEntry(ctx, c, public, &account); err != nil {
		return nil, fmt.Errorf("QUAYSIDE_ACCOUNT is set, but %w; unset it, or give --account", err)
	}
	return &account, nil
}

type transferCmd struct {
	signerFlags
	amountArg
	proposeFlag
	To        uint64  `required:"" type:"account" placeholder:"ACCOUNT" help:"The account to pay. Give its check letter too, as in 1234Y, to catch a typing error."`
	Reference *string `help:"Such as an invoice's number. It is public, both statements show it, and your account can pay under it only once."`
	// It lets a payment go on where the command would stop to ask. It is off because a wrong
	// answer pays twice. Give it only when transfer asks for it. See journal/aliases.md.
	After *payrun.Answer `placeholder:"ANSWER" help:"With --reference, when the command asks: this is none of the payments that it showed."`
}

func (transferCmd) Help() string {
	return "Example:\n\n  quayside transfer --key shipper.key --to 2D 1,250.50 USD --reference INV-1001"
}

func (t transferCmd) Run(ctx context.Context, out *Output) error {
	return t.with(ctx, func(ctx context.Context, c *client.Client) error {
		asset, units, err := t.parse(c)
		if err != nil {
			return err
		}
		ops, check := []client.Op{client.Transfer(t.To, asset, units)}, func(*heldKey) error { return nil }
		switch {
		case t.Reference == nil && t.After != nil:
			return usage(errors.New("--after needs --reference"))
		case t.Reference == nil:
		case client.TidyReference(*t.Reference) == "":
			return usage(errors.New("the reference is empty"))
		default:
			check = func(key *heldKey) (err error) {
				single := payrun.Single{Account: t.To, Asset: asset, Amount: units, Typed: *t.Reference, Forced: t.Force, After: t.After}
				ops[0], err = checkSpelling(ctx, out, c, key, single)
				return err
			}
		}
		if err := tellCrowdFee(ctx, out, c, t.To, asset); err != nil {
			return fmt.Errorf("nothing was sent: %w", err)
		}
		if t.Propose != "" {
			return t.proposeIf(ctx, out, c, t.keyFlags, check, ops...)
		}
		tx, err := t.doIf(ctx, out, c, check, ops...)
		if err != nil {
			return err
		}
		return out.Result(tx, "Paid %s to account %s, posted in block %d.", c.FormatAmount(asset, units), client.FormatAccount(t.To), tx.Height)
	})
}

// checkSpelling returns the transfer to sign, unless it may have been made under the same reference typed another way.
func checkSpelling(ctx context.Context, out *Output, c *client.Client, key *heldKey, single payrun.Single) (op client.Op, err error) {
	if err := catchUp(ctx, c, "whether this is already paid"); err != nil {
		return op, fmt.Errorf("nothing was sent: %w", err)
	}
	if !single.Forced { // so that silent sequencers are reported as for any other transaction
		signer, err := key.signer(ctx, out, c)
		if err != nil {
			return op, err
		}
		signer.Close()
	}
	single.Client, single.Payer = c, key.entry.Account
	op, err = single.Check(ctx)
	if errors.Is(err, payrun.ErrMayBePaid) {
		return op, usage(err)
	} else if err != nil {
		return op, err
	}
	return op, tellReferenceFee(ctx, out, c)
}

func tellReferenceFee(ctx context.Context, out *Output, c *client.Client) error {
	rules, err := c.References(ctx, 0, nil)
	if fee := rules.GetFee(); fee > 0 {
		out.Progress("Room for references is short, so each payment under one now costs %s more.", c.FormatAmount(genesis.BondAsset, fee))
	}
	return err
}

type sendCmd struct {
	clusterFlags
	tipFlag
	amountArg
	Key string `required:"" env:"QUAYSIDE_KEY" type:"path" help:"The key file whose ledger address pays."`
	To  string `required:"" help:"The ledger address to pay, as from 'quayside key show'."`
}

func (sendCmd) Help() string {
	return "Example:\n\n  quayside send --key .quayside/faucet.key --to $(quayside key show carrier.key) 50 USD"
}

func (s sendCmd) Run(ctx context.Context, out *Output) error {
	return s.with(ctx, func(ctx context.Context, c *client.Client) error {
		asset, units, err := s.parse(c)
		if err != nil {
			return err
		}
		if err := s.offer(c); err != nil {
			return err
		}
		to, err := recipient(ctx, c, s.To, s.Key)
		if err != nil {
			return err
		}
		payer, err := holdKey(ctx, out, s.Key)
		if err != nil {
			return err
		}
		defer payer.release()
		if err := out.moving(func() error { return c.LedgerSend(ctx, payer.private, to, asset, units) }); err != nil {
			return err
		}
		amount := c.FormatAmount(asset, units)
		return out.Result(map[string]any{"to": to, "amount": amount}, "Sent %s to %s on the ledger.", amount, to.Checksummed())
	})
}
