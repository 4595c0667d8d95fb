package replica

import (
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/node/verifier/disputelog"
)

// ReadHead calls read with the head state, and returns its position. Read must be quick.
func (r *Replica) ReadHead(read func(exchange.View)) (h *Head) {
	r.stateReads.Add(1)
	r.Engine.Read(func(_ uint64, store *state.Store) {
		h = r.Head.Get()
		read(exchange.NewView(store))
	})
	return h
}

// ReadLedger lends the first stage's state, which is at the head's block or past it. That stage waits meanwhile.
// It returns false if the stage has yet to take a block.
func (r *Replica) ReadLedger(read func(*ledger.State)) bool {
	base := r.base.Load()
	if base == nil {
		return false
	}
	r.applying.Lock()
	defer r.applying.Unlock()
	read(base)
	return true
}

// Story returns a batch's as of a view, or nil unless the replica still has it.
func (r *Replica) Story(batch uint64) (*disputelog.Story, disputelog.Judge, *LedgerView) {
	r.chronicleMu.RLock()
	defer r.chronicleMu.RUnlock()
	judge, _, view := r.Judge()
	return r.chronicle.Story(batch), judge, view
}
