package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/ops/leave"
)

type leaveCmd struct {
	keyFlags
	tipFlag
	proposeFlag
	From     string   `type:"path" help:"The key file whose ledger address pays the fees and, if nobody asserts the roots, lends a bond. By default, your own."`
	To       *string  `help:"The ledger address to pay. By default, the key's own."`
	Dir      string   `type:"path" help:"Where to keep the chain's state. By default, a folder here that is named for the chain."`
	Snapshot []string `placeholder:"ADDRESS" help:"Further verifiers to take a final state from, in place of a replay from genesis. They need not be trusted."`
}

func (leaveCmd) Help() string {
	return "It needs only the ledger's nodes, and can be stopped and given again at any time. " +
		"--timeout is how long the chain may stand still. See docs/users/leaving.md.\n\n" +
		"Example:\n\n  quayside leave --key carrier.key --from friend.key"
}

func (l leaveCmd) Run(unhurried context.Context, out *Output) error {
	out.neverWait() // it may have to defend a root
	return l.with(unhurried, func(ctx context.Context, c *client.Client) error {
		cfg, err := l.config(ctx, out, c)
		if err != nil {
			return err
		}
		if l.Propose != "" {
			return leave.Propose(unhurried, cfg, func(ctx context.Context, c *client.Client, entry *api.Key, ops []client.Op) error {
				out.Progress("If the operator is gone, give `approve` and `submit` a --dir each. Then give this command without --propose, to see the money paid out.")
				return l.writePlan(ctx, out, c, cfg.Key, entry, ops)
			})
		}
		result, err := leave.Run(unhurried, cfg)
		switch {
		case errors.Is(err, leave.ErrLacks):
			out.sent.Store(false) // nothing is in doubt
			return exitError{err, exitLacks}
		case errors.Is(err, leave.ErrGuarded):
			return usage(fmt.Errorf("%w. Add --to ADDRESS --propose FILE", err))
		case err != nil && out.sent.Load():
			return fmt.Errorf("%w\nGive the same command again to go on, and soon if it has locked a bond", err)
		case err != nil:
			return err
		}
		out.awaitWrites()
		left := "nothing"
		if len(result.Left) > 0 {
			left = strings.Join(result.Left, " and ")
		}
		return out.Result(result, "The ledger has paid all of account %s's withdrawals up to block %d, and %s is left in it. See `quayside balance --address %s`.",
			client.FormatAccount(result.Account), result.PaidAsOf, left, cfg.To.Checksummed())
	})
}

func (l leaveCmd) config(ctx context.Context, out *Output, c *client.Client) (cfg leave.Config, err error) {
	if err := cmp.Or(l.offer(c), l.checkPayee(l.To)); err != nil {
		return cfg, err
	}
	cfg = leave.Config{
		Account: l.Account, Tip: c.Tip, Dir: cmp.Or(l.Dir, fmt.Sprintf("quayside-leave-%.8s", c.Genesis().ID().String())), Patience: l.Timeout,
		Log: slog.New(slog.DiscardHandler), Tell: out.Progress, Moving: out.moving,
	}
	if cfg.Network, err = l.load(); err != nil {
		return cfg, err
	}
	cfg.Network.Verifiers = append(l.Snapshot, cfg.Network.Verifiers...)
	if cfg.To, err = payee(ctx, c, l.To, l.Key); err != nil {
		return cfg, err
	}
	if cfg.Key, err = client.ReadKey(l.Key); err != nil {
		return cfg, err
	}
	cfg.Payer, err = client.ReadKey(cmp.Or(l.From, l.Key))
	return cfg, err
}
