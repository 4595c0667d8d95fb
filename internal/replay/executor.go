package replay

import (
	"github.com/tidewell/quayside/internal/frame"
	"github.com/tidewell/quayside/internal/rules"
	"github.com/tidewell/quayside/internal/state"
)

// executor runs blocks on the head state, for one goroutine.
type executor struct {
	verifier *verifier
	host     *rules.Host
	store    *state.Store
}

func newExecutor(chain frame.ChainID, store *state.Store) *executor {
	x := &executor{verifier: newVerifier(chain), host: rules.NewHost(store), store: store}
	x.learnKeys()
	return x
}

// apply waits for the block's signatures, and runs its frames.
func (x *executor) apply(b *Block, recorder *rules.Recorder, afterFrame func(*frame.Placed)) {
	x.finishChecks(b)
	x.host.Recorder = recorder
	x.verifier.cores.seize()
	defer x.verifier.cores.release()
	for i := range b.Frames {
		f := &b.Frames[i]
		if f.First && i > 0 { // several ledger blocks were given as one
			x.learnKeys()
			x.verifier.cores.release()
			x.finishChecks(b)
			x.verifier.cores.seize()
		}
		x.host.Apply(*f, b.verdicts[i] == authentic)
		afterFrame(f)
	}
	x.learnKeys()
}

// finishChecks also checks the frames whose keys were made since Prepare. One
// that names a key that is still unknown stays unchecked, and is skipped.
func (x *executor) finishChecks(b *Block) {
	b.checked.Wait()
	x.verifier.start(b)
	b.checked.Wait()
}

// learnKeys copies new keys out of the state, for checks that run beside execution.
func (x *executor) learnKeys() {
	v := x.verifier
	v.mu.Lock()
	defer v.mu.Unlock()
	for key := [32]byte{}; rules.SignerKey(x.host, true, uint64(len(v.keys)), &key); {
		v.keys = append(v.keys, key)
	}
}
