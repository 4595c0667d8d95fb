package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"

	"github.com/tidewell/quayside/internal/chain"
	"github.com/tidewell/quayside/internal/game"
	"github.com/tidewell/quayside/internal/genesis"
	"github.com/tidewell/quayside/internal/keyfile"
	"github.com/tidewell/quayside/internal/liar"
	"github.com/tidewell/quayside/internal/uplink"
)

// ledgerView is one block, and the ledger after it.
type ledgerView struct {
	*chain.State
	uplink.Block
	effects *chain.Effects
}

// The referee follows the ledger with a state of its own. To it, every stake
// that is not the liars' is honest; the liars' own replay says which roots are true.
type referee struct {
	DisputeFigures
	attack   *Attack
	liarKey  game.Key
	liarDone chan struct{}

	firstRoot map[uint64]uint64     // by undecided batch
	liars     map[game.StakeID]bool // not yet forfeited or released, and whether each has been in a duel
	staked    map[game.Key]uint64   // by player
	funds     map[game.Key]uint64   // by player: what it has won, less what it has lost, modulo 2^64
	roomy     uint64                // the last block in which an honest move would have found room
	finalAt   uint64
	deepest   int // of the honest splits

	began, last time.Time // the times of the dispute's first and latest blocks
	blocks, txs int
}

func newReferee(a *Attack) *referee {
	return &referee{
		attack: a, liarKey: game.Key(keyfile.Public(a.Key)), liarDone: make(chan struct{}),
		firstRoot: map[uint64]uint64{}, liars: map[game.StakeID]bool{}, staked: map[game.Key]uint64{}, funds: map[game.Key]uint64{},
	}
}

// maxBroken bounds DisputeFigures.Broken.
const maxBroken = 10

