//go:build !guest

package rules

import (
	"cmp"
	"slices"
	"sync/atomic"
	"unsafe"

	"github.com/tidewell/quayside/internal/core/exchange/decoded"
	. "github.com/tidewell/quayside/internal/core/exchange/events"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/hint"
)

// Split is a frame's turn, cut into tasks for the hosts of a [Team]. It gives what [Execute] does.
// The tasks of one step touch different cells, or only read, so any hosts may run them at once:
//
//	step    a task for each       writes                      reads besides
//	Plan    frame                 nothing                     what no sequenced frame changes
//	Draw    shard of accounts     its keys and balances
//	Serve   group, and shard      its markets, and letters    keys, and which accounts exist
//	Close   shard                 its balances                its letters
//	Name    frame                 the free holdings           what the shards made and freed
//	Lodge   shard                 its new holdings
//	Finish  frame                 new wallets, and the tail's
type Split struct {
	scratch Scratch
	placed  *frame.Placed
	team    *Team
	signers [MaxHosts][]uint8 // the transactions, by shard
	desks   []Desk
	waits   atomic.Bool // some letter is for a founding asset's balance that has no place yet
	moved   atomic.Bool // some letter has made or freed a holding
}

// Desk is a task of [Split.Serve].
type Desk = decoded.Desk

// aside is what signing in leaves for the desk. It fills its draw's line of the cache.
type aside struct {
	status           Status
	rights           rights
	revoked, limited bool
	_                [12]byte
}

var _ [64]byte = [unsafe.Sizeof(draw{})]byte{}

// Plan reports whether a decoded frame has a turn to run. Any other needs [Host.Apply]. Its block must have begun, and
// only sequenced frames may run between this call and its own steps.
func (s *Split) Plan(h *Host, f *decoded.Frame, p *frame.Placed, authentic bool) bool {
	if f.Turn.Txs == 0 {
		return false
	}
	s.scratch.Frame, s.placed, s.team = f, p, h.post.team
	var x exchange
	s.begin(&x, h)
	entries, _, verdict := x.checkFrame(&s.scratch, p.Kind, p.Bytes, authentic)
	if verdict != Applied {
		return false
	}
	var places deskPlaces
	s.clearTasks()
	for i := range entries[:f.Turn.Txs] {
		s.assign(&x, i, &places)
	}
	s.sortDesks()
	return true
}

// deskPlaces has 1 + where each desk is.
type deskPlaces [Groups + MaxHosts]uint16

func (s *Split) clearTasks() {
	clear(s.scratch.chains.newest[:])
	for shard := range s.signers {
		s.signers[shard] = s.signers[shard][:0]
	}
	s.desks = s.desks[:0]
}

// assign gives the turn's next transaction its shard and its desk.
func (s *Split) assign(x *exchange, i int, places *deskPlaces) {
	x.want(&s.scratch, s.scratch.Entries, i, nil)
	tx, shard := &s.scratch.Entries[i], s.assignSigner(i)
	number := int(groupOf(tx))
	if number == transferGroup {
		number += shard
	}
	if places[number] == 0 {
		s.desks = slices.Grow(s.desks, 1)[:len(s.desks)+1]
		places[number] = uint16(len(s.desks))
		d := &s.desks[len(s.desks)-1]
		d.Number, d.Work, d.Txs = number, 0, d.Txs[:0]
	}
	d := &s.desks[places[number]-1]
	d.Work, d.Txs = d.Work+FixedWork(tx)+tx.Extra, append(d.Txs, uint8(i))
}

func (s *Split) assignSigner(i int) (shard int) {
	shard = s.team.shardOf(s.scratch.draws[i].account)
	s.signers[shard] = append(s.signers[shard], uint8(i))
	return shard
}

func (s *Split) sortDesks() {
	slices.SortFunc(s.desks, func(a, b Desk) int { return cmp.Compare(b.Work, a.Work) })
}

// Desks returns those of the turn, the busiest first.
func (s *Split) Desks() []Desk { return s.desks }

func (s *Split) begin(x *exchange, h *Host) {
	x.begin(h, false)
	x.paid, x.height, h.scratch.Frame = s.placed.Paid, s.placed.Height, s.scratch.Frame
	h.scout.assets = uint16(x.params.assets)
}

