package audit

import "github.com/tidewell/quayside/internal/core/dispute/game"

// fineShare is the part of its bond that a stake of the open game pays for losing on time with true roots.
const fineShare = 10

// stakeBooks is the audit's own account of the money in stakes.
type stakeBooks struct {
	locked  map[game.StakeID]uint64
	held    uint64                  // with the rewards
	rewards map[game.StakeID]uint64 // that are held, by the stake that lost
	most    int                     // stakes at one time
}

func (j *judge) checkStakes(height uint64, event game.Event) {
	d := &j.game
	books := &d.stakes
	settle := func(id game.StakeID) uint64 {
		j.exercise(StakesAddUp, 1)
		amount := books.locked[id]
		delete(books.locked, id)
		books.held -= amount
		return amount
	}
	switch e := event.(type) {
	case game.Locked:
		if bond := d.rules.MinBond; e.Stake.Amount < bond || e.Stake.Amount > bond && !d.rules.Ranked() {
			j.violate(StakesAddUp, "block %d locks %d as stake %d, and a bond is %d", height, e.Stake.Amount, e.Stake.ID, bond)
		}
		books.locked[e.Stake.ID], books.held = e.Stake.Amount, books.held+e.Stake.Amount
		books.most = max(books.most, len(books.locked))
	case game.Forfeited:
		amount := settle(e.Stake.ID)
		paid, held := uint64(0), (amount-e.Stake.Debt)/2
		if j.exchange.Edition() < 2 {
			paid, held = held, 0
		}
		if e.Reward != paid || e.Held != held || paid+held+e.Burned != amount {
			j.violate(StakesAddUp, "block %d pays %d, holds %d and burns %d of stake %d, which is %d", height, e.Reward, e.Held, e.Burned, e.Stake.ID, amount)
		}
		books.rewards[e.Stake.ID], books.held = held, books.held+held
		// A step proof can also beat a backer of the true root, if it made a false move.
		if _, lied := d.lied[e.Stake.ID]; !lied && e.Stake.Out != game.ByProof {
			j.violate(StakesAddUp, "block %d forfeits stake %d, which backed no false root", height, e.Stake.ID)
		}
	case game.Rewarded:
		held := books.rewards[e.Loser]
		delete(books.rewards, e.Loser)
		books.held -= held
		_, locked := books.locked[e.Stake.ID]
		if first, lied := d.lied[e.Stake.ID]; e.Amount != held || !locked || lied && first <= d.final {
			j.violate(StakesAddUp, "block %d pays stake %d a reward of %d, where %d is held; that it lied is %t", height, e.Stake.ID, e.Amount, held, lied)
		}
	case game.Voided:
		for _, held := range books.rewards {
			books.held -= held
		}
		clear(books.rewards)
	case game.Released:
		fine := e.Stake.Debt
		if amount := settle(e.Stake.ID); e.Stake.Out == game.ByClock && !d.rules.Ranked() {
			fine += amount / fineShare
		}
		if _, lied := d.lied[e.Stake.ID]; lied || e.Fine != fine {
			j.violate(StakesAddUp, "block %d releases stake %d with a fine of %d; it owes %d, and that it lied is %t", height, e.Stake.ID, e.Fine, fine, lied)
		}
	}
}

func (j *judge) checkHeld(b Block) {
	if held := j.game.stakes.held; len(b.Game) > 0 && b.Staked != held {
		j.violate(StakesAddUp, "after block %d the ledger holds %d in stakes, and owes %d", b.Height, b.Staked, held)
	}
}
