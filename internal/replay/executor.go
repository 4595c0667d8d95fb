package replay

import (
	"sync"

	"github.com/tidewell/quayside/internal/frame"
	"github.com/tidewell/quayside/internal/rules"
	"github.com/tidewell/quayside/internal/state"
)

// Executor applies posted blocks to a state. It hashes nothing and needs no disk.
//
// One goroutine calls Apply, with the blocks in order. Any may call Prepare and Read.
type Executor struct {
	verifier *verifier
	host     *rules.Host

	mu     sync.RWMutex
	store  *state.Store
	height uint64
}

// NewExecutor returns an executor that takes over store, the state after the
// ledger block at height.
func NewExecutor(chain frame.ChainID, store *state.Store, height uint64) *Executor {
	x := &Executor{verifier: newVerifier(chain), host: rules.NewHost(store), store: store, height: height}
	x.learnKeys()
	return x
}

// Prepare starts checking the signatures of one ledger block's frames, and
// returns at once. A caller that is behind should prepare a block or two ahead
// of the one that it applies. The frames must not change afterwards.
func (x *Executor) Prepare(height uint64, frames []frame.Placed) *Block {
	b := &Block{Height: height, Frames: frames, verdicts: make([]verdict, len(frames))}
	x.verifier.start(b)
	return b
}

// Apply waits for the block's signatures, and runs its frames. It appends what
// happened to recorder. Then, before any reader can see the block, it calls
// publish. Either may be nil.
func (x *Executor) Apply(b *Block, recorder *rules.Recorder, publish func()) {
	x.apply(b, recorder, publish, func(*frame.Placed) {})
}

func (x *Executor) apply(b *Block, recorder *rules.Recorder, publish func(), afterFrame func(*frame.Placed)) {
	x.finishChecks(b)
	x.mu.Lock()
	defer x.mu.Unlock()
	x.host.Recorder = recorder
	for i := range b.Frames {
		f := &b.Frames[i]
		if f.First && i > 0 { // several ledger blocks were given as one
			x.learnKeys()
			x.finishChecks(b)
		}
		x.host.Apply(*f, b.verdicts[i] == authentic)
		afterFrame(f)
	}
	x.height = b.Height
	x.learnKeys()
	if publish != nil {
		publish()
	}
}

// finishChecks also checks the frames whose keys were made since Prepare. One
// that names a key that is still unknown stays unchecked, and is skipped.
func (x *Executor) finishChecks(b *Block) {
	b.checked.Wait()
	x.verifier.start(b)
	b.checked.Wait()
}

// learnKeys copies new keys out of the state, for checks that run beside execution.
func (x *Executor) learnKeys() {
	v := x.verifier
	v.mu.Lock()
	defer v.mu.Unlock()
	for key := [32]byte{}; rules.SignerKey(x.host, true, uint64(len(v.keys)), &key); {
		v.keys = append(v.keys, key)
	}
}

// Read calls read with the state after the ledger block at height. The next
// block waits for it, so it should be quick, and must not keep or write store.
func (x *Executor) Read(read func(height uint64, store *state.Store)) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	read(x.height, x.store)
}
