// Package chaos strikes a loaded cluster with seeded faults, and audits what its clients saw.
//
// A run starts a devnet with a proxy on every link between two nodes. Four kinds
// of client work on it throughout, and all that they send and get is recorded:
//
//	the load  sends skewed traffic at a fixed rate, and makes deposits
//	users     send operations that fail, send twice, and ask for sequence numbers;
//	          they also go round the sequencers, through the inbox
//	readers   read from every verifier, and carry their feeds from one to the next
//	liars     back false roots, and duel
//
// Faults come in rounds. A round strikes, heals and waits until every node is
// ready again. At the end the run waits until all is final and paid, and package
// audit judges the record.
//
// A seed fixes the faults, their lengths, the lies and the traffic. It cannot fix
// how the machine interleaves them, so a failing run keeps its logs and record.
package chaos

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/lab/audit"
	"github.com/tidewell/quayside/internal/lab/load"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

// RecordDir is the folder of a run's record, within the run's own.
const RecordDir = "record"

const (
	// calm is the time between rounds.
	calm = 2 * time.Second
	// headroom is the ledger's capacity over the load's rate. It is small, so
	// that an outage leaves a backlog, and five times it fits one machine.
	headroom = 3
	// inboxItems is what one block may add to the inbox.
	inboxItems = 16
)

// Config describes a run.
type Config struct {
	Seed      uint64
	Accounts  int
	Rate      float64 // operations a second
	Ledgers   int
	Gateways  int // if there are any, the load goes through them, and they are struck too
	BlockTime time.Duration
	Window    uint64 // in blocks; by default, the usual 300

	Rounds int           // to draw, if Faults is empty
	Faults []string      // a round for each, of names from [Faults] joined by "+"
	Hold   time.Duration // the longest that a drawn fault lasts, and how long a named one does
	// Leave ends the run with every sequencer gone for good. A third of the seeds do so anyway.
	Leave bool
	// Censor ends it likewise, but the operator goes on filling blocks, and places no inbox item. Another third do.
	Censor bool
	// Crowded gives the chain so little room that keys, books and the outbox all fill.
	// A user could not then be sure to rest an order, so no seed leaves.
	Crowded bool
	// UpgradeFrom is an earlier release's command. It founds the chain and starts every node, and some move to Binary before each round.
	UpgradeFrom string

	// Attach is the folder of a devnet that is already running, with the seed's
	// accounts. The run then strikes nothing, and lasts for Duration.
	Attach   string
	Duration time.Duration
	// NoLiars, with Attach, leaves the lying to others. A liar replays the chain, and at a high rate needs a machine of its own.
	NoLiars bool
	// StallAt, with Attach, is when the cluster's operator will stall the ledger for Hold. The run meets that with a storm.
	StallAt time.Time
	// Shards divides that storm's clients among so many runs, each on a machine of its own. Only Shard 0 has other clients too.
	Shard, Shards int

	Dir      string // a new folder for the cluster and the record
	Binary   string // the quayside command; by default, this process's own
	Progress func(format string, args ...any)
}

// run is what the parts of a run share.
type run struct {
	Config
	ctx        context.Context // ends the background
	background sync.WaitGroup

	cluster     *devnet.Cluster
	links       *links
	chain       frame.ChainID
	population  *workload.Population
	client      *client.Client
	http        *http.Client
	record      *audit.Recorder
	flooders    []*flooder
	crowdNext   []uint64 // the next sequence number of each client of a storm
	attacks     atomic.Int64
	forgeries   forgeries
	upgraded    sync.Map // of nodes
	blockedLogs sync.Map // a node to the full pipe that its next start writes to

	mu          sync.Mutex
	result      *Result
	longestWait time.Duration
}

