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

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/lab/liar"
	"github.com/tidewell/quayside/internal/lab/liar/cast"
	"github.com/tidewell/quayside/internal/lab/load"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/node/verifier"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/sys/home"
	"github.com/tidewell/quayside/internal/user/network"
)

const (
	// exchangeBonds of the supply are left for the accounts' money, and for the faucet's hundredth.
	exchangeBonds = 230
	// crowdLead is how many blocks before a late verifier the crowd begins.
	crowdLead = 20
	// maxVerifiers is more processes than one machine can run.
	maxVerifiers = 1000
)

// DisputeConfig describes a run of [Dispute].
type DisputeConfig struct {
	FalseRoots int
	Richer     int      // liars with a second bond
	Lie        liar.Lie // by default, as in [NewAttack]; so too for the next three
	Styles     []cast.Style
	Arrival    cast.Arrival
	Batches    int
	Chained    bool
	Spread     bool // over the batches
	Together   bool // no root is brought until the last batch is sealed

	FullBlocks bool
	// Late keeps the verifier down until so many blocks into the first attacked window.
	// With Crowd, every other bond that the supply has room for is offered just before that.
	Late          uint64
	Crowd         bool
	Censors       int  // validators that never hear the verifier
	Restart       bool // kill the verifier in the middle of its duels
	Settle        bool // afterwards kill the sequencers, see every withdrawal paid, and release the honest stake
	Wipe          bool // with Restart: empty its disk too
	Standby       bool // a second machine has its key, and it is killed for good in the middle of its duels
	Verifiers     int  // each with a key and a bond of its own; by default, one. All else here is about the first
	VerifierCores int
	// Lists of CPUs, as for taskset. The verifier has the first. With Restart, it
	// has only the second from its new start until its duels are over.
	VerifierCPUs, StarveCPUs string
	VerifierBinary           string // by default, Binary

	Accounts  int
	Rate      float64
	Duration  time.Duration // of the traffic; by default, until the last attacked window has closed and its last duels are over
	Ledgers   int
	BlockTime time.Duration
	Seed      uint64
	Binary    string // the quayside command; by default, this process's own
	Keep      string // a folder for the cluster, kept afterwards; by default, a temporary one
	// Attach is the folder of a devnet that is already running, with the seed's accounts and no traffic
	// yet. Its genesis then gives Ledgers and BlockTime, and nothing is started or killed.
	Attach   string
	Progress func(format string, args ...any)
}

// DisputeResult is what [Dispute] measured.
type DisputeResult struct {
	Seed uint64 `json:"seed"`
	*DisputeFigures
	BlockTxsMax int `json:"block_txs_max"`

	Verifier          *VerifierFigures `json:"verifier"`
	VerifierRestarted *VerifierFigures `json:"verifier_restarted,omitempty"`
	VerifierRSSMB     int64            `json:"verifier_peak_rss_mb"`         // 0 on another machine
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
	if r.VerifierRSSMB > 0 {
		text += fmt.Sprintf("\nits memory peaked at %d MB", r.VerifierRSSMB)
	}
	return text + fmt.Sprintf("\na ledger node's heap was %.0f MB before the attack, at most %.0f, and %.0f after it",
		r.LedgerHeapMB[0], r.LedgerHeapMB[1], r.LedgerHeapMB[2])
}

