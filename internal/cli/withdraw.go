package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/sys/clock"
)

type withdrawCmd struct {
	signerFlags
	amountArg
	To   *string `help:"The ledger address to pay. By default, the key's own."`
	Wait bool    `help:"Wait until the money is on the ledger."`
	fastFlags
	proposeFlag
}

func (withdrawCmd) Help() string {
	return "Example:\n\n  quayside withdraw --key carrier.key 400 USD --fast --max-fee 0.5%"
}

func (w withdrawCmd) Run(unhurried context.Context, out *Output) error {
	return w.with(unhurried, func(ctx context.Context, c *client.Client) error {
		asset, units, err := w.parse(c)
		if err := cmp.Or(err, w.check(), w.checkPayee(w.To)); err != nil {
			return err
		} else if w.Propose != "" && (w.Fast || w.Wait) {
			return usage(errors.New("a plan sends nothing yet; once it has run, give --fast or --wait to `quayside withdrawal`"))
		}
		if w.Quote {
			return showQuote(ctx, out, c, asset, units)
		}
		to, err := payee(ctx, c, w.To, w.Key)
		if err != nil {
			return err
		}
		if w.Propose != "" {
			return w.propose(ctx, out, c, w.keyFlags, client.Withdraw(to, asset, units))
		}
		sale := selling{clusterFlags: w.clusterFlags, fastFlags: w.fastFlags, key: w.Key, wait: w.Wait}
		if w.Fast {
			if err := sale.quoteFirst(ctx, out, c, to, asset, units); err != nil {
				return err
			}
		}
		tx, err := w.do(ctx, out, c, client.Withdraw(to, asset, units))
		if err != nil && ctx.Err() != nil && !out.sent.Load() {
			return fmt.Errorf("%w\nIf the operator's nodes are gone, `quayside leave` needs none of them", err)
		} else if err != nil {
			return err
		}
		number := tx.Operations[0].Withdrawal.GetNumber()
		posted := fmt.Sprintf("Withdrawal %d, of %s, is posted in block %d.", number, c.FormatAmount(asset, units), tx.Height)
		if w.Fast {
			out.Progress("%s", posted)
			return sale.run(unhurried, out, c, tx.Operations[0].Withdrawal)
		}
		if !w.Wait {
			return out.Result(tx, "%s The ledger pays it after a window; `%s` shows the time left.", posted, withdrawalCommand(c, number))
		}
		out.Progress("%s", posted)
		if state, err := w.waitPaid(unhurried, out, c, number); err != nil {
			return err
		} else if state.Sale != nil || state.SaleUnknown {
			return out.Result(tx, "%s", describeWithdrawal(c, state))
		}
		return out.Result(tx, "The ledger has paid %s to %s.", c.FormatAmount(asset, units), to.Checksummed())
	})
}

// waitPaid tells of each change of state, and otherwise of the time left about twenty times a window.
// It gives up if no verifier answers in time, or if for a whole window nobody does what the withdrawal waits for.
func (f clusterFlags) waitPaid(ctx context.Context, out *Output, c *client.Client, number uint64) (*api.GetWithdrawalResponse, error) {
	var last api.PostedState
	var since uint64 // the block from which it has been in that state
	var told time.Time
	var window uint64
	for {
		brief, cancel := context.WithTimeoutCause(ctx, f.Timeout, fmt.Errorf("gave up after %v", f.Timeout))
		now, err := c.SinceRead().Withdrawal(brief, number)
		if err == nil && !hasMoney(now) && window == 0 {
			window, err = c.Window(brief)
		}
		cancel()
		if err != nil || hasMoney(now) {
			return now, stillPending(c, number, err)
		}
		height := now.Position.GetHeight()
		if now.State != last || time.Since(told) >= max(time.Second, time.Duration(window/20)*c.Genesis().BlockTime()) {
			told = time.Now()
			out.Progress("It is %s.", withdrawalState(c, now))
			warnIfStale(out, now.Freshness)
		}
		if now.State != last || now.State == api.PostedState_POSTED_STATE_CLAIMED || now.Overtime != nil || height < now.BackingFrom {
			last, since = now.State, height
		} else if height > since+patienceFor(now, window) {
			return nil, stillPending(c, number, errors.New("no challenger is backing roots and sending payouts. "+
				"Anyone with a bond can, with `quayside watch --key`; or take the whole account out with `quayside leave`"))
		}
		if !clock.Sleep(ctx, c.Genesis().BlockTime()) {
			return nil, stillPending(c, number, context.Cause(ctx))
		}
	}
}

