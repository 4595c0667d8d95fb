package cli

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"runtime/pprof"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/node/feedrelay"
	"github.com/tidewell/quayside/internal/node/gateway"
	"github.com/tidewell/quayside/internal/node/sequencer"
	"github.com/tidewell/quayside/internal/node/validator"
	"github.com/tidewell/quayside/internal/node/verifier"
	"github.com/tidewell/quayside/internal/sys/gctune"
	"github.com/tidewell/quayside/internal/sys/home"
	"github.com/tidewell/quayside/internal/sys/vitals"
	"github.com/tidewell/quayside/internal/user/network"
	"github.com/tidewell/quayside/internal/user/outfile"
	"github.com/tidewell/quayside/web"
)

// nodeFlags are common to all roles.
type nodeFlags struct {
	Home    string `required:"" type:"existingdir" help:"The node's folder, with node.toml and genesis.json."`
	Profile string `type:"path" help:"Write a profile of the processor time of the whole run to this file, for go tool pprof."`
	supervisedFlag
}

type supervisedFlag struct {
	Supervised bool `hidden:"" help:"Stop when standard input closes, so that the node does not outlive its devnet."`
}

func (f supervisedFlag) supervise(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, stop := context.WithCancel(ctx)
	if f.Supervised {
		go func() {
			_, _ = io.Copy(io.Discard, os.Stdin) // any end of the pipe means the same
			stop()
		}()
	}
	return ctx, stop
}

// nodeConfig is any role's, each of which embeds a serve.Config.
type nodeConfig interface {
	SayWhy(context.Context, frame.ChainID, error) error
}

func runNode[Config nodeConfig](ctx context.Context, out *Output, flags nodeFlags, run func(context.Context, string, Config, *slog.Logger) error) error {
	out.neverWait()
	slog.SetDefault(out.Log()) // libraries' lines get the node's format
	var config Config
	if err := network.ReadTOML(filepath.Join(flags.Home, home.ConfigFile), &config); err != nil {
		return err
	}
	if flags.Profile != "" {
		if err := outfile.Check(flags.Profile); err != nil {
			return usage(err)
		}
		file, err := os.Create(flags.Profile)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	// Paths in node.toml are relative to the home.
	if err := errors.Join(os.Chdir(flags.Home), network.TrustCA(flags.Home)); err != nil {
		return err
	}
	ctx, stop := flags.supervise(ctx)
	defer stop()
	working, starve := context.WithCancelCause(ctx)
	defer starve(nil)
	vitals.Watch(working, home.DataDir, starve)
	err := run(working, flags.Home, config, out.Log())
	if ctx.Err() != nil {
		return nil
	}
	starved, err := vitals.Starved(cmp.Or(context.Cause(working), err))
	if starved {
		sayWhy(ctx, out, config, err)
	}
	return err
}

// sayWhy lets `quayside status` hear why a node has stopped, if the node still has the files for that.
func sayWhy(ctx context.Context, out *Output, config nodeConfig, cause error) {
	out.Log().Error("the node has stopped", "error", cause)
	if g, err := home.LoadGenesis(genesis.FileName); err == nil {
		_ = config.SayWhy(ctx, g.ID(), cause) // the log has it too
	}
}

type ledgerCmd struct{ nodeFlags }

func (ledgerCmd) Help() string {
	return "Example:\n\n  quayside ledger --home /var/lib/quayside/ledger0"
}

func (c ledgerCmd) Run(ctx context.Context, out *Output) error {
	gctune.Keep(ctx)
	return runNode(ctx, out, c.nodeFlags, validator.Run)
}

type sequencerCmd struct{ nodeFlags }

func (sequencerCmd) Help() string {
	return "Example:\n\n  quayside sequencer --home /var/lib/quayside/sequencer0"
}

func (c sequencerCmd) Run(ctx context.Context, out *Output) error {
	gctune.Keep(ctx)
	gctune.KeepWarm(ctx)
	return runNode(ctx, out, c.nodeFlags, sequencer.Run)
}

type gatewayCmd struct{ nodeFlags }

func (gatewayCmd) Help() string {
	return "Example:\n\n  quayside gateway --home /var/lib/quayside/gateway0"
}

func (c gatewayCmd) Run(ctx context.Context, out *Output) error {
	// It has no large state, so the collector is left at its default.
	gctune.KeepWarm(ctx)
	return runNode(ctx, out, c.nodeFlags, gateway.Run)
}

type relayCmd struct{ nodeFlags }

func (relayCmd) Help() string {
	return "Example:\n\n  quayside relay --home /var/lib/quayside/relay0"
}

func (c relayCmd) Run(ctx context.Context, out *Output) error {
	return runNode(ctx, out, c.nodeFlags, feedrelay.Run)
}

type verifierCmd struct{ nodeFlags }

func (verifierCmd) Help() string {
	return "Example:\n\n  quayside verifier --home /var/lib/quayside/verifier0"
}

func (c verifierCmd) Run(ctx context.Context, out *Output) error {
	gctune.Keep(ctx)
	return runNode(ctx, out, c.nodeFlags, runVerifier)
}

// runVerifier runs a verifier that also serves the explorer.
func runVerifier(ctx context.Context, home string, config verifier.Config, log *slog.Logger) error {
	config.Explorer = web.Explorer()
	return verifier.Run(ctx, home, config, log)
}
