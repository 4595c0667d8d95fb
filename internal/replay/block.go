package replay

import (
	"runtime"
	"sync"

	"github.com/tidewell/quayside/internal/frame"
	"github.com/tidewell/quayside/internal/sig"
)

// Signatures are checked in runs of this many. A longer run costs less for
// each signature, until it no longer fits a core's cache.
const (
	minRunSignatures = 2048
	maxRunSignatures = 8192
)

// Block is a ledger block's frames, whose signatures are being checked.
type Block struct {
	Height uint64
	Frames []frame.Placed

	verdicts []verdict
	checked  sync.WaitGroup
}

type verdict uint8

const (
	unchecked verdict = iota // also if it names a key that does not exist yet
	authentic
	rejected
)

// verifier checks blocks' signatures in the order in which they were given,
// so that the block needed first is done first.
type verifier struct {
	chain frame.ChainID
	cores chan struct{} // one token for each run in progress

	mu      sync.Mutex
	keys    [][32]byte    // the key table; it only grows, so a run can keep a copy of the slice
	started chan struct{} // closed once the latest block's last run has begun
}

var checkers = sync.Pool{New: func() any { return new(sig.Checker) }}

func newVerifier(chain frame.ChainID) *verifier {
	v := &verifier{chain: chain, cores: make(chan struct{}, runtime.GOMAXPROCS(0)), started: make(chan struct{})}
	close(v.started)
	return v
}

// start begins checking the block's unchecked frames, and returns at once.
func (v *verifier) start(b *Block) {
	runs := b.runs(cap(v.cores))
	if len(runs) == 0 {
		return
	}
	v.mu.Lock()
	keys, earlier, started := v.keys, v.started, make(chan struct{})
	v.started = started
	v.mu.Unlock()
	b.checked.Go(func() {
		defer close(started)
		<-earlier
		for _, run := range runs {
			v.cores <- struct{}{}
			b.checked.Go(func() {
				v.check(b, run, keys)
				<-v.cores
			})
		}
	})
}

// runs divides the unchecked frames into runs of about equal cost.
func (b *Block) runs(cores int) (runs [][]int) {
	var frames, costs []int
	total := 0
	for i, f := range b.Frames {
		if b.verdicts[i] == unchecked && f.Kind != frame.Deposit {
			signatures, _ := frame.Cost(f.Kind, f.Bytes)
			frames, costs = append(frames, i), append(costs, int(signatures))
			total += int(signatures)
		}
	}
	rounds := 1 + total/(cores*maxRunSignatures)
	target, size, start := max(minRunSignatures, total/(cores*rounds)), 0, 0
	for i, cost := range costs {
		if size += cost; size >= target || i == len(costs)-1 {
			runs, size, start = append(runs, frames[start:i+1]), 0, i+1
		}
	}
	return runs
}

func (v *verifier) check(b *Block, run []int, keys [][32]byte) {
	checker := checkers.Get().(*sig.Checker)
	defer checkers.Put(checker)
	checker.Reset()
	var (
		entries [frame.MaxSignatures + 1]frame.Entry
		signers [frame.MaxSignatures][32]byte
		prefix  [frame.PrefixSize]byte
		claims  = make([]int, 0, len(run))
	)
	for _, i := range run {
		f := &b.Frames[i]
		reader, count, known := frame.NewReader(f.Kind, f.Bytes), 0, true
		for ; reader.Next(&entries[count]); count++ {
			known = known && entries[count].Key < uint64(len(keys))
		}
		if !reader.Done() {
			b.verdicts[i] = rejected
		}
		if !reader.Done() || !known {
			continue
		}
		// In a loop of their own, these cache misses overlap.
		for n := range count {
			signers[n] = keys[entries[n].Key]
		}
		frame.AppendMessage(prefix[:0], v.chain, f.Kind.Domain(), nil)
		if tx := &entries[0]; f.Kind == frame.Forced {
			checker.AddSingle(&signers[0], (*[frame.SignatureSize]byte)(f.Bytes[tx.End:]), prefix[:], tx.Body(f.Bytes))
		} else {
			for n := range count {
				checker.AddPart(&signers[n], entries[n].R(f.Bytes), prefix[:], entries[n].Body(f.Bytes))
			}
			checker.EndAggregate(frame.S(f.Bytes))
		}
		claims = append(claims, i)
	}
	for n, valid := range checker.Check() {
		if b.verdicts[claims[n]] = rejected; valid {
			b.verdicts[claims[n]] = authentic
		}
	}
}
