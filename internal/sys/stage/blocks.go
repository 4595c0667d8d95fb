package stage

import (
	"maps"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// These say when the node had its last few blocks. The first two have the labels phase and back, which is 0 for the newest.
// The times are by the node's own clock, so the third tells a reader how far that is from its own.
const (
	HeightMetric  = "quayside_block_height"
	ReachedMetric = "quayside_block_timestamp_seconds"
	ClockMetric   = "quayside_time_seconds"
)

// KeptBlocks of each phase are in the metrics.
const KeptBlocks = 8

// Phase is how far a node has taken a block.
type Phase string

// The phases, in their order.
const (
	Stored   Phase = "stored"   // by a validator, with its chunks
	Fetched  Phase = "fetched"  // by a sequencer or a verifier
	Executed Phase = "executed" // and readers see its state
	Recorded Phase = "recorded" // in a verifier's history
)

type arrival struct {
	height uint64
	at     time.Time
}

var (
	arriving sync.Mutex
	arrivals = map[Phase][]arrival{} // the newest first

	heights = prometheus.NewDesc(HeightMetric, "The last blocks that reached a phase on this node.", []string{"phase", "back"}, nil)
	reached = prometheus.NewDesc(ReachedMetric, "Unix time at which each did.", []string{"phase", "back"}, nil)
	clock   = prometheus.NewDesc(ClockMetric, "Unix time on this node.", nil, nil)
)

// Reached notes that a block has just been through a phase.
func Reached(phase Phase, height uint64) {
	arriving.Lock()
	defer arriving.Unlock()
	earlier := arrivals[phase]
	arrivals[phase] = append([]arrival{{height, time.Now()}}, earlier[:min(len(earlier), KeptBlocks-1)]...)
}

func collectBlocks(metrics chan<- prometheus.Metric) {
	arriving.Lock()
	now := maps.Clone(arrivals) // so that no block waits for a reader
	arriving.Unlock()
	for phase, blocks := range now {
		for back, block := range blocks {
			labels := []string{string(phase), strconv.Itoa(back)}
			metrics <- prometheus.MustNewConstMetric(heights, prometheus.GaugeValue, float64(block.height), labels...)
			metrics <- prometheus.MustNewConstMetric(reached, prometheus.GaugeValue, unix(block.at), labels...)
		}
	}
	metrics <- prometheus.MustNewConstMetric(clock, prometheus.GaugeValue, unix(time.Now()))
}

func unix(t time.Time) float64 { return float64(t.UnixMicro()) / 1e6 }
