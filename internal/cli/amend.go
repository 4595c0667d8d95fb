package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/govern"
	"github.com/tidewell/quayside/internal/user/amount"
)

type decreeGameCmd struct {
	draftFlags
	windowFlag
	At       uint64            `placeholder:"BLOCK" help:"The block in which it takes effect. By default, three windows from now."`
	Bond     string            `placeholder:"AMOUNT" help:"Every stake. By default, the least that covers the money in use."`
	Set      map[string]uint64 `mapsep:"," placeholder:"NAME=N" help:"Set a parameter, such as game.clock=200."`
	Return   string            `placeholder:"AMOUNT" help:"Give back this much of the reserve of --return-to, at the switch."`
	ReturnTo genesis.Address   `placeholder:"HEX" help:"The ledger address whose reserve it is."`
}

func (decreeGameCmd) Help() string {
	return "Every stake is paid back at the switch. See docs/operators/operating.md.\n\nExample:\n\n  quayside decree game game.json --set game.clock=200"
}

func (c decreeGameCmd) Run(ctx context.Context, out *Output) error {
	if (c.Return == "") != (c.ReturnTo == genesis.Address{}) {
		return exitError{errors.New("--return and --return-to go together"), exitUsage}
	}
	return c.draft(ctx, out, govern.Order{Action: govern.Amend, Height: c.At}, func(state *ledger.State, order *govern.Order) (err error) {
		if c.Return != "" {
			order.Return.Address = c.ReturnTo
			order.Return.Amount, err = bondAmount(state.Genesis(), "--return", c.Return)
		}
		if err == nil {
			order.Terms, err = govern.OpenTerms(state, order.Return.Amount, func(t *genesis.Terms) error { return c.edit(state, t) })
		}
		if err != nil {
			return err
		}
		assets := amount.Of(state.Genesis().Assets)
		out.Progress("%s%s is in use. Each verifier's stake and balance must come to %s.", describeWindow(dutyAfter(state, *order)),
			assets.Format(genesis.BondAsset, state.InUse()), assets.Format(genesis.BondAsset, order.Terms.Game.MinBond))
		return nil
	})
}

func (c decreeGameCmd) edit(state *ledger.State, t *genesis.Terms) (err error) {
	if err := c.amend(state, t); err != nil {
		return err
	}
	for name, value := range c.Set {
		if !strings.HasPrefix(name, "game.") && !strings.HasPrefix(name, "limits.") {
			return exitError{fmt.Errorf("a decree cannot set %s; it sets parameters that start with game. or limits, and `quayside decree room` sets fees and rooms", name), exitUsage}
		}
		if err := deploy.SetParameter(t, name, value); err != nil {
			return err
		}
	}
	if c.Bond != "" {
		t.Game.MinBond, err = bondAmount(state.Genesis(), "--bond", c.Bond)
	}
	return err
}

type decreeReserveCmd struct {
	clusterFlags
	tipFlag
	amountArg
	Key string `required:"" type:"path" help:"The key file whose ledger money it is."`
}

func (decreeReserveCmd) Help() string {
	return "Only a decree can give the money back.\n\n" +
		"Example:\n\n  quayside decree reserve --key cluster/treasury.key 9,000,000,000 USD"
}

func (r decreeReserveCmd) Run(ctx context.Context, out *Output) error {
	return r.with(ctx, func(ctx context.Context, c *client.Client) error {
		asset, units, err := r.parse(c)
		if err != nil {
			return err
		}
		if asset != genesis.BondAsset {
			return usage(fmt.Errorf("only %s, which stakes are made of, can be reserved", c.Genesis().Assets[genesis.BondAsset].Symbol))
		}
		if err := r.offer(c); err != nil {
			return err
		}
		owner, err := holdKey(ctx, out, r.Key)
		if err != nil {
			return err
		}
		defer owner.release()
		if err := out.moving(func() error { return c.Reserve(ctx, owner.private, units) }); err != nil {
			return err
		}
		reserved := c.FormatAmount(asset, units)
		return out.Result(map[string]any{"amount": reserved}, "Reserved %s. A new `quayside decree game` can now set a smaller bond.", reserved)
	})
}
