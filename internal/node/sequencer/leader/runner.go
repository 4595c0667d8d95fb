package leader

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/tidewell/quayside/internal/core/exchange/decoded"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/node/sequencer/posted"
	"github.com/tidewell/quayside/internal/node/sequencer/preview"
	"github.com/tidewell/quayside/internal/sys/stage"
)

// runner is the one goroutine that runs the rules, and so what limits a leader. It does only what needs the state:
// it runs drafts that others have decoded, the inbox's items and the operator's own transactions.
type runner struct {
	timer   *stage.Timer
	view    *posted.View
	pen     *preview.Pen
	log     *slog.Logger
	head    *posted.Head
	inbox   uint64 // the last marker
	outage  outage
	sweeper sweeper
	writes  []func(*builder) // of the batch in progress
}

func newRunner(o *Options, pen *preview.Pen) *runner {
	log, head, blockTime, limits := o.Replica.Log(), o.View.Head(), o.Genesis.BlockTime(), o.Genesis.Limits
	open := fromLog(log.Open, head.Late)
	return &runner{
		view: o.View, pen: pen, log: o.Log, head: head, inbox: log.Inbox,
		// A forced order can be kept waiting for no longer than the inbox's blocks.
		outage: outage{patience: o.Patience, lenience: o.Lenience, grace: min(o.Patience, time.Duration(limits.InboxBlocks)*blockTime),
			blockTime: blockTime, clock: o.Clock, lastOpen: open, logged: open},
		sweeper: sweeper{blockTime: blockTime, batchBlocks: limits.BatchBlocks},
	}
}

// run passes each batch on to ran, which it closes once drafted is closed.
func (r *runner) run(drafted <-chan batch, ran chan<- batch) {
	defer close(ran)
	r.timer = stage.Start("rules").Wait(stage.Input)
	defer r.timer.Stop()
	for next := range drafted {
		r.runBatch(&next)
		r.timer.Wait("framing")
		ran <- next
		r.timer.Wait(stage.Input)
	}
}

func (r *runner) runBatch(next *batch) {
	r.timer.Wait("decoding")
	for _, part := range next.drafts {
		part.decoding.Wait()
	}
	r.timer.Wait("preview")
	r.pen.Begin()
	defer r.pen.End()
	r.timer.Busy()
	if next.head != nil {
		r.head = next.head
		r.sweeper.newBlock(next.head.Room.Block.Work)
	}
	now := time.Now()
	if item := r.markable(next.inbox, now); item > r.inbox {
		marker := r.pen.Marker(item)
		r.inbox = item
		r.then(func(b *builder) { b.writeMarker(item, marker) })
	}
	tends := next.open && r.pen.TakesOwn()
	if tends {
		r.reopen(now, next.reached, next.silent)
		r.collectFees()
		r.sweep()
	}
	for _, part := range next.drafts {
		r.try(part)
		if tends {
			r.sweep()
		}
	}
	next.writes, r.writes = r.writes, nil
}

// then leaves the rest of a step to the builder.
func (r *runner) then(write func(*builder)) { r.writes = append(r.writes, write) }

func (r *runner) try(d *drafts) {
	d.keepsWork, d.prices = r.pen.ReadsExtras(), r.pen.View().Prices()
	r.pen.Try(&d.Trial)
	r.sweeper.due = r.sweeper.due || d.trips || d.ending && d.LeftEnded()
	r.then(func(b *builder) { b.writeDrafts(d) })
}

// own runs operations of the operator's. They take no tickets.
func (r *runner) own(ops ...frame.Op) {
	for part := range slices.Chunk(ops, frame.MaxOps) {
		data := frame.OperatorTx(r.head.Height, part)
		tx, err := frame.ParseTx(data)
		if err != nil {
			panic(fmt.Sprintf("leader: its own transaction does not parse: %v", err))
		}
		trial := &preview.Trial{Txs: []frame.Tx{tx}, Decoded: make([]decoded.Frame, 1)}
		trial.Decoded[0].DecodeTxs(trial.Txs)
		r.pen.Try(trial)
		r.then(func(b *builder) { b.writeOwn(data, trial) })
	}
}
