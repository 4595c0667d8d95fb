//go:build !guest

package exchange

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidewell/quayside/internal/core/hint"
	"github.com/tidewell/quayside/internal/core/state"
)

const (
	// MaxWidth is the most shards, lanes and clerks that a [Pipeline] can have.
	MaxWidth = 12
	// StageFrames is the most frames that it can have planned at once.
	StageFrames = 64

	// waryStages is how long after an operation was refused for its funds the marks are guessed from balances.
	waryStages = 64
)

// Pipeline divides the rules' work on some frames into steps that can run side by side:
//
//	Plan     each frame            decodes it, and sorts its keys by shard and its orders by lane
//	SignIn   each shard of keys    uses up sequence numbers
//	Match    each lane of markets  runs the books
//	Settle   each frame            runs the transactions on those results, and lists what they do to accounts
//	Apply    each shard of accounts  does that, in order
//	Record   each frame            adds what happened to the host's recorder
//
// Only Apply knows whether an account can pay. The steps before it go by a mark for each
// operation, which is the answer that it is expected to get. Apply tests every mark, and
// corrects those that are wrong. The attempt must then be undone, and can be made again. One
// in which every mark was right has, by induction over its operations, the result of running them in order.
//
// Those six methods may be called from any goroutines, as their comments allow. The rest are for the host's, while none of them runs.
type Pipeline struct {
	host      *Host
	newWriter func() *state.Writer
	x         exchange                   // its params and counters, as they were before the attempt
	terms     [MaxMarkets + 1]marketCell // for the parts that never change
	owner     [MaxMarkets]uint8          // the lane of each market
	load      [MaxMarkets]int            // its recent jobs
	useful    int                        // the width for that load
	wary      int                        // see waryStages

	plans      [StageFrames]*plan
	first, end int // the frames of the attempt
	width      int

	keys      []*keyShard
	lanes     []*lane
	openLanes int
	accounts  []*accountShard
	clerks    []*clerk
	office    *clerk
	writers   []*state.Writer // of all those
}

// NewPipeline returns one for a host on a lane of its store. newWriter makes another, which can undo.
func NewPipeline(h *Host, newWriter func() *state.Writer) *Pipeline {
	return &Pipeline{host: h, newWriter: newWriter}
}

// Open begins a stage, which is frames of one block from that height on, among which there is no upgrade. It returns
// how many of the cores it can keep busy, and how many lanes it has. It returns 0 if the books are shared or trade has yet to reopen.
func (p *Pipeline) Open(cores int, height uint64) (width, lanes int) {
	x := &p.x
	x.begin(p.host, false)
	if x.height = height; x.params.version != ownBooks || x.reopening() {
		return 0, 0
	}
	markets := int(x.params.markets)
	for number := range markets {
		p.host.Load(marketsStart+uint64(number), raw(&p.terms[number]))
	}
	p.wary = max(p.wary-1, 0)
	p.width = min(cores, p.UsefulWidth())
	p.hire()
	p.share(min(p.width, markets))
	return p.width, p.openLanes
}

// UsefulWidth is where, by recent traffic, the busiest market sets the pace, and more cores would only wait for it.
func (p *Pipeline) UsefulWidth() int {
	const perJob = 1.5 // the steps that follow Match take, with it, about so many times as long
	if p.x.params.version == sharedBooks {
		return 1
	}
	jobs, txs := 0, 0
	for _, load := range &p.load {
		jobs += load
	}
	for _, k := range p.keys {
		txs += k.load
	}
	// A change of width moves every account to another core, so none is made for a small gain.
	useful := 0.5 + perJob*float64(max(jobs, txs)+MaxWidth)/float64(slices.Max(p.load[:])+1)
	if math.Abs(useful-float64(p.useful)) > 0.75 {
		p.useful = int(math.Round(min(useful, MaxWidth)))
	}
	return p.useful
}

func (p *Pipeline) hire() {
	if p.office == nil {
		p.office = newClerk(p)
		p.equip(&p.office.x, &p.office.host)
		for i := range p.plans {
			p.plans[i] = new(plan)
		}
	}
	for number := len(p.clerks); number < p.width; number++ {
		k, l, a := new(keyShard), &lane{number: number}, &accountShard{number: number}
		p.equip(&k.x, &k.host)
		p.equip(&l.x, &l.host)
		p.equip(&a.x, &a.host)
		l.host.lane = l
		p.keys, p.lanes, p.accounts, p.clerks = append(p.keys, k), append(p.lanes, l), append(p.accounts, a), append(p.clerks, newClerk(p))
	}
}

func (p *Pipeline) equip(x *exchange, h *Host) {
	x.host, h.State, h.writer = h, p.host.State, p.newWriter()
	p.writers = append(p.writers, h.writer)
}

