package serve

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"math"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	dto "github.com/prometheus/client_model/go"

	"github.com/tidewell/quayside/internal/sys/disk"
	"github.com/tidewell/quayside/internal/sys/home"
	"github.com/tidewell/quayside/internal/sys/net/budget"
	"github.com/tidewell/quayside/internal/sys/net/call"
	"github.com/tidewell/quayside/internal/sys/net/tcp"
	"github.com/tidewell/quayside/internal/sys/release"
)

// stamp names the node's chain on every answer: see [call.Pin]. It also tells proxies to pass a stream on as it comes.
func (s *Server) stamp(next http.Handler) http.Handler {
	chain := s.chain.String()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(call.ChainHeader, chain)
		if budget.Enveloped(r) {
			w.Header().Set("X-Accel-Buffering", "no")
			w.Header().Set("Cache-Control", "no-store, no-transform")
		}
		next.ServeHTTP(w, r)
	})
}

// describe adds what every role says of itself in the same way.
func (s *Server) describe(ready func() error) {
	build := release.This()
	s.Mux.HandleFunc("GET /version", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(build) // it fails only if the client has gone
	})
	s.Metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "quayside_build_info", Help: "Always 1. Its labels name the release and its guest image.",
		ConstLabels: prometheus.Labels{"release": build.Release, "image": build.Image.String()},
	}, func() float64 { return 1 }))
	s.gauge("quayside_ready", "1 while /readyz passes.", func() float64 {
		if ready() != nil {
			return 0
		}
		return 1
	})
	s.gauge("quayside_tcp_bbr", "1 if new connections get TCP's BBR, which links between sites need.", func() float64 {
		return map[bool]float64{true: 1}[tcp.Fit()]
	})
	s.gauge("quayside_disk_free_bytes", "Room left on the disk of the node's data.", func() float64 {
		free, err := disk.FreeBytes(home.DataDir) // a node runs in its home
		if err != nil {
			return math.NaN()
		}
		return float64(free)
	})
	s.gauge("quayside_disk_free_inodes", "Files that the disk of the node's data can still take.", func() float64 {
		free, limited := disk.FreeInodes(home.DataDir)
		if !limited {
			return math.NaN()
		}
		return float64(free)
	})
}

func (s *Server) gauge(name, help string, read func() float64) {
	s.Metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, read))
}

// secure loads the client port's certificate, and reports when it expires.
func (s *Server) secure(cfg Config) (*tls.Config, error) {
	pair, err := tls.LoadX509KeyPair(cfg.TLSCert, cfg.TLSKey)
	if err != nil {
		return nil, fmt.Errorf("tls_cert and tls_key: %w", err)
	}
	s.gauge("quayside_tls_expiry_seconds", "Unix time at which the client port's certificate expires.",
		func() float64 { return float64(pair.Leaf.NotAfter.Unix()) })
	return &tls.Config{Certificates: []tls.Certificate{pair}, MinVersion: tls.VersionTLS12}, nil
}

// metricsInTurn gathers the metrics for one caller at a time, since that takes milliseconds and some of a node's locks.
func (s *Server) metricsInTurn() http.HandlerFunc {
	turns := budget.NewTurns(1)
	return func(w http.ResponseWriter, r *http.Request) {
		promhttp.HandlerFor(prometheus.GathererFunc(func() ([]*dto.MetricFamily, error) {
			done, err := turns.Take(r.Context())
			if err != nil {
				return nil, err
			}
			defer done()
			return s.Metrics.Gather()
		}), promhttp.HandlerOpts{DisableCompression: true}).ServeHTTP(w, r)
	}
}
