package ledger

import (
	"cmp"
	"slices"

	"github.com/tidewell/quayside/internal/core/dispute/game"
)

// Owed is money that a stake holds for an address, until the address signs a release.
type Owed struct {
	Stake  game.StakeID
	Tag    uint32
	Amount uint64
	Out    bool
	Free   bool // the next block can take the release
	// Batch is the last undecided batch that the stake backs, or 0.
	Batch uint64
	// FreeAt is the soonest block that can take the release, if the stake backs nothing more.
	FreeAt uint64
	// Debt, which Amount is less by, and BarredFrom are as in [game.Stake].
	Debt, BarredFrom uint64
}

// GameEdition returns 1 while the chain plays the ranked game, and 2 for the open game.
func (s *State) GameEdition() int {
	if s.game.Params().Ranked() {
		return 1
	}
	return 2
}

// AfterSwitch returns what an address could stake after a change of the game: its balance, and its stakes, which come back whole.
func (s *State) AfterSwitch(owner Address) uint64 {
	wealth := s.bank.balance(bond(owner))
	for _, stake := range s.game.StakesOf(game.Key(owner)) {
		if !stake.Forfeited {
			wealth += stake.Amount
		}
	}
	return wealth
}

// OwedTo returns what stakes hold for an address, oldest first.
func (s *State) OwedTo(owner Address) []Owed {
	var all []Owed
	for _, stake := range s.game.StakesOf(game.Key(owner)) {
		if stake.Forfeited {
			continue
		}
		owed := Owed{Stake: stake.ID, Tag: stake.Tag, Amount: stake.Amount - s.game.Params().Fine(stake), Out: stake.Out != game.NotOut, FreeAt: s.height + 1}
		owed.Debt, owed.BarredFrom = stake.Debt, stake.BarredFrom
		owed.Free = s.game.Check(s.Env(), stake.Owner, &game.Release{Stake: stake.ID}) == nil
		for _, backing := range s.game.BackingsOf(stake.ID) {
			fork, _ := s.game.ForkOf(stake.ID, backing.Batch)
			owed.Batch, owed.FreeAt = backing.Batch, max(owed.FreeAt, fork.Opened+s.game.Params().Window+1)
		}
		all = append(all, owed)
	}
	slices.SortFunc(all, func(a, b Owed) int { return cmp.Compare(a.Stake, b.Stake) })
	return all
}