// Dispute starts a cluster with one honest verifier, attacks it under load, and
// stops it. If there are figures it returns them, even beside an error.
func Dispute(ctx context.Context, c DisputeConfig) (*DisputeResult, error) {
	if c.Attach != "" {
		return c.attach(ctx)
	}
	options := devnet.Options{
		Dir: c.Keep, Binary: c.Binary, Ledgers: c.Ledgers, Verifiers: max(c.Verifiers, 1),
		Genesis: load.Genesis(c.BlockTime), Command: c.limitVerifier,
	}
	options.Genesis.Devnet = true
	attack, err := c.plan(options.Genesis)
	if err != nil {
		return nil, err
	}
	attack.Fund(&options)
	if c.FullBlocks {
		fundFillers(options.Genesis, c.Seed)
	}
	if c.Late > 0 || c.Standby {
		options.Watchers = 1 // for the traffic's reads, or to be given the key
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
	return c.run(cluster, population, attack)
}

// run attacks a cluster that is ready, and closes it.
func (c *DisputeConfig) run(cluster *devnet.Cluster, population *workload.Population, attack *Attack) (*DisputeResult, error) {
	attack.censors, attack.Dir = cluster.Genesis.Validators[:c.Censors], os.TempDir() // the liars' files are never kept
	result := &DisputeResult{Seed: c.Seed, Verifier: new(VerifierFigures)}
	err := c.drive(cluster, population, attack, result)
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

// plan makes the attack on a chain.
func (c *DisputeConfig) plan(g *genesis.Genesis) (*Attack, error) {
	a := NewAttack(c.FalseRoots, c.Seed, c.Progress)
	a.Lie, a.Arrival, a.Batches = cmp.Or(c.Lie, a.Lie), c.Arrival, max(c.Batches, 1)
	a.Chained, a.Spread, a.Together = c.Chained, c.Spread, c.Together
	a.Richer = c.Richer
	if len(c.Styles) > 0 {
		a.Styles = c.Styles
	}
	if c.Duration == 0 {
		blocks := (a.Batch+uint64(a.Batches))*g.Limits.BatchBlocks + g.Game.Window
		if a.Arrival == cast.LastBlock || a.Arrival == cast.Waves {
			blocks += g.Game.Clock * 3 / 2 // their whole clock, and the half of its own that the verifier may need
		}
		c.Duration = time.Duration(blocks) * c.BlockTime
	}
	switch {
	case c.FalseRoots < 1 || c.Accounts < 1 || c.Ledgers < 1:
		return nil, errors.New("a dispute needs at least one false root, account and ledger node")
	case c.Censors < 0 || c.Censors > (c.Ledgers-1)/3:
		return nil, fmt.Errorf("the game bears %d censors among %d validators, not %d", (c.Ledgers-1)/3, c.Ledgers, c.Censors)
	case (c.Wipe || c.StarveCPUs != "") && !c.Restart:
		return nil, errors.New("a verifier is wiped or starved at its restart, and no restart was asked for")
	case c.Verifiers < 0 || c.Verifiers > maxVerifiers:
		return nil, fmt.Errorf("%d verifiers; want 1 to %d", c.Verifiers, maxVerifiers)
	case c.Standby && (c.Restart || c.Settle || c.Late > 0 || c.Verifiers > 1):
		return nil, errors.New("a standby takes over from a lone verifier that is on time, and that does not come back")
	case c.Late >= g.Game.Window:
		return nil, fmt.Errorf("a verifier that is %d blocks late has missed a window of %d", c.Late, g.Game.Window)
	case c.StarveCPUs != "" && c.VerifierCPUs == "":
		return nil, errors.New("a verifier that is starved needs CPUs of its own to get back")
	case c.Duration < time.Duration((a.Batch+uint64(a.Batches))*g.Limits.BatchBlocks)*c.BlockTime:
		return nil, fmt.Errorf("traffic for %v does not fill the batches to attack", c.Duration)
	}
	a.Genesis = g
	if err := errors.Join(a.Check(), checkCPUs(c.VerifierCPUs), checkCPUs(c.StarveCPUs), load.CheckSchedule(c.Rate, c.Duration, 1)); err != nil {
		return nil, err
	}
	room := g.Game.Tables.Stakes - exchangeBonds - max(c.Verifiers, 1)
	if a.Bonds() > room {
		return nil, fmt.Errorf("the liars need %d bonds, and the supply has room for %d beside the exchange and the verifier", a.Bonds(), room)
	}
	if c.Crowd {
		a.Crowd, a.CrowdDelay = room-a.Bonds(), c.Late-min(c.Late, crowdLead)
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
	verifiers := cluster.Of(deploy.Verifier)
	for _, node := range verifiers {
		path := filepath.Join(node.Home, home.ConfigFile)
		var config verifier.Config
		if err := network.ReadTOML(path, &config); err != nil {
			return err
		}
		config.Ledger = config.Ledger[c.Censors:]
		if err := network.WriteTOML(path, config); err != nil {
			return err
		}
	}
	if !c.Standby {
		return nil
	}
	return os.Link(filepath.Join(verifiers[0].Home, home.KeyFile), filepath.Join(verifiers[1].Home, home.KeyFile))
}

func (c *DisputeConfig) drive(cluster *devnet.Cluster, population *workload.Population, attack *Attack, result *DisputeResult) error {
	group, ctx := errgroup.WithContext(cluster.Context())
	s, err := newStagehand(ctx, group, c, cluster, result)
	if err != nil {
		return err
	}
	defer s.up.Close()
	attack.eachStep, attack.settle = s.block, s.done
	readers := cluster.Verifiers
	if c.Late > 0 {
		cluster.Of(deploy.Verifier)[0].Kill()
	}
	if c.Late > 0 || c.Standby {
		readers = readers[1:]
	}
	group.Go(func() (err error) {
		defer close(s.trafficDone)
		result.Traffic, err = load.Run(ctx, load.Config{
			Genesis: cluster.Genesis, Population: population,
			Ledger: cluster.Ledger, Sequencers: cluster.Sequencers, Verifiers: readers,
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
	return errors.Join(result.Traffic.Err(), attack.missed(result.LiarStakes))
}
