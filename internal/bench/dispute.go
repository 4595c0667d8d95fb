package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell/quayside/internal/deploy"
	"github.com/tidewell/quayside/internal/devnet"
	"github.com/tidewell/quayside/internal/liar"
	"github.com/tidewell/quayside/internal/liar/cast"
	"github.com/tidewell/quayside/internal/load"
	"github.com/tidewell/quayside/internal/network"
	"github.com/tidewell/quayside/internal/nodehome"
	"github.com/tidewell/quayside/internal/verifier"
	"github.com/tidewell/quayside/internal/workload"
)

// DisputeConfig describes a run of [Dispute].
type DisputeConfig struct {
	FalseRoots int
	Richer     *int // by default, as in [NewAttack]; so too for the next four
	Lie        liar.Lie
	Styles     []cast.Style
	Arrival    cast.Arrival
	Batches    int
	Chained    bool
	Spread     bool // over the batches; it implies Together
	Together   bool // no root is brought until the last batch is sealed

	FullBlocks    bool
	Chartered     bool
	Censors       int  // validators that never hear the verifier
	Restart       bool // kill the verifier in the middle of its duels
	Settle        bool // afterwards kill the sequencers, see every withdrawal paid, and release the honest stake
	Wipe          bool // with Restart: empty its disk too
	VerifierCores int
	// Lists of CPUs, as for taskset. The verifier has the first. With Restart, it
	// has only the second from its new start until its duels are over.
	VerifierCPUs, StarveCPUs string
	VerifierBinary           string // by default, Binary

	Accounts  int
	Rate      float64
	Duration  time.Duration // of the traffic; by default, until the last attacked batch's window closes
	Ledgers   int
	BlockTime time.Duration
	Seed      uint64
	Binary    string // the quayside command; by default, this process's own
	Keep      string // a folder for the cluster, kept afterwards; by default, a temporary one
	Progress  func(format string, args ...any)
}

// DisputeResult is what [Dispute] measured.
type DisputeResult struct {
	Seed uint64 `json:"seed"`
	*DisputeFigures
	BlockTxsMax int `json:"block_txs_max"`

	Verifier          *VerifierFigures `json:"verifier"`
	VerifierRestarted *VerifierFigures `json:"verifier_restarted,omitempty"`
	VerifierRSSMB     int64            `json:"verifier_peak_rss_mb"`
	VerifierRestartS  float64          `json:"verifier_restart_s,omitempty"` // from the kill until it was ready
	// By the verifier's own histogram, its slowest move took longer than this to work
	// out. The buckets double, and the last begins at 20.48 s.
	MoveWorkOverS float64 `json:"verifier_move_work_over_s"`
	// LedgerHeapMB is one ledger node's least heap before the attack, its most, and its least afterwards.
	LedgerHeapMB   [3]float64   `json:"ledger_heap_mb"`
	HonestReturned uint64       `json:"honest_stake_returned,omitempty"`
	Traffic        *load.Result `json:"traffic"`
}

func (r *DisputeResult) String() string {
	text := fmt.Sprintf("%v\nthe verifier %v", r.DisputeFigures, r.Verifier)
	if r.VerifierRestarted != nil {
		text += fmt.Sprintf("; after its restart it %v", r.VerifierRestarted)
	}
	return text + fmt.Sprintf("\nthe verifier's memory peaked at %d MB; a ledger node's heap was %.0f MB before the attack, at most %.0f, and %.0f after it",
		r.VerifierRSSMB, r.LedgerHeapMB[0], r.LedgerHeapMB[1], r.LedgerHeapMB[2])
}

// Dispute starts a cluster with one honest verifier, attacks it under load, and
// stops it. If there are figures it returns them, even beside an error.
func Dispute(ctx context.Context, c DisputeConfig) (*DisputeResult, error) {
	options := devnet.Options{
		Dir: c.Keep, Binary: c.Binary, Ledgers: c.Ledgers, Verifiers: 1, Chartered: c.Chartered,
		Genesis: load.Genesis(c.BlockTime), Command: c.limitVerifier,
	}
	attack, err := c.plan(&options)
	if err != nil {
		return nil, err
	}
	if c.Keep == "" {
		if options.Dir, err = os.MkdirTemp("", "quayside-bench-"); err != nil {
			return nil, err
		}
		defer os.RemoveAll(options.Dir)
	} else if entries, _ := os.ReadDir(c.Keep); len(entries) > 0 {
		return nil, fmt.Errorf("%s is not empty, and an attack needs a new chain", c.Keep)
	}

	c.Progress("Seed %d. Founding a chain of %d accounts, and starting its nodes.", c.Seed, c.Accounts)
	population := workload.NewPopulation(c.Seed, c.Accounts)
	options.Accounts = population.Opening()
	if err := c.found(ctx, options); err != nil {
		return nil, err
	}
	cluster, err := devnet.Start(ctx, options)
	if err != nil {
		return nil, err
	}
	attack.censors, attack.Dir = cluster.Genesis.Validators[:c.Censors], os.TempDir() // the liars' files are never kept
	result := &DisputeResult{Seed: c.Seed, Verifier: new(VerifierFigures)}
	err = c.drive(cluster, population, attack, result)
	if cause := context.Cause(cluster.Context()); cause != nil {
		err = cause // such as a node that crashed, which explains any other error
	}
	cluster.Close()
	if result.DisputeFigures == nil {
		return nil, err
	}
	result.BlockTxsMax, result.VerifierRSSMB = result.DisputeBlockTxsMax, cluster.Of(deploy.Verifier)[0].PeakRSS()>>20
	return result, err
}

