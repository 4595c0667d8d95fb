package replay

import (
	"slices"

	"github.com/tidewell/quayside/internal/frame"
	"github.com/tidewell/quayside/internal/rules"
	"github.com/tidewell/quayside/internal/state"
)

// executor runs blocks on the head state, for one goroutine.
type executor struct {
	authenticator *authenticator
	host          *rules.Host
	store         *state.Store
}

func newExecutor(chain frame.ChainID, store *state.Store) *executor {
	x := &executor{authenticator: newAuthenticator(chain), host: rules.NewHost(store), store: store}
	x.learnKeys()
	return x
}

// apply waits for the block's signatures, and runs its frames.
func (x *executor) apply(b *Block, recorder *rules.Recorder, afterFrame func(*frame.Placed)) {
	x.finishChecks(b)
	if x.host.Recorder = recorder; recorder != nil {
		b.makeRoom(recorder)
	}
	x.authenticator.cores.seize()
	defer x.authenticator.cores.release()
	for i := range b.Frames {
		f := &b.Frames[i]
		if f.First && i > 0 { // several ledger blocks were given as one
			x.learnKeys()
			x.authenticator.cores.release()
			x.finishChecks(b)
			x.authenticator.cores.seize()
		}
		x.host.Apply(*f, b.verdicts[i] == authentic)
		afterFrame(f)
	}
	x.learnKeys()
}

// makeRoom grows a recorder once, to what the block usually needs.
func (b *Block) makeRoom(r *rules.Recorder) {
	const usualEvents = 2 // for a transaction
	txs := 0
	for i, f := range b.Frames {
		if signatures, _ := frame.Cost(f.Kind, f.Bytes); b.verdicts[i] == authentic {
			txs += int(signatures)
		}
	}
	r.Txs, r.Outcomes, r.Events = slices.Grow(r.Txs, txs), slices.Grow(r.Outcomes, txs), slices.Grow(r.Events, usualEvents*txs)
}

// finishChecks also checks the frames whose keys were made since Prepare. One
// that names a key that is still unknown stays unchecked, and is skipped.
func (x *executor) finishChecks(b *Block) {
	b.checked.Wait()
	x.authenticator.start(b)
	b.checked.Wait()
}

// learnKeys copies new keys out of the state, for checks that run beside execution.
func (x *executor) learnKeys() {
	a := x.authenticator
	a.mu.Lock()
	defer a.mu.Unlock()
	for key := [32]byte{}; rules.SignerKey(x.host, true, a.keys.count, &key); {
		a.keys.add(&key)
	}
}
