package replay

import (
	"sync"

	"github.com/tidewell/quayside/internal/frame"
	"github.com/tidewell/quayside/internal/parallel"
	"github.com/tidewell/quayside/internal/rules"
	"github.com/tidewell/quayside/internal/sig"
	"github.com/tidewell/quayside/internal/state"
)

// Signatures are checked in runs of this many. A longer run costs less for
// each signature, but takes about 600 bytes for each, and is slower to give up its core.
const (
	minRunSignatures = 2048
	maxRunSignatures = 16384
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

// authenticator checks blocks' signatures in the order in which they were given,
// so that the block needed first is done first.
type authenticator struct {
	chain frame.ChainID
	cores *cores

	mu      sync.Mutex
	keys    keyTable
	started chan struct{} // closed once the latest block's last run has begun
}

// keyTable holds the keys by index, in pages so that growing copies none. It only
// grows, so a run can keep a copy of this struct.
type keyTable struct {
	pages [][][32]byte
	count uint64
}

const keysPerPage = 1 << 12

func (t keyTable) at(index uint64) *[32]byte {
	if index < t.count {
		return &t.pages[index/keysPerPage][index%keysPerPage]
	}
	return nil
}

func (t *keyTable) add(key *[32]byte) {
	if t.count%keysPerPage == 0 {
		t.pages = append(t.pages, make([][32]byte, keysPerPage))
	}
	t.count++
	*t.at(t.count - 1) = *key
}

// Authenticate returns whether the signatures of each frame hold. The frames are
// any from one ledger block, and store is the state before that block.
func Authenticate(chain frame.ChainID, store *state.Store, frames []frame.Placed) []bool {
	view, b := rules.NewView(store), &Block{Frames: frames, verdicts: make([]verdict, len(frames))}
	keys, runs := view.KeyCount(), b.runs(parallel.Cores())
	parallel.For(len(runs), func(i int) {
		b.check(chain, runs[i], func(index uint64) *[32]byte {
			if index < keys {
				return view.PublicKey(index)
			}
			return nil
		})
	})
	valid := make([]bool, len(frames))
	for i := range valid {
		valid[i] = b.verdicts[i] == authentic
	}
	return valid
}

var checkers = sync.Pool{New: func() any { return new(sig.Checker) }}

func newAuthenticator(chain frame.ChainID) *authenticator {
	a := &authenticator{chain: chain, cores: newCores(), started: make(chan struct{})}
	close(a.started)
	return a
}

// start begins checking the block's unchecked frames, and returns at once.
func (a *authenticator) start(b *Block) {
	runs := b.runs(parallel.Cores())
	if len(runs) == 0 {
		return
	}
	a.mu.Lock()
	keys, earlier, started := a.keys, a.started, make(chan struct{})
	a.started = started
	a.mu.Unlock()
	b.checked.Go(func() {
		defer close(started)
		<-earlier
		for _, run := range runs {
			a.cores.await()
			b.checked.Go(func() {
				defer a.cores.release()
				b.check(a.chain, run, keys.at)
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

// check gives a verdict to each frame of the run, unless keyAt lacks one of its keys.
func (b *Block) check(chain frame.ChainID, run []int, keyAt func(uint64) *[32]byte) {
	checker := checkers.Get().(*sig.Checker)
	defer checkers.Put(checker)
	checker.Reset()
	var (
		entries [frame.MaxSignatures + 1]frame.Entry
		keys    [frame.MaxSignatures]*[32]byte
		signers [frame.MaxSignatures][32]byte
		prefix  [frame.PrefixSize]byte
		claims  = make([]int, 0, len(run))
	)
	for _, i := range run {
		f := &b.Frames[i]
		reader, count, known := frame.NewReader(f.Kind, f.Bytes), 0, true
		for ; reader.Next(&entries[count]); count++ {
			keys[count] = keyAt(entries[count].Key)
			known = known && keys[count] != nil
		}
		if !reader.Done() {
			b.verdicts[i] = rejected
		}
		if !reader.Done() || !known {
			continue
		}
		// In a loop of their own, these cache misses overlap.
		for n := range count {
			signers[n] = *keys[n]
		}
		frame.AppendMessage(prefix[:0], chain, f.Kind.Domain(), nil)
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
