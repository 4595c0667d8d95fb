package cli

import (
	"context"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/ops/govern"
	"github.com/tidewell/quayside/internal/user/amount"
)

type appointeeFlag struct {
	Key genesis.Address `required:"" placeholder:"HEX" help:"The new key's public half, as quayside key show prints it."`
}

type decreeAdminCmd struct {
	draftFlags
	appointeeFlag
}

func (decreeAdminCmd) Help() string {
	return "Example:\n\n  quayside decree admin admin.json --key $(quayside key show admin.key)"
}

func (c decreeAdminCmd) Run(ctx context.Context, out *Output) error {
	return c.draft(ctx, out, govern.Order{Action: govern.SetAdmin, Appointee: c.Key}, nil)
}

type decreeIssuerCmd struct {
	draftFlags
	appointeeFlag
	Asset   string          `required:"" xor:"whose" help:"The symbol of the asset that gets this issuer."`
	Replace genesis.Address `required:"" xor:"whose" placeholder:"HEX" help:"An issuer's key, to be replaced for all its assets."`
}

func (decreeIssuerCmd) Help() string {
	return "Example:\n\n  quayside decree issuer issuer.json --asset LAX --key $(quayside key show issuer.key)"
}

func (c decreeIssuerCmd) Run(ctx context.Context, out *Output) error {
	if c.Asset == "" {
		return c.draft(ctx, out, govern.Order{Action: govern.ReplaceIssuer, Appointee: c.Key, Remove: c.Replace}, nil)
	}
	return c.draft(ctx, out, govern.Order{Action: govern.SetIssuer, Appointee: c.Key}, func(state *ledger.State, o *govern.Order) (err error) {
		o.Asset, err = amount.Of(state.Catalog().Assets).Find(c.Asset)
		return usage(err)
	})
}
