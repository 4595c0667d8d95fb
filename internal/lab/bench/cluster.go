package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/lab/audit"
	"github.com/tidewell/quayside/internal/lab/load"
	"github.com/tidewell/quayside/internal/lab/timetable"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet"
)

// ClusterConfig describes a run of [Cluster].
type ClusterConfig struct {
	Accounts    int
	Rate        float64 // operations a second
	Duration    time.Duration
	OpsPerTx    int
	Mix         workload.Mix
	Skew        workload.Skew
	SignAhead   int64 // bytes
	Series      bool
	Connections int
	Single      bool
	Lifetime    time.Duration
	Seed        uint64

	Faults     bool
	FalseRoots int
	FastRate   float64 // fast withdrawals a second, on top of Rate

	Ledgers, Verifiers int
	Gateways           int
	Genesis            *genesis.Genesis // from [load.Genesis]
	Binary             string           // the quayside command; by default, this process's own
	Keep               string           // a folder for the cluster, kept afterwards; by default, a temporary one
	// fullPriority is for a test that needs the verifiers' metrics, though other programs fill the machine.
	fullPriority bool

	Record   func(load.Event)
	Progress func(format string, args ...any)
}

// ClusterResult is what [Cluster] measured.
type ClusterResult struct {
	Seed uint64 `json:"seed"`
	*load.Result
	Processes     int                   `json:"processes"`
	PeakRSSMB     int64                 `json:"peak_rss_mb"` // of the largest node process
	PeakRSSByRole map[deploy.Role]int64 `json:"peak_rss_mb_by_role"`
	Faults        []Fault               `json:"faults,omitempty"`
	// With false roots only.
	Audit *audit.Report `json:"audit,omitempty"` // of a run with faults
	*DisputeFigures
	*SalesFigures
}

func (c *ClusterConfig) check() error {
	switch {
	case c.Accounts < 1 || c.Ledgers < 1 || c.Verifiers < 1 || c.FalseRoots < 0 || c.Gateways < 0:
		return errors.New("a cluster needs at least one account, ledger node and verifier, and no negative count of false roots or gateways")
	case c.FastRate != 0 && !(c.FastRate*c.Duration.Seconds() >= 1 && c.FastRate <= maxSalesRate && c.Accounts >= 2*sellerAccounts):
		return fmt.Errorf("fast withdrawals need %d accounts, and a rate of at most %d that makes at least one", 2*sellerAccounts, maxSalesRate)
	case c.Faults && c.Ledgers < 4:
		return fmt.Errorf("a ledger of %d nodes halts when one is killed: faults need at least 4", c.Ledgers)
	}
	return load.CheckSchedule(c.Rate, c.Duration, c.OpsPerTx)
}

// Cluster starts a cluster, loads it through the public API, and stops it. If
// there are figures it returns them, even beside an error.
func Cluster(ctx context.Context, c ClusterConfig) (*ClusterResult, error) {
	if err := c.check(); err != nil {
		return nil, err
	}
	dir := c.Keep
	if dir == "" {
		var err error
		if dir, err = os.MkdirTemp("", "quayside-bench-"); err != nil {
			return nil, err
		}
		defer os.RemoveAll(dir)
	} else if entries, _ := os.ReadDir(dir); len(entries) > 0 {
		return nil, fmt.Errorf("%s is not empty, and a load needs a new chain", dir)
	}

	options := devnet.Options{Dir: dir, Binary: c.Binary, Ledgers: c.Ledgers, Verifiers: c.Verifiers, Gateways: c.Gateways, Provider: c.FastRate > 0}
	options.Genesis = c.Genesis
	if c.Rate >= idleFromRate && exec.CommandContext(ctx, "chrt", "-i", "0", "true").Run() == nil {
		options.Command = idleVerifiers
	} else if !c.fullPriority {
		options.Command = lowerVerifiers
	}
	attack, err := c.planAttack(&options)
	if err != nil {
		return nil, err
	}
	c.Progress("Seed %d. Founding a chain of %d accounts, and starting its nodes.", c.Seed, c.Accounts)
	population := workload.NewPopulation(c.Seed, c.Accounts)
	options.Accounts = population.Opening()
	cluster, err := devnet.Start(ctx, options)
	if err != nil {
		return nil, err
	}
	result := &ClusterResult{Seed: c.Seed, Processes: len(cluster.Nodes)}
	err = c.audited(cluster, result, func() error { return c.drive(cluster, population, attack, result) })
	cluster.Close()
	if result.Result == nil {
		return nil, err
	}
	result.describeNodes(cluster)
	return result, errors.Join(err, result.Err())
}

// lowerVerifiers runs them at a low priority. Each takes every core when a block
// arrives, and on a machine of its own that would delay no sequencer.
func lowerVerifiers(node *devnet.Node, cmd *exec.Cmd) {
	runVerifiersUnder(node, cmd, "nice", "-n", "15")
}