func (r *referee) broke(format string, args ...any) {
	if len(r.Broken) < maxBroken {
		r.Broken = append(r.Broken, fmt.Sprintf(format, args...))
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
	state, err := chain.New(g)
	if err != nil {
		return err
	}
	up, err := uplink.New(g, ledgers)
	if err != nil {
		return err
	}
	defer up.Close()
	err = up.FollowState(ctx, state, func(b uplink.Block, effects *chain.Effects) error {
		view := &ledgerView{state, b, effects}
		if r.block(view); r.attack.eachStep != nil {
			r.attack.eachStep(r, view)
		}
		if len(r.Broken) > 0 {
			return fmt.Errorf("stopped at block %d, since a promise is broken", b.Height)
		}
		if closed(r.liarDone) && r.decided(state.Game()) && (r.attack.settle == nil || closed(r.attack.settle)) {
			return errJudged
		}
		return nil
	})
	if errors.Is(err, errJudged) {
		return nil
	}
	return err
}

func (r *referee) decided(s *game.State) bool {
	return s.Final().Batch >= r.attack.Batch+uint64(max(r.attack.Batches, 1))-1
}

func (r *referee) block(v *ledgerView) {
	s, now := v.Game(), v.effects.Height
	censored := slices.ContainsFunc(r.attack.censors, func(key genesis.Address) bool {
		return bytes.Equal(ed25519.PubKey(key[:]).Address(), v.Record.Block.ProposerAddress)
	})
	undecided, movesBefore := !r.decided(s), r.HonestMoves
	for _, event := range v.effects.Game {
		r.duelEvent(event, now)
		r.rootEvent(event, v)
		r.moneyEvent(event)
	}
	if censored && r.HonestMoves > movesBefore {
		r.broke("block %d was to be censored, and has honest moves", now)
	}
	gameSlots := v.effects.Lanes[chain.GameLane].Slots
	if !censored && gameSlots < r.attack.Genesis.Limits.GameLane.Slots {
		r.roomy = now
	}
	for _, p := range v.effects.Payments {
		if r.WithdrawalsPaid++; p.Void {
			r.broke("withdrawal %d was void", p.Number)
		}
	}
	if len(v.Txs) > r.attack.Genesis.Limits.BlockTxs {
		r.broke("block %d has %d transactions", now, len(v.Txs))
	}
	r.checkMoney(v)
	if r.FalseRootsAdmitted > 0 && undecided {
		r.measure(v, censored)
	}
}

func (r *referee) measure(v *ledgerView, censored bool) {
	if r.blocks++; r.blocks == 1 {
		r.began = v.Time
	} else {
		r.DisputeIntervalMaxMs = max(r.DisputeIntervalMaxMs, float64(v.Time.Sub(r.last).Milliseconds()))
		r.DisputeIntervalMeanMs = float64(v.Time.Sub(r.began).Milliseconds()) / float64(r.blocks-1)
	}
	r.last, r.txs = v.Time, r.txs+len(v.Txs)
	r.DisputeBlockTxsMax, r.DisputeBlockTxsMean = max(r.DisputeBlockTxsMax, len(v.Txs)), float64(r.txs)/float64(r.blocks)
	if r.GameSlotsMax = max(r.GameSlotsMax, v.effects.Lanes[chain.GameLane].Slots); censored {
		r.CensoredBlocks++
	}
	honest, counts := r.honestDuels(v.Game()), v.Game().Counts()
	r.DuelsMax, r.HonestDuelsMax = max(r.DuelsMax, counts.Duels), max(r.HonestDuelsMax, honest)
	const reportBlocks = 25
	if r.blocks%reportBlocks == 1 {
		r.attack.Progress("Block %d: %d roots from liars so far; %d duels, %d of them honest; out by proof %d and by clock %d; slowest honest move %d blocks, at least %d of them its own.",
			v.effects.Height, r.FalseRootsAdmitted, counts.Duels, honest, r.OutByProof, r.OutByClock, r.HonestWaitMaxBlocks, r.HonestAnswerMaxBlocks)
	}
}

func (r *referee) honestDuels(s *game.State) (count int) {
	for d := range s.Duels() {
		if d.Sides[0].Owner != r.liarKey || d.Sides[1].Owner != r.liarKey {
			count++
		}
	}
	return count
}

func (r *referee) duelEvent(event game.Event, now uint64) {
	moved := func(by game.Side, waited, used uint64) {
		if by.Owner != r.liarKey {
			r.HonestMoves++
			r.HonestWaitMaxBlocks, r.HonestClockMaxBlocks = max(r.HonestWaitMaxBlocks, waited), max(r.HonestClockMaxBlocks, used)
			r.HonestAnswerMaxBlocks = max(r.HonestAnswerMaxBlocks, max(r.roomy, now-waited)-(now-waited)+1)
		}
	}
	switch e := event.(type) {
	case game.DuelStarted:
		for _, side := range e.Duel.Sides {
			if dueled, ok := r.liars[side.Stake]; ok && !dueled {
				r.liars[side.Stake] = true
				r.LiarsInADuel++
			}
		}
	case game.Split:
		if moved(e.Duel.Splitter(), e.Waited, e.Duel.Splitter().Used); e.Duel.Splitter().Owner != r.liarKey {
			r.deepest = max(r.deepest, e.Duel.Depth)
		}
	case game.Stepped:
		r.StepProofs++
		moved(e.Duel.Mover(), e.Waited, e.Duel.Mover().Used+e.Waited)
	case game.Out:
		switch {
		case e.Stake.Owner != r.liarKey:
			r.broke("an honest stake went out by %s in block %d", e.Stake.Out, now)
		case e.Stake.Out == game.ByProof:
			r.OutByProof++
		case e.Stake.Out == game.ByClock:
			r.OutByClock++
		default:
			r.OutByRank++
		}
	}
}

func (r *referee) rootEvent(event game.Event, v *ledgerView) {
	now := v.effects.Height
	switch e := event.(type) {
	case game.Backed:
		if r.firstRoot[e.Batch] == 0 {
			r.firstRoot[e.Batch] = now
		}
		if e.Owner == r.liarKey {
			r.FalseRootsAdmitted++ // finish corrects this for liars who back true roots
			batch, _ := v.Batch(e.Batch)
			before, _ := v.Batch(e.Batch - 1)
			r.BatchTxsMax = max(r.BatchTxsMax, batch.Posted-before.Posted)
		}
	case game.Removed:
		if e.Owner == r.liarKey {
			r.FalseRootsRemoved++
		} else {
			r.ValidRootsRemoved++
			r.broke("an honest root of batch %d was removed", e.Batch)
		}
	case game.Finalized:
		if bound := r.attack.Genesis.Game.Bound(); now > max(e.Opened+bound, r.finalAt) {
			r.broke("batch %d took %d blocks, over the bound of %d", e.Batch, now-e.Opened, bound)
		}
		r.DisputeBlocksMax, r.finalAt = max(r.DisputeBlocksMax, now-r.firstRoot[e.Batch]), now
		delete(r.firstRoot, e.Batch)
	}
}

func (r *referee) moneyEvent(event game.Event) {
	switch e := event.(type) {
	case game.Locked:
		if r.staked[e.Stake.Owner] += e.Stake.Amount; e.Stake.Owner == r.liarKey {
			r.liars[e.Stake.ID] = false
		} else {
			r.HonestStake += e.Stake.Amount
		}
	case game.Released:
		r.staked[e.Stake.Owner] -= e.Stake.Amount
		delete(r.liars, e.Stake.ID)
	case game.Forfeited:
		r.staked[e.Stake.Owner] -= e.Stake.Amount
		r.funds[e.Stake.Owner] -= e.Stake.Amount
		r.funds[e.To] += e.Reward
		r.LiarLoss += e.Stake.Amount
		if delete(r.liars, e.Stake.ID); e.Stake.Owner != r.liarKey || e.Reward != e.Stake.Amount/2 {
			r.broke("stake %d of key %s was forfeited, for a reward of %d", e.Stake.ID, e.Stake.Owner, e.Reward)
		}
	}
}

// checkMoney compares the bank with the events, for every key that has staked.
func (r *referee) checkMoney(v *ledgerView) {
	var held uint64
	for key, staked := range r.staked {
		held += staked
		want := r.funds[key] - staked
		for _, b := range r.attack.Genesis.Balances {
			if game.Key(b.Address) == key && b.Asset == genesis.BondAsset {
				want += b.Amount
			}
		}
		has := v.Balance(genesis.Address(key), genesis.BondAsset)
		if paysFees := v.Sequence(genesis.Address(key)) > 0; has > want || has < want && !paysFees {
			r.broke("after block %d key %s has %d, and should have %d", v.effects.Height, key, has, want)
		}
	}
	if held != v.Game().Held() {
		r.broke("after block %d the game holds %d, and owes %d", v.effects.Height, v.Game().Held(), held)
	}
}

func (r *referee) finish(report liar.Report) *DisputeFigures {
	r.FalseRootsAdmitted, r.FalseRootsFinal = report.Admitted, report.Final
	r.IllegalSent, r.RefusedAs = report.IllegalSent, report.Refusals
	if len(r.Broken) > 0 {
		return &r.DisputeFigures
	}
	if report.Final+report.PayoutsPaid+report.IllegalTaken > 0 {
		r.broke("%d false roots are final, %d invented withdrawals were paid, and %d illegal transactions were taken",
			report.Final, report.PayoutsPaid, report.IllegalTaken)
	}
	if r.FalseRootsAdmitted == 0 || r.FalseRootsRemoved != r.FalseRootsAdmitted || len(r.liars) > 0 {
		r.broke("%d false roots were admitted and %d removed, and %d liars keep their stakes", r.FalseRootsAdmitted, r.FalseRootsRemoved, len(r.liars))
	}
	return &r.DisputeFigures
}
