package verifier

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidewell/quayside/internal/core/dispute/player"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/node/verifier/replica"
)

func newAlertCounter(m *replica.Metrics) *prometheus.CounterVec {
	raised := prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: replica.MetricPrefix + "alerts_raised_total", Help: "Times that the named alert has begun, also between two scrapes.",
	}, []string{"name"})
	for _, name := range alertNames {
		raised.WithLabelValues(name) // a rise shows only after a scraped zero
	}
	m.All = append(m.All, raised)
	return raised
}

// gauges reports the node's status as it is at each scrape.
type gauges struct{ *node }

// Describe names no metric, since a watcher has fewer than a challenger.
func (gauges) Describe(chan<- *prometheus.Desc) {}

func (g gauges) Collect(out chan<- prometheus.Metric) {
	gauge := func(name, help string, value float64) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc(replica.MetricPrefix+name, help, nil, nil), prometheus.GaugeValue, value)
	}
	gauge("ready", "1 if the node is current and answers reads.", oneIf(g.Ready() == nil))
	gauge("lost_histories", "Folders of data that the node set aside when a restore lost blocks.", float64(g.Lookout.SetAsideCount()))
	if g.Head.Get() == nil {
		return
	}
	a := g.Assess()
	raised := g.alerts(a)
	desc := prometheus.NewDesc(replica.MetricPrefix+"alert", "1 while the named alert is raised.", []string{"name"}, nil)
	for _, name := range alertNames {
		out <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, oneIf(slices.ContainsFunc(raised, func(a alert) bool { return a.name == name })), name)
	}
	if g.IsStarting(a.Head) {
		return
	}
	tip := max(g.Contact.LikelyTip(), a.View.Height)
	gauge("safety_blocks", "Blocks until a root that this node has not checked or beaten could become final.", float64(a.BlocksLeft))
	gauge("window_blocks", "The most that safety_blocks can be: the challenge window, or less as a shorter one draws near.", float64(a.Window))
	gauge("height", "The last block replayed.", float64(a.Head.Height))
	gauge("lag_blocks", "Blocks by which replay trails the ledger, with those that a silence may hide.", float64(tip-a.Head.Height))
	gauge("invalid_roots", "Invalid roots that are not beaten yet.", float64(a.Invalid))
	gauge("unchecked_roots", "Roots that this node has not checked yet.", float64(a.Unchecked))
	gauge("checked_batch", "The last batch replayed.", float64(a.Head.Truth.Last()))
	gauge("final_batch", "The last final batch.", float64(a.View.Final.Batch))
	gauge("undecided_batches", "Batches that are sealed and not final.", float64(a.View.Sealed-a.View.Final.Batch))
	gauge("duels", "Duels in progress between any stakes.", float64(a.View.Duels))
	gauge("overtime_blocks", "Blocks for which the next batch has been undecided past its window.", float64(a.View.Overtime.Blocks(a.View.Height)))
	gauge("slowed", "1 while the ledger is held to its floor, by a brake or by its backlog.", oneIf(a.View.Slowed != ledger.NotSlowed))
	followed := player.Pace{Tip: a.View.Height, Replayed: a.Head.Height, Excess: a.View.Excess, ExcessReplayed: a.Head.Excess}
	gauge("arrears_blocks", "What this node has followed and not yet replayed, in blocks at the floor.", float64(followed.Arrears()))
	if outbox := g.Outbox.Load(); outbox != nil {
		gauge("unpaid_withdrawals", "Withdrawals that are posted and not yet paid.", float64(outbox.Used))
		gauge("outbox_room", "The unpaid withdrawals at which only forced ones are taken.", float64(outbox.Limit))
	}
	if g.historian != nil {
		recorded := g.historian.Recorded.Get()
		gauge("history_bytes", "Disk that history takes, without the archive.", float64(recorded.Bytes()))
		gauge("history_unarchived_bytes", "The part of that which the archive lacks.", float64(recorded.WaitingBytes()))
		gauge("history_lag_blocks", "Blocks by which history trails replay.", float64(max(a.Head.Height, recorded.End().Height)-recorded.End().Height))
		gauge("feeds", "Open feeds.", float64(g.service.OpenFeeds.Load()))
	}
	if c := g.defender.Standing(); c != nil {
		gauge("staked", "This node's stake that is not out.", float64(c.Staked))
		gauge("brake_debt", "What this node's stake owes for braking.", float64(c.Debt))
		gauge("own_duels", "This node's duels in progress.", float64(c.Duels))
		gauge("moves_due", "Duels that wait for this node's move.", float64(c.MovesDue))
		if c.Allowance.Full > 0 {
			gauge("allowance_blocks", "The least allowance that this node has left in any period: how long it can still be cut off.", float64(c.Allowance.Left))
			gauge("full_allowance_blocks", "The most that allowance_blocks can be.", float64(c.Allowance.Full))
		}
		if c.Duels > 0 {
			gauge("clock_blocks_left", "The fewest blocks left on any of this node's clocks.", float64(c.ClockLeft))
		}
	}
}

func oneIf(set bool) float64 {
	if set {
		return 1
	}
	return 0
}
