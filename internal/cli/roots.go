package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/user/amount"
)

type rootsCmd struct {
	clusterFlags
	Batch uint64 `arg:"" optional:"" help:"One batch. By default, the latest ten."`
}

func (rootsCmd) Help() string { return "Example:\n\n  quayside roots 12" }

func (r rootsCmd) Run(ctx context.Context, out *Output) error {
	return r.with(ctx, func(ctx context.Context, c *client.Client) error {
		limit := uint32(10)
		if r.Batch != 0 {
			limit = 1
		}
		list, err := c.Periods(ctx, r.Batch, limit)
		if err != nil {
			return err
		}
		warnIfStale(out, list.Freshness)
		lines := []string{fmt.Sprintf("Batches as of block %d:", list.Position.Height)}
		for _, batch := range list.Batches {
			line := fmt.Sprintf("  batch %d: %s, %s", batch.Number, amount.Counted(batch.Transactions, "transaction"), word(batch.State, "POSTED_STATE_"))
			if batch.PeriodFirst < batch.PeriodLast {
				line = fmt.Sprintf("  batches %d to %d: %s", batch.PeriodFirst, batch.Number, word(batch.State, "POSTED_STATE_"))
			}
			if batch.PeriodOpen {
				line += ", in a period that has yet to end"
			}
			if batch.Overtime != nil {
				line += fmt.Sprintf(", waiting for the overtime of batch %d", batch.Overtime.Batch)
			} else if batch.FinalHeight == 0 {
				line += fmt.Sprintf(", final in %v at the soonest", blocksTime(c, batch.BlocksToFinal))
			}
			lines = append(lines, line)
			for _, root := range batch.Roots {
				lines = append(lines, fmt.Sprintf("    root %.16s  %s, %s", root.Root, word(root.Verdict, "VERDICT_"), word(root.Standing, "STANDING_")))
			}
			if more := int(batch.RootCount) - len(batch.Roots); more > 0 {
				lines = append(lines, "    and "+amount.Counted(more, "more root"))
			}
		}
		if n := len(list.Batches); n > 0 && list.Batches[n-1].Overtime != nil {
			lines = append(lines, printable(list.Batches[n-1].Overtime.Reason))
		}
		return out.Result(list, "%s", orNothing(lines))
	})
}

// word turns an API constant such as VERDICT_NOT_YET_CHECKED into "not yet checked".
func word(value fmt.Stringer, prefix string) string {
	return strings.ReplaceAll(strings.ToLower(strings.TrimPrefix(value.String(), prefix)), "_", " ")
}

func blocksTime(c *client.Client, blocks uint64) string {
	return clock.Blocks(blocks, c.Genesis().BlockTime()).FromNow()
}
