package replay

import (
	"math"
	"slices"
	"sync"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/keytable"
	"github.com/tidewell/quayside/internal/core/parallel"
	"github.com/tidewell/quayside/internal/sys/stage"
)

// authenticator checks blocks' signatures ahead of their execution. Of the blocks that
// have some to check, the one that is needed first gets the cores.
type authenticator struct {
	cores *cores
	begun chan struct{} // is sent to when a block no longer waits

	mu        sync.Mutex
	signingID frame.ChainID // of the next block to start
	keys      keytable.Table
	turns     uint64
	waiting   []*Block // started, and not yet finished
}

// SignUnder gives the signing id of the blocks that are prepared from now on. At first it is the chain's id.
func (e *Engine) SignUnder(signingID frame.ChainID) {
	a := e.head.authenticator
	a.mu.Lock()
	defer a.mu.Unlock()
	a.signingID = signingID
}

// hasRoom is true until two blocks wait, and they have a full run for every core and some to spare.
func (a *authenticator) hasRoom() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	signatures := 0
	for _, b := range a.waiting {
		signatures += b.signatures
	}
	return len(a.waiting) < 2 || len(a.waiting) < MaxAhead && signatures < parallel.Cores()*maxRunSignatures*3/2
}

// start begins checking a block's frames, and returns at once.
func (a *authenticator) start(b *Block) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.turns++
	b.turn, b.signingID, a.waiting = a.turns, a.signingID, append(a.waiting, b)
	a.pass(b, math.MaxUint64)
}

// finish starts the last pass over the block that is to run next, given the state before it. A
// frame that names a key that is still unknown, or a young one that it does not pay for, stays
// unchecked and is skipped. The later blocks get the keys that they lacked, so that
// their checks run beside this block's execution.
func (a *authenticator) finish(b *Block, before exchange.View) (ended <-chan struct{}) {
	young := uint64(math.MaxUint64)
	if before.Edition() >= 1 {
		young = before.UsableKeys()
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.waiting = slices.DeleteFunc(a.waiting, func(w *Block) bool { return w == b })
	signal(a.begun)
	a.pass(b, young)
	for _, later := range a.waiting {
		if later.keys < a.keys.Len() {
			a.pass(later, math.MaxUint64)
		}
	}
	return b.checked
}

// pass checks the frames that the block's earlier passes have left, with the keys known now. It needs mu.
func (a *authenticator) pass(b *Block, young uint64) {
	keys, earlier, checked := a.keys, b.checked, make(chan struct{})
	b.keys, b.checked = keys.Len(), checked
	// A block shares the cores with those that wait before it, and longer runs cost less.
	cores := parallel.Cores() / (1 + max(0, slices.Index(a.waiting, b)))
	go func() {
		defer close(checked)
		if earlier != nil {
			<-earlier
		}
		var running sync.WaitGroup
		for _, run := range b.runs(cores) {
			a.cores.await(b.turn)
			running.Go(func() {
				defer a.cores.release()
				timer := stage.Start("signatures")
				defer timer.Stop()
				b.check(run, checking{b.signingID, keys.Len(), young, keys.Read, func() { a.cores.offer(b.turn, timer) }})
			})
		}
		running.Wait()
	}()
}
