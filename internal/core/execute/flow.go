package execute

import (
	"math/bits"
	"sync/atomic"

	"github.com/tidewell/quayside/internal/core/exchange"
)

// A shard of accounts waits for applyFrames, so that it has enough cache misses to overlap.
// It is left to its own worker, whose core has its busy accounts, until it is strayFrames behind.
const (
	applyFrames = 4
	strayFrames = 12
)

// flow is the middle of an attempt: lanes run through its frames, clerks follow them, and shards of accounts follow those.
type flow struct {
	pipeline     *exchange.Pipeline
	first, end   int
	width, lanes int
	office       uint64 // a bit for each frame that needs it

	_        [128]byte
	begun    claims // lanes
	ended    atomic.Int32
	_        [128]byte
	matched  [MaxCores]atomic.Int32 // frames, by lane
	_        [128]byte
	settling claims
	settled  atomic.Uint64
	_        [128]byte
	applying claims // the shards that are at work
	applied  [MaxCores]atomic.Int32
}

func newFlow(p *exchange.Pipeline, first, end, width, lanes int) *flow {
	f := &flow{pipeline: p, first: first, end: end, width: width, lanes: lanes}
	for i := first; i < end; i++ {
		if p.NeedsOffice(i) {
			f.office |= 1 << i
		}
	}
	f.settled.Store(span(0, first))
	for shard := range width {
		f.applied[shard].Store(int32(first))
	}
	return f
}

// step does the most urgent task that is ready. That is the one with the longest chain behind it.
func (f *flow) step(worker int) bool {
	if lane, ok := f.begun.claim(span(0, f.lanes), worker, f.width); ok {
		f.pipeline.Match(lane, func(end int) { f.matched[lane].Store(int32(end)) })
		f.ended.Add(1)
		return true
	}
	if f.settle(worker, f.nextForOffice()) || f.apply(worker, applyFrames) || f.settle(worker, ^f.office) {
		return true
	}
	for n := 1; n < f.width; n++ {
		if f.apply((worker+n)%f.width, strayFrames) {
			return true
		}
	}
	return false
}

func (f *flow) nextForOffice() uint64 {
	left := f.office &^ f.settled.Load()
	return left & -left
}

func (f *flow) settle(worker int, among uint64) bool {
	end := f.end
	for lane := range f.lanes {
		end = min(end, int(f.matched[lane].Load()))
	}
	i, ok := f.settling.claim(among&span(f.first, max(end, f.first)), worker, f.width)
	if !ok {
		return false
	}
	if f.office>>i&1 != 0 {
		worker = exchange.Office
	}
	f.pipeline.Settle(worker, i)
	f.settled.Or(1 << i)
	return true
}

// apply takes a shard on, if it is at least so many frames behind or can be taken to the end.
func (f *flow) apply(shard, least int) bool {
	end, at := bits.TrailingZeros64(^f.settled.Load()), int(f.applied[shard].Load())
	if at >= end || end-at < least && end < f.end {
		return false
	}
	if _, ok := f.applying.claim(1<<shard, shard, 64); !ok {
		return false
	}
	if int(f.applied[shard].Load()) < end {
		f.pipeline.Apply(shard, end)
		f.applied[shard].Store(int32(end))
	}
	f.applying.And(^(1 << shard))
	return true
}

func (f *flow) done() bool {
	for shard := range f.width {
		if int(f.applied[shard].Load()) < f.end {
			return false
		}
	}
	return int(f.ended.Load()) == f.lanes
}
