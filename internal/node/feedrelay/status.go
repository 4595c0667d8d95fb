package feedrelay

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/sys/clock"
)

// stalls says why each source is not current. It is empty for one that is.
type stalls struct{ posted, provisional string }

func (s stalls) add(to draft) draft {
	return to.text("postedStalled", s.posted).text("provisionalStalled", s.provisional)
}

type health struct {
	changed clock.Signal
	mu      sync.Mutex
	stalls
}

func (h *health) get() stalls {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.stalls
}

// note sets one of the hub's stalls. The first cause stands until the source recovers, since each change is sent to every reader.
func (h *hub) note(stall *string, why string) {
	h.health.mu.Lock()
	defer h.health.mu.Unlock()
	switch {
	case *stall == "" && why != "":
		h.log.Warn("a source has stalled", "cause", why)
	case *stall != "" && why == "":
		h.log.Info("a source is current", "was", *stall)
	case !strings.HasPrefix(*stall, unheard):
		return
	}
	*stall = why
	h.health.changed.Notify()
}

// unheard starts the stall of a source that has yet to give a cause.
const unheard = "it has yet to hear from a "

// GetRelayStatus implements the API.
func (n *node) GetRelayStatus(context.Context, *api.GetRelayStatusRequest) (*api.GetRelayStatusResponse, error) {
	return n.status(), nil
}

func (n *node) status() *api.GetRelayStatusResponse {
	h := n.hub.Load()
	stalled, readers := h.health.get(), h.readers.count()
	height, started := h.posted.position()
	status := &api.GetRelayStatusResponse{ChainId: n.chain.String(), Ready: started && stalled.posted == "" && readers < n.maxReaders,
		Height: height, Connections: uint32(readers), MaxConnections: uint32(n.maxReaders)}
	if stalled.posted != "" {
		status.Problems = append(status.Problems, "its posted feeds have stalled: "+stalled.posted)
	}
	if stalled.provisional != "" {
		status.Problems = append(status.Problems, "its provisional books have stalled: "+stalled.provisional)
	}
	if readers >= n.maxReaders {
		status.Problems = append(status.Problems, fmt.Sprintf(
			"it is full, with %d readers: add a relay, or raise max_connections and the limit on open files", readers))
	}
	return status
}

// ready backs /readyz.
func (n *node) ready() error {
	if status := n.status(); !status.Ready {
		return errors.New("not ready: " + strings.Join(status.Problems, "; "))
	}
	return nil
}

type metrics struct {
	messages, bytes, backfills prometheus.Counter
	drops                      *prometheus.CounterVec
	delays                     prometheus.Histogram
	subscriptions              atomic.Int64
}

func (m *metrics) wrote(messages, bytes int, oldest time.Time) {
	if messages > 0 {
		m.messages.Add(float64(messages))
		m.bytes.Add(float64(bytes))
		m.delays.Observe(time.Since(oldest).Seconds())
	}
}

func (n *node) newMetrics(registry prometheus.Registerer) *metrics {
	with := promauto.With(prometheus.WrapRegistererWithPrefix("quayside_relay_", registry))
	counter := func(name, help string) prometheus.Counter {
		return with.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	m := &metrics{
		messages:  counter("messages_total", "Messages written to readers."),
		bytes:     counter("bytes_total", "Their size."),
		backfills: counter("backfills_total", "Calls to a verifier, for blocks that the relay no longer has."),
		drops: with.NewCounterVec(prometheus.CounterOpts{Name: "drops_total", Help: "Connections refused or ended, by the code that they were told."},
			[]string{"code"}),
		delays: with.NewHistogram(prometheus.HistogramOpts{Name: "write_delay_seconds", Help: "For each write, since the relay had its oldest update.",
			Buckets: []float64{.001, .005, .01, .025, .05, .075, .1, .15, .25, .5, 1, 5}}),
	}
	gauge := func(name, help string, read func() int64) {
		with.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(read()) })
	}
	gauge("readers", "Open WebSocket connections.", func() int64 { return int64(n.hub.Load().readers.count()) })
	gauge("max_readers", "The most that it takes.", func() int64 { return int64(n.maxReaders) })
	gauge("subscriptions", "Of all readers.", m.subscriptions.Load)
	gauge("traders", "Connections that have sent transactions.", func() int64 { return int64(n.traders.Taken()) })
	gauge("height", "The last block passed on.", func() int64 { return int64(n.hub.Load().posted.head()) })
	gauge("provisional_stalled", "1 while no sequencer gives it current books.", func() int64 {
		return min(1, int64(len(n.hub.Load().health.get().provisional)))
	})
	return m
}
