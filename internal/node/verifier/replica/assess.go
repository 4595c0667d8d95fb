package replica

import (
	"errors"
	"fmt"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/node/verifier/disputelog"
	"github.com/tidewell/quayside/internal/node/verifier/history"
)

// Assessment is the node's opinion of the ledger's roots, at one moment.
type Assessment struct {
	disputelog.Safety
	Head       *Head
	View       *LedgerView
	BlocksLeft int64
	// Window is the most that BlocksLeft can be: the challenge window, or less as a shorter one draws near.
	Window uint64
}

// Judge returns the latest view of the ledger with a judge for it. The head
// comes first, since it drops a true root only after the view has dropped its batch.
func (r *Replica) Judge() (disputelog.Judge, *Head, *LedgerView) {
	h := r.Head.Get()
	view := r.Ledger.Get()
	return disputelog.Judge{
		Params: view.Params, Truth: h.Truth, Height: view.Height, BlockTime: r.Genesis.BlockTime(),
		BackingFrom: view.BackingFrom, FalseFrom: r.alarm.from.Load(), HeldAfter: view.HeldAfter, Next: view.HeldParams,
	}, h, view
}

func (r *Replica) outlook(base *ledger.State, truth disputelog.Truth) game.Outlook {
	var own *game.Key
	if r.Player != nil {
		own = new(r.Player.Key())
	}
	return base.Game().Outlook(own, truth.Root).Then(base.NextGame())
}

// Assess needs a published head.
func (r *Replica) Assess() Assessment {
	judge, h, view := r.Judge()
	safety := judge.Safety(view.outlines, view.outlook)
	left := int64(safety.Until) - int64(max(r.Contact.LikelyTip(), view.Height))
	if h.Diverged() || !r.Contact.Called.Load() { // it may have been down for any time
		left = min(left, 0)
	}
	return Assessment{Safety: safety, Head: h, View: view, BlocksLeft: left, Window: view.outlook.Horizon - view.Height}
}

// Backed reports whether somebody has backed the last true root that there has been time to back.
func (r *Replica) Backed() bool {
	judge, _, view := r.Judge()
	return judge.Backed(view.outlines)
}

// Ready returns why the node should get no clients, if it should not.
func (r *Replica) Ready() error {
	h := r.Head.Get()
	if h == nil {
		return errors.New("it is loading its state")
	} else if trouble := r.Lookout.Trouble(); trouble != "" {
		return errors.New(trouble)
	} else if reason := r.Contact.NotReached(h.Height); reason != "" {
		return errors.New(reason)
	} else if fresh := r.Contact.Freshness(h.Height); fresh.Stale {
		return errors.New(fresh.Reason)
	} else if h.Diverged() {
		return errors.New(Divergence(h))
	}
	return nil
}

// Divergence says in words that a head has diverged.
func Divergence(h *Head) string {
	return fmt.Sprintf("%s, after batch %d", disputelog.Diverged, h.Agreed)
}

// DescribePosition returns a position as the API has it.
func DescribePosition(at history.Position) *api.Position {
	return &api.Position{Height: at.Height, Transactions: at.Transactions}
}

// IsStarting reports whether the node has only just started, and is catching up. Its position then says nothing of the chain's
// danger. The wait is a small part of the window, so a node that does not catch up still raises its alerts in good time.
func (r *Replica) IsStarting(h *Head) bool {
	const windowShare, least = 30, 5 * time.Second
	grace := max(least, time.Duration(h.Params.PaceWindow()/windowShare)*r.Genesis.BlockTime())
	return time.Since(r.Contact.started) < grace && r.Contact.NotReached(h.Height) != ""
}

func (r *Replica) noteDecision(told *api.GetDisputeResponse) {
	b := told.Batch
	if r.OnDecision != nil {
		r.OnDecision(b)
	}
	switch r.rootsRemoved.Add(float64(b.RemovedRoots)); {
	case b.FinalRoot != b.TrueRoot:
		r.Log.Error("a false root is final", "batch", b.Number, "root", b.FinalRoot, "true_root", b.TrueRoot)
	case b.InvalidRoots > 0:
		r.Log.Info("the true root is final", "batch", b.Number, "false_roots_removed", b.RemovedRoots, "step_proofs", told.StepProofs)
	}
}
