package cli

import (
	"context"
	"errors"
	"time"

	"github.com/tidewell/quayside/internal/lab/bench"
	"github.com/tidewell/quayside/internal/lab/load"
	"github.com/tidewell/quayside/internal/sys/gctune"
)

type benchClusterCmd struct {
	trafficFlags
	Seed *uint64 `help:"Seed of the keys and traffic. Without it, one is drawn."`

	Faults     bool              `help:"Kill and restart a sequencer leader, a ledger node and a verifier, in turn, under the load."`
	FalseRoots int               `help:"Assert this many false roots under the load, and run on until they are decided."`
	FastRate   float64           `help:"Also make this many fast withdrawals a second, through one provider."`
	Ledger     int               `default:"7" help:"Ledger nodes."`
	Verifiers  int               `default:"3" help:"Verifiers."`
	Gateways   int               `help:"Gateways. If there are any, the load goes through them."`
	BlockTime  time.Duration     `default:"2s" help:"Time between ledger blocks."`
	Caps       string            `placeholder:"NAME" help:"Use the caps and safe limit of this name, such as 1m. By default, a new chain's."`
	Set        map[string]uint64 `mapsep:"," placeholder:"NAME=N" help:"Set a parameter of the genesis, such as limits.block_work=5000000."`
	Keep       string            `type:"path" help:"Put the cluster's files and logs in this new folder, and keep them."`
}

func (benchClusterCmd) Help() string {
	return "Every ledger node keeps all posted data: about 1 GB a minute in all at the default rate.\n" +
		"Verifiers run at the lowest priority, since they share the machine with the nodes whose waits are measured.\n\n" +
		"Example:\n\n  quayside bench cluster --accounts 3000000 --rate 40000 --duration 2m"
}

func (c *benchClusterCmd) Run(ctx context.Context, out *Output) error {
	gctune.Keep(ctx)
	g := load.Genesis(c.BlockTime)
	if err := useCaps(g, c.Caps); err != nil {
		return err
	}
	if err := setParameters(g, c.Set); err != nil {
		return err
	}
	seed := seedOrDraw(c.Seed)
	r, err := bench.Cluster(ctx, bench.ClusterConfig{
		Accounts: c.Accounts, Rate: c.Rate, Duration: c.Duration, OpsPerTx: c.OpsPerTx, Mix: c.Mix, Connections: c.Connections, Single: c.Single,
		Lifetime: c.Lifetime, Skew: c.Skew, SignAhead: c.SignAhead << 20, Series: c.Series,
		Seed: seed, Faults: c.Faults, FalseRoots: c.FalseRoots, FastRate: c.FastRate,
		Ledgers: c.Ledger, Verifiers: c.Verifiers, Gateways: c.Gateways, Genesis: g, Keep: c.Keep, Progress: out.Progress,
	})
	if r == nil {
		return err
	}
	return errors.Join(out.Result(r, "%v", r), err)
}
