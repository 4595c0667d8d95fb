package sequencer

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tidewell/quayside/internal/sequencer/job"
)

const metricPrefix = "quayside_sequencer_"

type metrics struct {
	answers [job.Verdicts]prometheus.Counter
	wait    prometheus.Histogram
}

func newMetrics(n *node, registry prometheus.Registerer) *metrics {
	registry = prometheus.WrapRegistererWithPrefix(metricPrefix, registry)
	registry.MustRegister(n.member.Metrics())
	with := promauto.With(registry)
	gauge := func(name, help string, read func() float64) {
		with.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, read)
	}
	flag := func(name, help string, read func() bool) {
		gauge(name, help, func() float64 {
			if read() {
				return 1
			}
			return 0
		})
	}
	counter := func(name, help string, read func() uint64) {
		with.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 { return float64(read()) })
	}
	flag("ready", "Whether the node takes transactions.", func() bool { return n.ready() == nil })
	flag("leader", "Whether the node leads.", func() bool { return n.session.Load() != nil })
	gauge("pressure", "From 0, where the heaviest senders are refused, to 1, where all are.", n.gate.Pressure)
	gauge("unposted_bytes", "Accepted data that is not posted.", func() float64 { return float64(n.replica.Log().Size.Bytes) })
	gauge("unposted_seconds", "How long the ledger has taken no chunk while one was ready.", func() float64 { return n.poster.Waited().Seconds() })
	gauge("ledger_height", "The last ledger block that the node has run, once it has caught up.", func() float64 { return float64(n.fitness()) })
	gauge("streams", "Open streams and feeds.", func() float64 { return float64(n.streams.Load() + n.feeds.Load()) })
	counter("accepted_total", "Transactions accepted by the whole group.", func() uint64 { return n.replica.Log().Tickets })
	counter("posted_total", "Transactions posted by the whole group.", func() uint64 { return n.replica.Log().Posted().Ticket })
	counter("adoptions_total", "Times that the ledger held a chunk which the log did not: a stolen key, or a lost log.",
		func() uint64 { return n.replica.Log().Adoptions })
	counter("signatures_total", "Signatures checked by this node.", n.gate.Checked)
	counter("rebuilds_total", "Times that this node has built its provisional state.", n.preview.Rebuilds)

	m := &metrics{wait: with.NewHistogram(prometheus.HistogramOpts{Name: "answer_seconds",
		Help: "Time from a request's arrival to its answers.", Buckets: prometheus.ExponentialBuckets(0.001, 2, 13)})}
	answers := with.NewCounterVec(prometheus.CounterOpts{Name: "answers_total", Help: "Answers that this node gave."}, []string{"answer"})
	for verdict := range job.Verdicts {
		if verdict != job.Next {
			m.answers[verdict] = answers.WithLabelValues(verdict.String())
		}
	}
	return m
}

func (m *metrics) answered(answers []job.Answer, wait time.Duration) {
	var counts [job.Verdicts]int
	for _, answer := range answers {
		counts[answer.Verdict]++
	}
	for verdict, count := range counts {
		if count > 0 {
			m.answers[verdict].Add(float64(count))
		}
	}
	m.wait.Observe(wait.Seconds())
}
