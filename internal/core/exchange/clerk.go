//go:build !guest

package exchange

import (
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/hint"
)

// Office is the worker for which [Pipeline.Settle] must be called with the frames that need it, in their order.
const Office = -1

// clerk runs a frame's transactions by the rules, on a host that has no keys, books or accounts. It takes
// what the shards of keys and the lanes have found, and lists the moves that the shards of accounts are to make.
// Only the office's clerk has any state, which is the cells that all accounts share.
type clerk struct {
	x        exchange
	host     Host
	pipeline *Pipeline
	planner  exchange // reads the state, before an attempt

	plan     *plan
	signed   int // transactions
	taken    [MaxWidth]struct{ results, changes int }
	numbered uint32 // moves
	_        cacheLine
}

func newClerk(p *Pipeline) *clerk {
	c := &clerk{pipeline: p}
	c.x.host, c.host.clerk = &c.host, c
	c.planner.host = NewHostOn(p.host.State, p.host.State.UnrecordedLane())
	return c
}

func (c *clerk) reader() *exchange {
	c.planner.begin(c.planner.host, false)
	return &c.planner
}

// Settle runs a frame that every lane has come to the end of. Each worker, and the [Office], may run one at once.
func (p *Pipeline) Settle(worker, i int) {
	f, c := p.plans[i], p.office
	if worker == Office {
		c.host.writer.Enter(f.wave)
	} else {
		c = p.clerks[worker]
		c.x.counters = p.x.counters
	}
	c.begin(f)
	x, s := &c.x, f.scratch
	x.params, x.paid, x.height = p.x.params, f.placed.Paid, f.placed.Height
	for n := range f.txs {
		x.try(s, n, &f.txs[n])
	}
	if f.txs == nil {
		if f.verdict == Applied {
			x.runFrame(s, s.entries, f.placed.Kind == frame.Forced, f.placed.Bytes, f.work)
		}
		c.host.recordFrame(f.verdict)
	}
	c.end()
}

func (c *clerk) begin(f *plan) {
	p, s := c.pipeline, f.scratch
	hint.WillRead(s.entries)
	hint.WillRead(s.ops[:min(len(s.ops), 2*frame.MaxSignatures)])
	hint.WillRead(f.signers[:f.spans[p.width-1].end])
	for lane := range p.openLanes {
		from := &f.matched[lane]
		hint.WillRead(from.results[:min(len(from.results), frame.MaxSignatures)])
		hint.WillRead(from.changes[:min(len(from.changes), frame.MaxSignatures)])
	}
	for shard := range p.width {
		hint.WillWrite(f.moves[shard][:min(len(f.moves[shard]), frame.MaxSignatures)])
		f.moves[shard] = emptied(f.moves[shard])
	}
	c.plan, c.signed, c.numbered = f, 0, 0
	clear(c.taken[:])
	f.guessed, f.unfit, f.wallets = true, false, 0
	f.record.Reset()
	f.record.NoEvents, c.host.Recorder = p.host.Recorder == nil || p.host.Recorder.NoEvents, &f.record
}

func (c *clerk) end() {
	f := c.plan
	for lane := range c.pipeline.openLanes {
		f.unfit = f.unfit || c.taken[lane].results != len(f.matched[lane].results)
	}
	f.counters, f.used = c.x.counters, len(f.record.Txs)
	for i := range f.record.Txs {
		f.used += int(f.record.Txs[i].Work)
	}
}

// op returns the number of the operation in progress.
func (c *clerk) op() uint32 { return c.plan.scratch.next - 1 }

func (h *Host) defers() bool { return h.clerk != nil }

// cannotDefer stands in for a balance that the rules want to know exactly.
func (h *Host) cannotDefer() uint64 {
	h.clerk.plan.unfit = true
	return 0
}

// signedIn is [exchange.signIn], which a shard of keys has done.
func (x *exchange) signedIn(tx *frame.Entry, forced bool) Status {
	c := x.host.clerk
	found := &c.plan.signers[c.plan.seats[c.signed]]
	c.signed++
	x.signer, x.account, x.mayPassOutbox = tx.Key, found.account, forced
	x.revoked, x.tradeOnly = found.revoked, found.tradeOnly
	return found.status
}

// everyMarket stands in for a word of presence. A cancel-all does nothing in a market where it has no order.
func (h *Host) everyMarket(market uint8) uint32 {
	left := h.clerk.x.params.markets - uint64(market/marketsPerWord*marketsPerWord)
	return uint32(uint64(1)<<min(left, marketsPerWord) - 1)
}

func (x *exchange) tradeIn(number uint8, op *frame.Op) Outcome {
	if c := x.host.clerk; c != nil {
		return c.take(number, op)
	}
	return x.tradeOn(x.host, number, op)
}

// take is [exchange.tradeOn], which a lane has done. If the work did not suffice for that, the frame is unfit.
func (c *clerk) take(number uint8, op *frame.Op) Outcome {
	x, lane := &c.x, c.pipeline.owner[number]
	from, taken := &c.plan.matched[lane], &c.taken[lane]
	if taken.results == len(from.results) || from.results[taken.results].number != c.op() || from.results[taken.results].market != number {
		c.plan.unfit = true
		return OutOfWork
	}
	r := &from.results[taken.results]
	changes := from.changes[taken.changes:][:r.changes]
	taken.results, taken.changes = taken.results+1, taken.changes+len(changes)
	if r.asked {
		c.ask(x.account, &r.need, r.answer)
	}
	if r.exhausted || r.work != 0 && !x.work.repeat(op.Kind, uint32(r.work)) {
		c.plan.unfit = true
	}

	m := &c.host.market
	m.marketCell, m.number, m.taker, m.takerID, m.fee = c.pipeline.terms[number], number, x.account, op.OrderID, r.need.fee
	for ; len(changes) > 0; x.settle(m) {
		for m.count = 0; len(changes) > 0 && m.count < maxChanges; m.count++ {
			m.changes[m.count], changes = changes[0], changes[1:]
		}
	}
	return r.outcome
}

// repeat pays, step by step, the work that an order or a cancel-all used on another meter, and reports whether it could.
func (m *meter) repeat(kind frame.OpKind, work uint32) bool {
	for end := m.used + work; m.used < end; {
		if kind == frame.PlaceOrder && !m.fill() || kind != frame.PlaceOrder && !m.removal() {
			return false
		}
	}
	return true
}
