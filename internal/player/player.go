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

// Current returns the stake that the key backs with: its highest that is not out.
func Current(s *game.State, key game.Key) (game.Stake, bool) {
	for _, own := range s.StakesOf(key) {
		if own.Out == game.NotOut {
			return own, true
		}
	}
	return game.Stake{}, false
}

func nextTag(s *game.State, key game.Key) (tag uint32) {
	for _, own := range s.StakesOf(key) {
		tag = max(tag, own.Tag+1)
	}
	return tag
}

// Backing returns the transaction that backs every root that the key can back
// and has not, or nil if there is none. It uses the key's [Current] stake,
// and otherwise locks all of funds as a new one: it all comes back, and
// there may be no time to add more.
func Backing(s *game.State, key game.Key, funds uint64, roots Roots) (*game.Back, error) {
	final := s.Final()
	if own, ok := roots(final.Batch); ok && own != final.Root {
		return nil, fmt.Errorf("%w: batch %d is final at %s, and replays to %s", ErrDiverged, final.Batch, final.Root, own)
	}
	back := &game.Back{Tag: nextTag(s, key), Amount: funds}
	if own, ok := Current(s, key); ok {
		back.Tag, back.Amount = own.Tag, own.Amount
	}
	if back.Entries = Entries(s, key, back.Tag, roots); len(back.Entries) == 0 {
		return nil, nil
	}
	if bond := s.Params().MinBond; back.Amount < bond {
		return nil, fmt.Errorf("%w: %d, and the minimum bond is %d", ErrUnfunded, back.Amount, bond)
	}
	return back, nil
}

// Raise returns the backing that locks funds as a larger stake, or nil. Without
// it a stranger could fix a new player's rank for good, by sending it the minimum
// bond first. Both stakes duel for a window, so it waits for twice the amount.
// The backing has no entries if every root is too late for the new stake.
func Raise(s *game.State, key game.Key, funds uint64, roots Roots) *game.Back {
	if own, ok := Current(s, key); !ok || own.Chartered || funds/2 < own.Amount {
		return nil
	}
	tag := nextTag(s, key)
	return &game.Back{Tag: tag, Amount: funds, Entries: Entries(s, key, tag, roots)}
}

// InTime drops the entries whose windows have closed on a ledger that is at tip. One
// such entry voids a whole backing, and a player that stays behind always has one.
func InTime(s *game.State, entries []game.Entry, tip uint64) []game.Entry {
	return slices.DeleteFunc(entries, func(e game.Entry) bool {
		fork, _ := s.Fork(e.Batch, e.Parent)
		return fork.LiveRoots > 0 && fork.Opened+s.Params().Window <= tip+1
	})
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

// LandBy returns the last block in which the move that is due can land, and
// leave the mover time to work out its later moves in that duel.
func LandBy(p game.Params, d game.Duel) uint64 {
	deadline, later := d.Deadline(p), uint64(p.Splits-d.Depth)/2
	return deadline - min(deadline, later*game.Reaction)
}

// Due returns the duels that wait for the key's move, by [LandBy]. Losing on time
// to the lowest stake is as fatal as to the highest, so rank only breaks ties:
// a rival that outranks the key comes first, since nothing but a duel removes it.
func Due(s *game.State, key game.Key) []game.Duel {
	var due []game.Duel
	for duel := range s.Duels() {
		if duel.Mover().Owner == key {
			due = append(due, duel)
		}
	}
	p := s.Params()
	slices.SortStableFunc(due, func(a, b game.Duel) int {
		// The lower side moves at odd depths.
		return cmp.Or(cmp.Compare(LandBy(p, a), LandBy(p, b)), cmp.Compare(b.Depth%2, a.Depth%2))
	})
	return due
}

// Releases returns the transactions that take back the key's free stakes, but for
// the [Current] one: those that it has replaced, or that lost on time with true roots.
func Releases(s *game.State, key game.Key) []*game.Release {
	own, _ := Current(s, key)
	return slices.DeleteFunc(Retire(s, key), func(r *game.Release) bool { return r.Stake == own.ID })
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
