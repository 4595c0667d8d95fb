package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
)

type withdrawCmd struct {
	signerFlags
	amountArg
	To   string `help:"The ledger address to pay. By default, the key's own."`
	Wait bool   `help:"Wait, with no time limit, until the money is on the ledger."`
}

func (withdrawCmd) Help() string {
	return "Example:\n\n  quayside withdraw --key carrier.key 400 USD --wait"
}

func (w withdrawCmd) Run(unhurried context.Context, out *Output) error {
	return w.with(unhurried, func(ctx context.Context, c *client.Client) error {
		asset, units, err := w.parse(c)
		if err != nil {
			return err
		}
		to, err := addressOr(w.To, w.Key)
		if err != nil {
			return err
		}
		tx, err := w.do(ctx, out, c, client.Withdraw(to, asset, units))
		if err != nil {
			return err
		}
		number := tx.Operations[0].Withdrawal.GetNumber()
		posted := fmt.Sprintf("Withdrawal %d, of %s, is posted in block %d.", number, c.FormatAmount(asset, units), tx.Height)
		if !w.Wait {
			return out.Result(tx, "%s The ledger pays it in about %v; see `quayside withdrawal %d`.", posted, blocksTime(c, c.Genesis().Game.Window+c.Genesis().Limits.BatchBlocks), number)
		}
		out.Progress("%s", posted)
		if err := waitPaid(unhurried, out, c, number); err != nil {
			return err
		}
		return out.Result(tx, "The ledger has paid %s to %s.", c.FormatAmount(asset, units), to.Short())
	})
}

// waitPaid tells of each change of state, and otherwise of the time left about twenty times a window.
func waitPaid(ctx context.Context, out *Output, c *client.Client, number uint64) error {
	var last api.PostedState
	var told time.Time
	every := blocksTime(c, c.Genesis().Game.Window/20)
	err := c.WaitPaid(ctx, number, func(now *api.GetWithdrawalResponse) {
		if now.State != last || time.Since(told) >= every {
			last, told = now.State, time.Now()
			out.Progress("It is %s.", withdrawalState(c, now))
			warnIfStale(out, now.Freshness)
		}
	})
	if err != nil && ctx.Err() != nil {
		return fmt.Errorf("the withdrawal goes on without this command; see `quayside withdrawal %d`: %w", number, err)
	}
	return err
}

func withdrawalState(c *client.Client, w *api.GetWithdrawalResponse) string {
	switch {
	case w.Paid:
		return "paid"
	case w.State == api.PostedState_POSTED_STATE_FINAL:
		return "final, and the payout is on its way"
	}
	return describeState(c, w.State, w.BlocksToFinal)
}

func describeState(c *client.Client, state api.PostedState, blocksToFinal uint64) string {
	if state == api.PostedState_POSTED_STATE_FINAL {
		return "final"
	}
	return fmt.Sprintf("%s, with about %v left until it is final", word(state, "POSTED_STATE_"), blocksTime(c, max(1, blocksToFinal)))
}

type withdrawalCmd struct {
	clusterFlags
	Number uint64 `arg:"" help:"The number that 'quayside withdraw' printed."`
	Wait   bool   `help:"Wait, with no time limit, until the money is on the ledger."`
}

func (withdrawalCmd) Help() string { return "Example:\n\n  quayside withdrawal 12 --wait" }

func (w withdrawalCmd) Run(unhurried context.Context, out *Output) error {
	return w.with(unhurried, func(ctx context.Context, c *client.Client) error {
		state, err := c.Withdrawal(ctx, w.Number)
		if err == nil && w.Wait && !state.Paid {
			if err = waitPaid(unhurried, out, c, w.Number); err == nil {
				state, err = c.Withdrawal(unhurried, w.Number)
			}
		}
		if err != nil {
			return err
		}
		warnIfStale(out, state.Freshness)
		what := ""
		if payout := state.Withdrawal; payout.GetTo() != "" {
			what = fmt.Sprintf(", of %s to %.8s,", c.FormatAmount(uint8(payout.Asset), payout.Amount), payout.To)
		}
		return out.Result(state, "Withdrawal %d%s is %s.", w.Number, what, withdrawalState(c, state))
	})
}
