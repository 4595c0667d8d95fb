package bench

import (
	"context"
	"crypto/ed25519"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/dispute/player"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/sys/home"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

const (
	// Each of these keys keeps fillAhead payments waiting: three blocks' worth in all.
	fillers   = 60
	fillAhead = 15
	// fillDataSlots is what --full-blocks leaves to the data lane. The game takes
	// any slot that a lane does not use, and only the operator can use that one's,
	// so the rest go to the ordinary lane, which anyone can fill.
	fillDataSlots = 16

	// afterBlocks is how long the ledger's memory is watched once the attack is decided and
	// the traffic has ended. A node keeps its last 32 blocks in memory, whatever they hold.
	afterBlocks = 45
)

func fundFillers(g *genesis.Genesis, seed uint64) {
	l := &g.Limits
	l.OrdinaryLane.Slots += l.DataLane.Slots - fillDataSlots
	l.DataLane.Slots = fillDataSlots
	g.Balances = append(g.Balances, fillerFunds(g, seed)...)
}

func fillerFunds(g *genesis.Genesis, seed uint64) (funds []genesis.Balance) {
	for i := range fillers {
		funds = append(funds, genesis.Balance{Address: keyfile.Public(benchKey(seed, 1+i)), Amount: 1_000_000 * (g.Fees.Ledger + 1)})
	}
	return funds
}

// The stagehand does all that a run of [Dispute] adds to a plain attack. It acts
// after each block that the referee has seen, and leaves all waiting to tasks.
type stagehand struct {
	*DisputeConfig
	ctx     context.Context
	tasks   *errgroup.Group
	cluster *devnet.Cluster
	up      *ledgerclient.Client
	result  *DisputeResult
	honest  ed25519.PrivateKey

	trafficDone chan struct{}
	duelsOver   chan struct{} // the verifier's, after its restart
	done        chan struct{}
	filled      [fillers]uint64 // the sequence number up to which each has sent
	arrived     bool            // a late verifier
	restarted   bool
	decidedAt   uint64
	busyAt      uint64 // the last block of the attack or the traffic
	killedAt    uint64 // the sequencers
	paidAt      uint64 // the last block that sealed a batch, decided one or paid a withdrawal

	mu sync.Mutex // guards what sampling writes to the result
}

func newStagehand(ctx context.Context, tasks *errgroup.Group, c *DisputeConfig, cluster *devnet.Cluster, result *DisputeResult) (s *stagehand, err error) {
	s = &stagehand{
		DisputeConfig: c, ctx: ctx, tasks: tasks, cluster: cluster, result: result,
		trafficDone: make(chan struct{}), duelsOver: make(chan struct{}), done: make(chan struct{}),
	}
	if s.honest, err = keyfile.Read(filepath.Join(cluster.Of(deploy.Verifier)[0].Home, home.KeyFile)); err != nil {
		return nil, err
	}
	s.up, err = ledgerclient.New(cluster.Genesis, cluster.Ledger)
	return s, err
}

func (s *stagehand) block(r *referee, v *ledgerView) {
	now := v.effects.Height
	if s.decidedAt == 0 && r.decided(v.Game()) {
		s.decidedAt = now
		s.Progress("Block %d: the attack is decided.", now)
	}
	if s.decidedAt == 0 || !closed(s.trafficDone) {
		s.busyAt = now
	}
	if s.FullBlocks && s.decidedAt == 0 {
		s.fill(v)
	}
	if b := r.batches[r.attack.Batch]; s.Late > 0 && !s.arrived && b != nil && now >= b.firstRoot+s.Late {
		s.arrived = true
		s.Progress("Block %d: starting the verifier, %d blocks into the window.", now, s.Late)
		s.tasks.Go(s.cluster.Of(deploy.Verifier)[0].Start)
	}
	// The duels are then inside their frames, so the verifier must rebuild every witness.
	if (s.Restart || s.Standby) && !s.restarted && r.deepest >= v.Game().Params().Splits-1 {
		s.restarted = true
		s.Progress("Block %d: killing the verifier, %d moves into %d duels.", now, r.HonestMoves, r.HonestDuelsMax)
		s.tasks.Go(s.restart)
	}
	if s.restarted && !closed(s.duelsOver) && r.honestDuels(v.Game()) == 0 {
		s.Progress("Block %d: the verifier's duels are over.", now)
		close(s.duelsOver)
	}
	s.sampleHeap(r.FalseRootsAdmitted == 0, s.decidedAt != 0)
	s.sampleVerifier()
	if !closed(s.done) && (!s.Settle || s.settled(r, v)) && now > s.busyAt+afterBlocks {
		close(s.done)
	}
}

func (s *stagehand) submit(txs [][]byte) {
	s.tasks.Go(func() error {
		ctx, cancel := context.WithTimeout(s.ctx, time.Second+s.BlockTime)
		defer cancel()
		s.up.SubmitEach(ctx, txs...) // the blocks show what came of it
		return nil
	})
}

// fill keeps more payments waiting than a block can take.
func (s *stagehand) fill(v *ledgerView) {
	const resendBlocks = 20
	var txs [][]byte
	for i := range s.filled {
		key := benchKey(s.Seed, 1+i)
		next := v.Sequence(keyfile.Public(key))
		if s.filled[i] < next || (v.effects.Height+uint64(i))%resendBlocks == 0 {
			s.filled[i] = next
		}
		for ; s.filled[i] < next+fillAhead; s.filled[i]++ {
			txs = append(txs, ledger.Sign(key, v.SigningID(), &ledger.Send{Sequence: s.filled[i], To: keyfile.Public(s.cluster.Faucet), Amount: 1}))
		}
	}
	s.submit(txs)
}

// settled takes the operator away once the traffic has ended, and reports when
// every batch is final, payouts have ceased and the honest stake is back.
func (s *stagehand) settled(r *referee, v *ledgerView) bool {
	now, g := v.effects.Height, v.Game()
	if s.killedAt == 0 && closed(s.trafficDone) {
		s.killedAt, s.paidAt = now, now
		s.Progress("Block %d: killing the sequencers for good, with %d batches undecided and %d withdrawals paid.", now, g.Sealed()-g.Final().Batch, r.WithdrawalsPaid)
		for _, node := range s.cluster.Of(deploy.Sequencer) {
			node.Kill()
		}
	}
	if g.Final().Batch < g.Sealed() || len(v.effects.Payments) > 0 || v.OpenFrames()+len(v.InboxWaiting()) > 0 {
		s.paidAt = now
	}
	if s.killedAt == 0 || now < s.paidAt+afterBlocks {
		return false
	}
	var txs [][]byte
	for _, release := range player.Retire(g, game.Key(keyfile.Public(s.honest))) {
		stake, _ := g.Stake(release.Stake)
		s.result.HonestReturned = stake.Amount // the referee sees that it reaches the balance
		txs = append(txs, ledger.Sign(s.honest, v.SigningID(), &ledger.Play{Tx: release}))
	}
	s.submit(txs)
	if g.Counts().Stakes > 0 {
		return false
	}
	if r.WithdrawalsPaid == 0 {
		r.broke("no withdrawal was paid")
	}
	return true
}
