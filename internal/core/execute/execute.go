// Package execute runs frames on several cores, with exactly the result of running them in order.
//
// It takes up to 64 frames at a time through the steps of an [exchange.Pipeline], which all
// call the same rules. The caller and its helpers take whichever step is ready:
//
//	plan frames │ sign in keys │ match markets ─▶ settle frames ─▶ apply to accounts │ record frames
//
// Say Ann pays Bob her last dollar and then bids a dollar. Both are marked as funded, so her
// market rests the bid. Her shard of accounts makes the payment, finds the bid unfunded, and
// corrects its mark. All is undone, and in the second attempt the bid fails as it would have alone.
//
// No helper is ever needed, since the caller does whatever none has started.
package execute

import (
	"slices"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/state"
)

// MaxCores is the most that an executor can use.
const MaxCores = exchange.MaxWidth

const (
	stageFrames = exchange.StageFrames
	// Helpers are woken for wakingWork, and once awake are used for fewWork. Decoding bytesPerWork takes about as long as a unit.
	wakingWork   = 6 << 10
	fewWork      = 2 << 10
	bytesPerWork = 16
	// Payments take twice the processor time in the pipeline, so it is worth using only on so many cores.
	paymentCores = 4

	// Failed attempts may add one part in wasteShare to the time of running alone, and maxCredit units of work that was saved before.
	wasteShare = 16
	maxCredit  = 1 << 17

	// An attempt takes frames until it has so much work. A failure halves that, so that less is lost by the next.
	minReach = 4 * fewWork
	maxReach = stageFrames * frame.MaxFrameWork
)

// Executor runs frames on one store. It is for one goroutine at a time, and the
// store is that goroutine's to read between calls.
type Executor struct {
	// Cores is how many goroutines a call may keep busy, with its caller's. Below 2 it uses only the caller's.
	Cores int
	// Insist, which is for tests, uses them however little work there is and however much has been wasted.
	// Small tests then reach the parallel code; no gain in speed was measured. It is off because an operator
	// could waste a verifier's time with wrong guesses. Never turn it on in a node. See journal/lanes.md.
	Insist bool

	host        *exchange.Host
	writer      *state.Writer
	pipeline    *exchange.Pipeline // nil unless the store is laned
	scratch     [stageFrames]exchange.Scratch
	crew        crew
	credit      int  // work that failed attempts may yet waste
	inDebt      bool // the credit ran out, and is not yet enough for a fresh start
	reach       int  // the work that the next attempt may take
	ops, trades int  // lately
	counts      Counts
}

// Counts says how an executor has run its frames.
type Counts struct {
	Spread, Alone uint64 // frames that ran on several cores, and on one
	Undone        uint64 // attempts
}

// stage is up to stageFrames frames of one block, or as many groups of transactions.
type stage struct {
	frames      int
	waveOf      [stageFrames]int
	waves       [][]*state.Wave
	decode, run func(frame int)
	plan        func(worker, frame int)
	height      uint64 // the lowest
	work, bytes int
	upgrades    bool
}

// New returns an executor that leaves a store's roots and clones cheap. It records no waves, and its helpers only decode.
func New(store *state.Store) *Executor { return newOn(store, store.Writer()) }

// NewLaned returns an executor that writes through [state.Store.Lane].
func NewLaned(store *state.Store) *Executor {
	x := newOn(store, store.Lane())
	x.pipeline = exchange.NewPipeline(x.host, store.Lane)
	return x
}

// NewUnrecorded is [NewLaned] for a caller that wants only the state. It is the fastest, and returns no pieces.
func NewUnrecorded(store *state.Store) *Executor {
	x := newOn(store, store.UnrecordedLane())
	x.pipeline = exchange.NewPipeline(x.host, store.UndoableLane)
	return x
}

func newOn(store *state.Store, writer *state.Writer) *Executor {
	return &Executor{host: exchange.NewHostOn(store, writer), writer: writer, credit: maxCredit, reach: maxReach}
}

// Counts returns those since the executor was made.
func (x *Executor) Counts() Counts { return x.counts }