func (c *Config) plan(random *rand.Rand) ([]round, error) {
	entries, _ := os.ReadDir(c.Dir)
	switch {
	case len(entries) > 0:
		return nil, fmt.Errorf("%s is not empty, and a run needs a new folder", c.Dir)
	case c.Accounts < 100:
		return nil, fmt.Errorf("a run needs at least 100 accounts, not %d", c.Accounts)
	case c.Shard < 0 || c.Shard >= max(1, c.Shards) || c.Shards > c.Accounts/2:
		return nil, fmt.Errorf("there is no shard %d of %d: shards count from 0, and each needs a client", c.Shard, c.Shards)
	case c.Shards > 1 && c.StallAt.IsZero():
		return nil, errors.New("only the storm of an attached cluster has shards, so give a time for the stall")
	case c.Attach != "":
		c.Faults = nil
		if !c.StallAt.IsZero() {
			c.Faults = []string{stormFault}
		}
		rounds, err := named(c.Faults)
		return rounds, errors.Join(err, load.CheckSchedule(c.Rate, c.Duration, 1))
	case c.NoLiars:
		return nil, errors.New("only a run that attaches to a cluster can leave the lying to others")
	case !c.StallAt.IsZero():
		return nil, errors.New("a time for the stall needs a cluster to attach to; on one machine, name the fault storm")
	case c.stormClients() > 0 && strings.Contains(strings.Join(c.Faults, "+"), overloadFault):
		return nil, errors.New("overload needs a chain with low caps, and a storm one with the real caps, so give each a run of its own")
	case c.Crowded && (c.Leave || c.Censor):
		return nil, errors.New("a crowded run cannot end with a user who leaves, since that user first rests an order")
	case c.Gateways < 0 || c.Gateways > 0 && c.UpgradeFrom != "":
		return nil, errors.New("the count of gateways cannot be negative, and an earlier release has none")
	case c.Ledgers < 4:
		return nil, fmt.Errorf("a ledger of %d nodes halts when one fails: faults need at least 4", c.Ledgers)
	case c.Ledgers < 7 && c.names(besideDeadFault+":"+string(aLedger)):
		return nil, fmt.Errorf("a ledger of %d nodes halts when two fail: %s needs at least 7", c.Ledgers, besideDeadFault)
	case c.Hold < time.Second || c.Rounds < 1:
		return nil, errors.New("a run needs at least one round, and faults of at least a second")
	}
	var extra []fault
	if c.Gateways > 0 {
		extra = gatewayFaults()
	}
	rounds, err := named(c.Faults, extra...)
	if len(c.Faults) == 0 {
		rounds = draw(random, c.Rounds, extra...)
	}
	if len(c.Faults) == 0 && !c.Crowded {
		c.Leave = c.Leave || c.Seed%3 == 0
		c.Censor = c.Censor || !c.Leave && c.Seed%3 == 1
	}
	c.Duration = time.Duration(len(rounds)) * (c.Hold + calm)
	c.Duration += time.Duration(strings.Count(strings.Join(c.Faults, "+"), floodFault)) * c.floodExtra()
	return rounds, errors.Join(err, load.CheckSchedule(c.Rate, c.Duration, 1))
}

// sequencers is how many bear the faults that are named.
func (c *Config) sequencers() int {
	if c.names(besideDeadFault+":"+string(theLeader)) || c.names(besideDeadFault+":"+string(aFollower)) {
		return 5
	}
	return 3
}

// Run makes one run. An error means that it could not start: see [Result.Err] for the verdict.
func Run(ctx context.Context, config Config) (*Result, error) {
	random := rand.New(rand.NewPCG(config.Seed, 0))
	rounds, err := config.plan(random)
	if err != nil {
		return nil, err
	}
	r := &run{Config: config, links: newLinks(ctx), result: &Result{Seed: config.Seed, onlyCrowd: config.Shard > 0}}
	defer r.links.close()
	r.population = workload.NewPopulation(r.Seed, r.Accounts)
	if r.cluster, err = r.start(r.links.ctx); err != nil {
		return nil, err
	}
	defer r.cluster.Close()
	r.chain, r.http = r.cluster.Genesis.ID(), serve.NewClient() // only now does it trust the cluster's certificates
	defer r.http.CloseIdleConnections()
	if r.client, err = client.New(r.cluster.Network); err != nil {
		return nil, err
	}
	defer r.client.Close()
	recordDir := filepath.Join(r.Dir, RecordDir)
	if r.record, err = audit.NewRecorder(recordDir, r.cluster.Network); err != nil {
		return nil, err
	}
	r.result.Started = time.Now()

	err = r.play(random, rounds)
	if cause := context.Cause(r.cluster.Context()); cause != nil {
		err = cause // such as a node that crashed, which explains any other error
	} else if err != nil {
		err = errors.Join(err, r.postedSoFar(ctx)) // or the audit would call the backlog lost
	}
	if err = errors.Join(err, r.record.Close()); err != nil {
		r.problem("%v", err)
	}
	if err := r.judge(ctx, recordDir); err != nil {
		r.problem("the record could not be judged: %v", err)
	}
	return r.result, context.Cause(ctx)
}