// patienceFor is how many blocks a withdrawal may stay in one state. Without its record, the window for which it is claimed does not show.
func patienceFor(w *api.GetWithdrawalResponse, window uint64) uint64 {
	if w.Partial && w.State == api.PostedState_POSTED_STATE_POSTED {
		return 2 * window
	}
	return window
}

func stillPending(c *client.Client, number uint64, err error) error {
	if err == nil {
		return nil
	} else if errors.Is(err, client.ErrRestored) {
		return fmt.Errorf("the withdrawal may have been lost, and its number given to another, so look for it in your statement: %w", err)
	}
	return fmt.Errorf("the withdrawal stands, so do not make it again; see `%s`: %w", withdrawalCommand(c, number), err)
}

func withdrawalState(c *client.Client, w *api.GetWithdrawalResponse) string {
	switch {
	case w.Paid:
		return "paid"
	case w.State == api.PostedState_POSTED_STATE_FINAL:
		return "final, and waits for a challenger to send the payout"
	case w.Overtime != nil:
		return word(w.State, "POSTED_STATE_") + ", and waits for a dispute. " + strings.TrimSuffix(printable(w.Overtime.Reason), ".")
	case w.Position.GetHeight() < w.BackingFrom && w.State == api.PostedState_POSTED_STATE_POSTED:
		return fmt.Sprintf("posted, and waits until block %d: the chain has been moved or changed, and no new root can be backed before then, which is in %s",
			w.BackingFrom, blocksTime(c, w.BackingFrom-w.Position.GetHeight()))
	case w.Partial:
		return "not final yet; no verifier keeps its record, so the time left is unknown"
	}
	return describeState(c, w.State, w.BlocksToFinal)
}

func describeState(c *client.Client, state api.PostedState, blocksToFinal uint64) string {
	left := blocksTime(c, max(1, blocksToFinal))
	switch state {
	case api.PostedState_POSTED_STATE_FINAL:
		return "final"
	case api.PostedState_POSTED_STATE_CLAIMED:
		return fmt.Sprintf("claimed, with about %v left until it is final", left)
	}
	return fmt.Sprintf("posted, and waits for somebody to back its root; that makes at least %v left until it is final", left)
}

type withdrawalCmd struct {
	clusterFlags
	Number uint64 `arg:"" help:"The number that 'quayside withdraw' printed."`
	Wait   bool   `help:"Wait until the money is on the ledger."`
	numberFlags
	fastFlags
	Key string `env:"QUAYSIDE_KEY" type:"path" help:"With --fast, the key file of the address that the withdrawal pays."`
}

func (withdrawalCmd) Help() string { return "Example:\n\n  quayside withdrawal 12 --wait" }

func (w withdrawalCmd) Run(unhurried context.Context, out *Output) error {
	return w.with(unhurried, func(ctx context.Context, c *client.Client) error {
		if err := w.check(); err != nil {
			return err
		}
		state, err := lookUp(ctx, c, whetherPosted, func() (*api.GetWithdrawalResponse, error) { return w.history(c).Withdrawal(ctx, w.Number) })
		err = adviseSigningID(err)
		sale := selling{clusterFlags: w.clusterFlags, fastFlags: w.fastFlags, key: w.Key, wait: w.Wait}
		payee := state.GetWithdrawal().GetTo()
		if err == nil && w.Fast && !w.Quote && payee != "" {
			_, err = sale.keyOf(payee) // even if it is sold, since a restore can give the number to another's withdrawal
		}
		switch {
		case err != nil || hasMoney(state):
		case w.Quote:
			return showQuote(ctx, out, c, uint16(state.Withdrawal.GetAsset()), state.Withdrawal.GetAmount())
		case w.Fast:
			return sale.run(unhurried, out, c, state.Withdrawal)
		case w.Wait:
			state, err = w.waitPaid(unhurried, out, c, w.Number)
		}
		if err != nil {
			return err
		}
		return showWithdrawal(out, c, state)
	})
}