// Run applies frames, given the verdicts on their signatures, and appends what happened
// to recorder, which may be nil. An executor from [NewLaned] returns the change, in pieces
// that the caller must append to a journal or discard. A cell may be in several.
func (x *Executor) Run(frames []frame.Placed, authentic []bool, recorder *exchange.Recorder) (pieces []*state.Wave) {
	return x.RunWaves(frames, authentic, []int{len(frames)}, recorder)[0]
}

// RunWaves is [Executor.Run] for several waves, which have so many frames each. It returns the pieces of each.
func (x *Executor) RunWaves(frames []frame.Placed, authentic []bool, counts []int, recorder *exchange.Recorder) [][]*state.Wave {
	x.host.Recorder = recorder
	waves, waveOf := make([][]*state.Wave, len(counts)), make([]int, 0, len(frames))
	for wave, count := range counts {
		for range count {
			waveOf = append(waveOf, wave)
		}
	}
	for first, end := 0, 0; first < len(frames); first = end {
		for end++; end < min(first+stageFrames, len(frames)) && !frames[end].First; {
			end++
		}
		s := x.newStage(frames[first:end], authentic[first:], waveOf[first:end], waves)
		if frames[first].First {
			x.writer.Enter(0)
			x.host.NewBlock()
		}
		x.perform(s)
	}
	return waves
}

func (x *Executor) newStage(frames []frame.Placed, authentic []bool, waveOf []int, waves [][]*state.Wave) *stage {
	s := &stage{frames: len(frames), height: frames[0].Height, waves: waves[waveOf[0] : waveOf[len(frames)-1]+1]}
	s.decode = func(i int) { x.scratch[i].Decode(&frames[i], authentic[i]) }
	s.plan = func(worker, i int) { x.pipeline.Plan(worker, i, s.waveOf[i], &x.scratch[i], &frames[i], authentic[i]) }
	s.run = func(i int) {
		p := frames[i]
		p.First = false // the block has been begun
		x.host.ApplyDecoded(&x.scratch[i], &p, authentic[i])
	}
	for i := range frames {
		_, work := frame.Cost(frames[i].Kind, frames[i].Bytes)
		s.waveOf[i] = waveOf[i] - waveOf[0]
		s.work += int(min(work, frame.MaxFrameWork))
		s.bytes += len(frames[i].Bytes)
		s.height = min(s.height, frames[i].Height)
		s.upgrades = s.upgrades || frames[i].Kind == frame.Upgrade
	}
	return s
}

// Try runs sequenced transactions that are in no frame yet, and whose signatures hold, as
// the start of a block at that height and payout cursor. Each has a whole allowance of work, and is
// recorded as a frame of its own. Frames of them get the same outcomes if each declares at
// least the work that its transactions used. It returns what [Executor.Run] does.
func (x *Executor) Try(txs []frame.Tx, height, paid uint64, recorder *exchange.Recorder) (pieces []*state.Wave) {
	x.host.Recorder = recorder
	x.writer.Enter(0)
	x.host.NewBlock()
	waves, groups := make([][]*state.Wave, 1), slices.Collect(slices.Chunk(txs, frame.MaxSignatures))
	for first := 0; first == 0 || first < len(groups); first += stageFrames {
		some := groups[first:min(first+stageFrames, len(groups))]
		s := &stage{
			frames: len(some), waves: waves, height: height,
			decode: func(i int) { x.scratch[i].DecodeTxs(some[i]) },
			plan:   func(worker, i int) { x.pipeline.PlanTxs(worker, i, &x.scratch[i], some[i], height, paid) },
			run:    func(i int) { x.host.TryDecoded(&x.scratch[i], some[i], height, paid) },
		}
		for _, group := range some {
			for i := range group {
				s.work += group[i].Ops * exchange.OrderWork
			}
		}
		x.perform(s)
	}
	return waves[0]
}

// spreads reports whether the pipeline is worth trying on that many cores.
func (x *Executor) spreads(cores int) bool {
	mostlyPayments := x.trades < x.ops/4
	return x.pipeline != nil && cores > 1 && (x.Insist || !x.inDebt && (cores >= paymentCores || !mostlyPayments))
}

