package replica

import "github.com/prometheus/client_golang/prometheus"

// MetricPrefix starts the name of each of a verifier's metrics.
const MetricPrefix = "quayside_verifier_"

// Metrics collects those of a node's parts, before it runs.
type Metrics struct{ All []prometheus.Collector }

// Counter adds one.
func (m *Metrics) Counter(name, help string) prometheus.Counter {
	c := prometheus.NewCounter(prometheus.CounterOpts{Name: MetricPrefix + name, Help: help})
	m.All = append(m.All, c)
	return c
}

// Histogram adds one.
func (m *Metrics) Histogram(name, help string, buckets []float64) prometheus.Histogram {
	h := prometheus.NewHistogram(prometheus.HistogramOpts{Name: MetricPrefix + name, Help: help, Buckets: buckets})
	m.All = append(m.All, h)
	return h
}
