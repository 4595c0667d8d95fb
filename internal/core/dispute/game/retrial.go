package game

import "slices"

// A crowd that is too large for one table can keep a verifier from an early liar until the window has closed. The verifier
// may then leave, and lose on the clock. So an early backer that had beaten every rival whom it was dealt in time, and goes out
// in that way, is unheard. No other root can then be final without a new window, which is a retrial (R3).
//
// A liar can pose as such a verifier only by really putting out its table, so each retrial takes many stakes out of the dispute.
//
// A long window's rounds drop duels, so there a verifier need have beaten nobody. It is known by its allowance: whoever has drawn
// on none when the window closes is unheard, should its root then lose. A liar that meets a verifier for a round has drawn on its own.

// renewed reports whether the chain has the rules of edition 3.
func (s *State) renewed() bool { return !s.params.Ranked() && s.edition3 != nil && s.edition3() }

// retries reports whether the chain has the retrials of a short window.
func (s *State) retries() bool { return !s.params.IsLong() && s.renewed() }

// lastEarly returns the last block in which a backing of f is early. A duel that has begun by then is early too.
func (s *State) lastEarly(f *fork) uint64 { return f.opened + s.params.Early() }

// earlyDuels returns those of each stake that must move in one of late.
func (s *State) earlyDuels(late []*duel) map[*stake][]*duel {
	if len(late) == 0 || !s.retries() {
		return nil
	}
	early := make(map[*stake][]*duel, len(late))
	for _, d := range late {
		early[d.stakes[d.Depth%2]] = nil
	}
	span := s.params.Early()
	for _, d := range s.duels {
		if d.Started > d.fork.opened+span {
			continue
		}
		for _, k := range d.stakes {
			if own, wanted := early[k]; wanted {
				early[k] = append(own, d)
			}
		}
	}
	return early
}

// markUnheard is called just before a stake loses on the clock.
func (s *State) markUnheard(k *stake, early []*duel) {
	for _, b := range k.backings {
		f := b.claim.fork
		unbeaten := func(d *duel) bool { return d.fork == f && d.running() }
		if b.live() && b.at <= s.lastEarly(f) && s.rules().closed(f) && !slices.ContainsFunc(early, unbeaten) {
			s.mark(b)
		}
	}
}

func (s *State) mark(b *backing) {
	if !b.claim.unheard {
		b.unheard, b.claim.unheard = true, true
		s.batch(b.batch()).forgetDigest()
	}
}

// markPunctual marks those who have kept pace in each contested fork whose window closes with this block. calmWas is calmAt before the block.
func (s long) markPunctual(calmWas uint64) {
	for _, in := range s.batches {
		for _, f := range in.order {
			if f.liveRoots < 2 || s.closedAt(f, s.now(), calmWas) || !s.closedAt(f, s.now()+1, s.calmAt) {
				continue
			}
			drawing := s.drawing(f)
			for _, b := range f.backings {
				// One that was late, and is early by a restart, had no allowance to draw on.
				restarted := b.at > b.opened+s.params.Early() && b.at <= f.opened
				if b.live() && !drawing[b.stake] && (b.allowance == s.params.Long.Allowance || restarted) {
					s.mark(b)
				}
			}
		}
	}
}

// drawing returns the stakes that have used up their clock in a running duel of f.
func (s long) drawing(f *fork) map[*stake]bool {
	drawing := map[*stake]bool{}
	for _, d := range s.duels {
		for i, k := range d.stakes {
			if d.fork == f && d.ClockLeft(s.params, i, s.now()) < d.Sides[i].Allowance {
				drawing[k] = true
			}
		}
	}
	return drawing
}

// refill gives a whole allowance to those who go on to a retrial, or liars could prolong a dispute until a verifier's outages added up.
func (s *State) refill(f *fork) {
	for _, b := range f.backings {
		if b.live() {
			b.allowance = s.params.Long.Allowance
		}
	}
	s.batch(f.batch).forgetDigest()
}

// owesRetrial reports whether one root is left, and another had a backer that went unheard in this window.
func (f *fork) owesRetrial() bool {
	return f.liveRoots == 1 && slices.ContainsFunc(f.backings, func(b *backing) bool { return b.unheard && b.claim.live == 0 })
}

// forgetUnheard is called for each new window of f.
func (s *State) forgetUnheard(f *fork) {
	for _, b := range f.backings {
		if b.unheard {
			b.unheard, b.claim.unheard = false, false
			s.batch(f.batch).forgetDigest()
		}
	}
}

// RetrialCost returns the fewest stakes that go out for each retrial but one, while the next batch has an early backer that stays.
func (t Tables) RetrialCost() int { return t.Seats / 2 }

// Bounds returns the most blocks to the next batch's decision, from the opening of its present window or from its parent's
// decision, whichever is later (GAME-5). The first holds if a verifier backs it in that window and stays, and the second whoever plays.
// Under a long window the first leaves out retrials, for which there is no closer bound than the second.
func (s *State) Bounds() (defended, anyway uint64) {
	p, t := s.params, s.params.Tables
	defended, anyway = p.Bound(), (s.RestartsLeft()+1)*p.WindowBound()
	if s.retries() {
		round := 2 * p.Clock
		window := p.LongestWindow() + 2*round // with a round that was under way at its close, and its last
		// Any other round puts out a quarter of a table. Three windows cost little: the first, the verifier's own restart, and one retrial.
		rounds := uint64(t.Stakes/max(t.Seats/4, 1)) * round
		defended, anyway = uint64(3+t.Stakes/t.RetrialCost())*window+rounds, (s.RestartsLeft()+1)*window+rounds
	}
	return min(defended, anyway), anyway
}
