package cli

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/ops/founding"
	"github.com/tidewell/quayside/internal/user/amount"
)

type assetCmd struct {
	Add    assetAddCmd    `cmd:"" help:"List a new asset, with the admin's key."`
	Issue  assetIssueCmd  `cmd:"" help:"Make units of an asset in its issuer's ledger account."`
	Redeem assetRedeemCmd `cmd:"" help:"Destroy units of an asset in its issuer's ledger account."`
}

func (assetCmd) Help() string {
	return "Example:\n\n  quayside asset add SHA-MAR27 --key admin.key\n  quayside asset issue 5,000 SHA-MAR27 --key admin.key"
}

// officeFlags are for what the admin or an issuer signs.
type officeFlags struct {
	clusterFlags
	tipFlag
	Key string `required:"" env:"QUAYSIDE_KEY" type:"path" help:"The admin's or the issuer's key file. Its ledger address pays the fee."`
}

func (f officeFlags) inOffice(ctx context.Context, out *Output, use func(context.Context, *client.Client, ed25519.PrivateKey) error) error {
	return f.with(ctx, func(ctx context.Context, c *client.Client) error {
		if err := f.offer(c); err != nil {
			return err
		}
		key, err := holdKey(ctx, out, f.Key)
		if err != nil {
			return err
		}
		defer key.release()
		return use(ctx, c, key.private)
	})
}

// add lists what read finds, apart from what is listed already.
func (f officeFlags) add(ctx context.Context, out *Output, mark amount.Mark, issuer client.Address, read func(*founding.Additions) error) error {
	return f.inOffice(ctx, out, func(ctx context.Context, c *client.Client, admin ed25519.PrivateKey) error {
		var refused error
		for listed := -1; ; {
			now, err := c.Catalog(ctx)
			if err != nil || len(now.Assets)+len(now.Markets) == listed {
				return cmp.Or(refused, err)
			}
			listed = len(now.Assets) + len(now.Markets)
			added := founding.AddTo(now, mark, cmp.Or(issuer, client.AddressOf(admin)))
			if err := read(added); err != nil {
				return usage(err)
			}
			// A listing that was on its way, such as an interrupted command's, may land first.
			refused = list(ctx, out, c, admin, added)
			if !errors.Is(refused, client.ErrNotTaken) {
				return refused
			}
		}
	})
}

func list(ctx context.Context, out *Output, c *client.Client, admin ed25519.PrivateKey, added *founding.Additions) error {
	assets, markets := map[string]uint16{}, map[string]uint16{}
	result, what := map[string]any{"assets": assets, "markets": markets}, ""
	for _, l := range added.Changes {
		if l.Action == client.ListAsset {
			assets[l.Asset.Symbol], what = l.Number, fmt.Sprintf("%s as asset %d", l.Asset.Symbol, l.Number)
		} else {
			markets[l.Market.Name], what = l.Number, fmt.Sprintf("%s as market %d", l.Market.Name, l.Number)
		}
	}
	if len(added.Changes) == 0 {
		return out.Result(result, "That is listed already, on the same terms.")
	} else if len(added.Changes) > 1 {
		what = fmt.Sprintf("%s new assets and %s new markets", amount.Count(len(assets)), amount.Count(len(markets)))
	}
	var tx *api.Transaction
	err := out.moving(func() (err error) {
		tx, err = c.List(ctx, admin, added.Changes...)
		return err
	})
	if err != nil {
		return err
	}
	return out.Result(result, "Listed %s, in block %d.", what, tx.Height)
}

type issuerFlag struct {
	Issuer client.Address `placeholder:"ADDRESS" help:"The ledger address that issues and redeems a new asset. By default, the admin's."`
}

type assetAddCmd struct {
	officeFlags
	issuerFlag
	Symbol   string `arg:"" help:"A capital letter, and up to 15 more capitals, digits or hyphens. It is never used again."`
	Decimals string `default:"0" help:"Its decimal places."`
	Supply   string `help:"The most that can be outstanding. By default, 2^62 of its smallest unit."`
}

func (assetAddCmd) Help() string {
	return "Example:\n\n  quayside asset add SHA-MAR27 --key admin.key --issuer $(quayside key show issuer.key)"
}

func (a assetAddCmd) Run(ctx context.Context, out *Output) error {
	return a.add(ctx, out, amount.Typed, a.Issuer, func(added *founding.Additions) error {
		return added.Add(founding.Row{Name: a.Symbol, Decimals: a.Decimals, Supply: a.Supply})
	})
}

type supplyFlags struct {
	officeFlags
	amountArg
}

func (f supplyFlags) change(ctx context.Context, out *Output, verb string, send func(*client.Client, context.Context, ed25519.PrivateKey, uint16, uint64) error) error {
	return f.inOffice(ctx, out, func(ctx context.Context, c *client.Client, issuer ed25519.PrivateKey) error {
		asset, units, err := f.parse(c)
		if err == nil {
			err = out.moving(func() error { return send(c, ctx, issuer, asset, units) })
		}
		if err != nil {
			return err
		}
		result := map[string]any{"amount": c.FormatAmount(asset, units)}
		outstanding, err := c.Outstanding(ctx, asset)
		if err != nil { // it is done, and must not look like something to try again
			return out.Result(result, "%s %s on the ledger.", verb, result["amount"])
		}
		result["outstanding"] = c.FormatAmount(asset, outstanding)
		return out.Result(result, "%s %s on the ledger. Outstanding: %s.", verb, result["amount"], result["outstanding"])
	})
}

type assetIssueCmd struct{ supplyFlags }

func (assetIssueCmd) Help() string {
	return "Deposit them next, to trade or to pay.\n\nExample:\n\n  quayside asset issue 5,000 SHA-MAR27 --key issuer.key"
}

func (a assetIssueCmd) Run(ctx context.Context, out *Output) error {
	return a.change(ctx, out, "Issued", (*client.Client).Issue)
}

type assetRedeemCmd struct{ supplyFlags }

func (assetRedeemCmd) Help() string {
	return "Holders first withdraw or send them to the issuer's address.\n\nExample:\n\n  quayside asset redeem 5,000 SHA-MAR27 --key issuer.key"
}

func (a assetRedeemCmd) Run(ctx context.Context, out *Output) error {
	return a.change(ctx, out, "Redeemed", (*client.Client).Redeem)
}
