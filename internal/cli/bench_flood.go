package cli

import (
	"context"
	"errors"
	"time"

	"github.com/tidewell/quayside/internal/lab/flood"
	"github.com/tidewell/quayside/internal/user/amount"
)

type benchFloodCmd struct {
	networkFlag
	Duration    time.Duration `default:"1m" help:"How long the flood lasts."`
	Connections int           `default:"576" help:"Idle connections to each node, beside those that misbehave."`
	Account     uint64        `placeholder:"ACCOUNT" help:"An account with many orders, which the strangers ask verifiers to list."`
}

func (benchFloodCmd) Help() string {
	return "It judges nothing: run `quayside load` and `quayside liar` beside it. See docs/operators/client-limits.md.\n\n" +
		"Example:\n\n  quayside bench flood --network net --duration 5m"
}

func (c *benchFloodCmd) Run(ctx context.Context, out *Output) error {
	if c.Duration <= 0 || c.Connections < 0 {
		return usage(errors.New("--duration must be above 0, and --connections cannot be negative"))
	}
	n, err := c.load()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, c.Duration)
	defer cancel()
	siege := flood.Siege{Network: n, Idle: c.Connections, Account: c.Account}
	if err := siege.Check(ctx); err != nil {
		return err
	}
	out.Progress("Flooding every node for %v ...", c.Duration)
	strangers := &flood.Flood{Sources: flood.UsualSources}
	strangers.Besiege(ctx, siege)
	strangers.Wait()
	made := strangers.Dialled.Load()
	return out.Result(map[string]any{"connections": made}, "The strangers made %s connections.", amount.Count(int(made)))
}
