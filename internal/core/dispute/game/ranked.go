package game

import (
	"fmt"
	"slices"
)

// ranked is the game of chains from before 0.2.0. Nobody plays it any more: it only replays their blocks, so it must never change.
// Stakes have any amount, and each entry stands alone. Only the highest stakes duel, and the highest that is left wins.
type ranked struct{ *State }

// RankedParams returns the ranked game as the first releases founded it.
func RankedParams() Params {
	return Params{Window: 300, Clock: 130, Cover: 64, Heard: 512, Parts: 64, Splits: 7, Open: 64, MinBond: 100_000}
}

// Ranked reports whether this is the ranked game.
func (p Params) Ranked() bool { return p.Tables == Tables{} }

const (
	// MaxCharters is how many keys a genesis of the ranked game may charter.
	MaxCharters = 8
	maxHeard    = 2048
)

// validateRanks only bounds the work of replay.
func (p Params) validateRanks() error {
	if p.Cover < 2 || p.Heard < p.Cover || p.Heard > maxHeard {
		return refuse("cover %d and heard %d; want 2 <= cover <= heard <= %d", p.Cover, p.Heard, maxHeard)
	}
	return nil
}

// charterFree reports whether the key's next stake would be chartered.
func (s *State) charterFree(key Key) bool {
	return !s.chartered[key] && slices.Contains(s.charters, key)
}

func (ranked) checkTerms(tx *Back) error {
	if tx.Until != 0 {
		return fmt.Errorf("%w: the chain has yet to be moved to the open game", ErrOtherGame)
	}
	return nil
}

func (s ranked) countFresh(k *stake, entries []Entry) (fresh int, err error) {
	for i, e := range entries {
		if i > 0 && e.Batch <= entries[i-1].Batch {
			return 0, fmt.Errorf("%w: batch %d follows batch %d", ErrMalformed, e.Batch, entries[i-1].Batch)
		}
		if c := k.claimIn(e.Batch); c != nil {
			if c.entry() != e {
				return 0, fmt.Errorf("%w: stake %d has another root for batch %d", ErrBacked, k.ID, e.Batch)
			}
			continue
		}
		if err := s.CanBack(e.Batch, e.Parent); err != nil {
			return 0, err
		}
		fresh++
	}
	return fresh, nil
}

func (s ranked) forkFor(_ *stake, e Entry) *fork { return s.batch(e.Batch).forks[e.Parent] }

func (ranked) forked(*stake, *fork) {}

func (ranked) backed(*stake) {}

func (s ranked) closed(f *fork) bool { return s.now() >= f.opened+s.params.Window }

func (s ranked) ripe(f *fork) bool {
	return f.liveRoots > 0 && s.closed(f) && (f.liveRoots == 1 || s.now() >= f.last+s.params.Grace())
}

func (ranked) removeHeirs(*stake, Key) {}

// removeOrphans removes the next batch's backings on any parent but the final root.
func (s ranked) removeOrphans(heir Key) {
	if len(s.batches) == 0 {
		return
	}
	for _, b := range s.batches[0].log {
		if b.claim.fork.parent != s.final.Root {
			b.claim.fork.lost = true
			s.remove(b, true, heir)
			s.settle(b)
		}
	}
}

func (s ranked) endBlock() {
	if s.decideAll() {
		s.match()
	}
}