// Draw signs in one shard's transactions, and makes their draws.
func (s *Split) Draw(h *Host, shard int) {
	var x exchange
	txs, draws := s.scoutSigners(&x, h, shard), &s.scratch.draws
	for _, i := range txs {
		x.signInAside(&draws[i], &s.scratch.Entries[i])
		x.take(&draws[i])
	}
	for _, i := range txs {
		x.putBack(&draws[i])
	}
}

// scoutSigners begins a shard's draws, and returns its transactions.
func (s *Split) scoutSigners(x *exchange, h *Host, shard int) []uint8 {
	s.begin(x, h)
	txs := s.signers[shard]
	s.willRead(txs)
	for _, i := range txs {
		h.fetch(keyRegion | s.scratch.Entries[i].Key)
		h.scoutDraw(&s.scratch.draws[i])
	}
	h.finishScouting()
	return txs
}

func (x *exchange) signInAside(d *draw, tx *frame.Entry) {
	d.status = x.signIn(tx, false)
	d.rights, d.revoked, d.limited = x.rights, x.revoked, x.limited
}

// willRead fetches what other cores have written of some transactions.
func (s *Split) willRead(txs []uint8) {
	for _, i := range txs {
		hint.WillRead(s.scratch.draws[i:][:1])
		hint.WillRead(s.scratch.Entries[i:][:1])
	}
}

// Serve runs and records the transactions of one of [Split.Desks]. What they do to accounts it posts as letters. It returns their places.
func (s *Split) Serve(h *Host, desk int) []uint8 {
	var x exchange
	s.begin(&x, h)
	at, entries, spare := &s.desks[desk], s.scratch.Entries, s.scratch.Turn.Spare
	s.willRead(at.Txs)
	s.scratch.WillRead(at.Txs)
	h.post.open(&s.scratch.draws)
	h.scout.height = x.height
	h.scoutOnly(&h.scratch, at.Txs, spare)
	for _, i := range at.Txs {
		x.spendFrom(s.scratch.draws[:], int(i))
		d := x.draw
		x.signer, x.account, x.rights, x.revoked, x.limited = entries[i].Key, d.account, d.rights, d.revoked, d.limited
		h.post.tx, h.post.posted = i, 0
		spare = x.runKept(&h.scratch, entries, int(i), nil, d.status, spare)
	}
	h.post.draws = nil
	return at.Txs
}

// Close delivers one shard's letters.
func (s *Split) Close(h *Host, shard int) {
	var x exchange
	s.begin(&x, h)
	holdings := &s.team.holdings[shard]
	holdings.begin(&x, shard)
	for some := range slices.Chunk(h.post.collect(shard), lettersAhead) {
		h.scoutLetters(some)
		for i := range some {
			if l := &some[i]; !x.deliver(l, holdings) {
				h.post.waiting = append(h.post.waiting, *l)
			}
		}
	}
	if len(holdings.moves) > 0 {
		s.moved.Store(true)
	}
	if len(h.post.waiting) > 0 {
		s.waits.Store(true)
	}
}

// Finish makes the new balances of founding assets, whose cells are handed out in order, and runs and records the rest of the frame.
func (s *Split) Finish(h *Host) {
	var x exchange
	s.deliverWaiting(&x, h)
	h.scoutOnly(&h.scratch, Places(s.scratch.Turn.Txs, len(s.scratch.Entries)), s.scratch.Turn.Spare)
	x.runTail(&h.scratch, s.scratch.Entries, nil, false, s.scratch.Turn.Spare)
	x.end()
	h.recordFrame(Applied)
}

// deliverWaiting ends the turn, and begins the rest of the frame.
func (s *Split) deliverWaiting(x *exchange, h *Host) {
	s.begin(x, h)
	if s.waits.Swap(false) {
		for some := range slices.Chunk(h.post.collectWaiting(), lettersAhead) {
			h.scoutLetters(some)
			for i := range some {
				l := &some[i]
				h.post.answer(l, x.adjust(l.account, l.subject, l.available, l.held))
			}
		}
	}
	s.team.turns++
	h.scout.height = x.height
}

var places = func() (all [frame.MaxSignatures]uint8) {
	for i := range all {
		all[i] = uint8(i)
	}
	return all
}()

// Places lists those of a frame's transactions from first to before end. The caller must not change it.
func Places(first, end int) []uint8 { return places[first:end] }
