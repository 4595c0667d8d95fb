package hostile

import (
	"math"
	"slices"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
)

// cheapest does nothing, for one unit of work.
var cheapest = frame.Op{Kind: frame.RevokeKey}

// Each of these takes paddingSize bytes. A sweep is the slower to decode, and counts for more work.
var (
	cancelAlls = slices.Repeat([]frame.Op{{Kind: frame.CancelAll}}, frame.MaxOps)
	sweeps     = slices.Repeat([]frame.Op{{Kind: frame.Sweep}}, frame.MaxOps)
)

const (
	paddingSize = 2
	// fillerSize is the most that a transaction takes in a frame, apart from its operations: a key, a number, a last block and a point.
	fillerSize = 4 + 2 + 2 + frame.PointSize
	// longAgo is a last block that has always passed. In editions 2 and 3, only an expired transaction may declare no work.
	longAgo = 1
)

// fill spreads the signatures that are left over all the frames that are left, and the bytes over the authentic ones.
func (o *Operator) fill() {
	padding := sweeps
	if o.Setup.Edition < 2 {
		padding = cancelAlls
	}
	size := fillerSize + paddingSize
	if o.Padding {
		size = fillerSize + paddingSize*frame.MaxOps
	}
	for o.left.Frames > 0 {
		bytes := o.left.bytes - o.left.Frames*frame.Overhead
		signatures := min(o.left.Signatures, bytes/size)
		if signatures <= 0 {
			return
		}
		const frameBytes = frame.MaxFrameSize - frame.Overhead
		count := min(frame.MaxSignatures, frameBytes/(size+1), (signatures+o.left.Frames-1)/o.left.Frames)
		ops := min(frame.MaxOps, (min(bytes/signatures, frameBytes/count-1)-fillerSize)/paddingSize)
		// Padding costs nothing in a frame that is skipped, so it is never all forged.
		forged := (o.left.Frames-1)%o.ForgedEvery == 0 && (!o.Padding || o.ForgedEvery > 1)
		o.addFiller(forged, forged && o.FreshKeys, count, padding[:ops], 0)
	}
}

// splinter ends a frame once it has its share of the signatures that are left. A forged one needs just one.
func (o *Operator) splinter() {
	if n := len(o.drafts); n == 0 || o.ended || len(o.drafts[n-1].bodies) <= o.left.Signatures/o.left.Frames {
		return
	}
	if len(o.drafts)%o.ForgedEvery == 0 {
		o.addFiller(true, o.FreshKeys, 1, cancelAlls[:1], 0)
	}
	o.ended = true
}

func (o *Operator) spendOnYoungKeys() {
	// Small frames are the dearest to check.
	count := min(frame.MaxSignatures, o.left.Signatures/o.left.Frames+1)
	for o.left.Work >= uint64(count)*exchange.YoungKeyWork && o.left.Signatures >= count && o.left.Frames > 0 && o.left.bytes >= frame.MaxFrameSize {
		o.addFiller(true, true, count, cancelAlls[:1], exchange.YoungKeyWork)
	}
}

func (o *Operator) addFiller(forged, young bool, count int, ops []frame.Op, workEach uint32) {
	o.begin(forged)
	var last uint64
	if o.Setup.Edition >= 2 {
		last = longAgo
	}
	runs := !forged && o.Setup.Edition < 4
	if young && o.fresh != 0 {
		o.add(o.fresh, frame.AppendExpiringBody(nil, o.fresh, 0, last, ops), workEach)
		count--
	}
	for range count {
		key := o.nextIdle()
		o.add(key, o.body(key, last, ops, runs), workEach)
	}
}

func (o *Operator) nextIdle() uint64 {
	o.idle = (o.idle + scatter) % uint64(o.Population.Size())
	return o.idle
}

// The prefetcher looks decoyOps past an operation that runs. So each decoy is one such, and then an expired transaction.
const (
	decoyOps  = 31
	decoyWork = decoyOps * exchange.ReplaceWork
	decoys    = frame.MaxFrameWork/decoyWork + 1
)

// addDecoys adds enough for a frame of transactions with that work, if so many bytes hold them. The key that is busy has its next number taken.
func (o *Operator) addDecoys(busy uint64, work uint32, bytes int) {
	const size = 2*(fillerSize+1) + paddingSize*(decoyOps+1)
	// This one is misnumbered, and its signer has the anchors, which are more orders than a frame could cancel.
	all := []frame.Op{{Kind: frame.CancelAll, Market: frame.AllMarkets}}
	if key := o.nextIdle(); key != busy && bytes >= size {
		o.add(key, o.body(key, 0, []frame.Op{cheapest}, true), exchange.BaseWork)
		o.add(o.dealers[0], frame.AppendBody(nil, o.dealers[0], math.MaxUint32, all), exchange.BaseWork)
	}
	if o.Setup.Edition >= 4 { // what has expired pays for all that is fetched for it
		return
	}
	for range min(bytes/size-1, decoys, int(work)*frame.MaxSignatures/decoyWork+1) {
		if key := o.nextIdle(); key != busy {
			o.add(key, o.body(key, 0, []frame.Op{cheapest}, true), exchange.BaseWork)
			o.add(key, o.body(key, longAgo, sweeps[:decoyOps], true), 0)
		}
	}
}
