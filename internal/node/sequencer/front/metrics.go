package front

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tidewell/quayside/internal/node/sequencer/job"
)

type metrics struct {
	answers  [job.Verdicts]prometheus.Counter
	wait     prometheus.Histogram
	passedOn prometheus.Counter
}

func newMetrics(d *Desk, ready func() error, registry prometheus.Registerer) *metrics {
	with := promauto.With(registry)
	gauge := func(name, help string, read func() float64) {
		with.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, read)
	}
	gauge("ready", "Whether the node takes transactions.", func() float64 {
		if ready() != nil {
			return 0
		}
		return 1
	})
	gauge("pressure", "From 0, where the heaviest senders are refused, to 1, where all are.", d.gate.Pressure)
	gauge("busy", "Goroutines that are running or ready to, for each core.", d.gate.Spread.Busy)
	gauge("most_room", "How far below 1.5 the least busy gateway or sequencer is, as this node has heard.", d.gate.Spread.MostRoom)
	gauge("streams", "Open streams and feeds.", func() float64 { return float64(d.streams.Taken() + d.Feeds.Taken()) })
	with.NewCounterFunc(prometheus.CounterOpts{Name: "signatures_total", Help: "Signatures checked by this node."},
		func() float64 { return float64(d.gate.Checked()) })

	m := &metrics{wait: with.NewHistogram(prometheus.HistogramOpts{Name: "answer_seconds",
		Help: "Time from a request's arrival to its answers.", Buckets: prometheus.ExponentialBuckets(0.001, 2, 13)})}
	m.passedOn = with.NewCounter(prometheus.CounterOpts{Name: "passed_on_total", Help: "Responses that told their client to try another node."})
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