func (r *run) start(ctx context.Context) (*devnet.Cluster, error) {
	if r.Attach != "" {
		if _, err := os.Stat(filepath.Join(r.Attach, genesis.FileName)); err != nil {
			return nil, fmt.Errorf("%s holds no devnet: %w", r.Attach, err)
		}
		return devnet.Open(ctx, devnet.Options{Dir: r.Attach})
	}
	g := load.Genesis(r.BlockTime)
	if r.stormClients() == 0 { // a storm meets the real caps
		g.Limits.InboxItems = inboxItems
		g.Limits.BlockSignatures = max(int(headroom*r.Rate*r.BlockTime.Seconds()), 2*frame.MaxSignatures) + 2*inboxItems
	}
	if r.Crowded {
		g.Room = exchange.Room{NewKeys: 40, Orders: 400, Outbox: 60, CrowdFee: 7}
	}
	if r.Window != 0 {
		g.Game = g.Terms().WithWindow(r.Window, r.Ledgers).Game
	}
	// With an even seed, all rests on the first verifier.
	challengers := 1 + int(r.Seed%2)
	options := devnet.Options{
		Dir: r.Dir, Binary: r.Binary,
		Ledgers: r.Ledgers, Sequencers: r.sequencers(), Verifiers: challengers, Watchers: 3 - challengers, Gateways: r.Gateways,
		Genesis: g, Accounts: r.population.Opening(), Via: r.links.via, TLS: r.stormClients() > 0,
		Command: func(node *devnet.Node, cmd *exec.Cmd) {
			cmd.Path = r.binaryFor(node, cmd.Path)
			r.corrupt(node, cmd)
			cmd.Stdout = r.outputOf(node)
			cmd.Stderr = cmd.Stdout
			if r.stormClients() > 0 {
				cmd.Env = append(cmd.Environ(), stormCores)
			}
			if strings.Contains(strings.Join(r.Faults, "+"), floodFault) {
				cmd.Err = narrowPort(node)
			}
		},
	}
	if r.UpgradeFrom != "" {
		if err := r.foundByEarlier(ctx, options); err != nil {
			return nil, err
		}
	}
	return devnet.Start(ctx, options)
}

// appender writes a node's log from this process, so that a node whose disk is full can still say so.
type appender string

func (path appender) Write(p []byte) (int, error) {
	file, err := os.OpenFile(string(path), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return 0, err
	}
	n, err := file.Write(p)
	return n, errors.Join(err, file.Close())
}

// play runs the clients and the faults, and then lets everything settle.
func (r *run) play(random *rand.Rand, rounds []round) error {
	var stop context.CancelFunc
	r.ctx, stop = context.WithCancel(r.cluster.Context())
	defer r.background.Wait()
	defer stop()
	if r.result.onlyCrowd {
		err := r.strikeRound(r.ctx, random, rounds[0])
		return errors.Join(err, r.postedSoFar(r.ctx))
	}
	r.background.Go(func() { r.record.Observe(r.ctx, r.Seed) })
	if err := errors.Join(r.trespass(r.ctx, random), r.fund(r.ctx, 2*len(rounds)+1)); err != nil {
		return err
	}
	if err := r.serve(random, rounds); err != nil {
		return err
	}
	height, err := r.drained(r.ctx)
	if err != nil {
		return err
	}
	r.Progress("%4.0f s: waiting until block %d is final.", r.record.Now().Seconds(), height)
	if r.Leave || r.Censor {
		if err := r.leave(r.ctx); err != nil {
			return fmt.Errorf("leaving with no sequencer: %w", err)
		}
	}
	return r.settle(r.ctx, height)
}

