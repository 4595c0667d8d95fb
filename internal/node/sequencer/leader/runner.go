package leader

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/tidewell/quayside/internal/core/exchange/decoded"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
	"github.com/tidewell/quayside/internal/node/sequencer/posted"
	"github.com/tidewell/quayside/internal/node/sequencer/preview"
	"github.com/tidewell/quayside/internal/sys/stage"
)

// runner is the one goroutine that runs the rules, and so what limits a leader. It does only what needs the state:
// it runs drafts that others have decoded, the inbox's items and the operator's own transactions.
type runner struct {
	timer    *stage.Timer
	view     *posted.View
	replica  *backlog.Replica
	pen      *preview.Pen
	log      *slog.Logger
	head     *posted.Head
	seen     *posted.Head // the last that it has acted on
	inbox    uint64       // the last marker
	stamper  stamper
	outage   outage
	sweeper  sweeper
	returner returner
	writes   []func(*builder) // of the batch in progress
}

func newRunner(o *Options, pen *preview.Pen) *runner {
	log, head, blockTime, limits := o.Replica.Log(), o.View.Head(), o.Genesis.BlockTime(), o.Genesis.Limits
	open := fromLog(log.Open, head.Late)
	return &runner{
		view: o.View, pen: pen, log: o.Log, head: head, inbox: log.Inbox, replica: o.Replica, stamper: newStamper(log),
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
	now := time.Now()
	r.head = r.view.Head() // which may be later than the session's
	r.stamper.begin(r.head, r.view.Ledger.Tip().Height, r.replica.Log())
	if r.head != r.seen {
		r.seen = r.head
		r.sweeper.newBlock(r.head.Room.Block.Work)
		r.returner.newBlock(r.head.Room.Block.Work)
		r.mark(now)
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
	if tends {
		r.returnEarmarks() // behind any release of this batch
	}
	next.writes, r.writes = r.writes, nil
}

// mark asks for the inbox's items. The preview runs all that is asked for, and later frames are built on that.
func (r *runner) mark(now time.Time) {
	item := r.markable(r.head.Placeable(), now)
	if r.head.Pausing || item <= r.inbox {
		return
	}
	stamp := r.stamper.next(r.inbox)
	marker := r.pen.Marker(item, stamp)
	r.stamper.ran(stamp, backlog.Size{}, 0) // each block keeps room for them
	r.inbox = item
	r.then(func(b *builder) { b.writeMarker(item, stamp, marker) })
}

// tryFrames stamps each frame by itself, since one batch can turn out to be several blocks' work.
func (r *runner) tryFrames(t *preview.Trial, takesTickets bool) {
	r.pen.Ready(t)
	for range t.Decoded {
		stamp, tickets := r.stamper.next(r.inbox), 0
		size := r.pen.Try(t, stamp)
		if takesTickets {
			tickets = size.Signatures
		}
		r.stamper.ran(stamp, size, tickets)
	}
}

// then leaves the rest of a step to the builder.
func (r *runner) then(write func(*builder)) { r.writes = append(r.writes, write) }

func (r *runner) try(d *drafts) {
	d.keepsWork, d.prices = r.pen.ReadsExtras(), r.pen.View().Prices()
	r.tryFrames(&d.Trial, true)
	d.unsure = r.stamper.unsure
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
		r.tryFrames(trial, false)
		r.then(func(b *builder) { b.writeOwn(data, trial) })
	}
}
