//go:build !guest

package exchange

import (
	"slices"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/hint"
)

const (
	// batchJobs are fetched for together, so that their cache misses overlap.
	batchJobs   = 32
	editsPerJob = 3 // about
)

// job is one market's part of an operation.
type job struct {
	op     packedOp
	number uint32 // of the operation, in its frame
	seat   uint16
}

// result is what a job did, and all that it assumed.
type result struct {
	need            need
	number          uint32 // the job's
	changes, work   uint16 // the work is beyond the operation's own
	market          uint8
	outcome, answer Outcome // the answer is what it was told, if it asked
	asked           bool
	exhausted       bool // it ran out of work
}

// matched is a lane's part of a frame.
type matched struct {
	results []result
	changes []change
	work    uint32 // that the frame may yet have left
}

// task is a job whose transaction was signed in.
type task struct {
	*job
	frame   int
	account uint32
}

// lane runs some markets ahead of the accounts. It goes by the marks, and lets each job have all the work that it could.
type lane struct {
	x         exchange
	host      Host
	number    int
	batch     []task
	spent     int
	noCancels frame.Entry     // stands for every transaction, so that no work is set aside
	load      [MaxMarkets]int // jobs

	// Of the job in progress.
	out    *matched
	result *result
	mark   Outcome
	_      cacheLine
}

// Match runs one lane through the attempt, and calls reached as it comes to the end of more frames. The lanes may run at once.
func (p *Pipeline) Match(number int, reached func(end int)) {
	const framesAhead = 2
	l, shown := p.lanes[number], p.first
	l.x.params, l.spent = p.x.params, 0
	for i := p.first; i < p.end; i++ {
		if i+framesAhead < p.end {
			l.fetch(p, p.plans[i+framesAhead])
		}
		f := p.plans[i]
		jobs, out := f.jobs[number], &f.matched[number].matched
		out.results, out.changes, out.work = slices.Grow(emptied(out.results), len(jobs)), emptied(out.changes), f.work
		for n := range jobs {
			if from := f.signers[jobs[n].seat]; from.acts() {
				l.batch = append(l.batch, task{&jobs[n], i, from.account})
			}
			if len(l.batch) == batchJobs {
				if l.runBatch(p); shown < i {
					shown = i
					reached(i)
				}
			}
		}
	}
	l.runBatch(p)
	reached(p.end)
	l.host.writer.Fold()
}

func (l *lane) fetch(p *Pipeline, f *plan) {
	jobs, out := f.jobs[l.number], &f.matched[l.number]
	hint.WillRead(f.signers[:f.spans[p.width-1].end])
	hint.WillRead(f.marks[:min(len(f.marks), frame.MaxSignatures)])
	hint.WillRead(jobs[:min(len(jobs), frame.MaxSignatures)])
	hint.WillWrite(out.results[:min(len(jobs), cap(out.results), frame.MaxSignatures)])
	hint.WillWrite(out.changes[:min(len(jobs), cap(out.changes), frame.MaxSignatures)])
}

func (l *lane) runBatch(p *Pipeline) {
	var op frame.Op
	l.host.scout.branches = 2 * batchJobs
	for _, t := range l.batch {
		t.op.unpack(&op)
		l.host.scoutBook(t.op.where, t.account, &op)
	}
	l.host.writer.Expect(editsPerJob * len(l.batch))
	l.host.finishScouting()
	for _, t := range l.batch {
		f := p.plans[t.frame]
		l.host.writer.Enter(f.wave)
		t.op.unpack(&op)
		l.run(f, t, &op)
	}
	l.batch = l.batch[:0]
}

func (l *lane) run(f *plan, t task, op *frame.Op) {
	x, out := &l.x, &f.matched[l.number].matched
	r, changes := extend(&out.results), len(out.changes)
	l.out, l.result, l.mark = out, r, f.marks[t.number]
	x.account = t.account
	x.work.start(x.params.edition, &l.noCancels, whole(min(out.work, frame.TxWork)))
	r.number, r.market, r.asked = t.number, t.op.where, false
	r.outcome = x.tradeOn(&l.host, t.op.where, op)
	r.changes, r.work, r.exhausted = uint16(len(out.changes)-changes), uint16(x.work.used), x.work.exhausted
	out.work -= x.work.used
	l.spent += OrderWork + int(x.work.used)
	l.load[t.op.where]++
}

func (h *Host) runsAhead() bool { return h.lane != nil }

// guessAdmit stands in for the account's answer.
func (h *Host) guessAdmit(n *need) Outcome {
	r := h.lane.result
	// A copy of the whole would wait for the stores that have just made it.
	r.need.amount, r.need.fee, r.need.asset, r.need.rests, r.need.full = n.amount, n.fee, n.asset, n.rests, n.full
	r.asked, r.answer = true, h.lane.mark
	if n.full && r.answer == OK {
		r.answer = StateFull
	}
	return r.answer
}

// settleLater keeps a market's changes for a clerk.
func (h *Host) settleLater(m *market) {
	for i := range m.count {
		*extend(&h.lane.out.changes) = m.changes[i]
	}
	m.count = 0
}
