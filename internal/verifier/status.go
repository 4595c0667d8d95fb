package verifier

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/verifier/chronicle"
	"github.com/tidewell/quayside/internal/wake"
)

const alertInterval = time.Second

// assessment is the node's opinion of the ledger's roots, at one moment.
type assessment struct {
	chronicle.Safety
	head       *head
	view       *ledgerView
	blocksLeft int64
}

// judge returns the latest view of the ledger with a judge for it. The head
// comes first, since it drops a true root only after the view has dropped its batch.
func (n *node) judge() (chronicle.Judge, *head, *ledgerView) {
	h := n.head.get()
	view := n.ledger.get()
	return chronicle.Judge{Params: n.genesis.Game, Truth: h.truth, Height: view.Height}, h, view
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
	return fmt.Sprintf("the ledger has made a root final that this node did not compute, after batch %d", h.agreed)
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
	out.SafetyBlocks, out.InvalidRoots, out.UncheckedRoots = a.blocksLeft, uint32(a.Invalid), uint32(a.Unchecked)
	out.Duels, out.Challenger = uint32(a.view.duels), a.view.challenger
	out.HistoryFrom, out.HistoryTo = position(&facts{Position: recorded.Start()}), position(&facts{Position: recorded.End()})
	for _, alert := range n.alerts(a) {
		out.Alerts = append(out.Alerts, alert.text)
	}
	return out
}

// alert is something that an operator should look at. Its name is stable.
type alert struct{ name, text string }

var alertNames = []string{"diverged", "low_safety", "invalid_root", "stale", "unstaked", "low_cover", "low_clock"}

func (n *node) alerts(a assessment) (alerts []alert) {
	add := func(when bool, name, format string, args ...any) {
		if when {
			alerts = append(alerts, alert{name, fmt.Sprintf(format, args...)})
		}
	}
	params, fresh := n.genesis.Game, n.contact.freshness(a.head.Height)
	add(a.head.diverged(), "diverged", "%s", divergence(a.head))
	add(a.blocksLeft < int64(params.Window/4), "low_safety",
		"a root that this node has not checked or beaten could be final in %d blocks", max(a.blocksLeft, 0))
	add(a.Invalid > 0, "invalid_root", "invalid roots that are not beaten yet: %d", a.Invalid)
	add(fresh.Stale, "stale", "%s", fresh.Reason)
	add(a.view.trouble != "", "unstaked", "%s", a.view.trouble)
	if c := a.view.challenger; c != nil {
		add(int(c.OutrankedBy) >= params.Cover/2, "low_cover",
			"%d stakes outrank this node's, and at %d it is no longer sure to win", c.OutrankedBy, params.Cover)
		add(c.Duels > 0 && c.ClockBlocksLeft < params.Clock/4, "low_clock", "a duel's clock has %d blocks left", c.ClockBlocksLeft)
	}
	return alerts
}

// reportAlerts logs and counts each alert when it starts, and logs when it ends.
// It looks at least once a block, since a whole duel can take just eight.
func (n *node) reportAlerts(ctx context.Context) error {
	var raised []alert
	for wake.Sleep(ctx, min(alertInterval, n.genesis.BlockTime())) {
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
