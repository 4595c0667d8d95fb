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

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/merkle"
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

// Current returns the stake that the key backs with: its oldest that is not out.
func Current(s *game.State, key game.Key) (game.Stake, bool) {
	for _, own := range s.StakesOf(key) {
		if own.Out == game.NotOut {
			return own, true
		}
	}
	return game.Stake{}, false
}

// FirstLentTag starts the tags of bonds that are locked only until some batches are final. So the chain itself
// shows which of a key's stakes can be taken back with no harm to a challenger.
const FirstLentTag = 1 << 31

// NextTag returns the tag under which the key locks its next stake.
func NextTag(s *game.State, key game.Key) uint32 { return nextTag(s, key, 0) }

// NextLentTag is [NextTag] for a bond that is only lent.
func NextLentTag(s *game.State, key game.Key) uint32 { return nextTag(s, key, FirstLentTag) }

func nextTag(s *game.State, key game.Key, first uint32) uint32 {
	tag := first
	for _, own := range s.StakesOf(key) {
		if own.Tag&FirstLentTag == first {
			tag = max(tag, own.Tag+1)
		}
	}
	return tag
}

// sound returns the key's first stake that is not out and has only its own roots.
// A player that has been rebuilt may have one with others, which is lost.
func sound(s *game.State, key game.Key, roots Roots) (game.Stake, bool) {
	foreign := func(b game.Backing) bool {
		own, known := roots(b.Batch)
		return known && own != b.Root
	}
	for _, own := range s.StakesOf(key) {
		if own.Out == game.NotOut && !slices.ContainsFunc(s.BackingsOf(own.ID), foreign) {
			return own, true
		}
	}
	return game.Stake{}, false
}

// Backing returns the transaction that backs every root that the key can back
// and has not, or nil if there is none. It uses the key's stake if it has one, and
// otherwise locks one bond of funds.
func Backing(s *game.State, key game.Key, funds uint64, roots Roots) (*game.Back, error) {
	final, p := s.Final(), s.Params()
	if own, ok := roots(final.Batch); ok && own != final.Root {
		return nil, fmt.Errorf("%w: batch %d is final at %s, and replays to %s", ErrDiverged, final.Batch, final.Root, own)
	}
	back := &game.Back{Tag: NextTag(s, key), Amount: min(funds, p.MinBond), Until: s.Height() + p.Life()}
	if own, ok := sound(s, key, roots); ok {
		back.Tag, back.Amount = own.Tag, own.Amount
	}
	if back.Entries = Entries(s, key, back.Tag, roots); len(back.Entries) == 0 {
		return nil, nil
	}
	if back.Amount < p.MinBond {
		return nil, fmt.Errorf("%w: %d, and a bond is %d", ErrUnfunded, back.Amount, p.MinBond)
	}
	return back, nil
}

// AtTip fits a backing to a ledger that is at tip, which may be ahead of s. It
// returns nil if there is nothing left to send.
func AtTip(s *game.State, back *game.Back, roots Roots, tip uint64) *game.Back {
	if back == nil {
		return nil
	}
	back.Until = max(s.Height(), tip) + s.Params().Life()
	back.Entries = through(lastHope(s, roots, tip), back.Entries)
	if len(back.Entries) == 0 {
		return nil
	}
	return back
}

// lastHope returns the last batch that is worth a stake, on a ledger that is at tip. A root that
// nobody backs when its window closes is lost, and so is every stake that builds on it. But liars can
// give that batch up, and its window then restarts. So a later window that runs is defended all the same.
//
// A player that is behind may not know whether a window has closed. It then offers that root
// without its children, which costs nothing if it is late. One that is in step, or sees a crowd, holds nothing
// back: a faulty proposer could land its shorter backing, and send it to the back of the queue (A5).
func lastHope(s *game.State, roots Roots, tip uint64) uint64 {
	unsure := tip > s.Height()+game.Reaction && !s.Crowded()
	last := s.LastOpen()
	doubtful := false
	for p := range s.Prospects(roots) {
		switch {
		case doubtful && p.Running:
			last = p.Batch
		case doubtful || p.Backed:
		case p.Closed:
			last, doubtful = s.PeriodOf(p.Batch).First-1, true
		case unsure && p.Opened+s.Params().Window <= tip+1:
			last, doubtful = p.Batch, true
		}
	}
	return last
}

func through(batch uint64, entries []game.Entry) []game.Entry {
	return slices.DeleteFunc(entries, func(e game.Entry) bool { return e.Batch > batch })
}

// Entries returns those of roots that the key's stake tag could back in the
// next block and has not, with the links that join them to its chain, as far as [lastHope].
func Entries(s *game.State, key game.Key, tag uint32, roots Roots) []game.Entry {
	var backed []game.Backing
	if stake, ok := s.StakeByTag(key, tag); ok {
		backed = s.BackingsOf(stake.ID)
	}
	entries := through(lastHope(s, roots, s.Height()), chain(s, backed, roots))
	if !s.WouldBack(key, tag, entries) {
		return nil
	}
	return entries
}

// chain returns the player's roots from the first batch that it does not back live.
func chain(s *game.State, backed []game.Backing, roots Roots) (entries []game.Entry) {
	batch, parent := s.Next(), s.Final().Root
	for ; len(backed) > 0 && !backed[0].Late; backed = backed[1:] {
		batch, parent = s.After(batch), backed[0].Root
	}
	for ; batch <= s.LastOpen(); batch = s.After(batch) {
		root, known := roots(batch)
		if !known {
			break
		}
		entries, parent = append(entries, game.Entry{Batch: batch, Parent: parent, Root: root}), root
	}
	return entries
}

// LandBy returns the last block in which the move that is due can land, and
// leave the mover time to work out its later moves in that duel.
func LandBy(p game.Params, d game.Duel) uint64 {
	deadline, later := d.Deadline(p), uint64(p.Splits-d.Depth)/2
	return deadline - min(deadline, later*game.Reaction)
}

// Due returns the duels that wait for the key's move, by [LandBy].
func Due(s *game.State, key game.Key) []game.Duel {
	var due []game.Duel
	for duel := range s.Duels() {
		if duel.Mover().Owner == key {
			due = append(due, duel)
		}
	}
	p := s.Params()
	slices.SortStableFunc(due, func(a, b game.Duel) int { return cmp.Compare(LandBy(p, a), LandBy(p, b)) })
	return due
}

// Releases returns the transactions that take back the key's free stakes: those that it has replaced,
// or that lost on time with true roots. It keeps the [Current] one, and if that is barred, the one that brakes in its place.
func Releases(s *game.State, key game.Key) []*game.Release {
	own, _ := Current(s, key)
	var braking game.StakeID
	for _, stake := range s.StakesOf(key) {
		if braking == 0 && stake.Out == game.NotOut && stake.BarredFrom == 0 {
			braking = stake.ID
		}
	}
	return slices.DeleteFunc(Retire(s, key), func(r *game.Release) bool { return r.Stake == own.ID || r.Stake == braking })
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
