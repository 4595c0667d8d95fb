package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/tidewell/quayside/internal/node/validator"
	"github.com/tidewell/quayside/internal/sys/home"
	"github.com/tidewell/quayside/internal/user/network"
)

type checkArchiveCmd struct {
	Home string `required:"" type:"existingdir" help:"A ledger node's folder. The node may be running."`
	Mend bool   `help:"Fetch what is missing or damaged from the node's peers."`
}

func (checkArchiveCmd) Help() string {
	return "It checks each block's signatures and chunks, and that the blocks lead to those on the node's disk.\n\n" +
		"Example:\n\n  quayside check-archive --home /var/lib/quayside/ledger0 --mend"
}

func (c checkArchiveCmd) Run(ctx context.Context, out *Output) error {
	var config validator.Config
	if err := errors.Join(network.TrustCA(c.Home), network.ReadTOML(filepath.Join(c.Home, home.ConfigFile), &config)); err != nil {
		return fmt.Errorf("--home must be a ledger node's: %w", err)
	}
	if info, err := os.Stat(c.Home); c.Mend && err == nil && int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid() {
		return exitError{errors.New("run --mend as the home's owner, or the node could not use what it writes"), exitUsage}
	}
	report, err := validator.CheckArchive(ctx, c.Home, config, validator.Hooks{}, c.Mend, blockProgress(out))
	if err != nil {
		return err
	}
	var text strings.Builder
	left := 0
	for _, f := range report.Faults {
		verdict := "mended"
		if !f.Mended {
			verdict = "BAD"
			left++
		}
		fmt.Fprintf(&text, "%-6s blocks %d to %d: %s\n", verdict, f.From, f.Through, f.Cause)
	}
	switch {
	case left > 0:
		return errors.Join(out.Result(report, "%s", strings.TrimSpace(text.String())),
			fmt.Errorf("%s cannot give %d runs of blocks; use --mend while a peer has them, or copy another archive or a backup's into it", report.Location, left))
	case report.Blocks == 0:
		return out.Result(report, "The node has archived no block yet.")
	}
	return out.Result(report, "%s%s has blocks 1 to %d, signed and whole.", &text, report.Location, report.Blocks)
}
