package verifier

import (
	"slices"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/dispute/player"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/node/verifier/challenger"
)

const metricPrefix = "quayside_verifier_"

type metrics struct {
	transactions, operations, trades prometheus.Counter
	rootsRemoved, shedBlocks         prometheus.Counter
	refetchedBlocks                  prometheus.Counter
	droppedReaders                   prometheus.Counter
	moves                            *challenger.Metrics
	alertsRaised                     *prometheus.CounterVec
	feeds                            atomic.Int64

	all []prometheus.Collector
}

func newMetrics() *metrics {
	m := new(metrics)
	counter := func(name, help string) prometheus.Counter {
		c := prometheus.NewCounter(prometheus.CounterOpts{Name: metricPrefix + name, Help: help})
		m.all = append(m.all, c)
		return c
	}
	histogram := func(name, help string, buckets []float64) prometheus.Histogram {
		h := prometheus.NewHistogram(prometheus.HistogramOpts{Name: metricPrefix + name, Help: help, Buckets: buckets})
		m.all = append(m.all, h)
		return h
	}
	m.transactions = counter("transactions_total", "Transactions replayed and recorded.")
	m.operations = counter("operations_total", "Operations replayed and recorded.")
	m.trades = counter("trades_total", "Trades replayed and recorded.")
	m.rootsRemoved = counter("roots_removed_total", "Roots that the ledger threw out.")
	m.shedBlocks = counter("history_shed_blocks_total", "Blocks left out of history because the disk was too slow.")
	m.refetchedBlocks = counter("refetched_blocks_total", "Blocks fetched twice, since replay was too far behind to keep them in memory.")
	m.droppedReaders = counter("feed_readers_dropped_total", "Feeds ended because their readers stopped reading.")
	m.moves = challenger.NewMetrics(histogram)
	m.alertsRaised = prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: metricPrefix + "alerts_raised_total", Help: "Times that the named alert has begun, also between two scrapes.",
	}, []string{"name"})
	for _, name := range alertNames {
		m.alertsRaised.WithLabelValues(name) // a rise shows only after a scraped zero
	}
	m.all = append(m.all, m.alertsRaised)
	return m
}

func (m *metrics) count(b *api.BlockSummary) {
	m.transactions.Add(float64(b.Transactions))
	m.operations.Add(float64(b.Operations))
	m.trades.Add(float64(b.Trades))
}

// gauges reports the node's status as it is at each scrape.
type gauges struct{ *node }

// Describe names no metric, since a watcher has fewer than a challenger.
func (gauges) Describe(chan<- *prometheus.Desc) {}

func (g gauges) Collect(out chan<- prometheus.Metric) {
	gauge := func(name, help string, value float64) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc(metricPrefix+name, help, nil, nil), prometheus.GaugeValue, value)
	}
	gauge("ready", "1 if the node is current and answers reads.", oneIf(g.ready() == nil))
	gauge("lost_histories", "Folders of data that the node set aside when a restore lost blocks.", float64(g.lookout.SetAsideCount()))
	if g.head.get() == nil {
		return
	}
	recorded, a := g.recorded.get(), g.assess()
	raised := g.alerts(a)
	desc := prometheus.NewDesc(metricPrefix+"alert", "1 while the named alert is raised.", []string{"name"}, nil)
	for _, name := range alertNames {
		out <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, oneIf(slices.ContainsFunc(raised, func(a alert) bool { return a.name == name })), name)
	}
	if g.isStarting(a.head) {
		return
	}
	tip := max(g.contact.likelyTip(), a.view.Height)
	gauge("safety_blocks", "Blocks until a root that this node has not checked or beaten could become final.", float64(a.blocksLeft))
	gauge("window_blocks", "The challenge window, which is the most that safety_blocks can be.", float64(a.view.params.Window))
	gauge("height", "The last block replayed.", float64(a.head.Height))
	gauge("lag_blocks", "Blocks by which replay trails the ledger, with those that a silence may hide.", float64(tip-a.head.Height))
	gauge("invalid_roots", "Invalid roots that are not beaten yet.", float64(a.Invalid))
	gauge("unchecked_roots", "Roots that this node has not checked yet.", float64(a.Unchecked))
	gauge("checked_batch", "The last batch replayed.", float64(a.head.truth.Last()))
	gauge("final_batch", "The last final batch.", float64(a.view.final.Batch))
	gauge("undecided_batches", "Batches that are sealed and not final.", float64(a.view.sealed-a.view.final.Batch))
	gauge("duels", "Duels in progress between any stakes.", float64(a.view.duels))
	gauge("overtime_blocks", "Blocks for which the next batch has been undecided past its window.", float64(a.view.overtime.Blocks(a.view.Height)))
	gauge("slowed", "1 while the ledger is held to its floor, by a brake or by its backlog.", oneIf(a.view.slowed != ledger.NotSlowed))
	followed := player.Pace{Tip: a.view.Height, Replayed: a.head.Height, Excess: a.view.excess, ExcessReplayed: a.head.excess}
	gauge("arrears_blocks", "What this node has followed and not yet replayed, in blocks at the floor.", float64(followed.Arrears()))
	gauge("history_bytes", "Disk that history takes.", float64(recorded.Bytes()))
	gauge("history_lag_blocks", "Blocks by which history trails replay.", float64(max(a.head.Height, recorded.End().Height)-recorded.End().Height))
	gauge("feeds", "Open feeds.", float64(g.metrics.feeds.Load()))
	if c := a.view.challenger; c != nil {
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
