package bench

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/lab/hostile"
	"github.com/tidewell/quayside/internal/lab/liar/cast"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/verifier"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/home"
	"github.com/tidewell/quayside/internal/sys/keyfile"
	"github.com/tidewell/quayside/internal/sys/net/serve"
	"github.com/tidewell/quayside/internal/user/network"
)

// drillHistoryMiB is all the history that the drill's own verifier keeps, so that the disk is left to its defence.
const drillHistoryMiB = 512

// DrillConfig describes a run of [Drill].
type DrillConfig struct {
	Hostile    hostile.Config
	FalseRoots int // the operator's and the liars'
	Arrival    cast.Arrival
	Batches    int    // over which the liars are spread
	Delay      uint64 // as in [liar.Config]
	// Overtime holds every window open until the backlog is full, and only then do the liars come, spread over all of it.
	Overtime bool
	Seed     uint64
	Progress func(format string, args ...any)

	// Network, if set, is a cluster that is running already, with one challenger, no sequencer
	// and no frame posted yet. Whoever runs it restarts the verifier. The rest is for a cluster of the drill's own.
	Network         *network.Network
	Operator, Liars ed25519.PrivateKey

	Genesis           *genesis.Genesis
	Accounts, Ledgers int
	VerifierCPUs      string // as for taskset
	Binary            string // the quayside command; by default, this process's own
	Keep              string // a folder for the cluster, kept afterwards; by default, a temporary one
}

// Drill tests that a chain's caps are safe. The operator fills every block with hostile work for a whole window
// and backs a false root, liars join in, and the one verifier is restarted meanwhile. If there are figures it returns them, even beside an error.
func Drill(ctx context.Context, c DrillConfig) (*DrillResult, error) {
	attack := NewAttack(c.FalseRoots, c.Seed, c.Progress)
	attack.Batch, attack.Batches, attack.Spread, attack.Arrival = 1, max(c.Batches, 1), c.Batches > 1, c.Arrival
	attack.Dir, attack.Frugal, attack.Delay = os.TempDir(), true, c.Delay
	if c.Network != nil {
		attack.Key, attack.Genesis = c.Liars, c.Network.Genesis
		if c.Overtime && attack.Genesis.Game != withCrowd(attack.Genesis.Game) {
			return nil, fmt.Errorf("overtime needs a chain founded with game.tables.backings=1,game.tables.calm=%d", withCrowd(attack.Genesis.Game).Tables.Calm)
		}
		if err := attack.Check(); err != nil {
			return nil, err
		}
		population := workload.NewPopulation(c.Seed, int(attack.Genesis.Opening.Accounts))
		return c.run(ctx, &devnet.Cluster{Network: c.Network}, population, attack)
	}

	if c.Accounts < 1 || c.Ledgers < 1 {
		return nil, errors.New("a drill needs at least one account and one ledger node")
	}
	if attack.Genesis = c.Genesis; c.Overtime {
		c.Genesis.Game = withCrowd(c.Genesis.Game)
	}
	if err := errors.Join(attack.Check(), checkCPUs(c.VerifierCPUs)); err != nil {
		return nil, err
	}
	dir := c.Keep
	if dir == "" {
		var err error
		if dir, err = os.MkdirTemp("", "quayside-drill-"); err != nil {
			return nil, err
		}
		defer os.RemoveAll(dir)
	} else if entries, _ := os.ReadDir(dir); len(entries) > 0 {
		return nil, fmt.Errorf("%s is not empty, and a drill needs a new chain", dir)
	}
	c.Progress("Seed %d. Founding a chain of %d accounts, and starting its nodes.", c.Seed, c.Accounts)
	population := workload.NewPopulation(c.Seed, c.Accounts)
	options := devnet.Options{
		Dir: dir, Binary: c.Binary, Ledgers: c.Ledgers, Sequencers: 1, Verifiers: 1, Genesis: c.Genesis, Accounts: population.Opening(),
		Command: (&DisputeConfig{VerifierCPUs: c.VerifierCPUs}).limitVerifier,
	}
	attack.Fund(&options)
	cluster, err := devnet.Open(ctx, options)
	if err != nil {
		return nil, err
	}
	defer cluster.Close()
	if err := startForDrill(cluster); err != nil {
		return nil, err
	}
	if c.Operator, err = cluster.Operator(); err != nil {
		return nil, err
	}
	result, err := c.run(cluster.Context(), cluster, population, attack)
	return result, cmp.Or(context.Cause(cluster.Context()), err) // a node that crashed explains any other error
}

// withCrowd returns a game in which the verifier's own backings hold the windows open, for as long as batches are sealed.
// A real crowd can do that under any terms, but its stakes would take over some of the verifier's duels.
func withCrowd(p game.Params) game.Params {
	p.Tables.Backings, p.Tables.Calm = 1, p.Window/2 // the liars may be that far behind the verifier
	return p
}

