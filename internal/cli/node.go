package cli

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/tidewell/quayside/internal/headroom"
	"github.com/tidewell/quayside/internal/ledger"
	"github.com/tidewell/quayside/internal/network"
	"github.com/tidewell/quayside/internal/nodehome"
	"github.com/tidewell/quayside/internal/sequencer"
	"github.com/tidewell/quayside/internal/verifier"
	"github.com/tidewell/quayside/web"
)

// nodeFlags are common to the three roles.
type nodeFlags struct {
	Home       string `required:"" type:"existingdir" help:"The node's folder, with node.toml and genesis.json."`
	Supervised bool   `hidden:"" help:"Stop when standard input closes, so that the node does not outlive its devnet."`
}

func runNode[Config any](ctx context.Context, out *Output, flags nodeFlags, run func(context.Context, string, Config, *slog.Logger) error) error {
	var config Config
	if err := network.ReadTOML(filepath.Join(flags.Home, nodehome.ConfigFile), &config); err != nil {
		return err
	}
	headroom.Keep(ctx)
	// Paths in node.toml are relative to the home.
	if err := errors.Join(os.Chdir(flags.Home), network.TrustCA(flags.Home)); err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	if flags.Supervised {
		go func() {
			_, _ = io.Copy(io.Discard, os.Stdin) // any end of the pipe means the same
			stop()
		}()
	}
	if err := run(ctx, flags.Home, config, out.Log()); ctx.Err() == nil {
		return err
	}
	return nil
}

type ledgerCmd struct{ nodeFlags }

func (ledgerCmd) Help() string {
	return "Example:\n\n  quayside ledger --home /var/lib/quayside/ledger0"
}

func (c ledgerCmd) Run(ctx context.Context, out *Output) error {
	return runNode(ctx, out, c.nodeFlags, ledger.Run)
}

type sequencerCmd struct{ nodeFlags }

func (sequencerCmd) Help() string {
	return "Example:\n\n  quayside sequencer --home /var/lib/quayside/sequencer0"
}

func (c sequencerCmd) Run(ctx context.Context, out *Output) error {
	return runNode(ctx, out, c.nodeFlags, sequencer.Run)
}

type verifierCmd struct{ nodeFlags }

func (verifierCmd) Help() string {
	return "Example:\n\n  quayside verifier --home /var/lib/quayside/verifier0"
}

func (c verifierCmd) Run(ctx context.Context, out *Output) error {
	return runNode(ctx, out, c.nodeFlags, runVerifier)
}

// runVerifier runs a verifier that also serves the explorer.
func runVerifier(ctx context.Context, home string, config verifier.Config, log *slog.Logger) error {
	config.Explorer = web.Explorer()
	return verifier.Run(ctx, home, config, log)
}
