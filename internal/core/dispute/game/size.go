package game

import "encoding/binary"

// MaxSize returns a bound on the length of [State.Marshal], at far less than its cost. It is part of the ledger's hash.
func (s *State) MaxSize() int {
	const (
		integer, hash = binary.MaxVarintLen64, 32
		header        = 16*integer + hash
		stake         = 10*integer + 2*hash
		backing       = 6*integer + 2*hash // with a restart of its fork
		duel          = 12 * integer
	)
	size := header + len(s.ends)*integer + s.stakes.count*stake
	if rewards := len(s.rewards.byLoser); rewards > 0 {
		size += integer + rewards*4*integer
	}
	for _, in := range s.batches {
		size += 2*integer + len(in.log)*backing
		if s.params.IsLong() {
			size += len(in.log) * integer
		}
	}
	for _, d := range s.duels {
		size += duel + len(d.Cuts)*hash
	}
	return size
}
