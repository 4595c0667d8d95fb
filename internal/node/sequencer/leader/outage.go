package leader

import (
	"slices"
	"time"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/ledger"
)

// While no sequencer takes transactions, nobody can cancel in the usual way, and the books go stale. Every sequencer
// may be down, or the ledger halted. The ledger can tell neither from an idle chain, so the leader keeps the time:
// it writes in the log when it was last open, and after a gap it holds trading for a while, so that cancels go first.
//
// It writes no time during a hold. So a leader that takes over then sees the same gap, and holds afresh.

// openEvery is how often the time is written.
const openEvery = time.Second

type outage struct {
	patience time.Duration // a longer gap is an outage
	grace    time.Duration // the length of a hold

	lastOpen, noted time.Time
	until           time.Time // when the hold ends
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
func (b *builder) markable(items []ledger.InboxItem, now time.Time) uint64 {
	if len(items) == 0 {
		return 0
	}
	if now.Before(b.outage.until) || b.outage.stranded(now) && b.needsHold() {
		return calmInbox(items)
	}
	return items[len(items)-1].Number
}

// needsHold is false for empty books, and while the ledger's own frame lets cancels go first for as long.
func (b *builder) needsHold() bool {
	v := b.pen.View()
	_, books, _ := v.Room()
	return b.pen.TakesOwn() && books.Used > 0 && v.TradesFrom() <= b.height+1+uint64(b.outage.grace/b.blockTime)
}

// reopen comes before each batch that the leader is open for.
func (b *builder) reopen(now time.Time) {
	o := &b.outage
	if o.stranded(now) && b.needsHold() {
		o.until = now.Add(o.grace)
		b.log.Warn("no transaction could be sent for a while, so cancels go first", "since", o.lastOpen, "hold", o.grace)
	}
	o.lastOpen = now
	holding := now.Before(o.until)
	switch held := b.pen.View().TradingHeld(); {
	case holding && !held:
		b.own(frame.Op{Kind: frame.HoldTrading})
	case held && !holding:
		b.own(frame.Op{Kind: frame.ResumeTrading})
	}
	if !holding && now.Sub(o.noted) >= openEvery {
		b.entry.Open(now)
		o.noted = now
	}
}
