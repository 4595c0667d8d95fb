//go:build !guest

package exchange

import (
	"slices"

	"github.com/tidewell/quayside/internal/core/frame"
)

// cacheLine keeps apart what different cores write. Processors fetch lines in pairs.
type cacheLine [128]byte

const (
	// lineSeats are as many signers as fill a cache line. Each shard's seats start at a multiple of it.
	lineSeats = 8
	maxSeats  = frame.MaxSignatures + MaxWidth*lineSeats
)

// plan is one frame on its way through a [Pipeline]. Each step has its own part to write.
type plan struct {
	signers [maxSeats]signer // from SignIn, by seat; it comes first, where it is aligned

	// From Plan.
	scratch *Scratch
	placed  frame.Placed
	txs     []frame.Tx // if they are being tried, and placed has only the height
	wave    int
	verdict Verdict
	work    uint32 // that the transactions may use, or if they are being tried, that each lane may
	weight  int    // about the least that they will
	alone   bool   // it cannot go through the pipeline
	office  bool   // it uses cells that all accounts share
	seats   []uint16
	spans   [MaxWidth]struct{ first, end uint16 } // of each shard's seats
	signIns [maxSeats]signIn
	jobs    [MaxWidth][]job
	marks   []Outcome // by operation
	guessed bool      // an attempt has been made, so the marks are better than a guess

	matched [MaxWidth]struct {
		_ cacheLine
		matched
	}

	// From Settle.
	_        cacheLine
	moves    [MaxWidth][]move
	record   Recorder
	counters counters // after it, if it is for the office
	used     int
	unfit    bool // the lanes' results were not what it needed
	wallets  ref  // the last that it made, if any
	place    recordPlace

	applied [MaxWidth]struct {
		_      cacheLine
		afters []uint64 // for each move, the balance's total after it
	}
}

// Plan prepares frame i of the stage, which has been decoded and is in the wave with that number.
// The caller has begun its block, with [Host.NewBlock]. Each worker may plan a frame at once.
func (p *Pipeline) Plan(worker, i, wave int, s *Scratch, placed *frame.Placed, authentic bool) {
	f := p.plans[i]
	f.begin(s, *placed, nil, wave)
	if f.alone = placed.Kind != frame.Sequenced && placed.Kind != frame.Forced; f.alone {
		return
	}
	x := p.clerks[worker].reader()
	if _, f.work, f.verdict = x.checkFrame(s, placed.Kind, placed.Bytes, authentic); f.verdict == Applied {
		p.deal(f, x)
	}
}

// PlanTxs is [Pipeline.Plan] for what [Host.TryDecoded] takes.
func (p *Pipeline) PlanTxs(worker, i int, s *Scratch, txs []frame.Tx, height, paid uint64) {
	f := p.plans[i]
	f.begin(s, frame.Placed{Height: height, Paid: paid}, txs, 0)
	f.work = s.work
	p.deal(f, p.clerks[worker].reader())
	// They have declared no work, so a wrong mark could cost a lane each one's whole allowance. If they
	// need more than a frame's, beyond resting at new prices, they are unfit and run alone.
	f.work = min(f.work, frame.MaxFrameWork+uint32(f.weight)*FillWork/OrderWork)
}

// RunsAlone reports whether a planned frame must be run by the host. Weight is about the least work that it will do otherwise.
func (p *Pipeline) RunsAlone(i int) (alone bool, weight int) {
	return p.plans[i].alone, p.plans[i].weight
}

// NeedsOffice reports whether a planned frame uses what all accounts share: the outbox, the references or the count of keys.
func (p *Pipeline) NeedsOffice(i int) bool { return p.plans[i].office }

func (f *plan) begin(s *Scratch, placed frame.Placed, txs []frame.Tx, wave int) {
	f.scratch, f.placed, f.txs, f.wave = s, placed, txs, wave
	f.verdict, f.weight, f.alone, f.office, f.guessed = Applied, 0, false, false, false
	f.seats = f.seats[:0]
	clear(f.spans[:])
	for i := range f.jobs {
		f.jobs[i] = emptied(f.jobs[i])
	}
}

// emptied keeps a list's memory, unless that is far more than it has just used. Heavy frames could otherwise enlarge every list in turn.
func emptied[T any](items []T) []T {
	if cap(items) > 1024 && len(items) < cap(items)/8 {
		return nil
	}
	return items[:0]
}

func (p *Pipeline) deal(f *plan, x *exchange) {
	s := f.scratch
	f.marks = slices.Grow(f.marks[:0], len(s.ops))[:len(s.ops)]
	clear(f.marks)
	var counts [MaxWidth]uint16
	for i := range s.entries {
		counts[p.shardOf(uint32(s.entries[i].Key))]++
	}
	next := uint16(0)
	for shard := range p.width {
		f.spans[shard].first, f.spans[shard].end = next, next
		next += (counts[shard] + lineSeats - 1) &^ (lineSeats - 1)
	}

	work, jobs := 0, 0
	for i := range s.entries {
		tx := &s.entries[i]
		if f.txs != nil && !x.canTry(&f.txs[i]) {
			continue
		}
		span := &f.spans[p.shardOf(uint32(tx.Key))]
		seat := span.end
		span.end++
		f.seats = append(f.seats, seat)
		in := &f.signIns[seat]
		in.sequence, in.key, in.firstOp, in.ops = tx.Sequence, uint32(tx.Key), uint16(s.firstOps[i]), 0
		if tx.LastBlock != 0 && f.placed.Height > tx.LastBlock {
			continue
		}
		in.ops = uint16(tx.Ops)
		for n := s.firstOps[i]; n < s.firstOps[i]+uint32(tx.Ops); n++ {
			opWork, opJobs := p.dealOp(f, n, seat)
			// The lanes cannot know which operations the work pays for.
			if work, jobs = work+opWork, jobs+opJobs; max(work, jobs) > int(f.work) {
				f.alone = true
				return
			}
		}
	}
	f.weight = work + len(f.seats)
}

// dealOp returns the least work that an operation uses, and how many jobs it has given to lanes.
func (p *Pipeline) dealOp(f *plan, n uint32, seat uint16) (work, jobs int) {
	op, markets := &f.scratch.ops[n], uint8(p.x.params.markets)
	switch op.kind {
	case frame.Transfer:
		return TransferWork, 0
	case frame.PlaceOrder:
		return OrderWork, p.addJob(f, n, seat, op.where)
	case frame.Cancel:
		return CancelWork, p.addJob(f, n, seat, op.where)
	case frame.CancelAll:
		if op.where != frame.AllMarkets {
			return BaseWork, p.addJob(f, n, seat, op.where)
		}
		for market := range markets {
			p.addJob(f, n, seat, market)
		}
		return BaseWork, int(markets)
	case frame.RevokeKey:
		f.alone = true // the transactions after it are signed in before it runs
		return BaseWork, 0
	}
	long := &f.scratch.long[op.id]
	f.office = true
	f.alone = f.alone || long.Kind == frame.AddKey // it edits an account's cell, which belongs to a shard
	return int(WorkOf(long)), 0
}

func (p *Pipeline) addJob(f *plan, n uint32, seat uint16, market uint8) (added int) {
	if uint64(market) >= p.x.params.markets {
		return 0
	}
	j := extend(&f.jobs[p.owner[market]])
	j.op, j.number, j.seat = f.scratch.ops[n], n, seat
	j.op.where = market
	return 1
}
