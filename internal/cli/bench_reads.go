package cli

import (
	"context"
	"errors"
	"time"

	"github.com/tidewell/quayside/internal/lab/bench"
	"github.com/tidewell/quayside/internal/sys/gctune"
)

type benchReadsCmd struct {
	Reads       float64       `default:"100000" help:"Account reads a second. With 0, as many as are answered."`
	Connections int           `default:"256" help:"Readers' connections."`
	Protocol    string        `default:"json" enum:"json,binary,http2,client" help:"json or binary, over HTTP/1.1; http2, with a call for each read; or client, with a Go client on each connection."`
	Calls       int           `default:"16" help:"Reads at once on each connection, with http2 or client."`
	Rate        float64       `default:"40000" help:"Operations a second."`
	Duration    time.Duration `default:"30s" help:"How long to measure."`
	Accounts    int           `default:"3000000" help:"Accounts in the opening state."`
	Seed        *uint64       `help:"Seed of the keys and traffic. Without it, one is drawn."`

	BlockTime       time.Duration `default:"2s" help:"Time between ledger blocks."`
	VerifierCPUs    string        `name:"verifier-cpus" placeholder:"LIST" help:"Hold the verifier to these cores, such as 8-15."`
	VerifierProfile string        `type:"path" help:"Write a profile of the verifier's processor time to this file."`
}

func (benchReadsCmd) Help() string {
	return "Example:\n\n  taskset -c 0-7 quayside bench reads --verifier-cpus 8-15"
}

func (c *benchReadsCmd) Run(ctx context.Context, out *Output) error {
	gctune.Keep(ctx)
	r, err := bench.Reads(ctx, bench.ReadsConfig{
		Reads: c.Reads, Connections: c.Connections, Protocol: c.Protocol, Calls: c.Calls, Accounts: c.Accounts, Rate: c.Rate, Duration: c.Duration,
		Seed: seedOrDraw(c.Seed), BlockTime: c.BlockTime, VerifierCPUs: c.VerifierCPUs, VerifierProfile: c.VerifierProfile, Progress: out.Progress,
	})
	if r == nil {
		return err
	}
	return errors.Join(out.Result(r, "%v", r), err)
}
