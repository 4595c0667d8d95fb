package ledger

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/chain"
)

const metricPrefix = "quayside_ledger_"

type metrics struct {
	interval                         prometheus.Histogram
	txs, bytes, submitted            *prometheus.CounterVec
	waiting                          *prometheus.GaugeVec
	room                             prometheus.Gauge
	extraRounds, served, doubleSigns prometheus.Counter
}

func newMetrics(registry prometheus.Registerer) *metrics {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix(metricPrefix, registry))
	counter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	counters := func(name, help, label string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{label})
	}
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
		room:        factory.NewGauge(prometheus.GaugeOpts{Name: "data_room_bytes", Help: "The most bytes of chunks that this node allowed its last proposal."}),
		extraRounds: counter("extra_rounds_total", "Rounds of consensus that decided no block."),
		served:      counter("served_bytes_total", "Bytes of blocks and checkpoints sent to readers."),
		doubleSigns: counter("double_signs_total", "Pairs of contradicting votes seen from other validators."),
	}
}

func (m *metrics) observe(e *chain.Effects, interval time.Duration, priorRound int32) {
	m.interval.Observe(interval.Seconds())
	m.extraRounds.Add(float64(priorRound))
	for lane, used := range e.Lanes {
		m.txs.WithLabelValues(chain.Lane(lane).String()).Add(float64(used.Slots))
		m.bytes.WithLabelValues(chain.Lane(lane).String()).Add(float64(used.Bytes))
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
	gauge("height", "The last block applied.", float64(s.Height))
	gauge("blocks_behind", "Signed blocks that this node has not applied.", float64(s.Tip-s.Height))
	gauge("oldest_height", "The lowest block kept.", float64(s.OldestHeight))
	gauge("idle_seconds", "Time since the last block was applied.", float64(s.IdleMillis)/1000)
	gauge("validators", "Validators in the genesis.", float64(len(c.node.genesis.Validators)))
	gauge("validators_heard", "Validators heard from just now, this one included.", float64(s.ValidatorsHeard))
	gauge("quorum", "Validators needed for a block.", float64(s.Quorum))
	gauge("voting", "1 if this node signs votes.", flag[s.Voting])
	gauge("current", "1 if this node is in step with a ledger that is making blocks.", flag[s.Condition == api.LedgerCondition_LEDGER_CONDITION_CURRENT])
}
