package stage

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/procfs"
)

// Metrics collects every stage that has been started, the last blocks' times, and the machine's counters.
func Metrics() prometheus.Collector { return collector{procfs.DefaultMountPoint} }

type collector struct{ procDir string }

func (collector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, each := range []*prometheus.Desc{seconds, heights, reached, clock, machine, processor, network, storage} {
		descriptions <- each
	}
}

func (c collector) Collect(metrics chan<- prometheus.Metric) {
	collectStages(metrics)
	collectBlocks(metrics)
	collectMachine(metrics, c.procDir)
}
