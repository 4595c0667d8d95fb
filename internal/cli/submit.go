package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/user/amount"
)

// failuresShown are as many of a plan's as its error lists.
const failuresShown = 20

type submitCmd struct {
	planFlags
	Plan string `arg:"" help:"A file that a command has written with --propose."`
}

func (submitCmd) Help() string {
	return "Only the key that proposed a plan can send it. If it is interrupted, give the same command again: no step runs twice. " +
		"Send plans in the order in which you proposed them, since a later one voids the earlier.\n\n" +
		"Example:\n\n  quayside submit --key ann.key march.plan"
}

func (s submitCmd) Run(ctx context.Context, out *Output) error {
	return s.withPlan(ctx, out, s.Plan, func(ctx context.Context, c *client.Client, plan *client.Plan, at client.Progress) error {
		public, err := addressOr("", s.Key)
		if err == nil {
			err = plan.CheckSender(public)
		}
		switch {
		case err != nil:
			return err
		case at.Done == len(plan.Steps):
			return out.Result(map[string]any{"steps": at.Done, "steps_before": at.Done},
				"All of the plan has run already, so nothing was sent. `quayside statement` shows what it paid.")
		case at.Approver == nil:
			return usage(fmt.Errorf("nothing was sent: %w, who gives `quayside approve %s`. Of its %s steps, %s have run",
				client.ErrNotApproved, s.Plan, amount.Count(len(plan.Steps)), amount.Count(at.Done)))
		}
		text, err := describePlan(ctx, c, plan, at.Done)
		if err == nil {
			err = checkPlanFunds(ctx, c, plan, text)
		}
		if err != nil {
			return err
		}
		out.Progress("Sending %s, approved by key %d ...", text.summary(), *at.Approver)
		var records []*api.Transaction
		if err := out.moving(func() (err error) {
			records, err = s.send(ctx, out, c, plan)
			return err
		}); err != nil {
			return fmt.Errorf("%w\nGive the same command again to go on; no step will run twice", err)
		}
		if len(records) == 0 || len(records) != len(plan.Steps)-at.Done {
			return exitError{errors.New("another command is sending this plan too; give this one again to see how far it has come"), exitUnknown}
		}
		return reportPlan(out, c, plan, text, records)
	})
}

// checkPlanFunds keeps an approval from being used up on payments that would fail.
func checkPlanFunds(ctx context.Context, c *client.Client, plan *client.Plan, text planText) error {
	account, err := c.Account(ctx, plan.Account)
	if err != nil {
		return err
	}
	has := map[uint16]uint64{}
	frees := slices.ContainsFunc(plan.Steps, func(step []client.Op) bool { return step[0].Kind == frame.CancelAll })
	var bound map[uint32]uint64
	if frees {
		if bound, err = sumEarmarks(ctx, c, account, func(e *api.Earmark) bool { return e.Status != "run_out" }); err != nil {
			return err
		}
	}
	for _, b := range account.Balances {
		if has[uint16(b.Asset)] = b.Available; frees {
			has[uint16(b.Asset)] += b.Held - min(b.Held, bound[b.Asset])
		}
	}
	for asset, sum := range text.sums {
		if sum > has[asset] {
			return usage(fmt.Errorf("nothing was sent: the plan pays %s, and the account has %s available. Its approval stands",
				c.FormatAmount(asset, sum), c.FormatAmount(asset, has[asset])))
		}
	}
	return nil
}

func (s submitCmd) send(ctx context.Context, out *Output, c *client.Client, plan *client.Plan) ([]*api.Transaction, error) {
	if err := s.offer(c); err != nil {
		return nil, err
	}
	key, err := holdKey(ctx, out, s.Key)
	if err != nil {
		return nil, err
	}
	defer key.release()
	key.entry = &api.Key{Index: plan.Sender, Account: plan.Account, PublicKey: plan.PublicKey.String()}
	if !s.Force {
		signer, err := key.signer(ctx, out, c)
		if err != nil {
			return nil, err
		}
		defer signer.Close()
		return signer.Submit(ctx, plan)
	}
	out.Progress("Forcing its steps through the ledger's inbox, one to a block; each is posted within %v.", blocksTime(c, c.Genesis().Limits.InboxBlocks))
	return c.ForcePlan(ctx, key.private, key.private, plan)
}

// reportPlan takes the records of the steps that a text describes.
func reportPlan(out *Output, c *client.Client, plan *client.Plan, text planText, records []*api.Transaction) error {
	var failures []error
	var payouts []*api.Payout
	done, repeated, n, notes := 0, 0, 0, ""
	for _, tx := range records {
		for _, op := range tx.Operations[min(1, len(tx.Operations)):] {
			switch {
			case op.Outcome == "ok", op.Outcome == "more" && slices.Contains([]string{"guard", "grant", "revoke_key", "revoke_grants"}, op.Kind):
				done++
			case op.Outcome == "duplicate_reference":
				repeated++
			case n < len(text.lines) && len(failures) < failuresShown:
				failures = append(failures, fmt.Errorf("  %s: %s", text.lines[n], printable(op.Outcome)))
			}
			if n++; op.Withdrawal != nil {
				payouts = append(payouts, op.Withdrawal)
				notes += fmt.Sprintf("\nThe ledger pays withdrawal %d after a window; `%s` shows the time left.", op.Withdrawal.Number, withdrawalCommand(c, op.Withdrawal.Number))
			}
		}
	}
	if repeated > 0 {
		notes = fmt.Sprintf(" %s more were paid before, and were not paid again.", amount.Count(repeated)) + notes
	}
	failed := len(text.lines) - done - repeated
	summary := map[string]any{"steps": len(plan.Steps), "operations": len(text.lines), "done": done, "paid_before": repeated, "failed": failed, "withdrawals": payouts}
	heading := fmt.Sprintf("All of the plan has run, as of block %d.", records[len(records)-1].Height)
	if done < len(text.lines) {
		heading = fmt.Sprintf("Of %s operations, %s are done.", amount.Count(len(text.lines)), amount.Count(done))
	}
	err := out.Result(summary, "%s%s", heading, notes)
	if failed == 0 {
		return err
	}
	advice := "Propose them again; `pay` leaves out the rows that are paid"
	if slices.ContainsFunc(records, func(tx *api.Transaction) bool {
		return errors.Is(client.Failure(tx), client.ErrNotApproved)
	}) {
		advice = "The approval was taken back, or another command has sent those steps. Give the same command again to see which"
	}
	return exitError{fmt.Errorf("%s operations did nothing:\n%w\n%s", amount.Count(failed), errors.Join(failures...), advice), exitOutcome}
}
