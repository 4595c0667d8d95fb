package verifier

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

func (n *node) alarmPath() string { return filepath.Join(n.data, "diverged") }

// diverge records that no final root can be trusted from a batch on.
func (n *node) diverge(batch uint64) error {
	n.alarm.mu.Lock()
	defer n.alarm.mu.Unlock()
	if known := n.alarm.from.Load(); known != 0 && known <= batch {
		return nil
	}
	n.alarm.from.Store(batch)
	return alarmFormat.WriteBytes(n.alarmPath(), binary.LittleEndian.AppendUint64(n.id[:len(n.id):len(n.id)], batch))
}

// checkFinal compares a period's final root with the true one, if that is known.
func (n *node) checkFinal(truth disputelog.Truth, period game.Period, root merkle.Hash) error {
	if own, known := truth.Root(period.Last); known && own != root {
		return n.diverge(period.First)
	}
	return nil
}

// checkDecided does that for each batch that a block made final.
func (n *node) checkDecided(truth disputelog.Truth, decided []*disputelog.Story) (err error) {
	for _, story := range decided {
		err = errors.Join(err, n.checkFinal(truth, story.Period(), story.Final.Root))
	}
	return err
}

// agreedThrough returns the last batch, up to a final one, that the node may call final.
func (n *node) agreedThrough(final uint64) uint64 {
	if from := n.alarm.from.Load(); from != 0 {
		return min(final, from-1)
	}
	return final
}

// retract takes back what a stored story said before the node knew of an earlier false root.
func (n *node) retract(stored *api.Batch) {
	if stored.State == api.PostedState_POSTED_STATE_FINAL && n.agreedThrough(stored.Number) < stored.Number {
		stored.State = api.PostedState_POSTED_STATE_CLAIMED
	}
}

// recallDivergence looks for what earlier lives of the node found, and for what its starting state shows.
func (n *node) recallDivergence(saved *checkpoint, base *ledger.State, engine *replay.Engine) error {
	switch note, err := alarmFormat.ReadBytes(n.alarmPath()); {
	case errors.Is(err, os.ErrNotExist):
	case isDamage(err) || err == nil && len(note) != len(n.id)+8: // that there is one says enough
		return n.diverge(1)
	case err != nil:
		return err
	case string(note[:len(n.id)]) != string(n.id[:]):
		return fmt.Errorf("%s is of another chain: delete it", n.alarmPath())
	default:
		n.alarm.from.Store(binary.LittleEndian.Uint64(note[len(n.id):]))
		return nil
	}
	if saved.Agreed < base.Final().Batch {
		return n.diverge(saved.Agreed + 1)
	}
	return n.checkEscrow(factsOf(base), engine)
}

// checkEscrow looks for a theft under the roots that the node has taken on trust. The engine must be at the same block.
func (n *node) checkEscrow(at facts, engine *replay.Engine) error {
	var covered bool
	if engine.Read(func(_ uint64, store *state.Store) { covered = escrowCovers(at, exchange.NewView(store)) }); covered || n.alarm.from.Load() != 0 {
		return nil
	}
	n.log.Error("escrow holds less than the exchange owes, so some earlier final root was false", "block", at.Height)
	return n.diverge(1)
}

// escrowCovers reports whether the ledger holds all that the exchange owes, as it always does while final roots are true.
func escrowCovers(at facts, v exchange.View) bool {
	escrows := slices.Clone(at.escrows)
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
	for number := at.paid; number < count; number++ {
		if w, ok := v.Withdrawal(number); !ok || !owes(int(w.Asset), w.Amount) {
			return false
		}
	}
	return at.paid <= count
}