// Useful returns how many of some cores it would keep busy, by recent traffic. A caller that shares out cores need give it no more.
func (x *Executor) Useful(cores int) int {
	useful := 2 // one decodes
	if x.spreads(cores) {
		useful = max(useful, x.pipeline.UsefulWidth())
	}
	return min(cores, useful)
}

func (x *Executor) perform(s *stage) {
	defer x.crew.rest()
	cores, width, lanes := min(x.Cores, MaxCores), 0, 0
	if max(s.work, s.bytes/bytesPerWork) < wakingWork && !x.Insist {
		cores = 1
	}
	if !s.upgrades && x.spreads(cores) {
		width, lanes = x.pipeline.Open(cores, s.height)
	}
	if width > 0 {
		x.spread(s, width, lanes)
	} else {
		x.runInOrder(s, cores)
	}
	x.ops, x.trades = x.ops/2, x.trades/2
	for i := range s.frames {
		ops, trades := x.scratch[i].Ops()
		x.ops, x.trades = x.ops+ops, x.trades+trades
	}
	x.credit = min(x.credit+s.work/wasteShare, maxCredit)
	x.inDebt = x.credit <= 0 || x.inDebt && x.credit < maxCredit/4
	state.CutTogether(s.waves, x.writer)
}

// runInOrder runs a stage on the caller's goroutine. Helpers only decode.
func (x *Executor) runInOrder(s *stage, cores int) {
	const decoders = 2 // are faster than the rules
	d := &decoding{frames: s.frames, decode: s.decode}
	x.crew.post(&shift{step: d.step, workers: min(cores, 1+decoders, s.frames), turns: decodingTurns})
	for i := range s.frames {
		d.await(i)
		x.runAlone(s, i)
	}
}

func (x *Executor) runAlone(s *stage, i int) {
	x.writer.Enter(s.waveOf[i])
	s.run(i)
	x.counts.Alone++
}

// spread takes a stage through the pipeline, but for the frames that must run alone and any short runs between them.
func (x *Executor) spread(s *stage, width, lanes int) {
	x.crew.each(width, 0, s.frames, func(worker, i int) {
		s.decode(i)
		s.plan(worker, i)
	})
	for first, retrying := 0, false; first < s.frames; {
		end, weight := x.nextRun(s, first)
		switch {
		case end == first || (weight < fewWork || x.credit <= 0) && !x.Insist:
			x.crew.rest()
			for end = max(end, first+1); first < end; first++ {
				x.runAlone(s, first)
			}
		case x.attempt(s, first, end, width, lanes):
			first, retrying = end, false
			x.reach = min(x.reach+x.reach/16, maxReach)
		case !retrying:
			retrying = true
			x.reach = max(min(x.reach, weight)/2, minReach)
		}
	}
}

// nextRun returns the frames from first on that the next attempt may take, and their weight.
func (x *Executor) nextRun(s *stage, first int) (end, weight int) {
	for end = first; end < s.frames && weight < x.reach; end++ {
		alone, more := x.pipeline.RunsAlone(end)
		if alone {
			break
		}
		weight += more
	}
	return end, weight
}

// attempt runs some frames side by side, and reports whether that was right. If not, it has changed nothing but their marks.
func (x *Executor) attempt(s *stage, first, end, width, lanes int) bool {
	p := x.pipeline
	state.CutTogether(s.waves, x.writer)
	p.Begin(first, end)
	x.crew.each(width, 0, width, func(_, shard int) { p.SignIn(shard) })
	f := newFlow(p, first, end, width, lanes)
	x.crew.work(width, f.step, f.done)
	a := p.Finish()

	// Side by side, the steps take about half as much time again in all.
	cost := max(a.Longest, 3*a.Spent/(2*width), fewWork/4)
	if !a.Right {
		x.credit -= max(cost+cost/2, a.Spent/2) + fewWork // with the undoing, and the helpers' waking
		writers := p.Writers()
		x.crew.each(width, 0, len(writers), func(_, i int) { writers[i].Undo() })
		x.counts.Undone++
		return false
	}
	x.credit += a.Paid - cost
	if p.Accept(s.waves); x.host.Recorder != nil {
		x.crew.each(width, first, end, func(_, i int) { p.Record(i) })
	}
	x.counts.Spread += uint64(end - first)
	return true
}
