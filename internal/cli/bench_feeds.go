package cli

import (
	"context"
	"errors"
	"runtime/debug"
	"time"

	"github.com/tidewell/quayside/internal/lab/bench"
)

type benchFeedsCmd struct {
	Connections int           `default:"10000" help:"Readers. Each has a ticker, and the orders and payments of one of the busiest accounts."`
	Books       int           `default:"1000" help:"How many of them also read a provisional book."`
	BooksEach   int           `default:"1" help:"How many markets' books each of those reads."`
	Pace        string        `default:"100ms" enum:"100ms,instant" help:"How often a book's changes are sent: ${enum}."`
	Rate        float64       `default:"40000" help:"Operations a second."`
	Duration    time.Duration `default:"1m" help:"How long to measure."`
	AfterKill   time.Duration `help:"Then kill the relay, go on for this long, and time the readers' move to a second one."`
	Cold        bool          `help:"With --after-kill, kill the second relay too, for two blocks, so that it must ask the verifier for what was missed."`
	Accounts    int           `default:"3000000" help:"Accounts in the opening state."`
	Seed        *uint64       `help:"Seed of the keys and traffic. Without it, one is drawn."`

	Ledger       int           `default:"4" help:"Ledger nodes."`
	BlockTime    time.Duration `default:"2s" help:"Time between ledger blocks."`
	RelayCPUs    string        `name:"relay-cpus" placeholder:"LIST" help:"Hold the relays to these cores, such as 8-15."`
	RelayProfile string        `type:"path" help:"Write a profile of the relay's processor time to this file, unless it is killed."`
}

func (benchFeedsCmd) Help() string {
	return "The limit on open files must be one and a half times --connections.\n\n" +
		"Example:\n\n  taskset -c 0-7 quayside bench feeds --connections 14000 --books 10000 --relay-cpus 8-15 --after-kill 10s"
}

func (c *benchFeedsCmd) Run(ctx context.Context, out *Output) error {
	debug.SetGCPercent(300) // each collection reads every reader's stack, and delays it
	r, err := bench.Feeds(ctx, bench.FeedsConfig{
		Connections: c.Connections, Books: min(c.Books, c.Connections), BooksEach: c.BooksEach, Pace: c.Pace, Accounts: c.Accounts, Rate: c.Rate,
		Duration: c.Duration, AfterKill: c.AfterKill, Cold: c.Cold, Seed: seedOrDraw(c.Seed), Ledgers: c.Ledger, BlockTime: c.BlockTime,
		RelayCPUs: c.RelayCPUs, RelayProfile: c.RelayProfile, Progress: out.Progress,
	})
	if r == nil {
		return err
	}
	return errors.Join(out.Result(r, "%v", r), err)
}
