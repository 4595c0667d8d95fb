package serve

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/sys/vitals"
)

// VitalsPath is where a node gives its [vitals.Report].
const VitalsPath = "/vitals"

// lastWordsTime is twice what the systemd unit waits between starts, so that most calls of status hear them.
const lastWordsTime = 4 * time.Second

// withDisk also fails a node whose disk is in trouble, before the node has noticed.
func withDisk(ready func() error) func() error {
	return func() error {
		if trouble := vitals.Troubles().Disk; trouble != "" {
			return errors.New(trouble)
		}
		return ready()
	}
}

func (s *Server) reportVitals() {
	s.Mux.HandleFunc("GET "+VitalsPath, func(w http.ResponseWriter, _ *http.Request) {
		report := vitals.Troubles()
		report.Stopped = s.stopped
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(report) // it fails only if the client has gone
	})
	s.Metrics.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{
		Name: "quayside_log_dropped_lines_total", Help: "Lines of the log that were lost, since nothing read them.",
	}, func() float64 { return float64(vitals.DroppedLines()) }))
	for name, trouble := range map[string]func(vitals.Report) string{
		"log":   func(r vitals.Report) string { return r.Log },
		"disk":  func(r vitals.Report) string { return r.Disk },
		"files": func(r vitals.Report) string { return r.Files },
	} {
		s.Metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "quayside_trouble", Help: "1 while the node's log, disk or open files are in trouble. " + VitalsPath + " says how.",
			ConstLabels: prometheus.Labels{"with": name},
		}, func() float64 { return map[bool]float64{true: 1}[trouble(vitals.Troubles()) != ""] }))
	}
}

// SayWhy holds the client port of a node that has stopped for a few seconds, and refuses every call with the cause.
func (c Config) SayWhy(ctx context.Context, chain frame.ChainID, cause error) error {
	ctx, cancel := context.WithTimeout(ctx, lastWordsTime)
	defer cancel()
	why := func() error { return cause }
	s := New(chain, why)
	s.stopped, s.Drain, s.Linger = cause.Error(), 2*time.Second, 100*time.Millisecond
	s.Mux.Handle("/", probe(why))
	return s.Run(ctx, c)
}