// From idleFromRate a block's run outlasts the time slices for which even a nice thread keeps a woken one waiting.
const idleFromRate = 20_000

// idleVerifiers runs them in Linux's idle class, which gives way at once.
func idleVerifiers(node *devnet.Node, cmd *exec.Cmd) { runVerifiersUnder(node, cmd, "chrt", "-i", "0") }

func runVerifiersUnder(node *devnet.Node, cmd *exec.Cmd, wrapper ...string) {
	if node.Role == deploy.Verifier {
		cmd.Args = append(wrapper, cmd.Args...)
		cmd.Path, cmd.Err = exec.LookPath(wrapper[0])
	}
}

// planAttack funds the liars, if there are to be any.
func (c *ClusterConfig) planAttack(o *devnet.Options) (*Attack, error) {
	if c.FalseRoots == 0 {
		return nil, nil
	}
	attack := NewAttack(c.FalseRoots, c.Seed, c.Progress)
	if least := time.Duration((attack.Batch+1)*o.Genesis.Limits.BatchBlocks) * o.Genesis.BlockTime(); c.Duration < least {
		return nil, fmt.Errorf("false roots need a duration of at least %v, to fill the batch that they attack", least)
	}
	attack.Genesis = o.Genesis
	attack.Fund(o)
	return attack, attack.Check()
}

// drive runs the load, with the faults and the attack beside it.
func (c *ClusterConfig) drive(cluster *devnet.Cluster, population *workload.Population, attack *Attack, result *ClusterResult) error {
	group, ctx := errgroup.WithContext(cluster.Context())
	var fast *sellers
	var reserved int
	if c.FastRate > 0 {
		users, err := client.New(cluster.Network)
		if err != nil {
			return err
		}
		defer users.Close()
		fast, err = newSellers(ctx, users, population)
		if err != nil {
			return err
		}
		reserved = sellerAccounts
	}
	started := func() {
		c.Progress("Offering %.0f operations a second for %v.", c.Rate, c.Duration)
		if fast != nil {
			group.Go(func() error {
				fast.run(ctx, c)
				return nil
			})
		}
		if attack != nil {
			group.Go(func() (err error) {
				result.DisputeFigures, err = attack.Run(ctx, cluster)
				return err
			})
		}
		if c.Faults {
			group.Go(func() (err error) {
				result.Faults, err = injectFaults(ctx, cluster, c.Duration, c.Progress)
				return err
			})
		}
	}
	group.Go(func() error {
		measured, err := load.Run(ctx, load.Config{
			Genesis: cluster.Genesis, Population: population, Timed: timetable.NodesOf(cluster.Network),
			Ledger: cluster.Ledger, Sequencers: cluster.Sequencers, Gateways: cluster.Gateways, Verifiers: cluster.Verifiers,
			Rate: c.Rate, Duration: c.Duration, OpsPerTx: c.OpsPerTx, Mix: c.Mix, Connections: c.Connections, Single: c.Single,
			Lifetime: c.Lifetime, Skew: c.Skew, SignAhead: c.SignAhead, Series: c.Series,
			Reserved: reserved, Depositor: cluster.Faucet, Record: c.Record, Started: started, Progress: c.Progress,
		})
		if err == nil {
			result.Result = measured
		}
		return err
	})
	err := group.Wait()
	if cause := context.Cause(cluster.Context()); cause != nil {
		return cause // such as a node that crashed, which explains any other error
	}
	if err == nil && fast != nil {
		c.Progress("Checking the fast withdrawals against the ledger's blocks.")
		return fast.check(cluster.Context(), c, cluster, result)
	}
	return err
}

func (r *ClusterResult) String() string {
	text := fmt.Sprintf("%v\nthe largest of %d processes held %d MB", r.Result, r.Processes, r.PeakRSSMB)
	if r.SalesFigures != nil {
		text += fmt.Sprintf("\n%v", r.SalesFigures)
	}
	if r.DisputeFigures != nil {
		text += fmt.Sprintf("\n%v", r.DisputeFigures)
	}
	return text
}

// describeNodes adds what is known once the processes have ended.
func (r *ClusterResult) describeNodes(cluster *devnet.Cluster) {
	r.PeakRSSByRole = map[deploy.Role]int64{}
	for _, node := range cluster.Nodes {
		mb := node.PeakRSS() >> 20
		r.PeakRSSMB, r.PeakRSSByRole[node.Role] = max(r.PeakRSSMB, mb), max(r.PeakRSSByRole[node.Role], mb)
	}
	if r.DisputeFigures != nil { // which may run on after the load
		r.BlockTxsMax = max(r.BlockTxsMax, r.DisputeBlockTxsMax)
	}
	r.VerifierLagMaxBlocks = 0
	for i, node := range cluster.Of(deploy.Verifier) {
		if !slices.ContainsFunc(r.Faults, func(f Fault) bool { return f.Node == node.Name }) {
			r.VerifierLagMaxBlocks = max(r.VerifierLagMaxBlocks, r.VerifierLags[i])
		}
	}
}
