package verifier

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/node/verifier/challenger"
	"github.com/tidewell/quayside/internal/node/verifier/disputelog"
	"github.com/tidewell/quayside/internal/sys/clock"
)

const alertInterval = time.Second

// assessment is the node's opinion of the ledger's roots, at one moment.
type assessment struct {
	disputelog.Safety
	head       *head
	view       *ledgerView
	blocksLeft int64
}

// judge returns the latest view of the ledger with a judge for it. The head
// comes first, since it drops a true root only after the view has dropped its batch.
func (n *node) judge() (disputelog.Judge, *head, *ledgerView) {
	h := n.head.get()
	view := n.ledger.get()
	return disputelog.Judge{Params: view.params, Truth: h.truth, Height: view.Height, BlockTime: n.genesis.BlockTime(), BackingFrom: view.backingFrom, FalseFrom: n.alarm.from.Load()}, h, view
}

// assess needs a published head.
func (n *node) assess() assessment {
	judge, h, view := n.judge()
	safety := judge.Safety(view.outlines)
	left := int64(safety.Until) - int64(max(n.contact.likelyTip(), view.Height))
	if h.diverged() {
		left = min(left, 0)
	}
	return assessment{Safety: safety, head: h, view: view, blocksLeft: left}
}

// ready returns why the node should get no clients, if it should not.
func (n *node) ready() error {
	h := n.head.get()
	if h == nil {
		return errors.New("it is loading its state")
	} else if trouble := n.lookout.Trouble(); trouble != "" {
		return errors.New(trouble)
	} else if reason := n.contact.notReached(h.Height); reason != "" {
		return errors.New(reason)
	} else if fresh := n.contact.freshness(h.Height); fresh.Stale {
		return errors.New(fresh.Reason)
	} else if h.diverged() {
		return errors.New(divergence(h))
	}
	return nil
}

func divergence(h *head) string {
	return fmt.Sprintf("%s, after batch %d", disputelog.Diverged, h.agreed)
}

func position(h *facts) *api.Position {
	return &api.Position{Height: h.Height, Transactions: h.Transactions}
}

func (n *node) status() *api.GetVerifierStatusResponse {
	out := &api.GetVerifierStatusResponse{ChainId: n.id.String(), LedgerHeight: n.up.Tip().Height, OpenFeeds: uint32(n.metrics.feeds.Load())}
	if err := n.ready(); err != nil {
		out.NotReady = err.Error()
	}
	if n.head.get() == nil {
		out.Freshness = &api.Freshness{Stale: true, BlocksBehind: out.LedgerHeight, Reason: out.NotReady}
		return out
	}
	recorded, a := n.recorded.get(), n.assess()
	out.Position, out.Freshness = position(&a.head.facts), n.contact.freshness(a.head.Height)
	out.FollowedHeight, out.SealedBatch, out.CheckedBatch = a.view.Height, a.view.sealed, a.head.truth.Last()
	out.FinalBatch, out.FinalRoot = a.view.final.Batch, a.view.final.Root.String()
	out.Diverged, out.AgreedBatch = a.head.diverged(), a.head.agreed
	out.SafetyBlocks, out.InvalidRoots, out.UncheckedRoots = a.blocksLeft, uint32(a.Invalid), uint32(a.Unchecked)
	a.view.tellGame(out, n.genesis.BlockTime())
	out.HistoryFrom, out.HistoryTo = position(&facts{Position: recorded.Start()}), position(&facts{Position: recorded.End()})
	out.HistoryNote = n.historyNote(recorded)
	for _, alert := range n.alerts(a) {
		out.Alerts = append(out.Alerts, alert.text)
	}
	return out
}

// alert is something that an operator should look at. Its name is stable.
type alert struct{ name, text string }

var alertNames = []string{
	"diverged", "low_safety", "invalid_root", "stale", "unstaked", "low_clock", "spending_allowance", "low_allowance", "slow_link", "low_memory", "too_slow",
	"short_history", "low_disk", "braking", "barred", "unsurveyed", "no_spare_bond", "history_failed", "rolled_back", "lost_history",
}

// isStarting reports whether the node has only just started, and is catching up. Its position then says nothing of the chain's
// danger. The wait is a small part of the window, so a node that does not catch up still raises its alerts in good time.
func (n *node) isStarting(h *head) bool {
	const windowShare, least = 30, 5 * time.Second
	grace := max(least, time.Duration(h.params.PaceWindow()/windowShare)*n.genesis.BlockTime())
	return time.Since(n.contact.started) < grace && n.contact.notReached(h.Height) != ""
}

