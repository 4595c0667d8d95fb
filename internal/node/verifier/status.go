package verifier

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/node/verifier/challenger"
	"github.com/tidewell/quayside/internal/node/verifier/disputelog"
	"github.com/tidewell/quayside/internal/node/verifier/replica"
	"github.com/tidewell/quayside/internal/sys/clock"
)

const alertInterval = time.Second

func (n *node) status() *api.GetVerifierStatusResponse {
	out := &api.GetVerifierStatusResponse{ChainId: n.ID.String(), LedgerHeight: n.Up.Tip().Height}
	if err := n.Ready(); err != nil {
		out.NotReady = err.Error()
	}
	if n.Head.Get() == nil {
		out.Freshness = &api.Freshness{Stale: true, BlocksBehind: out.LedgerHeight, Reason: out.NotReady}
		return out
	}
	a := n.Assess()
	out.Position, out.Freshness = replica.DescribePosition(a.Head.Position), n.Contact.Freshness(a.Head.Height)
	out.FollowedHeight, out.SealedBatch, out.CheckedBatch = a.View.Height, a.View.Sealed, a.Head.Truth.Last()
	out.FinalBatch, out.FinalRoot = a.View.Final.Batch, a.View.Final.Root.String()
	out.Diverged, out.AgreedBatch = a.Head.Diverged(), min(a.Head.Agreed, a.View.Final.Batch)
	out.SafetyBlocks, out.InvalidRoots, out.UncheckedRoots = a.BlocksLeft, uint32(a.Invalid), uint32(a.Unchecked)
	out.Duels, out.Overtime = uint32(a.View.Duels), a.View.Overtime.Tell(a.View.Height, n.Genesis.BlockTime())
	out.Backed = n.Backed()
	out.Slowed, out.BackingFrom = a.View.Slowed.String(), a.View.BackingFrom
	if n.defender != nil {
		out.Challenger = n.defender.Describe()
	}
	if n.historian != nil {
		recorded := n.historian.Recorded.Get()
		out.HistoryFrom, out.HistoryTo = replica.DescribePosition(recorded.Start()), replica.DescribePosition(recorded.End())
		out.OnTrust = new(n.historian.OnTrust())
		out.HistoryNote, out.OpenFeeds = n.historian.Note(recorded), uint32(n.service.OpenFeeds.Load())
	}
	for _, alert := range n.alerts(a) {
		out.Alerts, out.AlertNames = append(out.Alerts, alert.text), append(out.AlertNames, alert.name)
	}
	return out
}

// alert is something that an operator should look at. Its name is stable.
type alert struct{ name, text string }

var alertNames = []string{
	"diverged", "low_safety", "invalid_root", "stale", "unstaked", "low_clock", "spending_allowance", "low_allowance", "slow_link", "low_memory", "too_slow",
	"short_history", "low_disk", "braking", "barred", "unsurveyed", "no_spare_bond", "history_failed", "rolled_back", "lost_history", "archive_failed", "false_history",
}

