package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/genesis"
)

// amountArg is an amount and its asset, typed as one argument or as two.
type amountArg struct {
	Amount []string `arg:"" help:"Such as 1,250.50 USD."`
}

func (a amountArg) parse(c *client.Client) (asset uint8, units uint64, err error) {
	if asset, units, err = c.ParseAmount(strings.Join(a.Amount, " ")); err != nil {
		err = exitError{err, exitUsage}
	}
	return asset, units, err
}

type depositCmd struct {
	clusterFlags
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
		key, err := client.ReadKey(d.Key)
		if err != nil {
			return err
		}
		payer, err := client.ReadKey(cmp.Or(d.From, d.Key))
		if err != nil {
			return err
		}
		var account uint64
		if d.Account != nil {
			account, err = *d.Account, c.Deposit(ctx, payer, *d.Account, asset, units)
		} else {
			account, err = c.DepositTo(ctx, payer, client.AddressOf(key), asset, units)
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

type withdrawCmd struct {
	signerFlags
	amountArg
	To string `help:"The ledger address to pay. By default, the key's own."`
}

func (withdrawCmd) Help() string { return "Example:\n\n  quayside withdraw --key carrier.key 400 USD" }

func (w withdrawCmd) Run(ctx context.Context, out *Output) error {
	return w.with(ctx, func(ctx context.Context, c *client.Client) error {
		asset, units, err := w.parse(c)
		if err != nil {
			return err
		}
		to, err := w.address()
		if err != nil {
			return err
		}
		tx, err := w.do(ctx, out, c, client.Withdraw(to, asset, units))
		if err != nil {
			return err
		}
		return out.Result(tx, "Withdrawal %d, of %s, is posted in block %d. The ledger pays it once its root is final.",
			tx.Operations[0].Withdrawal.GetNumber(), c.FormatAmount(asset, units), tx.Height)
	})
}

func (w withdrawCmd) address() (client.Address, error) {
	if w.To == "" {
		key, err := client.ReadKey(w.Key)
		if err != nil {
			return client.Address{}, err
		}
		return client.AddressOf(key), nil
	}
	to, err := genesis.ParseAddress(w.To)
	if err == nil && !to.Usable() {
		err = fmt.Errorf("%s is not a ledger address: check it for a typing mistake", w.To)
	}
	return to, err
}