func startForDrill(cluster *devnet.Cluster) error {
	path := filepath.Join(cluster.Of(deploy.Verifier)[0].Home, home.ConfigFile)
	var config verifier.Config
	if err := network.ReadTOML(path, &config); err != nil {
		return err
	}
	config.HistoryMiB = drillHistoryMiB
	if err := network.WriteTOML(path, config); err != nil {
		return err
	}
	for _, node := range cluster.Nodes {
		if node.Role == deploy.Sequencer {
			continue
		}
		if err := node.Start(); err != nil {
			return err
		}
	}
	return cluster.Of(deploy.Verifier)[0].WaitReady(cluster.Context())
}

// awaitBond allows a few blocks, since a verifier that has just started reports its money only once it has seen one.
func awaitBond(ctx context.Context, defender apiconnect.VerifierServiceClient, g *genesis.Genesis) error {
	const blocks = 10
	for range blocks {
		status, err := defender.GetVerifierStatus(ctx, new(api.GetVerifierStatusRequest))
		if err != nil {
			return err
		}
		if c := status.GetChallenger(); status.ChainId == g.ID().String() && (c.GetCanStake() || c.GetStaked() > 0) {
			return nil
		}
		clock.Sleep(ctx, g.BlockTime())
	}
	return fmt.Errorf("it must be ready, follow chain %s, and have a bond", g.ID())
}

func (c *DrillConfig) run(ctx context.Context, cluster *devnet.Cluster, population *workload.Population, attack *Attack) (*DrillResult, error) {
	g := cluster.Genesis
	up, err := ledgerclient.New(g, cluster.Ledger)
	if err != nil {
		return nil, err
	}
	defer up.Close()
	at, err := up.Cursors(ctx)
	switch {
	case err != nil:
		return nil, err
	case len(cluster.Verifiers) == 0:
		return nil, errors.New("a drill needs the address of the chain's verifier")
	case at.NextChunk > 1 || at.InboxAdded > 0:
		return nil, errors.New("a drill needs a chain on which nothing has been posted: start no sequencer")
	case genesis.Address(at.Operator) != keyfile.Public(c.Operator):
		return nil, fmt.Errorf("the chain's posting key is %x, and the one given is %s", at.Operator, keyfile.Public(c.Operator))
	}
	defender := apiconnect.NewVerifierServiceClient(metricsClient(), serve.URL(cluster.Verifiers[0]))
	if err := awaitBond(ctx, defender, g); err != nil {
		return nil, fmt.Errorf("the verifier at %s: %w", cluster.Verifiers[0], err)
	}
	c.Hostile.Chain, c.Hostile.Population, c.Hostile.Seed, c.Hostile.Resting = g.ID(), population, c.Seed, int(g.Room.Orders)
	c.Hostile.Edition = g.Setup().Edition
	operator := &drillOperator{key: c.Operator}
	if operator.Operator, err = hostile.New(c.Hostile); err != nil {
		return nil, err
	}
	// The first batch is to be full, and the liars need time to load the opening state.
	every, ready := g.Limits.BatchBlocks, at.Height+uint64(time.Duration(population.Size())*5*time.Microsecond/g.BlockTime())+2
	from := ready - ready%every + every + 2
	c.Progress("Filling every block from %d on with %s, and bringing %d false roots.", from, c.Hostile.Attack, c.FalseRoots)

	tasks, ctx := errgroup.WithContext(ctx)
	ctx, stop := context.WithCancel(ctx)
	posting, rest := context.WithCancel(ctx)
	defer rest()
	w := &drillWatch{ctx: ctx, tasks: tasks, cluster: cluster, operator: operator, delay: c.Delay, progress: c.Progress}
	if c.Overtime {
		attack.Batches = min(max(attack.Batches, int(ledger.BacklogLimit(g.Terms())/every)), g.Game.Open)
		attack.Spread, attack.Together = true, true
		w.delay, w.rest, w.Overtime = uint64(attack.Batches)*every, rest, new(Overtime)
	}
	w.Seed, w.Attack, w.Caps, w.Floor = c.Seed, c.Hostile.Attack, g.Limits.AtCaps(), g.Limits.AtFloor()
	attack.eachStep = w.block
	tasks.Go(func() error {
		operator.run(posting, up, g.BlockTime(), from)
		return nil
	})
	tasks.Go(func() (err error) {
		defer stop()
		w.DisputeFigures, err = attack.Run(ctx, cluster)
		return err
	})
	err = tasks.Wait()
	return &w.DrillResult, errors.Join(err, w.err(g.Game.Clock))
}
