package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/node/validator"
	"github.com/tidewell/quayside/internal/ops/govern"
	"github.com/tidewell/quayside/internal/sys/home"
	"github.com/tidewell/quayside/internal/user/network"
)

type decreeValidatorCmd struct {
	draftFlags
	Add    genesis.Address `placeholder:"KEY" help:"The newcomer's public key, as quayside key show prints it. Its node must be running, and votes too."`
	Remove string          `placeholder:"KEY" help:"The public key of the validator that leaves. With --add, it is replaced in one step."`
}

func (decreeValidatorCmd) Help() string {
	return "The ledger takes one such decree in 300 blocks. See docs/operators/operating.md.\n\nExample:\n\n" +
		"  quayside decree validator change.json --add $(quayside key show cluster/ledger5/node.key) --remove $(quayside key show cluster/ledger2/node.key)"
}

func (c decreeValidatorCmd) Run(ctx context.Context, out *Output) error {
	order := govern.Order{Action: govern.ChangeValidators, Add: c.Add}
	if c.Remove != "" {
		var err error
		if order.Remove, err = genesis.ParseAddress(c.Remove); err != nil { // it needs no checksum, since it must be a validator's
			return usage(fmt.Errorf("--remove: %w", err))
		}
	} else if c.Add == (genesis.Address{}) {
		return usage(errors.New("give --add, --remove or both"))
	}
	return c.draft(ctx, out, order, nil)
}

// checkNewcomer compares the node in the home with the peers that it lists.
func (c decreeVoteCmd) checkNewcomer(ctx context.Context, key genesis.Address) error {
	var config validator.Config
	n, err := network.OfGenesis(filepath.Join(c.Home, genesis.FileName))
	if err := errors.Join(err, network.TrustCA(c.Home), network.ReadTOML(filepath.Join(c.Home, home.ConfigFile), &config)); err != nil {
		return err
	}
	n.Ledger = []string{cmp.Or(c.Own, config.OnThisMachine())}
	for _, peer := range config.Peers {
		n.Ledger = append(n.Ledger, peer.API)
	}
	up, err := dialLedger(n)
	if err != nil {
		return err
	}
	defer up.Close()
	return govern.Ledger{Genesis: n.Genesis, Client: up}.CheckNewcomer(ctx, key)
}
