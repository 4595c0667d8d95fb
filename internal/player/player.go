// Package player is the honest strategy for the game.
//
// It decides and never acts: each function maps the game's state and the
// player's own replay to transactions. So a player needs no record of what it
// sent. After every block, and after a restart, it does the same thing:
//
//	back, err := player.Backing(state, key, funds, roots) // send, if not nil
//	for _, duel := range player.Due(state, key) {
//		move, err := player.Answer(state.Params(), duel, trace) // send
//	}
//	for _, release := range player.Releases(state, key) { ... } // send
//
// Only Answer is slow. It needs no State, so it can run outside any lock, for
// many duels at once, and its result holds until the duel's depth changes.
// Send each transaction again every block until the state no longer calls for it.
//
// The player backs the true root of every batch, whoever else has. Waiting for
// a rival is unsafe: a liar could back the true root, bring a false one in the
// window's last block, and throw the duel.
package player

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewell/quayside/internal/game"
	"github.com/tidewell/quayside/internal/merkle"
)

// Roots returns the root after a batch by the player's own replay, or false if
// it has not got that far. It must know the last final batch, which at first is 0.
type Roots func(batch uint64) (merkle.Hash, bool)

var (
	// ErrDiverged means that the ledger's final root is not the player's. Either
	// a false root became final or the player's state is damaged; any stake that
	// it put on its own roots would be lost.
	ErrDiverged = errors.New("final root differs from this node's replay")
	// ErrUnfunded means that there are roots to back and no stake to do it with.
	ErrUnfunded = errors.New("no stake, and too little to lock one")
)

// Backing returns the transaction that backs every root that the key can back
// and has not, or nil if there is none. It uses the key's highest stake that is
// not out, and otherwise locks all of funds as a new one: it all comes back, and
// there may be no time to add more.
func Backing(s *game.State, key game.Key, funds uint64, roots Roots) (*game.Back, error) {
	final := s.Final()
	if own, ok := roots(final.Batch); ok && own != final.Root {
		return nil, fmt.Errorf("%w: batch %d is final at %s, and replays to %s", ErrDiverged, final.Batch, final.Root, own)
	}
	back := &game.Back{Amount: funds}
	for _, stake := range s.StakesOf(key) {
		if stake.Out == game.NotOut {
			back.Tag, back.Amount = stake.Tag, stake.Amount
			break
		}
		back.Tag = max(back.Tag, stake.Tag+1)
	}
	if back.Entries = Entries(s, key, back.Tag, roots); len(back.Entries) == 0 {
		return nil, nil
	}
	if bond := s.Params().MinBond; back.Amount < bond {
		return nil, fmt.Errorf("%w: %d, and the minimum bond is %d", ErrUnfunded, back.Amount, bond)
	}
	return back, nil
}

// Entries returns those of roots that the key's stake tag could back in the
// next block and has not.
func Entries(s *game.State, key game.Key, tag uint32, roots Roots) []game.Entry {
	var backed []game.Backing
	if stake, ok := s.StakeByTag(key, tag); ok {
		backed = s.BackingsOf(stake.ID)
	}
	var entries []game.Entry
	for batch := s.Final().Batch + 1; batch <= s.LastOpen(); batch++ {
		if len(backed) > 0 && backed[0].Batch == batch {
			backed = backed[1:]
			continue
		}
		parent, knowsParent := roots(batch - 1)
		root, knowsRoot := roots(batch)
		if knowsParent && knowsRoot && s.CanBack(batch, parent) == nil {
			entries = append(entries, game.Entry{Batch: batch, Parent: parent, Root: root})
		}
	}
	return entries
}

// Due returns the duels that wait for the key's move, the nearest deadline first.
func Due(s *game.State, key game.Key) []game.Duel {
	var due []game.Duel
	for duel := range s.Duels() {
		if duel.Mover().Owner == key {
			due = append(due, duel)
		}
	}
	p := s.Params()
	slices.SortStableFunc(due, func(a, b game.Duel) int { return cmp.Compare(a.Deadline(p), b.Deadline(p)) })
	return due
}

// Releases returns the transactions that take back the key's stakes that lost
// on time and whose roots became final all the same.
func Releases(s *game.State, key game.Key) []*game.Release {
	return slices.DeleteFunc(Retire(s, key), func(r *game.Release) bool {
		stake, _ := s.Stake(r.Stake)
		return stake.Out == game.NotOut
	})
}

// Retire is Releases for a player that has stopped backing: it takes back every
// stake that is free.
func Retire(s *game.State, key game.Key) []*game.Release {
	var releases []*game.Release
	for _, stake := range s.StakesOf(key) {
		if !stake.Forfeited && len(s.BackingsOf(stake.ID)) == 0 {
			releases = append(releases, &game.Release{Stake: stake.ID})
		}
	}
	return releases
}
