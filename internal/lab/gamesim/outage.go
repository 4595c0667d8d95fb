package gamesim

import "github.com/tidewell/quayside/internal/core/dispute/game"

// Cuts is an enemy who cuts the first verifier off whenever it has something to send, for as long as the assumptions allow.
type Cuts struct {
	// Budget is the most blocks that are lost between a period's end and its decision.
	Budget uint64
	// Each cut lasts from Shortest to Longest blocks, and is followed by Rest blocks with none.
	Shortest, Longest, Rest uint64
	// OneIn is how rarely a chance is taken. With 0, each is.
	OneIn int
	// Backings says that a backing is a chance too, and not only a move.
	Backings bool
	From     uint64 // the first block
}

// outages is the record of the blocks that the first verifier has lost.
type outages struct {
	total           []uint64 // through each block, as far as the next
	until, restFrom uint64
}

func (o *outages) down(height uint64) bool { return o.lost(height-1, height) > 0 }

// lost counts those after one block and through another.
func (o *outages) lost(after, through uint64) uint64 { return o.total[through] - o.total[after] }

// planOutage decides whether the first verifier loses the next block.
func (m *sim) planOutage() {
	o, c, now := &m.check.outages, m.Cuts, m.state.Height()+1
	down := m.Verifiers[0].down(now)
	if next := m.state.Next(); c.Budget > 0 && now >= c.From && next <= m.state.LastOpen() {
		if now >= o.restFrom && m.verifierIsBusy() && m.random.IntN(max(c.OneIn, 1)) == 0 {
			o.until = now + c.Shortest + m.random.Uint64N(c.Longest-c.Shortest+1)
			o.restFrom = o.until + c.Rest
		}
		down = down || now < o.until && o.lost(m.sealedAt(next), now-1) < c.Budget
	}
	o.total = append(o.total, o.total[now-1]+bit(down))
	m.check.result.Lost = o.total[now]
}

func (m *sim) verifierIsBusy() bool {
	if _, backed := m.check.opened[m.state.LastOpen()]; m.Cuts.Backings && !backed {
		return true
	}
	for d := range m.state.Duels() {
		if d.Mover().Owner == verifierKey(0) && m.state.Height()+1 >= d.Since+game.Reaction {
			return true
		}
	}
	return false
}
