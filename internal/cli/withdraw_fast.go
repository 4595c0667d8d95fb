package cli

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/user/amount"
)

// exitUnsold says that a withdrawal stands, and will be paid as usual.
const exitUnsold = 12

const defaultMaxFee = "1%"

// fastFlags sell a withdrawal.
type fastFlags struct {
	// It pays in seconds, where a window takes ten minutes or a week. It is off because it costs a fee.
	// Use it when the money cannot wait. See journal/fast-withdrawals.md.
	Fast   bool   `help:"Sell the withdrawal to a provider for a fee, and have the money in seconds."`
	MaxFee string `placeholder:"FEE" help:"With --fast, the highest fee to accept, such as 0.5% or '2.50 USD'. By default, 1%."`
	Quote  bool   `help:"Only show what --fast would cost. Nothing is signed."`
}

// limit returns the highest fee for a withdrawal.
func (f fastFlags) limit(c *client.Client, asset uint16, units uint64) (uint64, error) {
	text := cmp.Or(f.MaxFee, defaultMaxFee)
	if strings.Contains(text, "%") {
		rate, err := amount.ParseRate(text)
		return rate.Of(units), badFlag("--max-fee", err)
	}
	of, limit, err := c.ParseAmount(text)
	if err == nil && of != asset {
		err = fmt.Errorf("the fee comes out of the %s, so give it in that asset", c.FormatAmount(asset, units))
	}
	return limit, badFlag("--max-fee", err)
}

func badFlag(name string, err error) error {
	if err == nil {
		return nil
	}
	return usage(fmt.Errorf("%s: %w", name, err))
}

func (f fastFlags) check() error {
	if f.MaxFee != "" && !f.Fast {
		return usage(errors.New("--max-fee needs --fast"))
	}
	return nil
}

func describeQuote(c *client.Client, asset uint16, q *api.WithdrawalQuote) string {
	return fmt.Sprintf("Provider %.8s offers %s now, after a fee of %s.", printable(q.Provider), c.FormatAmount(asset, q.Price), c.FormatAmount(asset, q.Fee))
}

func showQuote(ctx context.Context, out *Output, c *client.Client, asset uint16, units uint64) error {
	quotes, err := c.QuoteWithdrawal(ctx, asset, units, math.MaxUint64)
	if err != nil {
		return err
	}
	return out.Result(quotes[0], "%s", describeQuote(c, asset, quotes[0]))
}

// quoteFirst shows the best price for a withdrawal that is yet to be made, or says why it could not be sold.
func (s *selling) quoteFirst(ctx context.Context, out *Output, c *client.Client, to client.Address, asset uint16, units uint64) error {
	if _, err := s.keyOf(to.String()); err != nil {
		return err
	}
	limit, err := s.limit(c, asset, units)
	if err != nil {
		return err
	}
	quotes, err := c.QuoteWithdrawal(ctx, asset, units, limit)
	if errors.Is(err, client.ErrNoQuote) {
		return exitError{fmt.Errorf("nothing was withdrawn, since %w. %sWithout --fast, the ledger pays in full after a window", err, feeAdvice(c, asset, err)), exitNotTaken}
	} else if err != nil {
		return fmt.Errorf("%w: %w", client.ErrNotTaken, err)
	}
	out.Progress("%s", describeQuote(c, asset, quotes[0]))
	s.shown = quotes[0].Price
	return nil
}

func feeAdvice(c *client.Client, asset uint16, err error) string {
	if high, ok := errors.AsType[*client.FeeError](err); ok {
		return fmt.Sprintf("To accept that, add --max-fee '%s'. ", c.FormatAmount(asset, high.Lowest))
	}
	return ""
}

// selling is a command's sale of a posted withdrawal.
type selling struct {
	clusterFlags
	fastFlags
	key   string
	shown uint64 // the price that the user has seen
	wait  bool   // for the payout, if nobody buys
}

