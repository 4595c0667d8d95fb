package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/ops/govern"
	"github.com/tidewell/quayside/internal/ops/health"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/home"
	"github.com/tidewell/quayside/internal/sys/keyfile"
	"github.com/tidewell/quayside/internal/user/network"
)

// dialLedger returns a client that starts from the handovers that the network pins.
func dialLedger(n *network.Network) (*ledgerclient.Client, error) {
	up, err := ledgerclient.New(n.Genesis, n.Ledger)
	if err != nil {
		return nil, err
	}
	return up, up.Eras.Learn(n.Handovers...)
}

// govern runs use on the ledger, and needs no sequencer.
func (f clusterFlags) govern(ctx context.Context, use func(context.Context, govern.Ledger) error) error {
	n, err := f.load()
	if err != nil {
		return err
	}
	up, err := dialLedger(n)
	if err != nil {
		return err
	}
	defer up.Close()
	ctx, cancel := context.WithTimeout(ctx, f.Timeout)
	defer cancel()
	verifiers := func(ctx context.Context) []*health.Answer {
		return health.Take(ctx, &network.Network{Genesis: n.Genesis, Names: n.Names, Verifiers: n.Verifiers, Challengers: n.Challengers}).Nodes
	}
	return use(ctx, govern.Ledger{Genesis: n.Genesis, Client: up, Verifiers: verifiers})
}

type rotateCmd struct {
	clusterFlags
	From string `required:"" type:"path" help:"The posting key's file."`
	To   string `required:"" type:"path" help:"The new key's file. Put it on each sequencer first, as operator.next.key."`
}

func (rotateCmd) Help() string {
	return "It is safe to run again. See docs/operators/operating.md.\n\nExample:\n\n  quayside rotate --from cluster/sequencer0/operator.key --to next.key"
}

func (c rotateCmd) Run(ctx context.Context, out *Output) error {
	from, err := keyfile.Read(c.From)
	if err != nil {
		return err
	}
	to, err := keyfile.Read(c.To)
	if err != nil {
		return err
	}
	return c.govern(ctx, func(ctx context.Context, chain govern.Ledger) error {
		next := genesis.Address(keyfile.Public(to))
		changed, err := chain.Rotate(ctx, from, next)
		if err != nil {
			return err
		}
		result := map[string]any{"operator": next, "changed": changed}
		if !changed {
			return out.Result(result, "Nothing was sent: the posting key is %s already.", next)
		}
		return out.Result(result, "The posting key is now %s.", next)
	})
}

type decreeCmd struct {
	Operator  decreeOperatorCmd  `cmd:"" help:"Draft a decree that replaces a lost or stolen posting key."`
	Admin     decreeAdminCmd     `cmd:"" help:"Draft a decree that names the key which lists assets and markets."`
	Issuer    decreeIssuerCmd    `cmd:"" help:"Draft a decree that names or replaces an issuer."`
	Validator decreeValidatorCmd `cmd:"" help:"Draft a decree that adds, removes or replaces one validator."`
	Upgrade   decreeUpgradeCmd   `cmd:"" help:"Draft a decree that schedules this release's rules."`
	Game      decreeGameCmd      `cmd:"" help:"Draft a decree that changes the bond, the clock or the challenge window."`
	Caps      decreeCapsCmd      `cmd:"" help:"Draft a decree that sets a block's caps, and the safe limit (floor) that a throttle holds it to."`
	Room      decreeRoomCmd      `cmd:"" help:"Draft a decree that raises the state limits on keys, orders or withdrawals, or changes fees."`
	Debts     decreeDebtsCmd     `cmd:"" help:"List the stakes that owe for throttling."`
	Forgive   decreeForgiveCmd   `cmd:"" help:"Draft a decree that clears what a stake owes for throttling."`
	Bar       decreeBarCmd       `cmd:"" help:"Draft a decree that stops a stake from throttling, once it owes half a bond."`
	Reserve   decreeReserveCmd   `cmd:"" help:"Set your own idle money aside, so that a decree can set a smaller bond."`
	Cancel    decreeCancelCmd    `cmd:"" help:"Draft a decree that cancels the scheduled upgrade or change of the game."`
	Vote      decreeVoteCmd      `cmd:"" help:"Add one validator's vote to a draft. It needs no network, but a newcomer's node must be in step."`
	Send      decreeSendCmd      `cmd:"" help:"Send a decree that more than two thirds have voted for."`
}

