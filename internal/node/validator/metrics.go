package validator

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/ledger"
)

const metricPrefix = "quayside_ledger_"

type metrics struct {
	interval                         prometheus.Histogram
	txs, bytes, submitted            *prometheus.CounterVec
	waiting                          *prometheus.GaugeVec
	extraRounds, served, doubleSigns prometheus.Counter
	gameMissed, lacked, demoted      prometheus.Counter
	uploaded, fetched                prometheus.Counter
	decide                           prometheus.Histogram
}

func newMetrics(registry prometheus.Registerer) *metrics {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix(metricPrefix, registry))
	counter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	counters := func(name, help, label string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{label})
	}
	arrived := counters("chunk_bytes_total", "Bytes of chunks that were uploaded to this node, or that it fetched for want of that.", "source")
	return &metrics{
		interval: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "block_interval_seconds", Help: "Time between blocks, as this node applied them.",
			Buckets: []float64{.05, .1, .15, .25, .5, 1, 1.5, 2, 2.5, 3, 4, 6, 10, 30},
		}),
		txs:       counters("transactions_total", "Transactions in blocks.", "lane"),
		bytes:     counters("transaction_bytes_total", "Bytes of transactions in blocks.", "lane"),
		submitted: counters("submitted_total", "Transactions offered to the pool: pooled, or the code of the refusal.", "result"),
		waiting: factory.NewGaugeVec(prometheus.GaugeOpts{
			Name: "pool_transactions", Help: "Transactions left in the pool after the last block.",
		}, []string{"lane"}),
		demoted:     counter("demoted_total", "Transactions from stakers that had to wait among the strangers'."),
		extraRounds: counter("extra_rounds_total", "Rounds of consensus that decided no block."),
		gameMissed:  counter("game_proposals_missed_total", "Proposals of this node that were mostly the game's, and did not become a block."),
		lacked:      counter("chunks_lacked_total", "Chunks that a decided block named before this node had them."),
		uploaded:    arrived.WithLabelValues("upload"),
		fetched:     arrived.WithLabelValues("peer"),
		decide: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "decide_seconds", Help: "Time from this node's starting a proposal to its having applied the block.",
			Buckets: []float64{.01, .02, .03, .05, .075, .1, .15, .2, .3, .5, 1, 2, 4},
		}),
		served:      counter("served_bytes_total", "Bytes of blocks and checkpoints sent to readers."),
		doubleSigns: counter("double_signs_total", "Pairs of contradicting votes seen from other validators."),
	}
}

func (m *metrics) observe(e *ledger.Effects, interval time.Duration, priorRound int32) {
	m.interval.Observe(interval.Seconds())
	m.extraRounds.Add(float64(priorRound))
	for lane, used := range e.Lanes {
		m.txs.WithLabelValues(ledger.Lane(lane).String()).Add(float64(used.Slots))
		m.bytes.WithLabelValues(ledger.Lane(lane).String()).Add(float64(used.Bytes))
	}
}

// statusCollector gives one reading of the status as gauges.
type statusCollector struct{ node *node }

func (c statusCollector) Describe(out chan<- *prometheus.Desc) { prometheus.DescribeByCollect(c, out) }

func (c statusCollector) Collect(out chan<- prometheus.Metric) {
	gauge := func(name, help string, value float64) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc(metricPrefix+name, help, nil, nil), prometheus.GaugeValue, value)
	}
	flag := map[bool]float64{true: 1}
	s := c.node.status()
	chunks, bytes := c.node.chunks.Waiting()
	gauge("waiting_chunks", "Chunks on the disk that no block has named yet.", float64(chunks))
	gauge("waiting_chunk_bytes", "Their bytes.", float64(bytes))
	gauge("height", "The last block applied.", float64(s.Height))
	gauge("blocks_behind", "Signed blocks that this node has not applied.", float64(s.Tip-s.Height))
	gauge("oldest_height", "The block from which it can serve all.", float64(s.OldestHeight))
	gauge("archived_height", "The last block in its archive.", float64(s.ArchivedHeight))
	gauge("archive_trouble", "1 if its archive is slow, down or damaged, or takes no file.", flag[s.ArchiveProblem != ""])
	mended := prometheus.NewDesc(metricPrefix+"archive_mended_total", "Files that its archive had lost or damaged, and has again.", nil, nil)
	out <- prometheus.MustNewConstMetric(mended, prometheus.CounterValue, float64(c.node.keeper.mended.Load()))
	gauge("idle_seconds", "Time since the last block was applied.", float64(s.IdleMillis)/1000)
	gauge("validators", "Validators of the next block.", float64(len(c.node.engine().Era.Validators)))
	gauge("era", "The number of the newest era that has had a block.", float64(s.Era))
	gauge("validators_heard", "Validators heard from just now, this one included.", float64(s.ValidatorsHeard))
	gauge("quorum", "Validators needed for a block.", float64(s.Quorum))
	gauge("voting", "1 if this node signs votes.", flag[s.Voting])
	gauge("current", "1 if this node is in step with a ledger that is making blocks.", flag[s.Condition == api.LedgerCondition_LEDGER_CONDITION_CURRENT])
}