// share gives the busiest markets, in turn, to the idlest lane. A market that
// moves leaves its cells in another core's cache, so none does for a small gain.
func (p *Pipeline) share(count int) {
	markets := make([]int, p.x.params.markets)
	for number := range markets {
		markets[number] = number
	}
	slices.SortStableFunc(markets, func(a, b int) int { return cmp.Compare(p.load[b], p.load[a]) })
	var owner [MaxMarkets]uint8
	var loads, before [MaxWidth]int
	for _, number := range markets {
		idlest := slices.Index(loads[:count], slices.Min(loads[:count]))
		owner[number] = uint8(idlest)
		loads[idlest] += p.load[number] + 1
		before[p.owner[number]] += p.load[number] + 1
		p.load[number] /= 2
	}
	for _, k := range p.keys {
		k.load /= 2
	}
	if count != p.openLanes || 10*slices.Max(loads[:]) < 9*slices.Max(before[:]) {
		p.owner, p.openLanes = owner, count
	}
}

// shardOf places a key or an account. Two neighbours go together, since they share a cell of presence.
func (p *Pipeline) shardOf(number uint32) int {
	const spreader = 0x9e3779b1
	return int(uint64(number/2*spreader) * uint64(p.width) >> 32)
}

// Begin starts an attempt at some planned frames, none of which runs alone. The host's writer must have been cut since it last wrote.
func (p *Pipeline) Begin(first, end int) {
	p.first, p.end = first, end
	p.x.begin(p.host, false)
	p.office.x.counters = p.x.counters
	for _, a := range p.accounts[:p.width] {
		a.begin(first)
	}
}

// Attempt is what came of one.
type Attempt struct {
	// Right is set if the state is as it would be after running in order. If not, the attempt must be undone.
	Right bool
	// Paid is the work that the frames used, with a unit for each transaction. Spent is the same for
	// all that was run, which is more after a wrong mark. Longest is the most of that which one core had to do.
	Paid, Spent, Longest int
}

// Finish follows the last Apply. If a frame is found to need running alone, [Pipeline.RunsAlone] says so from then on.
func (p *Pipeline) Finish() (a Attempt) {
	longest := 0 // of the shards' moves
	for _, shard := range p.accounts[:p.width] {
		longest = max(longest, shard.made)
	}
	longest += p.growWallets()
	wrong, refusals, moves, office := p.end, false, 1, 0
	for _, shard := range p.accounts[:p.width] {
		wrong, refusals, moves = min(wrong, shard.wrong), refusals || shard.refused, moves+shard.made
	}
	if refusals {
		p.wary = waryStages
	}
	a.Right = wrong == p.end
	for i, f := range p.plans[p.first:p.end] {
		a.Paid += f.used
		if f.office {
			office += f.used
		}
		if f.unfit && p.first+i < wrong { // what follows a wrong mark may be unfit only because of it
			f.alone, a.Right = true, false
		}
	}
	a.Longest = max(office, a.Paid*longest/moves)
	for _, l := range p.lanes[:p.openLanes] {
		a.Spent, a.Longest = a.Spent+l.spent, max(a.Longest, l.spent)
		for number := range p.x.params.markets {
			p.load[number], l.load[number] = p.load[number]+l.load[number], 0
		}
	}
	a.Spent = max(a.Spent, a.Paid)
	return a
}

// Writers returns those that an attempt has written through. Each must be undone if it was not right, and may be on any goroutine.
func (p *Pipeline) Writers() []*state.Writer { return p.writers }

// Accept follows an attempt that was right. It adds the change to the waves, and makes room for [Pipeline.Record].
func (p *Pipeline) Accept(waves [][]*state.Wave) {
	state.CutTogether(waves, p.writers...)
	c := p.x.counters
	for _, f := range p.plans[p.first:p.end] {
		wallets := max(c.wallets, f.wallets)
		if f.office {
			c = f.counters
		}
		if c.wallets = wallets; c != p.x.counters {
			p.host.writer.Enter(f.wave)
			p.x.counters = c
			p.host.Store(countersIndex, raw(&p.x.counters))
		}
	}
	if r := p.host.Recorder; r != nil {
		for _, f := range p.plans[p.first:p.end] {
			f.place = r.makeRoom(&f.record)
		}
	}
}

// Record adds one frame of an accepted attempt to the host's recorder, which must not be nil. Frames may be recorded at once.
func (p *Pipeline) Record(frame int) {
	f := p.plans[frame]
	for shard := range p.width {
		hint.WillRead(f.applied[shard].afters)
	}
	events := p.host.Recorder.fillRoom(&f.record, f.place)
	for i := range events {
		if e := &events[i]; e.Kind == Credited || e.Kind == Debited {
			e.After = f.applied[e.After>>32].afters[uint32(e.After)]
		}
	}
}
