package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/tidewell/quayside/internal/ops/govern"
	"github.com/tidewell/quayside/internal/ops/health"
	"github.com/tidewell/quayside/internal/sys/clock"
)

// Exit codes of status.
const (
	exitDegraded = 6
	exitStuck    = 7
)

const statusPoll = 250 * time.Millisecond

// networkFlag names a cluster, for commands that need no exchange client.
type statusCmd struct {
	networkFlag
	Wait     time.Duration `help:"Keep asking for this long, until the cluster is healthy."`
	Node     string        `help:"Wait for this node alone to be ok, and exit with 0 if it is." xor:"goal"`
	Replayed bool          `help:"Wait only until the verifiers have replayed the ledger's last block, as before a restored ledger goes on, and exit with 0 if they have." xor:"goal"`
}

func (statusCmd) Help() string {
	return fmt.Sprintf("It exits with 0 if all is well, %d if the cluster works but needs attention, and %d if something is stuck.\n\n"+
		"Example:\n\n  quayside status --network cluster --wait 5m", exitDegraded, exitStuck)
}

func (c statusCmd) Run(ctx context.Context, out *Output) error {
	n, err := c.load()
	if err != nil {
		return err
	}
	deadline := time.Now().Add(c.Wait)
	report := health.Take(ctx, n).Diagnose()
	if c.Node != "" && !slices.ContainsFunc(report.Nodes, func(row health.Row) bool { return row.Name == c.Node }) {
		return exitError{fmt.Errorf("the cluster has no node %q; its names are like ledger0", c.Node), exitUsage}
	}
	for !c.satisfied(report) && time.Now().Before(deadline) && ctx.Err() == nil {
		time.Sleep(statusPoll)
		report = health.Take(ctx, n).Diagnose()
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if err := out.Result(report, "%s", statusScreen(report)); err != nil {
		return err
	}
	switch {
	case c.satisfied(report):
		return nil
	case report.Condition == health.Stuck:
		return exitError{errors.New("the cluster is stuck"), exitStuck}
	default:
		return exitError{errors.New("the cluster works, but needs attention"), exitDegraded}
	}
}

func (c statusCmd) satisfied(r health.Report) bool {
	return r.Condition == health.Healthy || c.Replayed && r.Replayed ||
		slices.ContainsFunc(r.Nodes, func(row health.Row) bool { return row.Name == c.Node && row.State == "ok" })
}

func statusScreen(r health.Report) string {
	var text strings.Builder
	fmt.Fprintf(&text, "Chain %s is %s at block %d.\n", r.Chain, r.Condition, r.Height)
	if r.Image != "" {
		fmt.Fprintf(&text, "Batch %d is sealed and %d is final. Posting key %.8s, image %.8s.\n", r.SealedBatch, r.FinalBatch, r.Operator, r.Image)
	}
	when := func(height uint64) string {
		if wait := clock.Blocks(height-min(height, r.Height), time.Duration(r.BlockMillis)*time.Millisecond); height < govern.Never && time.Duration(wait) >= time.Hour {
			return fmt.Sprintf("block %d, in %s", height, wait.FromNow())
		}
		return fmt.Sprint("block ", height)
	}
	if r.BackingFrom != 0 {
		fmt.Fprintf(&text, "The chain has been changed, so no new root can be backed before %s.\n", when(r.BackingFrom))
	}
	if r.UpgradeHeight != 0 {
		fmt.Fprintf(&text, "An upgrade to image %.8s is due at %s.\n", r.UpgradeImage, when(r.UpgradeHeight))
	}
	if r.GameMoveHeight != 0 {
		fmt.Fprintf(&text, "A decree of new terms is due at %s.\n", when(r.GameMoveHeight))
	}
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nNODE\tADDRESS\tSTATE\tRELEASE\tBLOCK\t")
	for _, row := range r.Nodes {
		height := "-"
		if row.Height != 0 {
			height = fmt.Sprint(row.Height)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\n", row.Name, row.Address, row.State, printable(row.Release), height, printable(row.Detail))
	}
	_ = table.Flush() // a Builder takes every write
	text.WriteString("\n")
	for _, why := range r.Stuck {
		fmt.Fprintf(&text, "STUCK  %s\n", why)
	}
	for _, warning := range r.Warnings {
		fmt.Fprintf(&text, "warn   %s\n", printable(warning))
	}
	return strings.TrimSpace(text.String())
}

// printable keeps a node's words from steering the terminal.
func printable(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsPrint(r) {
			return r
		}
		return ' '
	}, text)
}
