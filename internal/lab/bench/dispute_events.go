package bench

import (
	"slices"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/merkle"
)

// fineShare is the part of a bond that a stake pays for losing on time with true roots.
const fineShare = 10

func (r *referee) duelEvent(event game.Event, now uint64) {
	moved := func(by game.Side, waited, used uint64) {
		if r.honest(by.Owner) {
			r.HonestMoves++
			r.HonestWaitMaxBlocks, r.HonestClockMaxBlocks = max(r.HonestWaitMaxBlocks, waited), max(r.HonestClockMaxBlocks, used)
			r.HonestAnswerMaxBlocks = max(r.HonestAnswerMaxBlocks, max(r.roomy, now-waited)-(now-waited)+1)
		}
	}
	switch e := event.(type) {
	case game.DuelStarted:
		for _, side := range e.Duel.Sides {
			if !r.honest(side.Owner) && !r.dueled[side.Stake] {
				r.dueled[side.Stake] = true
				r.LiarsInADuel++
			}
		}
	case game.Split:
		moved(e.Duel.Splitter(), e.Waited, e.Duel.Splitter().Used)
		if r.honest(e.Duel.Splitter().Owner) {
			r.deepest = max(r.deepest, e.Duel.Depth)
		}
	case game.Stepped:
		r.StepProofs++
		moved(e.Duel.Mover(), e.Waited, e.Duel.Mover().Used+e.Waited)
	case game.Out:
		switch {
		case r.honest(e.Stake.Owner):
			r.broke("an honest stake went out by %s in block %d", e.Stake.Out, now)
		case e.Stake.Out == game.ByProof:
			r.OutByProof++
		case e.Stake.Out == game.ByClock:
			r.OutByClock++
		default:
			r.OutByDecision++
		}
	}
}

func (r *referee) rootEvent(event game.Event, now uint64) {
	switch e := event.(type) {
	case game.Backed:
		r.backed(e, now)
	case game.Restarted:
		if e.Retrial && !r.liars[e.Stake] {
			r.retried(e, now)
		}
	case game.Finalized:
		r.finalized(e, now)
	}
}

// retried adds a window to a batch's bound, if there are the stakes to pay for it.
func (r *referee) retried(e game.Restarted, now uint64) {
	b, t := r.batches[e.Batch], r.params.Tables
	if b.retrials++; r.stakes <= t.Seats || !r.params.IsLong() && b.retrials > uint64(1+r.stakes/t.RetrialCost()) {
		r.broke("batch %d has retrial %d in block %d, among only %d stakes", e.Batch, b.retrials, now, r.stakes)
	}
}

func (r *referee) backed(e game.Backed, now uint64) {
	b := r.batches[e.Batch]
	if b == nil {
		b = &refereed{firstRoot: now, falseRoots: map[merkle.Hash]bool{}}
		r.batches[e.Batch] = b
	}
	if r.honest(e.Owner) && !e.Late && !b.defended {
		b.defended = true
		r.HonestBackingMaxBlocks = max(r.HonestBackingMaxBlocks, now-b.firstRoot)
	}
	if !r.isFalse(e.Entry) {
		b.backedTrue = true
		return
	}
	if r.honest(e.Owner) {
		r.broke("an honest stake backed a root of batch %d that the liars' replay does not give", e.Batch)
	}
	if !b.falseRoots[e.Root] {
		r.FalseRootsAdmitted++
	}
	b.falseRoots[e.Root], r.liars[e.Stake] = true, true
}

// finalized counts every other root of the batch as removed, since nothing can bring one back.
func (r *referee) finalized(e game.Finalized, now uint64) {
	b := r.batches[e.Batch]
	delete(r.batches, e.Batch)
	if r.isFalse(e.Entry) {
		r.FalseRootsFinal++
		delete(b.falseRoots, e.Root)
		if b.backedTrue {
			r.ValidRootsRemoved++
		}
		r.broke("a false root of batch %d became final in block %d", e.Batch, now)
	}
	r.FalseRootsRemoved += len(b.falseRoots)
	bound := r.params.Bound() + b.retrials*r.params.WindowBound()
	if from := max(b.firstRoot, r.finalAt); now > from+bound {
		r.broke("batch %d took %d blocks, over the bound of %d", e.Batch, now-from, bound)
	}
	r.DisputeBlocksBound = max(r.DisputeBlocksBound, bound)
	r.DisputeBlocksMax, r.finalAt = max(r.DisputeBlocksMax, now-b.firstRoot), now
}

func (r *referee) moneyEvent(event game.Event) {
	switch e := event.(type) {
	case game.Locked:
		r.staked[e.Stake.Owner] += e.Stake.Amount
		r.stakes++
		if r.honest(e.Stake.Owner) {
			r.HonestStake += e.Stake.Amount
		} else {
			r.LiarStakes++
		}
	case game.Released:
		r.staked[e.Stake.Owner] -= e.Stake.Amount
		r.funds[e.Stake.Owner] -= e.Fine
		r.LiarLoss, r.Burned = r.LiarLoss+e.Fine, r.Burned+e.Fine
		fine := e.Stake.Debt
		if e.Stake.Out == game.ByClock {
			fine += e.Stake.Amount / fineShare
		}
		if e.Fine != fine {
			r.broke("stake %d was released with a fine of %d, not %d", e.Stake.ID, e.Fine, fine)
		}
	case game.Forfeited:
		r.staked[e.Stake.Owner] -= e.Stake.Amount
		r.funds[e.Stake.Owner] -= e.Stake.Amount
		r.LiarLoss, r.Burned, r.rewards = r.LiarLoss+e.Stake.Amount, r.Burned+e.Burned, r.rewards+e.Held
		delete(r.liars, e.Stake.ID)
		if r.honest(e.Stake.Owner) || e.Held != (e.Stake.Amount-e.Stake.Debt)/2 || e.Held+e.Burned != e.Stake.Amount {
			r.broke("stake %d of key %s was forfeited, for a reward of %d", e.Stake.ID, e.Stake.Owner, e.Held)
		}
	case game.Rewarded:
		r.funds[e.Stake.Owner] += e.Amount
		r.rewards -= e.Amount
		if !r.honest(e.Stake.Owner) {
			r.LiarLoss -= e.Amount
		}
	}
}

// checkMoney compares the bank with the events, for every key that has staked.
func (r *referee) checkMoney(v *ledgerView) {
	held := r.rewards
	given := slices.Concat(r.attack.Genesis.Balances, r.attack.sent)
	for key, staked := range r.staked {
		held += staked
		want := r.funds[key] - staked
		for _, b := range given {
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