// keyOf returns the key, if it is the payee's.
func (s *selling) keyOf(payee string) (ed25519.PrivateKey, error) {
	wrong := usage(fmt.Errorf("only the address that a withdrawal pays can sell it, so --fast needs --key to be the key of %s", checksummed(payee)))
	if s.key == "" {
		return nil, wrong
	}
	key, err := client.ReadKey(s.key)
	if err == nil && client.AddressOf(key).String() != payee {
		return nil, wrong
	}
	return key, err
}

func (s *selling) run(unhurried context.Context, out *Output, c *client.Client, payout *api.Payout) error {
	ctx, cancel := context.WithTimeoutCause(unhurried, s.Timeout, fmt.Errorf("gave up after %v", s.Timeout))
	defer cancel()
	asset := uint16(payout.Asset)
	limit, err := s.limit(c, asset, payout.Amount)
	if err != nil {
		return err
	}
	key, err := s.keyOf(payout.To)
	if err != nil {
		return err
	}
	tell := func(q *api.WithdrawalQuote) error {
		if q.Price != s.shown {
			out.Progress("%s", describeQuote(c, asset, q))
		}
		return nil
	}
	unsold := out.moving(func() error {
		_, err := c.SinceRead().SellWithdrawal(ctx, key, payout.Number, limit, tell)
		return err
	})
	if unsold != nil && !errors.Is(unsold, client.ErrUnsold) {
		return stillPending(c, payout.Number, unsold)
	}
	state, err := c.SinceRead().Withdrawal(ctx, payout.Number)
	if err != nil {
		return stillPending(c, payout.Number, err)
	}
	if hasMoney(state) {
		return showWithdrawal(out, c, state)
	}
	if s.wait {
		out.Progress("Waiting for the ledger to pay it in full, since %v.", unsold)
		state, err = s.waitPaid(unhurried, out, c, payout.Number)
		if err != nil {
			return err
		}
		return showWithdrawal(out, c, state)
	}
	if err := showWithdrawal(out, c, state); err != nil {
		return err
	}
	out.sent.Store(false) // nothing is in doubt
	return exitError{fmt.Errorf("%w. %sIt stands, and the ledger will pay it in full as usual, so do not make it again. "+
		"`%s --fast` offers it again", unsold, feeAdvice(c, asset, unsold), withdrawalCommand(c, payout.Number)), exitUnsold}
}

// hasMoney reports whether a withdrawal's payee has all that it will get.
func hasMoney(w *api.GetWithdrawalResponse) bool { return w.GetPaid() || w.GetSale() != nil }

func showWithdrawal(out *Output, c *client.Client, w *api.GetWithdrawalResponse) error {
	warnIfStale(out, w.Freshness)
	return out.Result(w, "%s", describeWithdrawal(c, w))
}

func describeWithdrawal(c *client.Client, w *api.GetWithdrawalResponse) string {
	payout, asset := w.Withdrawal, uint16(w.Withdrawal.GetAsset())
	name := fmt.Sprint("Withdrawal ", payout.GetNumber())
	if payout.GetTo() != "" {
		name += fmt.Sprintf(", of %s to %s,", c.FormatAmount(asset, payout.Amount), checksummed(payout.To))
	}
	switch {
	case w.Paid && w.SaleUnknown:
		return name + " is paid. The verifier's history does not reach back to say whether it was sold first."
	case w.Sale == nil:
		return fmt.Sprintf("%s is %s.", name, withdrawalState(c, w))
	}
	repaid := "will pay"
	if w.Paid {
		repaid = "has paid"
	}
	return fmt.Sprintf("%s is sold. The payee got %s on the ledger in block %d, after a fee of %s.\nThe ledger %s the whole amount to its buyer, %s.",
		name, c.FormatAmount(asset, w.Sale.Price), w.Sale.Height, c.FormatAmount(asset, payout.Amount-w.Sale.Price), repaid, checksummed(w.Sale.Buyer))
}