// serve returns when the faults are over and every client has its answers.
func (r *run) serve(random *rand.Rand, rounds []round) error {
	group, ctx := errgroup.WithContext(r.ctx)
	waiting, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	over := make(chan struct{})
	for account := range uint64(flooders) {
		r.flooders = append(r.flooders, &flooder{signer: r.newSigner(firstFlooder + account)})
	}
	started := func() {
		for account := range uint64(users) {
			group.Go(func() error {
				user := r.newSigner(account)
				if r.Crowded {
					user.crowdOutbox()
				}
				user.trade(waiting, over)
				return context.Cause(waiting)
			})
		}
		group.Go(func() error { return r.force(ctx, over) })
		group.Go(func() error {
			defer close(over)
			err := r.strikeAll(ctx, random, rounds)
			time.AfterFunc(recoveryLimit, func() { giveUp(errors.New("a user was not served, long after the last fault")) })
			return err
		})
	}
	group.Go(func() (err error) {
		c := r.cluster
		r.result.Load, err = load.Run(ctx, load.Config{
			Genesis: c.Genesis, Population: r.population, Ledger: c.Ledger, Sequencers: c.Sequencers, Gateways: c.Gateways, Verifiers: c.Verifiers,
			MostLogIDs: math.MaxInt, // checkLogIDs judges them by the faults
			Rate:       r.Rate, Duration: r.Duration, Reserved: reserved + r.stormClients(),
			Series: r.Attach != "", Depositor: c.Faucet, Forged: r.forgedFrames(), Record: r.record.Load, Started: started,
		})
		if err == nil {
			r.Progress("%4.0f s: the load has ended: %v", r.record.Now().Seconds(), r.result.Load)
		}
		return err
	})
	return group.Wait()
}

func (r *run) strikeAll(ctx context.Context, random *rand.Rand, rounds []round) error {
	r.Progress("%4.0f s: the load begins.", r.record.Now().Seconds())
	if !r.NoLiars {
		r.attack(random)
	}
	if len(rounds) == 0 {
		clock.Sleep(ctx, r.Duration)
	}
	for number, faults := range rounds {
		if number%2 == 1 {
			r.attack(random)
		}
		clock.Sleep(ctx, calm)
		if err := r.upgrade(ctx, random, len(rounds)-number); err != nil {
			return err
		}
		if err := r.strikeRound(ctx, random, faults); err != nil {
			return err
		}
	}
	return nil
}

// strikeRound strikes, heals, and waits until every node is ready.
func (r *run) strikeRound(ctx context.Context, random *rand.Rand, faults round) error {
	report := Round{From: r.record.Now().Seconds(), Faults: make([]Struck, len(faults))}
	var group errgroup.Group
	for i, f := range faults {
		s := &strike{run: r, ctx: ctx, target: f.target, random: rand.New(rand.NewPCG(random.Uint64(), 0)), hold: r.Hold}
		if len(r.Faults) == 0 {
			s.hold = s.between(r.Hold/4, r.Hold)
		}
		report.Halts = report.Halts || f.halts
		group.Go(func() (err error) {
			struck := &report.Faults[i]
			if struck.Name = f.name; f.target != "" {
				if s.node, err = s.choose(f.target); err != nil {
					return err
				}
				struck.Node = s.node.Name
			}
			r.Progress("%4.0f s: %s %s", r.record.Now().Seconds(), f.name, struck.Node)
			err = f.strike(s)
			if struck.Note = s.note; s.node != nil {
				struck.Node = s.node.Name
			}
			return err
		})
	}
	err := group.Wait()
	if report.Healed = r.record.Now().Seconds(); err == nil {
		err = Rejoin(ctx, r.cluster.Nodes...)
	}
	report.Ready = r.record.Now().Seconds()
	if r.result.Rounds = append(r.result.Rounds, report); err != nil {
		return fmt.Errorf("in the round of %v: %w", report.Faults, err)
	}
	return nil
}

// judge fetches the blocks, stops the cluster and audits the record.
func (r *run) judge(ctx context.Context, dir string) (err error) {
	fetching, cancel := context.WithTimeout(ctx, recoveryLimit+r.Duration)
	defer cancel()
	if err := audit.Fetch(fetching, dir); err != nil {
		return err
	}
	r.cluster.Close()
	for _, node := range r.cluster.Nodes {
		r.result.PeakRSSMB = max(r.result.PeakRSSMB, node.PeakRSS()>>20)
	}
	r.Progress("%4.0f s: auditing the record.", r.record.Now().Seconds())
	if r.result.Audit, err = audit.JudgeDir(ctx, dir); err == nil {
		r.result.notePauses()
		if r.UpgradeFrom == "" { // an earlier release cannot tell a peer that it is sure of its log
			r.result.checkLogIDs()
		}
	}
	return err
}
