package provider

import (
	"context"
	"log/slog"
	"strconv"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// trouble is how the last attempt at a repeated task went.
type trouble struct{ last atomic.Pointer[error] }

func (t *trouble) get() error {
	if err := t.last.Load(); err != nil {
		return *err
	}
	return nil
}

// set logs only the start and the end of a run of failures.
func (t *trouble) set(ctx context.Context, log *slog.Logger, task string, err error) {
	switch failing := t.get() != nil; {
	case ctx.Err() != nil:
	case err != nil && !failing:
		log.Warn("the provider cannot "+task, "error", err)
	case err == nil && failing:
		log.Info("the provider can " + task + " now")
	}
	t.last.Store(&err)
}

type metrics struct {
	balance, advanced, limit *prometheus.GaugeVec
	offered                  prometheus.Counter
}

func newMetrics(registry *prometheus.Registry) *metrics {
	with := promauto.With(registry)
	byAsset := func(name, help string) *prometheus.GaugeVec {
		return with.NewGaugeVec(prometheus.GaugeOpts{Name: "quayside_provider_" + name, Help: help}, []string{"asset"})
	}
	return &metrics{
		balance:  byAsset("balance", "The key's money on the ledger, less one tip."),
		advanced: byAsset("advanced", "Prices paid for withdrawals that the ledger has yet to pay."),
		limit:    byAsset("limit", "The most that may be advanced."),
		offered:  with.NewCounter(prometheus.CounterOpts{Name: "quayside_provider_sales_sent_total", Help: "Sales in the purchases sent to the ledger."}),
	}
}

func (m *metrics) show(p Policy, o *outlook) {
	for _, asset := range p.assets() {
		label := strconv.Itoa(int(asset))
		m.balance.WithLabelValues(label).Set(float64(o.balance[asset]))
		m.advanced.WithLabelValues(label).Set(float64(o.advanced[asset]))
		m.limit.WithLabelValues(label).Set(float64(p.Limit[asset]))
	}
}
