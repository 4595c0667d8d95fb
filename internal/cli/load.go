package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/alecthomas/kong"

	"github.com/tidewell/quayside/internal/lab/load"
	"github.com/tidewell/quayside/internal/lab/timetable"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/sys/gctune"
	"github.com/tidewell/quayside/internal/sys/keyfile"
	"github.com/tidewell/quayside/internal/user/network"
)

// trafficFlags are shared by the commands that load a cluster.
type trafficFlags struct {
	Accounts    int           `default:"3000000" help:"Accounts in the opening state."`
	Rate        float64       `default:"40000" help:"Operations a second that this process offers."`
	Duration    time.Duration `default:"2m" help:"How long it offers them."`
	OpsPerTx    int           `default:"1" help:"Operations under each signature."`
	Mix         workload.Mix  `default:"exchange" enum:"transfers,exchange,lean,tight" help:"The traffic: ${enum}."`
	Skew        workload.Skew `default:"zipf" enum:"zipf,hot" help:"With hot, one market takes 70% of orders, one account sends 40%, and one receives 90% of payments."`
	Connections int           `default:"6" help:"Streams to the sequencers, each with its own keys."`
	Single      bool          `help:"Send one transaction to a request, and wait for its answer. Use thousands of --connections."`
	Lifetime    time.Duration `help:"With --single, close each connection this often, and make a new one."`
	SignAhead   int64         `default:"6144" placeholder:"MIB" help:"Memory for transactions that are signed before the clock starts, at 100,000 a second or with --single."`
	Series      bool          `help:"Add the waits of each second to the JSON result, for plotting."`
}

type loadCmd struct {
	networkFlag
	Ledger     []string `help:"Addresses of ledger nodes. Unless --network is given too, the lists of addresses are the whole cluster."`
	Sequencers []string `help:"Addresses of sequencers."`
	Gateways   []string `help:"Addresses of gateways. If there are any, the load goes through them."`
	Verifiers  []string `help:"Addresses of verifiers."`

	trafficFlags
	Seed      uint64    `required:"" placeholder:"SEED" help:"The seed of the accounts with which the chain opened."`
	Shard     int       `help:"Which of the load processes this is, from 0."`
	Shards    int       `default:"1" help:"How many run at once, with the same flags. Each has its own keys."`
	StartAt   time.Time `placeholder:"TIME" help:"When to begin, such as 2027-01-05T10:30:00Z, so that shards begin together. By default, once ready."`
	LogIDs    int       `default:"1" name:"log-ids" help:"How many ids the sequencers' log may have. Restarting most of them together gives it a new one."`
	Depositor string    `type:"path" help:"A funded ledger key, such as faucet.key, that deposits in every block. Give it to one shard."`

	Found string `type:"path" help:"Send nothing, and found a devnet with the seed's accounts in this new folder."`

	onlyAddresses bool // so any Network is the environment's, or the default
}

// AfterApply is called by the parser.
func (c *loadCmd) AfterApply(command *kong.Context) error {
	c.onlyAddresses = len(c.Ledger) > 0 && !wasTyped(command, "network")
	return nil
}

func (loadCmd) Help() string {
	return "The chain must have opened with the seed's accounts, and have had no load yet.\n\n" +
		"Example:\n\n  quayside load --found net --seed 7 --accounts 100000\n  quayside devnet --dir net &\n" +
		"  quayside load --network net --seed 7 --accounts 100000 --rate 20000"
}

func (c *loadCmd) Run(ctx context.Context, out *Output) error {
	if c.Accounts < 1 {
		return fmt.Errorf("--accounts must be at least 1, not %d", c.Accounts)
	}
	if c.Found != "" {
		return c.found(ctx, out)
	}
	n, err := c.network(ctx)
	if err != nil {
		return err
	}
	if !n.Genesis.Devnet {
		return fmt.Errorf("chain %s is not a devnet, and keys made from a seed work only on one; found one with `quayside init --load-accounts`", n.Genesis.ID())
	}
	if opened := n.Genesis.Opening.Accounts; uint64(c.Accounts) != opened {
		return fmt.Errorf("the chain opened with %d accounts, and --accounts is %d", opened, c.Accounts)
	}
	config := load.Config{
		Genesis: n.Genesis, Ledger: n.Ledger, Sequencers: n.Sequencers, Gateways: n.Gateways, Verifiers: n.Verifiers, Timed: timetable.NodesOf(n),
		Rate: c.Rate, Duration: c.Duration, OpsPerTx: c.OpsPerTx, Mix: c.Mix, Connections: c.Connections, Single: c.Single,
		Skew: c.Skew, SignAhead: c.SignAhead << 20, Series: c.Series, StartAt: c.StartAt, MostLogIDs: c.LogIDs,
		Lifetime: c.Lifetime, Shard: c.Shard, Shards: c.Shards, Progress: out.Progress,
		Started: func() { out.Progress("Offering %.0f operations a second for %v.", c.Rate, c.Duration) },
	}
	if c.Depositor != "" {
		if config.Depositor, err = keyfile.Read(c.Depositor); err != nil {
			return err
		}
	}
	gctune.Keep(ctx)
	out.Progress("Deriving %d accounts' keys, and waiting for the verifiers.", c.Accounts)
	config.Population = workload.NewPopulation(c.Seed, c.Accounts)
	r, err := load.Run(ctx, config)
	if err != nil {
		return err
	}
	result := struct {
		Seed uint64 `json:"seed"`
		*load.Result
	}{c.Seed, r}
	return errors.Join(out.Result(result, "%v", r), r.Err())
}

func (c *loadCmd) found(ctx context.Context, out *Output) error {
	if entries, _ := os.ReadDir(c.Found); len(entries) > 0 {
		return fmt.Errorf("%s is not empty, and a load needs a new chain", c.Found)
	}
	cluster, err := devnet.Open(ctx, devnet.Options{
		Dir: c.Found, Genesis: load.Genesis(2 * time.Second), Accounts: workload.NewPopulation(c.Seed, c.Accounts).Opening(),
	})
	if err != nil {
		return err
	}
	cluster.Close()
	return out.Result(map[string]any{"chain_id": cluster.Genesis.ID(), "dir": c.Found},
		"Founded chain %s. Start it with: quayside devnet --dir %q", cluster.Genesis.ID(), c.Found)
}

// network returns the cluster that the flags name. Addresses override the file's.
func (c *loadCmd) network(ctx context.Context) (n *network.Network, err error) {
	if c.onlyAddresses {
		n = &network.Network{}
		n.Genesis, err = ledgerclient.FetchGenesis(ctx, c.Ledger[0])
	} else {
		n, err = c.load()
	}
	if err != nil {
		return nil, err
	}
	flags := map[*[]string][]string{&n.Ledger: c.Ledger, &n.Sequencers: c.Sequencers, &n.Gateways: c.Gateways, &n.Verifiers: c.Verifiers}
	for list, flag := range flags {
		if len(flag) > 0 {
			*list = flag
		}
	}
	return n, nil
}
