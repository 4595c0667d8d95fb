package leader

import (
	"slices"
	"sync"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/execute"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/node/sequencer/preview"
)

// tryTurns runs drafts, and puts each in the order that gives it the longest turn. Only then can its signatures be
// aggregated. Running is what limits a leader, so another core does all else for a draft while the next is run.
func (b *builder) tryTurns(d *drafts, hurry bool) {
	type ran struct {
		draft
		order   []int // nil if it has not changed
		results preview.Results
		arrange func() // puts it in that order and aggregates it, once
	}
	done := make(chan []ran, len(d.frames))
	d.completing.Go(func() {
		for some := range done {
			for _, f := range some {
				if f.order != nil {
					b.moves = append(b.moves, newMove(b.tickets+1, f.order))
				}
				f.arrange()
				b.work = b.pen.Take(b.work, f.results, d.parsed[f.first:f.end])
				b.weigh(d.parsed[f.first:f.end], b.work[f.first:])
				b.writeDraft(d, f.draft, false)
			}
		}
	})
	var some []ran
	var arrangers []func()
	plan := execute.Plan{Tried: func(n int, order []int, turn int) {
		f := ran{draft: d.frames[n], results: b.pen.Results(d.frames[n].first)}
		f.turn = turn
		if !slices.IsSorted(order) {
			f.order = slices.Clone(order)
		}
		f.arrange = sync.OnceFunc(func() {
			if f.order != nil {
				putOff(d.txs[f.first:f.end], f.order, f.turn)
				putOff(d.parsed[f.first:f.end], f.order, f.turn)
			}
			d.aggregate(f.draft)
		})
		some, arrangers = append(some, f), append(arrangers, f.arrange)
		// Waking that core takes a few percent of a draft's time, but it should have little left when the last is run.
		if len(some) >= min(draftsPerCore, len(d.frames)-1-n) {
			done <- some
			some = nil
		}
	}}
	for _, f := range d.frames {
		plan.Frames = append(plan.Frames, d.parsed[f.first:f.end])
	}
	b.pen.TryTurns(d.parsed, plan, hurry)
	close(done)
	for _, arrange := range slices.Backward(arrangers) { // that core may have fallen behind, and this one is free now
		arrange()
	}
	defer b.timer.Wait("framing").Busy()
	d.completing.Wait()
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
	if t.turn < 2 || b.spread.Width == 1 {
		return frame.Turn{}, serial
	}
	b.entries = b.entries[:0]
	for i := range t.parsed {
		b.entries = append(b.entries, t.parsed[i].Entry)
		b.entries[i].Extra = b.extras[i]
	}
	for turn := (frame.Turn{Txs: t.turn, Spare: granted(maxMargin, room)}); turn.Spare >= minMargin; turn.Spare /= 2 {
		if span, work := exchange.SpanOf(b.spread, b.entries, turn); work <= frame.MaxFrameWork && span+t.young < serial {
			return turn, span + t.young
		}
	}
	return frame.Turn{}, serial
}
