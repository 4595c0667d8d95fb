package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/user/disputetext"
)

type disputeCmd struct {
	List disputeListCmd `cmd:"" help:"List the batches that had a false root."`
	Show disputeShowCmd `cmd:"" help:"Show one batch's dispute: the rivals, a bisection game (duel), and who lost what."`
}

type disputeListCmd struct {
	clusterFlags
	Limit uint32 `default:"20" help:"How many of the latest to list."`
}

func (disputeListCmd) Help() string { return "Example:\n\n  quayside dispute list" }

func (d disputeListCmd) Run(ctx context.Context, out *Output) error {
	return d.with(ctx, func(ctx context.Context, c *client.Client) error {
		list, err := c.DisputedBatches(ctx, d.Limit)
		if err != nil {
			return err
		}
		warnIfStale(out, list.Freshness)
		lines := []string{fmt.Sprintf("Disputes as of block %d:", list.Position.Height)}
		for _, batch := range list.Batches {
			state := fmt.Sprintf("undecided for %v at least", blocksTime(c, batch.BlocksToFinal))
			switch {
			case batch.Overtime.GetBatch() == batch.Number:
				state = fmt.Sprintf("in overtime since block %d, with %d roots left", batch.Overtime.SinceHeight, batch.Overtime.LiveRoots)
			case batch.State == api.PostedState_POSTED_STATE_FINAL:
				state = fmt.Sprintf("the valid root is final since block %d", batch.FinalHeight)
			case batch.FinalHeight != 0:
				state = fmt.Sprintf("a root that this verifier has not found valid is final since block %d", batch.FinalHeight)
			}
			lines = append(lines, fmt.Sprintf("  batch %d: %d of %d roots false, %d thrown out; %s",
				batch.Number, batch.InvalidRoots, batch.RootCount, batch.RemovedRoots, state))
		}
		return out.Result(list, "%s", orNothing(lines))
	})
}

type disputeShowCmd struct {
	clusterFlags
	Batch  *uint64 `arg:"" optional:"" help:"By default, the latest that had a false root."`
	Stake  *uint64 `help:"Show a bisection game of this stake."`
	Stakes uint16  `default:"10" help:"How many stakes to list."`
}

func (disputeShowCmd) Help() string { return "Example:\n\n  quayside dispute show 12 --stake 40" }

func (d disputeShowCmd) Run(ctx context.Context, out *Output) error {
	return d.with(ctx, func(ctx context.Context, c *client.Client) error {
		if d.Batch == nil {
			latest, err := c.DisputedBatches(ctx, 1)
			if err != nil {
				return err
			}
			if len(latest.Batches) == 0 {
				warnIfStale(out, latest.Freshness)
				return errors.New("the verifier knows of no false root; name a batch to see its roots")
			}
			d.Batch = &latest.Batches[0].Number
		}
		dispute, err := c.WholeDispute(ctx, *d.Batch, d.Stake)
		if err != nil {
			return err
		}
		warnIfStale(out, dispute.Freshness)
		teller := disputetext.Teller{GetDisputeResponse: dispute, Game: c.Genesis().Game, Money: func(units uint64) string { return c.FormatAmount(0, units) }}
		if d.Stake != nil {
			teller.Focus = *d.Stake
		}
		lines := teller.Report(c.Genesis().BlockTime(), int(d.Stakes))
		if d.Stake != nil && len(dispute.Duels) == 0 {
			lines = append(lines, fmt.Sprintf("\nStake %d has no duel on record in this batch.", *d.Stake))
		}
		return out.Result(dispute, "%s", strings.Join(lines, "\n"))
	})
}
