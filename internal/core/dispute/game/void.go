package game

import "slices"

// Voided reports that every backing of an undecided batch is void, so that each of those batches starts afresh.
// The duels' ends come before it, and the stakes' releases after.
type Voided struct {
	Burned uint64 // the rewards that were held
}

func (Voided) event() {}

// Void drops every undecided backing and duel, and pays back whole each stake that is not forfeited.
// It is for a ledger that has lost blocks. A verifier may have left once it saw those, and its clock may be unfairly short.
func (s *State) Void() Effects {
	for _, d := range s.duels {
		s.emit(DuelEnded{Duel: d.Duel})
	}
	s.emit(Voided{Burned: s.burnRewards()})
	for _, k := range slices.Collect(s.stakes.all()) {
		if k.Forfeited {
			s.stakes.remove(k)
			continue
		}
		k.Out, k.Debt = Retired, 0
		s.release(k)
	}
	s.batches, s.duels, s.ranking, s.restarts = nil, nil, nil, 0
	clear(s.chartered)
	s.openBatches()
	return s.takeEffects()
}

// Unsettle counts the block in progress as crowded. It is for the block before a new order of proposers, since faulty
// ones could have the last turns of the old order and the first of the new, and so make a run of calm blocks by themselves (R3).
func (s *State) Unsettle() {
	if !s.params.Ranked() {
		s.crowdedAt = s.now()
	}
}
