//go:build !guest

package rules

import (
	"math/bits"
	"slices"

	"github.com/tidewell/quayside/internal/core/exchange/decoded"
	. "github.com/tidewell/quayside/internal/core/exchange/events"
	"github.com/tidewell/quayside/internal/core/frame"
)

// Trial is [Host.TryTurn] cut into the tasks of a [Split]. It must choose the turn before any of it has run,
// so it keeps only those whose draws have all that they want, even without unposted credits.
type Trial struct {
	Split
	txs      []frame.Tx
	unposted *Unposted
	late     placeSet // those that follow the turn
	orders   int      // that all of txs place
	unfunded int
	byShard  [MaxHosts]struct {
		late     placeSet
		unfunded int
		_        [24]byte
	}
}

type placeSet [frame.MaxSignatures / 64]uint64

func (p *placeSet) add(i uint8)      { p[i/64] |= 1 << (i % 64) }
func (p *placeSet) has(i uint8) bool { return p[i/64]>>(i%64)&1 != 0 }

func (p *placeSet) countBelow(i uint8) uint8 {
	count := bits.OnesCount64(p[i/64] & (1<<(i%64) - 1))
	for _, word := range p[:i/64] {
		count += bits.OnesCount64(word)
	}
	return uint8(count)
}

// Plan is [Split.Plan] for transactions that have been decoded into f. Unposted may be nil.
func (t *Trial) Plan(h *Host, f *decoded.Frame, txs []frame.Tx, at *frame.Placed, unposted *Unposted) {
	f.Turn.Spare = frame.MaxSignatures * frame.TxWork // so each has a whole allowance
	t.scratch.Frame, t.placed, t.team, t.txs, t.unposted, t.late = f, at, h.post.team, txs, unposted, placeSet{}
	var x exchange
	t.begin(&x, h)
	h.prefetch(&t.scratch)
	var places deskPlaces
	t.clearTasks()
	t.orders = 0
	for i := range txs {
		t.orders += int(txs[i].Orders)
		if x.canTryInTurn(&txs[i]) {
			t.assign(&x, i, &places)
			continue
		}
		t.late.add(uint8(i))
		if x.hasKey(txs[i].Key) {
			t.scratch.draws[i] = draw{account: as[keyCell](h.Peek(keyRegion | txs[i].Key)).account}
			t.assignSigner(i)
		}
	}
	t.sortDesks()
}

// Draw is [Split.Draw], but puts off a transaction that may lack anything, and its account's later ones.
func (t *Trial) Draw(h *Host, shard int) {
	for _, i := range t.signers[shard] {
		willSum(t.unposted, &t.scratch.draws[i])
	}
	var x exchange
	txs, own := t.scoutSigners(&x, h, shard), &t.byShard[shard]
	own.late, own.unfunded = t.late, 0
	var room [2][16]uint32
	misfits, poor := room[0][:0], room[1][:0]
	for _, i := range txs {
		switch d := &t.scratch.draws[i]; {
		case own.late.has(i):
			misfits = append(misfits, d.account)
		case slices.Contains(misfits, d.account):
			own.late.add(i)
		case slices.Contains(poor, d.account) || !t.takeWhole(&x, i):
			own.late.add(i)
			poor, own.unfunded = append(poor, d.account), own.unfunded+1
		default:
			x.signInAside(d, &t.scratch.Entries[i])
		}
	}
	for _, i := range txs {
		if !own.late.has(i) {
			x.putBack(&t.scratch.draws[i])
		}
	}
}

// takeWhole takes a draw, unless that would leave it in any doubt.
func (t *Trial) takeWhole(x *exchange, i uint8) bool {
	d := &t.scratch.draws[i]
	amounts, orders := d.amounts, d.orders
	x.take(d)
	whole := d.amounts == amounts && d.orders == orders && x.spares(t.unposted, d) && !x.couldGrow(&t.scratch.Entries[i], t.orders)
	if t.scratch.Entries[i].Orders > 0 && (x.isListed(d.assets[1]) || x.isListed(d.assets[2])) {
		whole = whole && x.listed.holdings+frame.MaxSignatures*mostOpened <= x.params.holdingRoom()/2
	}
	if !whole {
		x.putBack(d)
	}
	return whole
}

// Choose ends the step of draws. It appends to order as [Host.TryTurn] does.
func (t *Trial) Choose(order []int) (_ []int, turn int) {
	t.unfunded = 0
	for shard := range t.team.Hosts {
		for word, late := range t.byShard[shard].late {
			t.late[word] |= late
		}
		t.unfunded += t.byShard[shard].unfunded
	}
	for _, late := range []bool{false, true} {
		turn = len(order)
		for i := range t.txs {
			if t.late.has(uint8(i)) == late {
				order = append(order, i)
			}
		}
	}
	return order, turn
}

// Unfunded returns how many were put off that [Host.TryTurn] might have kept.
func (t *Trial) Unfunded() int { return t.unfunded }

// Serve is [Split.Serve]. It returns where in the new order those that it ran are.
func (t *Trial) Serve(h *Host, desk int) []uint8 {
	at := &t.desks[desk]
	at.Txs = slices.DeleteFunc(at.Txs, t.late.has)
	t.Split.Serve(h, desk)
	for n, i := range at.Txs {
		at.Txs[n] -= t.late.countBelow(i)
	}
	return at.Txs
}

// Finish is [Split.Finish], given the end of the new order.
func (t *Trial) Finish(h *Host, tail []int) {
	var x exchange
	t.deliverWaiting(&x, h)
	places := make([]uint8, len(tail))
	for n, i := range tail {
		places[n] = uint8(i)
	}
	h.scoutOnly(&h.scratch, places, t.scratch.Work)
	for _, i := range tail {
		x.try(&h.scratch, i, &t.txs[i])
	}
	x.end()
	h.recordFrame(Applied)
}
