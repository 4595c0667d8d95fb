package sequencer

import (
	"cmp"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tidewell/quayside/internal/node/sequencer/keepup"
)

const metricPrefix = "quayside_sequencer_"

// registerMetrics adds the sequencer's own metrics, and returns the place for those of its desk.
func (n *node) registerMetrics(registry prometheus.Registerer) prometheus.Registerer {
	registry = prometheus.WrapRegistererWithPrefix(metricPrefix, registry)
	registry.MustRegister(n.member.Metrics())
	with := promauto.With(registry)
	gauge := func(name, help string, read func() float64) {
		with.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, read)
	}
	flag := func(name, help string, read func() bool) {
		gauge(name, help, func() float64 {
			if read() {
				return 1
			}
			return 0
		})
	}
	counter := func(name, help string, read func() uint64) {
		with.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 { return float64(read()) })
	}
	flag("leader", "Whether the node leads.", func() bool { return n.session.Load() != nil })
	gauge("unposted_bytes", "Accepted data that is not posted.", func() float64 { return float64(n.replica.Log().Size.Bytes) })
	gauge("unposted_seconds", "How long the ledger has taken no chunk while one was ready.", func() float64 { return n.poster.Waited().Seconds() })
	gauge("ledger_height", "The last ledger block that the node has run, once it has caught up.", func() float64 { return float64(n.fitness()) })
	gauge("behind_seconds", "How long the node needs to run what has been accepted, which a takeover would wait for.", func() float64 {
		return cmp.Or(n.keeping.standing.Load(), new(keepup.Standing)).Behind.Seconds()
	})
	counter("accepted_total", "Transactions accepted by the whole group.", func() uint64 { return n.replica.Log().Tickets })
	counter("posted_total", "Transactions posted by the whole group.", func() uint64 { return n.replica.Log().Posted().Ticket })
	counter("adoptions_total", "Times that the ledger held a chunk which the log did not: a stolen key, or a lost log.",
		func() uint64 { return n.replica.Log().Adoptions })
	gauge("foreign_chunk", "The number of the last such chunk, or 0.", func() float64 { return float64(n.replica.Log().Adopted()) })
	gauge("lost_histories", "Folders of data that the node set aside when a restore lost blocks.", func() float64 { return float64(n.lookout.SetAsideCount()) })
	counter("rechecked_total", "Gateways' signatures that came to this node, as the leader, with no voucher.", n.gate.Rechecked)
	counter("vouched_total", "Signatures that this node has checked for gateways, to spare the leader.", n.notary.Vouched)
	counter("rebuilds_total", "Times that this node has built its provisional state.", n.preview.Rebuilds)
	counter("misses_total", "Times that a block ran a stamped chunk otherwise than this node had foreseen.", n.preview.Misses)
	return registry
}
