package leave

import (
	"context"
	"errors"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
)

// ErrGuarded means that [Run] has only seen earlier withdrawals paid, since one owner cannot make any.
var ErrGuarded = errors.New("it is guarded, so a second owner must approve its leaving")

// WithVerifier runs work on a client that needs only the ledger's nodes. It backs no root, and needs no key.
func WithVerifier(ctx context.Context, cfg Config, work func(context.Context, *client.Client) error) error {
	r := &run{Config: cfg}
	r.Payer = nil
	return r.withVerifier(ctx, func(ctx context.Context) error {
		if _, err := r.cursors(ctx); err != nil {
			return err
		}
		return work(ctx, r.client)
	})
}

// Propose hands over the operations that would empty the account, and sends nothing.
func Propose(ctx context.Context, cfg Config, propose func(context.Context, *client.Client, *api.Key, []client.Op) error) error {
	return WithVerifier(ctx, cfg, func(ctx context.Context, c *client.Client) error {
		entry, err := (&run{Config: cfg, client: c}).entry(ctx)
		if err != nil {
			return err
		}
		account, accountErr := c.Account(ctx, entry.Account)
		fees, err := c.Fees(ctx)
		if err := errors.Join(accountErr, err); err != nil {
			return err
		}
		earmarks, err := c.HeldEarmarks(ctx, account)
		if err != nil {
			return err
		}
		p := emptyingAround(earmarks, account.Balances, cfg.To, fees.Withdrawal, ifNoMore)
		if len(p.ops) == 0 {
			return errors.New("the account has nothing to withdraw")
		} else if p.partial {
			cfg.Tell("A plan withdraws up to %d assets, or returns up to %d earmarks. Propose another once this one has run.", assetsAtOnce, returnsAtOnce)
		}
		if err := (&run{Config: cfg, client: c}).tellEarmarks(ctx, account); err != nil {
			return err
		}
		return propose(ctx, c, entry, p.ops)
	})
}
