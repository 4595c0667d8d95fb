package edition2

import "slices"

// The rules hand out the cells of holdings in order, from one list. If one core made and freed them all, a turn of trades that each
// do so would take it far longer than its span. So a shard makes each in a cell past the pool's end, and notes that. One core
// then works out which cells the rules would have taken, which needs no index, and the shards move their holdings there.
//
// Say Ann's shard makes a holding at T, and Bob's has freed cell 7 in an earlier transaction. [Split.Name] gives T the name 7.
// [Split.Lodge] copies T to 7, points its parent in Ann's index there, and empties T. So the turn leaves no trace past the pool.

// shardHoldings is what one shard's letters have done to the pool, in the turn.
type shardHoldings struct {
	moves []move
	names []ref // for each that it has made: its cell, or 0 if it has been freed again
	// It makes its nth at first + n × [MaxHosts].
	first ref
	_     [64]byte
}

// move is a cell that was taken or freed. Moves sort in the order of the serial rules.
type move uint64

const frees move = 1 << 32

func moveOf(l *letter, at ref) move { return move(l.tx)<<56 | move(l.place)<<40 | move(at) }

// firstUnnamed is past any cell that the pool can reach in this turn, since a letter makes at most one holding.
func (x *exchange) firstUnnamed() ref { return x.listed.pooled + 1 + ref(x.host.post.team.letters()) }

func (s *shardHoldings) begin(x *exchange, shard int) {
	s.moves, s.names, s.first = s.moves[:0], s.names[:0], x.firstUnnamed()+ref(shard)
}

func (s *shardHoldings) nth(n int) ref { return s.first + ref(n)*MaxHosts }

// adjust shows the rules a pool with no free cell, whose next is the shard's own. Nothing stores x's copy of its counters.
func (s *shardHoldings) adjust(x *exchange, l *letter) (balance uint64) {
	next := s.nth(len(s.names))
	x.listed.pooled, x.listed.spare = next-1, 0
	// A cell that has been freed since the scout saw it is empty until the shards lodge.
	if seen := l.holding.in(holdingRegion); l.holding != 0 && get[holdingCell](x.host, seen).name.low == uint64(l.subject) {
		balance = x.adjustIn(purse{seen, holdingSlot}, l.available, l.held)
	} else {
		balance = x.adjust(l.account, l.subject, l.available, l.held)
	}
	if x.listed.pooled == next {
		s.moves, s.names = append(s.moves, moveOf(l, next)), append(s.names, 0)
	}
	if x.listed.spare != 0 {
		s.moves = append(s.moves, moveOf(l, x.listed.spare)|frees)
	}
	return balance
}

// Name takes the pool through the turn's moves, and reports whether any shard has holdings for [Split.Lodge].
func (s *Split) Name(h *Host) (made bool) {
	if !s.moved.Swap(false) {
		return false
	}
	var x exchange
	s.begin(&x, h)
	t, first := s.team, x.firstUnnamed()
	t.moves, t.freed = t.moves[:0], t.freed[:0]
	for shard := range t.Hosts {
		t.moves = append(t.moves, t.holdings[shard].moves...)
	}
	slices.Sort(t.moves)
	nameOf := func(at ref) *ref { return &t.holdings[(at-first)%MaxHosts].names[(at-first)/MaxHosts] }
	for _, m := range t.moves {
		at := ref(m)
		if m&frees == 0 {
			*nameOf(at), made = t.takeHolding(&x), true
			x.listed.holdings++
			continue
		}
		if at >= first {
			name := nameOf(at)
			at, *name = *name, 0
		}
		t.freed = append(t.freed, at)
		x.listed.holdings--
	}
	t.listFreed(&x)
	x.end()
	return made
}

// takeHolding chooses as [exchange.newHolding] does, with the turn's freed cells on top of the list.
func (t *Team) takeHolding(x *exchange) (at ref) {
	switch last := len(t.freed) - 1; {
	case last >= 0:
		at, t.freed = t.freed[last], t.freed[:last]
	case x.listed.spare != 0:
		at = x.listed.spare
		x.listed.spare = as[holdingCell](x.host.Peek(at.in(holdingRegion))).children[0]
	default:
		x.listed.pooled++
		at = x.listed.pooled
	}
	return at
}

func (t *Team) listFreed(x *exchange) {
	for _, at := range t.freed {
		x.host.fetch(at.in(holdingRegion))
	}
	x.host.finishScouting()
	for _, at := range t.freed {
		var spare holdingCell
		spare.children[0], x.listed.spare = x.listed.spare, at
		x.host.Store(at.in(holdingRegion), raw(&spare))
	}
}

// Lodge moves the holdings that one shard has made to their cells.
func (s *Split) Lodge(h *Host, shard int) {
	var x exchange
	s.begin(&x, h)
	own := &s.team.holdings[shard]
	for _, name := range own.names {
		h.fetch(name.in(holdingRegion))
	}
	h.finishScouting()
	for n, name := range own.names {
		if name == 0 {
			continue
		}
		var extra annexCell
		var holding, passed, empty holdingCell
		h.Load(own.nth(n).in(holdingRegion), raw(&holding))
		p := x.placeOf(&extra, holding.account, holding.name.low, &passed)
		h.Store(name.in(holdingRegion), raw(&holding))
		h.Store(p.at.in(holdingRegion), raw(&empty))
		x.link(holdingRegion, holdingsOf(&extra, holding.account), p, name)
		if p.parent == 0 {
			x.storeAnnex(&extra, holding.account)
		}
	}
}