func (decreeCmd) Help() string {
	return "Example:\n\n  quayside decree upgrade upgrade.json\n" +
		"  quayside decree vote upgrade.json --home /var/lib/quayside/ledger0\n  quayside decree send upgrade.json"
}

type draftFlags struct {
	File string `arg:"" type:"path" help:"A new file for the draft."`
	clusterFlags
}

// draft writes the motion for an order, once fill, if given, has completed it. A pause with
// no height gets three windows: the ledger asks for two, and the third is for gathering the votes.
func (f draftFlags) draft(ctx context.Context, out *Output, order govern.Order, fill func(*ledger.State, *govern.Order) error) error {
	if _, err := os.Lstat(f.File); err == nil {
		return fmt.Errorf("%s exists; choose another name for the draft", f.File)
	}
	return f.govern(ctx, func(ctx context.Context, chain govern.Ledger) error {
		state, err := chain.State(ctx)
		if err == nil && fill != nil {
			err = fill(state, &order)
		}
		if err == nil && order.Action == govern.Amend {
			err = chain.Genesis.CheckNoWider(state.Limits(), order.Terms.Limits)
		}
		if err == nil {
			err = checkDuty(state, order)
		}
		if err != nil {
			return err
		}
		g, window, deadline := chain.Genesis, state.Game().Params().Window, ""
		if order.Pauses() {
			order.Height = cmp.Or(order.Height, state.Height()+3*window)
		}
		if order.Pauses() && order.Height < govern.Never {
			deadline = ", and must be sent within " + clock.Blocks(order.Height-2*window-state.Height(), g.BlockTime()).FromNow()
			deadline += describePause(state, order) + describeGrowth(state, order)
		}
		handovers, err := chain.Handovers(ctx, state)
		if err != nil {
			return err
		}
		m, err := govern.Draft(state, order, handovers...)
		if err == nil {
			err = chain.CheckStakeable(ctx, state, order)
		}
		if err == nil {
			err = m.Write(f.File)
		}
		if err != nil {
			return err
		}
		replaces := ""
		if pending, is := state.Amendment(); is && order.Action == govern.Amend {
			replaces = fmt.Sprintf("\nIt replaces all of the change of the game that is pending for block %d.", pending.Height)
		}
		return out.Result(m, "Drafted: %v.%s\nIt needs %s%s.", m.Order, replaces, m.Needs(), deadline)
	})
}

type decreeOperatorCmd struct {
	draftFlags
	Key genesis.Address `required:"" placeholder:"HEX" help:"The new posting key's public half, as quayside key show prints it."`
}

func (decreeOperatorCmd) Help() string {
	return "Example:\n\n  quayside decree operator new-key.json --key $(quayside key show next.key)"
}

func (c decreeOperatorCmd) Run(ctx context.Context, out *Output) error {
	return c.draft(ctx, out, govern.Order{Action: govern.SetOperator, Operator: c.Key}, nil)
}

type decreeUpgradeCmd struct {
	draftFlags
	At uint64 `placeholder:"BLOCK" help:"The block in which it takes effect. By default, three windows from now."`
	// It lets a devnet rehearse the next upgrade. It is off because the draft changes with the source. See journal/switches.md.
	Draft bool `hidden:"" help:"On a devnet, go on to the draft of the next edition."`
}

func (decreeUpgradeCmd) Help() string {
	return "Run it with the new release. It drafts the step to the next edition of the rules.\n\nExample:\n\n  quayside decree upgrade upgrade.json --at 500000"
}

