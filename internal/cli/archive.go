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
	"github.com/tidewell/quayside/internal/node/verifier"
	"github.com/tidewell/quayside/internal/sys/home"
	"github.com/tidewell/quayside/internal/user/network"
)

type checkArchiveCmd struct {
	Home string `required:"" type:"existingdir" help:"A ledger node's or a verifier's folder. The node may be running."`
	// It repairs the archive. It is off so that a check changes nothing. Use it once one has failed. See journal/ledger-archive.md.
	Mend bool `help:"Fetch what is missing or damaged from the node's peers."`
}

func (checkArchiveCmd) Help() string {
	return "It checks each block's signatures and chunks, and that the blocks lead to those on the node's disk.\n" +
		"Of a verifier, it checks each file's hash. With --mend, the node then mends what has failed, in the background.\n\n" +
		"Example:\n\n  quayside check-archive --home /var/lib/quayside/ledger0 --mend"
}

func (c checkArchiveCmd) Run(ctx context.Context, out *Output) error {
	if info, err := os.Stat(c.Home); c.Mend && err == nil && int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid() {
		return exitError{errors.New("run --mend as the home's owner, or the node could not use what it writes"), exitUsage}
	}
	var reader verifier.Config
	if network.ReadTOML(filepath.Join(c.Home, home.ConfigFile), &reader) == nil && len(reader.Ledger) > 0 {
		return c.checkHistory(ctx, out, reader)
	}
	var config validator.Config
	if err := errors.Join(network.TrustCA(c.Home), network.ReadTOML(filepath.Join(c.Home, home.ConfigFile), &config)); err != nil {
		return fmt.Errorf("--home must be a ledger node's or a verifier's: %w", err)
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

func (c checkArchiveCmd) checkHistory(ctx context.Context, out *Output, config verifier.Config) error {
	library, err := verifier.OpenArchive(c.Home, config)
	if err != nil {
		return err
	}
	faults, err := library.Check(ctx, blockProgress(out))
	if err != nil {
		return err
	}
	report := validator.ArchiveReport{Location: library.Archive.String(), Faults: []validator.ArchiveFault{}}
	for _, span := range library.Archived().Spans {
		report.Blocks += span.To.Height - span.From.Height
	}
	if len(faults) == 0 {
		return out.Result(report, "%s has the history of %d blocks, whole.", report.Location, report.Blocks)
	}
	var lines []string
	for _, f := range faults {
		report.Faults = append(report.Faults, validator.ArchiveFault{From: f.Ref.From.Height + 1, Through: f.Ref.To.Height, Cause: f.Cause})
		lines = append(lines, fmt.Sprintf("BAD    blocks %d to %d: %s", f.Ref.From.Height+1, f.Ref.To.Height, f.Cause))
	}
	advice := "use --mend"
	if c.Mend {
		advice, err = "the node will now mend them: check again once `quayside status` is healthy", library.Report(faults)
	}
	return errors.Join(err, out.Result(report, "%s", strings.Join(lines, "\n")), fmt.Errorf("%s cannot give %d files; %s", report.Location, len(faults), advice))
}
