package leader

import (
	"slices"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/execute"
	"github.com/tidewell/quayside/internal/core/frame"
)

// tryTurns runs drafts, and finds for each the order that gives it the longest turn. Only then can its signatures be aggregated.
func (r *runner) tryTurns(d *drafts, hurry bool) {
	plan := execute.Plan{Tried: func(n int, order []int, turn int) {
		if d.frames[n].turn = turn; !slices.IsSorted(order) {
			d.frames[n].order = slices.Clone(order)
		}
	}}
	for _, f := range d.frames {
		plan.Frames = append(plan.Frames, d.Txs[f.first:f.end])
	}
	r.pen.TryTurns(&d.Trial, plan, hurry)
	d.aggregating.Go(func() {
		d.each("aggregate", func(f *draft, _ int) {
			if f.order != nil {
				putOff(d.txs[f.first:f.end], f.order, f.turn)
				putOff(d.Txs[f.first:f.end], f.order, f.turn)
			}
			d.aggregate(f)
		})
	})
}

// putOff puts items in an order that rises through the turn.
func putOff[T any](items []T, order []int, turn int) {
	tail := make([]T, len(order)-turn)
	for n, i := range order[turn:] {
		tail[n] = items[i]
	}
	for n, i := range order[:turn] {
		items[n] = items[i]
	}
	copy(items[turn:], tail)
}

// turnOf returns a frame's turn and what it must then declare. It has none if that would be no less than its serial work.
// Each market has the spare work of a whole serial frame, or as much as the frame's limit allows.
func (b *builder) turnOf(t *tried, serial uint32, room float64) (frame.Turn, uint32) {
	if t.turn < 2 || t.drafts.spread.Width == 1 {
		return frame.Turn{}, serial
	}
	b.entries = b.entries[:0]
	for i := range t.parsed {
		b.entries = append(b.entries, t.parsed[i].Entry)
		b.entries[i].Extra = b.extras[i]
	}
	for turn := (frame.Turn{Txs: t.turn, Spare: granted(maxMargin, room)}); turn.Spare >= minMargin; turn.Spare /= 2 {
		if span, work := exchange.SpanOf(t.drafts.spread, b.entries, turn); work <= frame.SafeFrameWork && span+t.young < serial {
			return turn, span + t.young
		}
	}
	return frame.Turn{}, serial
}