func (n *node) alerts(a assessment) (alerts []alert) {
	add := func(when bool, name, format string, args ...any) {
		if when {
			alerts = append(alerts, alert{name, fmt.Sprintf(format, args...)})
		}
	}
	params, fresh := a.view.params, n.contact.freshness(a.head.Height)
	add(a.head.diverged(), "diverged", "%s", divergence(a.head))
	trouble, aside := n.lookout.Trouble(), n.lookout.Alert()
	add(trouble != "", "rolled_back", "%s", trouble)
	add(aside != "", "lost_history", "%s", aside)
	if n.isStarting(a.head) {
		return alerts
	}
	failure := n.history.Failure()
	add(failure != nil, "history_failed", "history is out of service, and the node goes on without it: %v", failure)
	// Until the node has followed the ledger to where it was at the start, the duels that it sees may be long over.
	current := n.contact.notReached(a.view.Height) == ""
	add(a.blocksLeft < int64(params.Window/4), "low_safety",
		"a root that this node has not checked or beaten %s %d blocks", disputelog.LowSafety, max(a.blocksLeft, 0))
	add(current && a.Invalid > 0, "invalid_root", "invalid roots that are not beaten yet: %d", a.Invalid)
	add(n.braking.Load(), "braking", "replay is %d blocks behind, so this node is braking the ledger to its floor, which adds to its stake's debt",
		fresh.BlocksBehind)
	add(fresh.Stale, "stale", "%s", fresh.Reason)
	if note := n.historyNote(n.recorded.get()); note != "" {
		add(n.isRefilling(), "short_history", "%s", note)
	}
	add(n.historyNeedsRoom(), "low_disk", "the disk is nearly full: the oldest history is dropped once under %d MiB is free", n.diskReserve()>>20)
	if c := a.view.challenger; c != nil {
		add(c.Trouble != "", "unstaked", "%s", c.Trouble)
		add(c.Spare != "", "no_spare_bond", "%s", c.Spare)
		add(c.BarredFrom != 0, "barred", "a decree bars this node's stake from braking after block %d; it then needs a second bond to brake", c.BarredFrom)
		add(c.Shortage != "", "low_memory", "%s", c.Shortage)
		add(c.Slowness != "", "too_slow", "%s", c.Slowness)
		owed := n.engine.Unsurveyed(a.view.final.Batch)
		add(owed > 0, "unsurveyed", "%d undecided batches still need their survey, which a duel would pay for from its clock", owed)
		// The challenger speaks only after a block, so it cannot say that none comes.
		unseen := n.contact.unseen()
		if c.Duels > 0 && unseen > 0 {
			add(true, "slow_link", "this node is in a dispute, and has probably missed %d blocks of it: "+
				"its link from the ledger is down or too thin for this dispute, unless the ledger has halted", unseen)
		} else {
			add(c.RecentDelay != "", "slow_link", "%s", c.RecentDelay)
		}
		left := c.ClockLeft - min(c.ClockLeft, unseen)
		add(current && c.Duels > 0 && left < params.Clock/4, "low_clock", "a duel's clock may have only %d blocks left", left)
		allowed, lasts := c.Allowance, clock.Blocks(c.Allowance.Left, n.genesis.BlockTime())
		add(allowed.Spending || allowed.Full > 0 && c.Duels > 0 && unseen > params.Clock, "spending_allowance",
			"this node's moves are past their clock, so it is spending its allowance; after block %d it had %s left", a.view.Height, lasts)
		add(current && allowed.Left < allowed.Full/3, "low_allowance",
			"this node %s %s until batch %d is final; keep another verifier running until then", challenger.ShortAllowance, lasts, allowed.Period)
	}
	return alerts
}

// reportAlerts logs and counts each alert when it starts, and logs when it ends.
// It looks at least once a block, since a whole duel can take just eight.
func (n *node) reportAlerts(ctx context.Context) error {
	var raised []alert
	for clock.Sleep(ctx, min(alertInterval, n.genesis.BlockTime())) {
		now := n.alerts(n.assess())
		for _, a := range now {
			if !slices.ContainsFunc(raised, func(b alert) bool { return a.name == b.name }) {
				n.log.Warn(a.text, "alert", a.name)
				n.metrics.alertsRaised.WithLabelValues(a.name).Inc()
			}
		}
		for _, a := range raised {
			if !slices.ContainsFunc(now, func(b alert) bool { return a.name == b.name }) {
				n.log.Info("the alert is over", "alert", a.name)
			}
		}
		raised = now
	}
	return ctx.Err()
}

func (n *node) noteDecision(told *api.GetDisputeResponse) {
	b := told.Batch
	switch n.metrics.rootsRemoved.Add(float64(b.RemovedRoots)); {
	case b.FinalRoot != b.TrueRoot:
		n.log.Error("a false root is final", "batch", b.Number, "root", b.FinalRoot, "true_root", b.TrueRoot)
	case b.InvalidRoots > 0:
		n.log.Info("the true root is final", "batch", b.Number, "false_roots_removed", b.RemovedRoots, "step_proofs", told.StepProofs)
	}
}
