package leader

import (
	"slices"
	"time"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/sys/clock"
)

// While no sequencer takes transactions, nobody can cancel in the usual way, and the books go stale. Every sequencer
// may be down or out of reach, or the ledger halted. The ledger can tell none of those from an idle chain, so the leader
// keeps the time: it writes in the log when it was last open, and after any gap it holds trading. A hold has two parts:
//
//  1. The grace, in which owners can cancel. It lasts for some time and as many new blocks, and forced orders wait.
//  2. All that is in the inbox by then is placed, since it may hold cancels that were forced meanwhile.
//
// It writes no later time during a hold. So a leader that takes over then sees the same gap, and holds afresh.
//
// A leader that has lost its gateways or its peers' knocks, and gets no job, may be cut off or only idle. That silence is a gap too,
// but its hold begins when it ends, since nothing else would end the hold on an idle chain.

// openEvery is how often the time is written.
const openEvery = time.Second

type outage struct {
	patience  time.Duration // a longer gap is an outage
	lenience  time.Duration // see [Options]
	grace     time.Duration
	blockTime time.Duration
	clock     clock.Clock // of the grace

	lastOpen, noted time.Time
	logged          time.Time // the lastOpen that the next leader would read
	inGrace         bool
	began           time.Time // the grace
	through         uint64    // the block that it waits for
	awaited         uint64    // the inbox's last item when it ended
}

// moment is what a hold goes by.
type moment struct {
	now     time.Time
	seen    time.Time // when the last block came. A halt counts from the lenience after, though it closes the leader only later.
	reached bool      // see [batch]
	silent  time.Time // likewise
	quoted  bool      // some order rests
	height  uint64    // of the last block that the leader has
	tip     uint64    // and of the last that it has heard of
	added   uint64    // the last item in the inbox at that height
	ahead   uint64    // and the last that is ahead of the next frame
}

// holds is given each moment at which the leader takes transactions, and reports whether trading must be held.
func (o *outage) holds(m moment) bool {
	now := o.clock.Given(m.now)
	if o.stranded(m.now) && m.quoted && m.silent.IsZero() {
		o.inGrace, o.began = true, now
	}
	// Blocks that were missed come in a rush, and do not count.
	if o.inGrace && now.Sub(o.began) < o.blockTime/2 {
		o.through = max(m.height, m.tip) + uint64(o.grace/o.blockTime)
	}
	switch silent := !m.silent.IsZero(); {
	case silent && m.silent.Before(o.lastOpen): // a loss takes some seconds to notice
		o.lastOpen = m.silent
	case !silent && m.reached:
		o.lastOpen = slices.MinFunc([]time.Time{m.now, m.seen.Add(o.lenience)}, time.Time.Compare)
	}
	if o.inGrace && now.Sub(o.began) >= o.grace && m.height >= o.through {
		o.inGrace, o.awaited = false, m.added
	}
	return o.inGrace || m.ahead < o.awaited
}

// notes reports whether lastOpen must be written now. It must also when a loss has taken back a time that the log has.
func (o *outage) notes(now time.Time, open bool) bool {
	due := open && now.Sub(o.noted) >= openEvery || o.lastOpen.Before(o.logged)
	if due {
		o.noted, o.logged = now, o.lastOpen
	}
	return due
}

// forLog returns lastOpen, and [fromLog] reads it. Two leaders' clocks may differ by just as much as an outage between them lasted,
// so each checks its own against the date of its last block, which came so late. Both only make a gap longer.
func (o *outage) forLog(late time.Duration) time.Time {
	slowBlock := o.patience / 4 // is no sign of a wrong clock
	return o.lastOpen.Add(-max(0, late-slowBlock))
}

func fromLog(millis int64, late time.Duration) time.Time {
	return time.UnixMilli(millis).Add(min(0, late))
}

// stranded takes a clock that is far behind the last leader's for an outage too, since it could hide one.
func (o *outage) stranded(now time.Time) bool { return now.Sub(o.lastOpen).Abs() > o.patience }

// calmInbox returns the last of the items that can go ahead of cancels, or 0. A forced order cannot, unless the ledger's own frame is behind it.
func calmInbox(items []ledger.InboxItem) (last uint64) {
	calm := true
	for _, item := range items {
		var own frame.UpgradeItem
		if item.Kind == frame.Upgrade && own.Decode(item.Bytes) && (own.Bare || own.TradesFrom != 0) { // an idle chain's holds nothing up
			return items[len(items)-1].Number
		}
		if tx, err := frame.ParseTx(item.Bytes); item.Kind == frame.Forced && err == nil {
			calm = calm && !slices.ContainsFunc(tx.AppendOps(nil), func(op frame.Op) bool { return op.Places() })
		}
		if calm {
			last = item.Number
		}
	}
	return last
}

// markable returns the last item of the inbox that may be asked for now, or 0. The rules hold no forced order, so those wait here.
func (r *runner) markable(items []ledger.InboxItem, now time.Time) uint64 {
	if len(items) == 0 {
		return 0
	}
	if r.outage.inGrace || r.outage.stranded(now) && r.pen.TakesOwn() && r.quoted() {
		return calmInbox(items)
	}
	return items[len(items)-1].Number
}

func (r *runner) quoted() bool {
	_, books, _ := r.pen.View().Room()
	return books.Used > 0
}

// reopen comes before each batch that the leader is open for.
func (r *runner) reopen(now time.Time, reached bool, silent time.Time) {
	o, before := &r.outage, r.outage
	holding := o.holds(moment{now: now, seen: r.head.Seen, reached: reached, silent: silent, quoted: r.quoted(), height: r.head.Height, tip: r.stamper.tip,
		added: r.head.InboxPlaced + uint64(len(r.head.Inbox)), ahead: max(r.inbox, r.head.InboxPlaced)})
	if o.inGrace && !before.inGrace {
		r.log.Warn("no transaction could be sent for a while, so cancels go first", "since", before.lastOpen, "hold", o.grace)
	}
	switch held := r.pen.View().TradingHeld(); {
	case holding && !held:
		r.own(frame.Op{Kind: frame.HoldTrading})
	case held && !holding:
		r.own(frame.Op{Kind: frame.ResumeTrading})
	}
	if o.notes(now, !holding && reached && silent.IsZero()) {
		open := o.forLog(r.head.Late)
		r.then(func(b *builder) { b.entry.Open(open) })
	}
}