func (n *node) alerts(a replica.Assessment) (alerts []alert) {
	add := func(when bool, name, format string, args ...any) {
		if when {
			alerts = append(alerts, alert{name, fmt.Sprintf(format, args...)})
		}
	}
	params, fresh := a.View.Params, n.Contact.Freshness(a.Head.Height)
	add(a.Head.Diverged(), "diverged", "%s", replica.Divergence(a.Head))
	trouble, aside := n.Lookout.Trouble(), n.Lookout.Alert()
	add(trouble != "", "rolled_back", "%s", trouble)
	add(aside != "", "lost_history", "%s", aside)
	if n.IsStarting(a.Head) {
		return alerts
	}
	if h := n.historian; h != nil {
		failure := h.History.Failure()
		add(failure != nil, "history_failed", "history is out of service, and the node goes on without it: %v", failure)
		failure = h.History.ArchiveFailure()
		add(failure != nil, "archive_failed", "old history cannot be archived or mended for now: %v", failure)
		add(h.History.Distrusts() && h.IsRefilling(), "false_history", "history that this node took on trust was false, and so may its answers have been; it is replaying that part itself")
	}
	// Until the node has followed the ledger to where it was at the start, the duels that it sees may be long over.
	current := n.Contact.NotReached(a.View.Height) == ""
	add(a.BlocksLeft < int64(a.Window/4), "low_safety",
		"a root that this node has not checked or beaten %s %d blocks", disputelog.LowSafety, max(a.BlocksLeft, 0))
	add(current && a.Invalid > 0, "invalid_root", "invalid roots that are not beaten yet: %d", a.Invalid)
	add(n.defender != nil && n.defender.Braking.Load(), "braking", "replay is %d blocks behind, so this node is braking the ledger to its floor, which adds to its stake's debt",
		fresh.BlocksBehind)
	add(fresh.Stale, "stale", "%s", fresh.Reason)
	if h := n.historian; h != nil {
		if note := h.Note(h.Recorded.Get()); note != "" {
			add(h.IsRefilling(), "short_history", "%s", note)
		}
		add(h.NeedsRoom(), "low_disk", "the disk is nearly full: %s", h.RoomNote())
	}
	if c := n.defender.Standing(); c != nil {
		add(c.Trouble != "", "unstaked", "%s", c.Trouble)
		add(c.Spare != "", "no_spare_bond", "%s", c.Spare)
		add(c.BarredFrom != 0, "barred", "a decree bars this node's stake from braking after block %d; it then needs a second bond to brake", c.BarredFrom)
		add(c.Shortage != "", "low_memory", "%s", c.Shortage)
		add(c.Slowness != "", "too_slow", "%s", c.Slowness)
		owed := n.Engine.Unsurveyed(a.View.Final.Batch)
		add(owed > 0, "unsurveyed", "%d undecided batches still need their survey, which a duel would pay for from its clock", owed)
		// The challenger speaks only after a block, so it cannot say that none comes.
		unseen := n.Contact.Unseen()
		if c.Duels > 0 && unseen > 0 {
			add(true, "slow_link", "this node is in a dispute, and has probably missed %d blocks of it: "+
				"its link from the ledger is down or too thin for this dispute, unless the ledger has halted", unseen)
		} else {
			add(c.RecentDelay != "", "slow_link", "%s", c.RecentDelay)
		}
		left := c.ClockLeft - min(c.ClockLeft, unseen)
		add(current && c.Duels > 0 && left < params.Clock/4, "low_clock", "a duel's clock may have only %d blocks left", left)
		allowed, lasts := c.Allowance, clock.Blocks(c.Allowance.Left, n.Genesis.BlockTime())
		add(allowed.Spending || allowed.Full > 0 && c.Duels > 0 && unseen > params.Clock, "spending_allowance",
			"this node's moves are past their clock, so it is spending its allowance; after block %d it had %s left", a.View.Height, lasts)
		add(current && allowed.Left < allowed.Full/3, "low_allowance",
			"this node %s %s until batch %d is final; keep another verifier running until then", challenger.ShortAllowance, lasts, allowed.Period)
	}
	return alerts
}

// reportAlerts logs and counts each alert when it starts, and logs when it ends.
// It looks at least once a block, since a whole duel can take just eight.
func (n *node) reportAlerts(ctx context.Context) error {
	if n.defender != nil {
		n.checkDiskForDisputes(n.defender.Duty)
	}
	var raised []alert
	for clock.Sleep(ctx, min(alertInterval, n.Genesis.BlockTime())) {
		now := n.alerts(n.Assess())
		for _, a := range now {
			if !slices.ContainsFunc(raised, func(b alert) bool { return a.name == b.name }) {
				n.Log.Warn(a.text, "alert", a.name)
				n.alertsRaised.WithLabelValues(a.name).Inc()
			}
		}
		for _, a := range raised {
			if !slices.ContainsFunc(now, func(b alert) bool { return a.name == b.name }) {
				n.Log.Info("the alert is over", "alert", a.name)
			}
		}
		raised = now
	}
	return ctx.Err()
}
