package frozen

// levelCell is the queue of orders at one price.
type levelCell struct {
	lots           uint64
	price, orders  uint32
	oldest, newest ref
	Unused         [10]uint32
}

// orderCell is in two structures at once: its level's queue and its owner's tree.
type orderCell struct {
	lots         uint64 // not yet filled
	placedLots   uint64
	account, id  uint32
	price        uint32
	level        ref
	older, newer ref
	children     [4]ref
	market, side uint8
	Unused       [6]byte
}

// freeCell is an order or book cell that waits to be used again.
type freeCell struct {
	next   ref
	Unused [15]uint32
}

// pool hands out the cells of a region, the most recently freed first, so that
// the region is as large as the most that were ever live, and stays in cache.
type pool struct {
	last ref // the highest ever used
	free ref
	used uint32
}

func (p *pool) take(h *Host, region uint64) ref {
	p.used++
	if p.free == 0 {
		p.last++
		return p.last
	}
	taken := p.free
	var free freeCell
	h.Load(taken.in(region), raw(&free))
	p.free = free.next
	return taken
}

func (p *pool) release(h *Host, region uint64, r ref) {
	var free freeCell
	free.next, p.free = p.free, r
	p.used--
	h.Store(r.in(region), raw(&free))
}
