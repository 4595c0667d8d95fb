package cli

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/genesis"
)

// amountArg is an amount and its asset, typed as one argument or as two.
type amountArg struct {
	Amount []string `arg:"" help:"Such as 1,250.50 USD."`
}

func (a amountArg) parse(c *client.Client) (asset uint8, units uint64, err error) {
	asset, units, err = c.ParseAmount(strings.Join(a.Amount, " "))
	if err == nil && units == 0 {
		err = errors.New("the amount is 0")
	}
	return asset, units, usage(err)
}

// tipFlag lets a ledger transaction outbid others.
type tipFlag struct {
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
	Account *uint64 `help:"The account to credit. By default, the one that your key opened, or else a new one."`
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
		payer, err := holdKey(ctx, out, cmp.Or(d.From, d.Key))
		if err != nil {
			return err
		}
		defer payer.release()
		out.Progress("Depositing; it takes about %v.", blocksTime(c, depositBlocks))
		var account uint64
		if d.Account != nil {
			account, err = *d.Account, c.Deposit(ctx, payer.private, *d.Account, asset, units)
		} else {
			account, err = c.DepositTo(ctx, payer.private, client.AddressOf(key), asset, units)
		}
		if err != nil {
			return err
		}
		amount := c.FormatAmount(asset, units)
		return out.Result(map[string]any{"account": account, "amount": amount}, "Deposited %s into account %d.", amount, account)
	})
}

type transferCmd struct {
	signerFlags
	amountArg
	To uint64 `required:"" help:"The account to pay."`
}

func (transferCmd) Help() string {
	return "Example:\n\n  quayside transfer --key shipper.key --to 2 1,250.50 USD"
}

func (t transferCmd) Run(ctx context.Context, out *Output) error {
	return t.with(ctx, func(ctx context.Context, c *client.Client) error {
		asset, units, err := t.parse(c)
		if err != nil {
			return err
		}
		tx, err := t.do(ctx, out, c, client.Transfer(t.To, asset, units))
		if err != nil {
			return err
		}
		return out.Result(tx, "Paid %s to account %d, posted in block %d.", c.FormatAmount(asset, units), t.To, tx.Height)
	})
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
		to, err := parseAddress(s.To)
		if err != nil {
			return err
		}
		payer, err := holdKey(ctx, out, s.Key)
		if err != nil {
			return err
		}
		defer payer.release()
		if err := c.LedgerSend(ctx, payer.private, to, asset, units); err != nil {
			return err
		}
		amount := c.FormatAmount(asset, units)
		return out.Result(map[string]any{"to": to, "amount": amount}, "Sent %s to %s on the ledger.", amount, to.Short())
	})
}
