package replay

import (
	"math"
	"sync"
	"sync/atomic"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/parallel"
	"github.com/tidewell/quayside/internal/core/sig"
	"github.com/tidewell/quayside/internal/core/state"
)

// Signatures are checked in runs of this many. A longer run costs less for
// each signature, but takes about 600 bytes for each, and past this its points miss the cache.
const (
	minRunSignatures = 2048
	maxRunSignatures = 16384
)

// MaxAhead is the most blocks that [Engine.AwaitRoom] lets wait to be run.
const MaxAhead = 12

// Block is a ledger block's frames, whose signatures are being checked.
type Block struct {
	Height uint64
	Frames []frame.Placed
	// Changes are what it did to the state, from [Engine.Publish] on.
	Changes []state.Journal

	signatures int
	verdicts   []atomic.Uint32
	progress   chan struct{} // is sent to when there are more verdicts

	// These are from [Engine.Run].
	batch   uint64
	first   uint32 // the place of its first frame in the batch
	waves   []*wave
	packing sync.WaitGroup

	turn      uint64 // its place among the blocks that have been started
	signingID frame.ChainID
	// The authenticator's lock guards these.
	keys    uint64        // how many were known to its latest pass
	checked chan struct{} // closed when that pass has ended
}

func newBlock(height uint64, frames []frame.Placed) *Block {
	b := &Block{Height: height, Frames: frames, verdicts: make([]atomic.Uint32, len(frames)), progress: make(chan struct{}, 1)}
	for _, f := range frames {
		signatures, _ := frame.Cost(f.Kind, f.Bytes)
		b.signatures += int(signatures)
	}
	return b
}

// verdict is given once, and then stands.
type verdict uint32

const (
	unchecked verdict = iota // also if it names a key that does not exist yet
	authentic
	rejected
)

func (b *Block) verdict(i int) verdict { return verdict(b.verdicts[i].Load()) }
func (b *Block) give(i int, v verdict) { b.verdicts[i].Store(uint32(v)) }

func (b *Block) needsCheck(i int) bool {
	return b.verdict(i) == unchecked && b.Frames[i].Kind != frame.Deposit
}

// firstUnchecked returns the first frame from first on that needs a check, or else end.
func (b *Block) firstUnchecked(first, end int) int {
	for first < end && !b.needsCheck(first) {
		first++
	}
	return first
}

// await returns once the frames from first up to end have their verdicts, or ended is closed.
func (b *Block) await(first, end int, ended <-chan struct{}) {
	for first = b.firstUnchecked(first, end); first < end; first = b.firstUnchecked(first, end) {
		select {
		case <-b.progress:
		case <-ended:
			return
		}
	}
}

// Authenticate returns whether the signatures of each frame hold. The frames are
// any from one of [frame.Spans], and store is the state before that span.
func Authenticate(chain frame.ChainID, store *state.Store, frames []frame.Placed) []bool {
	return AuthenticateOn(parallel.Cores(), chain, store, frames)
}

// AuthenticateOn is [Authenticate] on no more than that many cores.
func AuthenticateOn(cores int, chain frame.ChainID, store *state.Store, frames []frame.Placed) []bool {
	view, b := exchange.NewView(store), newBlock(0, frames)
	how := checking{chain: chain, keys: view.KeyCount(), young: math.MaxUint64, pause: func() {}}
	how.readKeys = func(indexes []uint64, to []sig.Key) {
		for n, index := range indexes {
			to[n].Public = *view.PublicKey(index)
		}
	}
	runs := b.runs(cores)
	parallel.ForOn(cores, len(runs), func(i int) { b.check(runs[i], how) })
	valid := make([]bool, len(frames))
	for i := range valid {
		valid[i] = b.verdict(i) == authentic
	}
	return valid
}

var checkers = sync.Pool{New: func() any { return new(sig.Checker) }}

// runs divides the unchecked frames into runs of about equal cost, at least one for each core unless they would be short.
func (b *Block) runs(cores int) (runs [][]int) {
	var frames, costs []int
	total := 0
	for i, f := range b.Frames {
		if b.needsCheck(i) {
			signatures, _ := frame.Cost(f.Kind, f.Bytes)
			frames, costs = append(frames, i), append(costs, int(signatures))
			total += int(signatures)
		}
	}
	target, size, start := max(minRunSignatures, total/max(cores, 1+total/maxRunSignatures)), 0, 0
	for i, cost := range costs {
		if size += cost; size >= target || i == len(costs)-1 {
			runs, size, start = append(runs, frames[start:i+1]), 0, i+1
		}
	}
	return runs
}

// checking is what a check needs beside the frames.
type checking struct {
	chain    frame.ChainID
	keys     uint64 // a frame that names one from here on gets no verdict
	young    uint64 // likewise, unless it pays for that
	readKeys func(indexes []uint64, to []sig.Key)
	pause    func() // see [sig.Checker.Pause]
}

// sizeOf returns how many signatures a run has, and a little more than the bytes of their messages.
func (b *Block) sizeOf(run []int) (signatures, bytes int) {
	for _, i := range run {
		count, _ := frame.Cost(b.Frames[i].Kind, b.Frames[i].Bytes)
		signatures, bytes = signatures+int(count), bytes+len(b.Frames[i].Bytes)
	}
	return signatures, bytes + signatures*frame.PrefixSize
}

// check gives verdicts to a run of frames.
func (b *Block) check(run []int, how checking) {
	checker := checkers.Get().(*sig.Checker)
	defer checkers.Put(checker)
	checker.Reset()
	checker.Grow(b.sizeOf(run))
	checker.Pause = how.pause
	defer func() { checker.Pause = nil }() // or the pool would keep the block
	var (
		entries [frame.MaxSignatures + 1]frame.Entry
		keys    [frame.MaxSignatures]uint64
		signers = make([]sig.Key, frame.MaxSignatures)
		prefix  [frame.PrefixSize]byte
		claims  = make([]int, 0, len(run))
	)
	for _, i := range run {
		f := &b.Frames[i]
		reader, count, known := frame.NewReader(f.Kind, f.Bytes), 0, true
		pays := f.Kind != frame.Sequenced || exchange.PaysForYoungKeys(f.Bytes)
		for ; reader.Next(&entries[count]); count++ {
			keys[count] = entries[count].Key
			known = known && keys[count] < how.keys && (pays || keys[count] < how.young)
		}
		if !reader.Done() {
			b.give(i, rejected)
		}
		if !reader.Done() || !known {
			continue
		}
		how.pause()
		how.readKeys(keys[:count], signers)
		frame.AppendMessage(prefix[:0], how.chain, f.Kind.Domain(), nil)
		if tx := &entries[0]; f.Kind == frame.Forced {
			checker.AddSingle(&signers[0].Public, (*[frame.SignatureSize]byte)(f.Bytes[tx.End:]), prefix[:], tx.Body(f.Bytes))
		} else {
			for n := range count {
				checker.AddPartBy(&signers[n], entries[n].R(f.Bytes), prefix[:], entries[n].Body(f.Bytes))
			}
			checker.EndAggregate(frame.S(f.Bytes))
		}
		claims = append(claims, i)
	}
	for n, valid := range checker.Check() {
		if valid {
			b.give(claims[n], authentic)
		} else {
			b.give(claims[n], rejected)
		}
	}
	signal(b.progress)
}