// plan makes the attack, and puts its money in the genesis.
func (c *DisputeConfig) plan(o *devnet.Options) (*Attack, error) {
	g := o.Genesis
	a := NewAttack(c.FalseRoots, 1, c.Seed, g, c.Progress)
	a.Lie, a.Arrival, a.Batches = cmp.Or(c.Lie, a.Lie), c.Arrival, max(c.Batches, 1)
	a.Chained, a.Spread, a.Together = c.Chained, c.Spread, c.Together || c.Spread
	if c.Richer != nil {
		a.Richer = *c.Richer
	}
	if len(c.Styles) > 0 {
		a.Styles = c.Styles
	}
	if c.Duration == 0 {
		c.Duration = time.Duration((a.Batch+uint64(a.Batches))*g.Limits.BatchBlocks+g.Game.Window) * c.BlockTime
	}
	switch {
	case c.FalseRoots < 1 || c.Accounts < 1 || c.Ledgers < 1:
		return nil, errors.New("a dispute needs at least one false root, account and ledger node")
	case c.Censors < 0 || c.Censors > (c.Ledgers-1)/3:
		return nil, fmt.Errorf("the game bears %d censors among %d validators, not %d", (c.Ledgers-1)/3, c.Ledgers, c.Censors)
	case (c.Wipe || c.StarveCPUs != "") && !c.Restart:
		return nil, errors.New("a verifier is wiped or starved at its restart, and no restart was asked for")
	case c.StarveCPUs != "" && c.VerifierCPUs == "":
		return nil, errors.New("a verifier that is starved needs CPUs of its own to get back")
	case c.Duration < time.Duration((a.Batch+uint64(a.Batches))*g.Limits.BatchBlocks)*c.BlockTime:
		return nil, fmt.Errorf("traffic for %v does not fill the batches to attack", c.Duration)
	}
	g.Devnet, a.Genesis = true, g
	if err := errors.Join(a.Check(), checkCPUs(c.VerifierCPUs), checkCPUs(c.StarveCPUs), load.CheckSchedule(c.Rate, c.Duration, 1)); err != nil {
		return nil, err
	}
	if a.Fund(o); c.FullBlocks {
		fundFillers(g, c.Seed)
	}
	return a, nil
}

// found writes the cluster's homes. Ledger nodes pass no transactions to one
// another, so one that the verifier does not know proposes blocks without its moves.
func (c *DisputeConfig) found(ctx context.Context, o devnet.Options) error {
	cluster, err := devnet.Open(ctx, o)
	if err != nil {
		return err
	}
	defer cluster.Close()
	path := filepath.Join(cluster.Of(deploy.Verifier)[0].Home, nodehome.ConfigFile)
	var config verifier.Config
	if err := network.ReadTOML(path, &config); err != nil {
		return err
	}
	config.Ledger = config.Ledger[c.Censors:]
	return network.WriteTOML(path, config)
}

func (c *DisputeConfig) drive(cluster *devnet.Cluster, population *workload.Population, attack *Attack, result *DisputeResult) error {
	group, ctx := errgroup.WithContext(cluster.Context())
	s, err := newStagehand(ctx, group, c, cluster, result)
	if err != nil {
		return err
	}
	defer s.up.Close()
	attack.eachStep, attack.settle = s.block, s.done
	group.Go(func() (err error) {
		defer close(s.trafficDone)
		result.Traffic, err = load.Run(ctx, load.Config{
			Genesis: cluster.Genesis, Population: population,
			Ledger: cluster.Ledger, Sequencers: cluster.Sequencers, Verifiers: cluster.Verifiers,
			Rate: c.Rate, Duration: c.Duration, Depositor: cluster.Faucet, Progress: c.Progress,
			Started: func() {
				c.Progress("Offering %.0f operations a second for %v, and bringing %d false roots.", c.Rate, c.Duration, c.FalseRoots)
				group.Go(func() (err error) {
					result.DisputeFigures, err = attack.Run(ctx, cluster)
					return err
				})
			},
		})
		return err
	})
	if err := group.Wait(); err != nil {
		return err
	}
	return result.Traffic.Err()
}
