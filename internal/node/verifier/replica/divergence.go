package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/follow/replay"
	"github.com/tidewell/quayside/internal/node/verifier/disputelog"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// A thief who has been paid under a false root can back the true root of the next batch, and
// nothing in the ledger's state then shows the theft. So the finding has a file of its own, which
// outlives every rebuild of the node's state. It does not stop a challenger, which
// can win whenever the last final root is its own, and may be all that guards the rest of escrow.

// alarmFormat holds the chain's id, and the first batch whose final root may be false.
var alarmFormat = disk.Format{Name: "diverged", Version: 1}

// alarm is a node's finding that a false root is final.
type alarm struct {
	mu   sync.Mutex    // orders its writes
	from atomic.Uint64 // 0 while there is none
}

// FalseFrom returns the first batch whose final root may be false, or 0.
func (r *Replica) FalseFrom() uint64 { return r.alarm.from.Load() }

// AlarmPath returns the file that holds that.
func (r *Replica) AlarmPath() string { return filepath.Join(r.Data, "diverged") }

// Diverge records that no final root can be trusted from a batch on.
func (r *Replica) Diverge(batch uint64) error {
	r.alarm.mu.Lock()
	defer r.alarm.mu.Unlock()
	if known := r.alarm.from.Load(); known != 0 && known <= batch {
		return nil
	}
	r.alarm.from.Store(batch)
	return alarmFormat.WriteBytes(r.AlarmPath(), binary.LittleEndian.AppendUint64(r.ID[:len(r.ID):len(r.ID)], batch))
}

// checkFinal compares a period's final root with the true one, if that is known.
func (r *Replica) checkFinal(truth disputelog.Truth, period game.Period, root merkle.Hash) error {
	if own, known := truth.Root(period.Last); known && own != root {
		return r.Diverge(period.First)
	}
	return nil
}

// CheckDecided does that for each batch that a block made final.
func (r *Replica) CheckDecided(truth disputelog.Truth, decided []*disputelog.Story) (err error) {
	for _, story := range decided {
		err = errors.Join(err, r.checkFinal(truth, story.Period(), story.Final.Root))
	}
	return err
}

// agreedThrough returns the last batch, up to a final one, that the node may call final.
func (r *Replica) agreedThrough(final uint64) uint64 {
	if from := r.alarm.from.Load(); from != 0 {
		return min(final, from-1)
	}
	return final
}

// Retract takes back what a stored story said before the node knew of an earlier false root.
func (r *Replica) Retract(stored *api.Batch) {
	if stored.State == api.PostedState_POSTED_STATE_FINAL && r.agreedThrough(stored.Number) < stored.Number {
		stored.State = api.PostedState_POSTED_STATE_CLAIMED
	}
}

// recallDivergence looks for what earlier lives of the node found, and for what its starting state shows.
func (r *Replica) recallDivergence(saved *Checkpoint, base *ledger.State, engine *replay.Engine) error {
	switch note, err := alarmFormat.ReadBytes(r.AlarmPath()); {
	case errors.Is(err, os.ErrNotExist):
	case IsDamage(err) || err == nil && len(note) != len(r.ID)+8: // that there is one says enough
		return r.Diverge(1)
	case err != nil:
		return err
	case string(note[:len(r.ID)]) != string(r.ID[:]):
		return fmt.Errorf("%s is of another chain: delete it", r.AlarmPath())
	default:
		r.alarm.from.Store(binary.LittleEndian.Uint64(note[len(r.ID):]))
		return nil
	}
	if saved.Agreed < base.Final().Batch {
		return r.Diverge(saved.Agreed + 1)
	}
	return r.checkEscrow(factsOf(base), engine)
}

// checkEscrow looks for a theft under the roots that the node has taken on trust. The engine must be at the same block.
func (r *Replica) checkEscrow(at Facts, engine *replay.Engine) error {
	var covered bool
	if engine.Read(func(_ uint64, store *state.Store) { covered = escrowCovers(at, exchange.NewView(store)) }); covered || r.alarm.from.Load() != 0 {
		return nil
	}
	r.Log.Error("escrow holds less than the exchange owes, so some earlier final root was false", "block", at.Height)
	return r.Diverge(1)
}

// escrowCovers reports whether the ledger holds all that the exchange owes, as it always does while final roots are true.
func escrowCovers(at Facts, v exchange.View) bool {
	escrows := slices.Clone(at.Escrows)
	owes := func(asset int, amount uint64) bool {
		if asset >= len(escrows) || amount > escrows[asset].Held {
			return false
		}
		escrows[asset].Held -= amount
		return true
	}
	for asset, total := range v.Totals() {
		if !owes(asset, total) {
			return false
		}
	}
	_, count := v.Outbox()
	for number := at.Paid; number < count; number++ {
		if w, ok := v.Withdrawal(number); !ok || !owes(int(w.Asset), w.Amount) {
			return false
		}
	}
	return at.Paid <= count
}