func (c decreeUpgradeCmd) Run(ctx context.Context, out *Output) error {
	return c.draft(ctx, out, govern.Order{Action: govern.Upgrade, Height: c.At}, func(state *ledger.State, order *govern.Order) error {
		images := machine.Editions()
		if c.Draft && !state.Genesis().Devnet {
			return usage(errors.New("only a devnet can run the draft of the rules"))
		} else if c.Draft {
			images = append(slices.Clip(images), machine.Draft())
		}
		next, last := int(state.Edition())+1, len(images)-1
		if next < last {
			out.Progress("Editions come one at a time. This decree starts edition %d; once that is in force, run this again for edition %d.", next, next+1)
		}
		order.Image = images[min(next, last)].Hash()
		return nil
	})
}

type decreeCancelCmd struct {
	draftFlags
	Game bool `help:"Cancel the change of the game, and not the upgrade."`
}

func (decreeCancelCmd) Help() string { return "Example:\n\n  quayside decree cancel cancel.json" }

func (c decreeCancelCmd) Run(ctx context.Context, out *Output) error {
	order := govern.Order{Action: govern.Cancel}
	if c.Game {
		order.Action = govern.CancelAmendment
	}
	return c.draft(ctx, out, order, nil)
}

type decreeVoteCmd struct {
	File string `arg:"" type:"path" help:"The draft, which gets the vote."`
	Home string `required:"" type:"existingdir" help:"A ledger node's folder, with its key and the genesis."`
	Own  string `placeholder:"ADDRESS" help:"For a newcomer: its node's client port. By default, the one in its node.toml, on this machine."`
}

func (decreeVoteCmd) Help() string {
	return "Example:\n\n  quayside decree vote upgrade.json --home /var/lib/quayside/ledger0"
}

func (c decreeVoteCmd) Run(ctx context.Context, out *Output) error {
	g, err := home.LoadGenesis(filepath.Join(c.Home, genesis.FileName))
	if err != nil {
		return err
	}
	m, err := readMotion(out, g, c.File)
	if err != nil {
		return err
	}
	key, err := keyfile.Read(filepath.Join(c.Home, home.KeyFile))
	if err != nil {
		return err
	}
	if own := genesis.Address(keyfile.Public(key)); m.Admits(own) {
		if err := c.checkNewcomer(ctx, own); err != nil {
			return fmt.Errorf("a newcomer votes only once its node has all undecided blocks: %w", err)
		}
	}
	if err := m.Vote(g, key); err != nil {
		return err
	}
	if err := m.Write(c.File); err != nil {
		return err
	}
	return out.Result(m, "Voted to %v.\n%s\nVotes in this copy: %d. It needs %s.", m.Order, m.Validity(), len(m.Votes), m.Needs())
}

type decreeSendCmd struct {
	Files []string `arg:"" type:"path" help:"The decree, or several copies of it with different votes."`
	clusterFlags
}

func (decreeSendCmd) Help() string {
	return "It is safe to run again.\n\nExample:\n\n  quayside decree send upgrade.ledger*.json"
}

func (c decreeSendCmd) Run(ctx context.Context, out *Output) error {
	return c.govern(ctx, func(ctx context.Context, chain govern.Ledger) error {
		m, err := readMotion(out, chain.Genesis, c.Files...)
		if err != nil {
			return err
		}
		chain.Tell = out.Progress
		sent, err := chain.Enact(ctx, m)
		if err != nil {
			return err
		} else if !sent {
			return out.Result(m, "Nothing was sent: the decree to %v is in force already.", m.Order)
		}
		return out.Result(m, "The ledger has enacted the decree to %v.", m.Order)
	})
}

func readMotion(out *Output, g *genesis.Genesis, paths ...string) (*govern.Motion, error) {
	m, err := govern.Read(g, paths...)
	if err != nil {
		return nil, err
	}
	for _, vote := range m.Dropped {
		out.Progress("%s, so it is left out.", vote)
	}
	return m, nil
}
