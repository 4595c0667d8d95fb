package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/node/verifier/challenger"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/govern"
	"github.com/tidewell/quayside/internal/user/amount"
)

type decreeCapsCmd struct {
	draftFlags
	At   uint64            `placeholder:"BLOCK" help:"The block in which it takes effect. By default, three windows from now."`
	Caps string            `placeholder:"NAME" help:"Take the caps and safe limit of this name, such as 400k. docs/operators/sizing.md lists them."`
	Set  map[string]uint64 `mapsep:"," placeholder:"NAME=N" help:"Change a limit in force, such as limits.floor.work=3000000. With neither flag, the chain gets the largest named caps that are within its present ones, or else the smallest."`
}

func (decreeCapsCmd) Help() string {
	return "Every challenger must be large enough for the safe limit before it takes effect. See docs/watchers/brake.md.\n\n" +
		"Example:\n\n  quayside decree caps caps.json --set limits.block_work=3000000"
}

func (c decreeCapsCmd) Run(ctx context.Context, out *Output) error {
	return c.draft(ctx, out, govern.Order{Action: govern.Amend, Height: c.At}, func(state *ledger.State, order *govern.Order) error {
		t := state.Terms()
		if state.CanDropWidth() {
			t.Limits.Width = 0
		}
		if len(c.Set) == 0 || c.Caps != "" {
			if state.Edition() == 0 {
				return errors.New("a new chain's floor is not safe under this chain's rules; upgrade them first, with `quayside decree upgrade`")
			}
			d := challenger.Duty{Genesis: state.Genesis(), Terms: t, Edition: state.Edition()}
			name := cmp.Or(c.Caps, d.CoveredSize().Name)
			limits, err := namedCaps(d, name)
			if err != nil {
				return err
			}
			t.Limits = limits
			if near := ledger.Towards(state.Limits(), t.Limits); near != t.Limits {
				out.Log().Warn("one decree can at most halve the safe limit, so this goes part of the way; draft it again once it is in force", "caps", name)
				t.Limits = near
			}
		}
		for name, value := range c.Set {
			if !strings.HasPrefix(name, "limits.") {
				return usage(fmt.Errorf("%s is not a limit; `quayside decree game` sets the game's parameters", name))
			}
			if err := deploy.SetParameter(&t, name, value); err != nil {
				return err
			}
		}
		order.Terms = t
		return nil
	})
}

// namedCaps returns a chain's limits with the caps of that name. A long window has names of its own.
func namedCaps(d challenger.Duty, name string) (genesis.Limits, error) {
	l := d.Terms.Limits
	size, err := d.Genesis.OfferedSize(d.Edition, name)
	use := l.UseSize
	if d.Terms.Game.IsLong() {
		size, err = genesis.LongSizeNamed(d.Edition, name)
		use = l.UseLongSize
	}
	if err != nil {
		return l, usage(err)
	}
	use(size)
	return l, nil
}

type decreeDebtsCmd struct{ clusterFlags }

func (decreeDebtsCmd) Help() string { return "Example:\n\n  quayside decree debts" }

type debtRow struct {
	Stake      game.StakeID `json:"stake"`
	Owner      game.Key     `json:"owner"`
	Debt       uint64       `json:"debt"`
	MaxDebt    uint64       `json:"max_debt"`
	BarredFrom uint64       `json:"barred_from,omitempty"`
}

func (c decreeDebtsCmd) Run(ctx context.Context, out *Output) error {
	return c.govern(ctx, func(ctx context.Context, chain govern.Ledger) error {
		state, err := chain.State(ctx)
		if err != nil {
			return err
		}
		assets, rows, text := amount.Of(chain.Genesis.Assets), []debtRow{}, ""
		for stake := range state.Game().Stakes() {
			if stake.Debt == 0 || stake.Forfeited {
				continue
			}
			rows = append(rows, debtRow{stake.ID, stake.Owner, stake.Debt, stake.MaxDebt(), stake.BarredFrom})
			text += fmt.Sprintf("\nStake %d of %s owes %s, of at most %s.",
				stake.ID, stake.Owner, assets.Format(genesis.BondAsset, stake.Debt), assets.Format(genesis.BondAsset, stake.MaxDebt()))
			if stake.BarredFrom != 0 {
				text += fmt.Sprintf(" It is barred from block %d.", stake.BarredFrom)
			}
		}
		return out.Result(map[string]any{"debts": rows}, "Stakes that owe for braking: %d.%s", len(rows), text)
	})
}

type debtorFlags struct {
	draftFlags
	Stake game.StakeID `required:"" placeholder:"N" help:"The stake's number, as quayside decree debts lists it."`
}

type decreeForgiveCmd struct{ debtorFlags }

func (decreeForgiveCmd) Help() string {
	return "It is for a challenger that had to throttle because the blocks were hostile.\n\nExample:\n\n  quayside decree forgive forgive.json --stake 1"
}

func (c decreeForgiveCmd) Run(ctx context.Context, out *Output) error {
	return c.draft(ctx, out, govern.Order{Action: govern.Forgive, Stake: c.Stake}, nil)
}

type decreeBarCmd struct{ debtorFlags }

func (decreeBarCmd) Help() string {
	return "Replay the blocks first: a challenger that is barred while it needs to throttle can fall a window behind.\n\n" +
		"Example:\n\n  quayside decree bar bar.json --stake 7"
}

func (c decreeBarCmd) Run(ctx context.Context, out *Output) error {
	return c.draft(ctx, out, govern.Order{Action: govern.Bar, Stake: c.Stake}, nil)
}
