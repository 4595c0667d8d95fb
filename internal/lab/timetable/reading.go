package timetable

import (
	"context"
	"errors"
	"io"
	"math"
	"net/http"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/tidewell/quayside/internal/sys/net/serve"
	"github.com/tidewell/quayside/internal/sys/stage"
)

const (
	processMetric  = "process_cpu_seconds_total"
	startedMetric  = "process_start_time_seconds"
	coresMetric    = "go_sched_gomaxprocs_threads"
	acceptedMetric = "quayside_sequencer_accepted_total"
	missesMetric   = "quayside_sequencer_misses_total"

	maxMetricsBytes = 4 << 20
)

// counter is a metric, and the values of up to two labels.
type counter struct{ metric, first, second string }

// counted has the metrics whose growth is added up, with their labels.
var counted = map[string][2]string{
	processMetric: {}, stage.SecondsMetric: {"stage", "state"}, stage.DiskMetric: {"direction"},
	stage.ProcessorMetric: {"mode"}, stage.NetworkMetric: {"device", "direction"},
}

// block is one in some phase.
type block struct {
	phase  stage.Phase
	height uint64
}

// reading is a node's metrics at one moment.
type reading struct {
	asked, answered time.Duration // since the run began, by the reader's clock

	clock, started  float64 // Unix times, by the node's
	blocks          map[block]float64
	machine         string
	cores, accepted float64
	misses          float64
	counters        map[counter]float64
}

func read(ctx context.Context, client *http.Client, address string, start time.Time) (*reading, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, serve.URL(address)+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	asked := time.Since(start)
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	answered := time.Since(start)
	if response.StatusCode != http.StatusOK {
		return nil, errors.New(response.Status)
	}
	r, err := parse(http.MaxBytesReader(nil, response.Body, maxMetricsBytes))
	if err == nil {
		r.asked, r.answered = asked, answered
	}
	return r, err
}

func parse(text io.Reader) (*reading, error) {
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(text)
	if err != nil {
		return nil, err
	}
	r := &reading{blocks: map[block]float64{}, counters: map[counter]float64{}}
	for name, into := range map[string]*float64{
		stage.ClockMetric: &r.clock, startedMetric: &r.started, coresMetric: &r.cores, acceptedMetric: &r.accepted, missesMetric: &r.misses,
	} {
		for _, m := range families[name].GetMetric() {
			*into = value(m)
		}
	}
	for _, m := range families[stage.MachineMetric].GetMetric() {
		r.machine = label(m, "id")
	}
	for name, labels := range counted {
		for _, m := range families[name].GetMetric() {
			r.counters[counter{name, label(m, labels[0]), label(m, labels[1])}] = value(m)
		}
	}
	times := map[[2]string]float64{}
	for _, m := range families[stage.ReachedMetric].GetMetric() {
		times[[2]string{label(m, "phase"), label(m, "back")}] = value(m)
	}
	for _, m := range families[stage.HeightMetric].GetMetric() {
		r.blocks[block{stage.Phase(label(m, "phase")), uint64(value(m))}] = times[[2]string{label(m, "phase"), label(m, "back")}]
	}
	return r, nil
}

// value is 0 for what no count or time can be, since one NaN would cost a run its whole result in JSON.
func value(m *dto.Metric) float64 {
	if v := m.GetCounter().GetValue() + m.GetGauge().GetValue(); v > 0 && v < math.MaxUint64 {
		return v
	}
	return 0
}

func label(m *dto.Metric, name string) string {
	for _, pair := range m.GetLabel() {
		if pair.GetName() == name {
			return pair.GetValue()
		}
	}
	return ""
}
