package challenger

import "github.com/prometheus/client_golang/prometheus"

// Metrics measures a challenger's moves.
type Metrics struct{ wait, answer, seconds prometheus.Histogram }

// NewMetrics makes its histograms with the given function.
func NewMetrics(histogram func(name, help string, buckets []float64) prometheus.Histogram) *Metrics {
	return &Metrics{
		wait: histogram("move_wait_blocks", "Blocks from the start of this node's turn until its move was in a block.",
			[]float64{1, 2, 3, 5, 10, 20, 40, 80}),
		answer: histogram("move_answer_blocks", "Blocks from the start of this node's turn until the first block after it sent its move.",
			[]float64{1, 2, 3, 4, 5, 6, 8, 10, 12, 15, 20, 25, 30, 40, 50, 60, 80, 100, 130}),
		seconds: histogram("move_work_seconds", "Time to work out a move.", prometheus.ExponentialBuckets(0.005, 2, 13)),
	}
}

func (m *Metrics) count(landed []Landed) {
	for _, l := range landed {
		m.wait.Observe(float64(l.Waited))
		if l.Answered > 0 {
			m.answer.Observe(float64(l.Answered))
		}
	}
}
