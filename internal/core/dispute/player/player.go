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

// Current returns the stake that the key backs with: its highest that is not out.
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
// otherwise locks one bond. In the ranked game it locks all of funds: it all
// comes back, and there may be no time to add more.
func Backing(s *game.State, key game.Key, funds uint64, roots Roots) (*game.Back, error) {
	final, p := s.Final(), s.Params()
	if own, ok := roots(final.Batch); ok && own != final.Root {
		return nil, fmt.Errorf("%w: batch %d is final at %s, and replays to %s", ErrDiverged, final.Batch, final.Root, own)
	}
	back := &game.Back{Tag: NextTag(s, key), Amount: funds}
	if !p.Ranked() {
		back.Amount, back.Until = min(funds, p.MinBond), s.Height()+p.Life()
	}
	if own, ok := sound(s, key, roots); ok {
		back.Tag, back.Amount = own.Tag, own.Amount
	}
	if back.Entries = Entries(s, key, back.Tag, roots); len(back.Entries) == 0 {
		return nil, nil
	}
	if back.Amount < p.MinBond {
		return nil, fmt.Errorf("%w: %d, and the minimum bond is %d", ErrUnfunded, back.Amount, p.MinBond)
	}
	return back, nil
}

// Raise returns the backing that locks funds as a larger stake of the ranked game, or nil.
// Without it a stranger could fix a new player's rank for good, by sending it the minimum
// bond first. Both stakes duel for a window, so it waits for twice the amount.
// The backing has no entries if every root is too late for the new stake.
func Raise(s *game.State, key game.Key, funds uint64, roots Roots) *game.Back {
	if own, ok := Current(s, key); !ok || !s.Params().Ranked() || own.Chartered || funds/2 < own.Amount {
		return nil
	}
	tag := NextTag(s, key)
	return &game.Back{Tag: tag, Amount: funds, Entries: Entries(s, key, tag, roots)}
}

// AtTip fits a backing to a ledger that is at tip, which may be ahead of s. It
// returns nil if there is nothing left to send.
func AtTip(s *game.State, back *game.Back, roots Roots, tip uint64) *game.Back {
	if back == nil {
		return nil
	}
	if p := s.Params(); !p.Ranked() {
		back.Until = max(s.Height(), tip) + p.Life()
	}
	last := lastHope(s, roots, tip)
	if back.Entries = InTime(s, through(last, back.Entries), tip); len(back.Entries) == 0 {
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
	unsure := s.Params().Ranked() || tip > s.Height()+game.Reaction && !s.Crowded()
	last := s.LastOpen()
	var lost game.Prospect
	for p := range s.Prospects(roots) {
		switch doubtful := lost.Batch != 0; {
		case doubtful && p.Running && mustDefend(s, lost, p):
			last = p.Batch
		case doubtful || p.Backed:
		case p.Closed:
			last, lost = p.Batch-1, p
		case unsure && p.Opened+s.Params().Window <= tip+1:
			last, lost = p.Batch, p
		}
	}
	return last
}

// mustDefend reports whether a window that runs behind a lost root needs a stake now. In the ranked game that
// risks all that the player has, since a smaller stake can lose by rank. So it waits if the window will outlast the lost batch's decision.
// Any other may have been watched whole: the state does not show since when the player has been able to act.
func mustDefend(s *game.State, lost, running game.Prospect) bool {
	p := s.Params()
	toLand := max(p.Window/10, 2*game.Reaction)
	canWait := lost.Batch == s.Final().Batch+1 && lost.DecidesAt+toLand < running.Opened+p.Window
	return !p.Ranked() || !canWait
}

func through(batch uint64, entries []game.Entry) []game.Entry {
	return slices.DeleteFunc(entries, func(e game.Entry) bool { return e.Batch > batch })
}

// InTime drops the entries whose windows have closed on a ledger that is at tip. One
// such entry voids a whole backing of the ranked game, and a player that stays behind always has one.
func InTime(s *game.State, entries []game.Entry, tip uint64) []game.Entry {
	if !s.Params().Ranked() {
		return entries
	}
	return slices.DeleteFunc(entries, func(e game.Entry) bool {
		fork, _ := s.Fork(e.Batch, e.Parent)
		return fork.LiveRoots > 0 && fork.Opened+s.Params().Window <= tip+1
	})
}

// Entries returns those of roots that the key's stake tag could back in the
// next block and has not, with the links that join them to its chain, as far as [lastHope].
func Entries(s *game.State, key game.Key, tag uint32, roots Roots) []game.Entry {
	var backed []game.Backing
	if stake, ok := s.StakeByTag(key, tag); ok {
		backed = s.BackingsOf(stake.ID)
	}
	last := lastHope(s, roots, s.Height())
	if !s.Params().Ranked() {
		if entries := through(last, chain(s, backed, roots)); s.WouldBack(key, tag, entries) {
			return entries
		}
		return nil
	}
	var entries []game.Entry
	for batch := s.Final().Batch + 1; batch <= last; batch++ {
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

// chain returns the player's roots from the first batch that it does not back live.
func chain(s *game.State, backed []game.Backing, roots Roots) (entries []game.Entry) {
	batch, parent := s.Final().Batch+1, s.Final().Root
	for ; len(backed) > 0 && !backed[0].Late; backed = backed[1:] {
		batch, parent = batch+1, backed[0].Root
	}
	for ; batch <= s.LastOpen(); batch++ {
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
