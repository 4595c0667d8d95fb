package cli

import (
	"context"
	"errors"

	"github.com/tidewell/quayside/internal/lab/bench"
)

type benchAgeCmd struct {
	Days   float64 `default:"7" help:"The chain's age. A year takes about 1.5 GB of disk."`
	Rounds int     `default:"100" help:"Cold lookups, and cold statements. The verifier is restarted for each."`
	Seed   *uint64 `help:"Seed of the keys, traffic and reads. Without it, one is drawn."`
	Keep   string  `type:"path" help:"Put the nodes' files and logs in this new folder, and keep them."`
}

func (benchAgeCmd) Help() string {
	return "The nodes have as many blocks and files as 40,000 transactions a second would leave, but small ones.\n\nExample:\n\n  quayside bench age --days 365"
}

func (c *benchAgeCmd) Run(ctx context.Context, out *Output) error {
	if !(c.Days > 0 && c.Days <= 3650) || c.Rounds < 1 {
		return usage(errors.New("--days must be above 0 and at most 3650, and --rounds at least 1"))
	}
	r, err := bench.Age(ctx, bench.AgeConfig{Days: c.Days, Rounds: c.Rounds, Seed: seedOrDraw(c.Seed), Keep: c.Keep, Progress: out.Progress})
	if r == nil {
		return err
	}
	return errors.Join(out.Result(r, "%v", r), err)
}
