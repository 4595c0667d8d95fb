package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/lab/liar"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

// ledgerView is one block, and the ledger after it.
type ledgerView struct {
	*ledger.State
	ledgerclient.Block
	effects *ledger.Effects
}

// The referee follows the ledger with a state of its own. To it, every stake
// that is not the gang's is honest; the liars' own replay says which roots are true.
type referee struct {
	DisputeFigures
	attack   *Attack
	gangKeys [2]game.Key // the liars' and the crowd's
	liarDone chan struct{}
	truth    sync.Map // a batch, to its true root

	params  game.Params
	stakes  int                   // that have been locked
	batches map[uint64]*refereed  // the undecided
	dueled  map[game.StakeID]bool // the gang's stakes that have been in a duel
	liars   map[game.StakeID]bool // stakes that backed a false root, until they are forfeited
	staked  map[game.Key]uint64   // by player
	funds   map[game.Key]uint64   // by player: what it has won, less what it has lost, modulo 2^64
	rewards uint64                // that the game holds
	roomy   uint64                // the last block in which an honest move would have found room
	posted  uint64                // transactions in sealed batches
	finalAt uint64
	judged  bool // it followed the attack to its end
	deepest int  // of the honest splits

	began, last time.Time // the times of the dispute's first and latest blocks
	blocks, txs int
}

// refereed is what the referee knows of an undecided batch.
type refereed struct {
	firstRoot  uint64 // the block that took it
	defended   bool   // an honest stake has backed it
	backedTrue bool
	retrials   uint64 // on its true parent
	falseRoots map[merkle.Hash]bool
}

func newReferee(a *Attack) *referee {
	return &referee{
		attack: a, liarDone: make(chan struct{}),
		gangKeys: [2]game.Key{game.Key(keyfile.Public(a.Key)), game.Key(keyfile.Public(a.crowdKey()))},
		batches:  map[uint64]*refereed{}, dueled: map[game.StakeID]bool{}, liars: map[game.StakeID]bool{},
		staked: map[game.Key]uint64{}, funds: map[game.Key]uint64{},
	}
}

func (r *referee) honest(key game.Key) bool { return !slices.Contains(r.gangKeys[:], key) }

// isFalse is sure of every root of the gang's, since they replay a batch before they back it.
func (r *referee) isFalse(e game.Entry) bool {
	root, known := r.truth.Load(e.Batch)
	return known && root != e.Root
}

// maxBroken bounds DisputeFigures.Broken.
const maxBroken = 10

func (r *referee) broke(format string, args ...any) {
	if len(r.Broken) < maxBroken {
		r.Broken = append(r.Broken, fmt.Sprintf(format, args...))
		r.attack.Progress("A promise is broken: "+format+".", args...)
	}
}

var errJudged = errors.New("the attack is over")

func closed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

func (r *referee) follow(ctx context.Context, ledgers []string) error {
	g := r.attack.Genesis
	state, err := ledger.New(g)
	if err != nil {
		return err
	}
	up, err := ledgerclient.New(g, ledgers)
	if err != nil {
		return err
	}
	defer up.Close()
	err = up.FollowState(ctx, state, func(b ledgerclient.Block, effects *ledger.Effects) error {
		view := &ledgerView{state, b, effects}
		r.block(view)
		if r.attack.eachStep != nil {
			r.attack.eachStep(r, view)
		}
		// After a broken promise it goes on to the decision, or it could not say which root won.
		if len(r.Broken) > 0 && (r.decided(state.Game()) || state.Game().Counts().Duels == 0 && r.overdue(state.Game())) {
			return fmt.Errorf("stopped at block %d, since a promise is broken", b.Height)
		}
		if closed(r.liarDone) && r.decided(state.Game()) && (r.attack.settle == nil || closed(r.attack.settle)) {
			return errJudged
		}
		return nil
	})
	r.judged = errors.Is(err, errJudged)
	if r.judged {
		return nil
	}
	return err
}

func (r *referee) decided(s *game.State) bool {
	return s.Final().Batch >= r.attack.Batch+uint64(max(r.attack.Batches, 1))-1
}

func (r *referee) attacked(batch uint64) bool {
	return batch >= r.attack.Batch && batch < r.attack.Batch+uint64(max(r.attack.Batches, 1))
}

// overdue reports that the next batch's window has had all the time that it can have.
func (r *referee) overdue(s *game.State) bool {
	next := r.batches[s.Final().Batch+1]
	return next == nil || s.Height() > max(next.firstRoot, r.finalAt)+s.Params().LongestWindow()
}

func (r *referee) block(v *ledgerView) {
	s, now := v.Game(), v.effects.Height
	censored := slices.ContainsFunc(r.attack.censors, func(key genesis.Address) bool {
		return bytes.Equal(ed25519.PubKey(key[:]).Address(), v.Record.Block.ProposerAddress)
	})
	undecided, movesBefore := !r.decided(s), r.HonestMoves
	r.params = s.Params()
	r.DisputeBlocksBound = max(r.DisputeBlocksBound, r.params.Bound())
	for _, event := range v.effects.Game {
		r.duelEvent(event, now)
		r.rootEvent(event, now)
		r.moneyEvent(event)
	}
	if censored && r.HonestMoves > movesBefore {
		r.broke("block %d was to be censored, and has honest moves", now)
	}
	if !censored && moveLoad(v.effects.Game) < s.Params().Tables.Moves/2 {
		r.roomy = now
	}
	for _, p := range v.effects.Payments {
		r.WithdrawalsPaid++
		if p.Void {
			r.broke("withdrawal %d was void", p.Number)
		}
	}
	if len(v.Txs) > v.Limits().BlockTxs {
		r.broke("block %d has %d transactions", now, len(v.Txs))
	}
	if sealed := v.effects.Sealed; sealed != nil {
		if r.attacked(sealed.Number) {
			r.BatchTxsMax = max(r.BatchTxsMax, sealed.Posted-r.posted)
		}
		r.posted = sealed.Posted
	}
	r.checkMoney(v)
	if r.FalseRootsAdmitted > 0 && undecided {
		r.measure(v, censored)
	}
}

// moveLoad counts a block's moves as its proposer did. With under half of the most, it surely had room for another.
func moveLoad(events []game.Event) (load int) {
	const proofLoad = 4
	for _, event := range events {
		switch event.(type) {
		case game.Split:
			load++
		case game.Stepped:
			load += proofLoad
		}
	}
	return load
}

func (r *referee) measure(v *ledgerView, censored bool) {
	r.blocks++
	if r.blocks == 1 {
		r.began = v.Time
	} else {
		r.DisputeIntervalMaxMs = max(r.DisputeIntervalMaxMs, float64(v.Time.Sub(r.last).Milliseconds()))
		r.DisputeIntervalMeanMs = float64(v.Time.Sub(r.began).Milliseconds()) / float64(r.blocks-1)
	}
	r.last, r.txs = v.Time, r.txs+len(v.Txs)
	r.DisputeBlockTxsMax, r.DisputeBlockTxsMean = max(r.DisputeBlockTxsMax, len(v.Txs)), float64(r.txs)/float64(r.blocks)
	r.GameSlotsMax = max(r.GameSlotsMax, v.effects.Lanes[ledger.GameLane].Slots)
	if censored {
		r.CensoredBlocks++
	}
	r.GameBytesMax = max(r.GameBytesMax, v.effects.Lanes[ledger.GameLane].Bytes)
	honest, counts := r.honestDuels(v.Game()), v.Game().Counts()
	r.DuelsMax, r.HonestDuelsMax = max(r.DuelsMax, counts.Duels), max(r.HonestDuelsMax, honest)
	const reportBlocks = 25
	if r.blocks%reportBlocks == 1 {
		r.attack.Progress("Block %d: %d false roots and %d stakes so far; %d duels, %d of them honest; out by proof %d and by clock %d; slowest honest move %d blocks, at least %d of them its own.",
			v.effects.Height, r.FalseRootsAdmitted, r.LiarStakes, counts.Duels, honest, r.OutByProof, r.OutByClock, r.HonestWaitMaxBlocks, r.HonestAnswerMaxBlocks)
	}
}

func (r *referee) honestDuels(s *game.State) (count int) {
	for d := range s.Duels() {
		if r.honest(d.Sides[0].Owner) || r.honest(d.Sides[1].Owner) {
			count++
		}
	}
	return count
}

func (r *referee) finish(report liar.Report) *DisputeFigures {
	r.IllegalSent, r.RefusedAs = report.IllegalSent, report.Refusals
	if report.PayoutsPaid+report.IllegalTaken > 0 {
		r.broke("%d invented withdrawals were paid, and %d illegal transactions were taken", report.PayoutsPaid, report.IllegalTaken)
	}
	if !r.judged {
		return &r.DisputeFigures // it was stopped, and the false roots that are left may yet lose
	}
	if r.FalseRootsAdmitted == 0 || r.FalseRootsRemoved != r.FalseRootsAdmitted || len(r.liars) > 0 {
		r.broke("%d false roots were admitted and %d removed, and %d liars keep their stakes", r.FalseRootsAdmitted, r.FalseRootsRemoved, len(r.liars))
	}
	return &r.DisputeFigures
}
