package gateway

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/node/sequencer/front"
	"github.com/tidewell/quayside/internal/node/sequencer/news"
)

// problems says what is stuck and why, and whether the node takes transactions all the same.
func (n *node) problems() (problems []string, ready bool) {
	if n.stopping.Err() != nil {
		return []string{"this node is stopping"}, false
	}
	note := func(format string, args ...any) { problems = append(problems, fmt.Sprintf(format, args...)) }
	o, now := n.outlook.Load(), time.Now()
	for _, s := range n.cfg.Sequencers {
		why, failed := n.failures.Load(s.Name)
		switch {
		case o.heard[s.Name].fresh(now):
		case failed:
			note("no word from %s, which must be up and list this node's key under gateway_keys: %v", s.Name, why)
		default:
			note("no word from %s", s.Name)
		}
	}
	leader := o.leading(now)
	if leader == "" || !n.router.Connected() {
		note("this node reaches no leader that takes transactions")
		return problems, false
	}
	for _, problem := range o.lead.Problems {
		note("the leader, %s: %s", leader, problem)
	}
	loading := uint64(len(o.keys))+news.MaxKeys <= o.lead.KeyCount
	if loading {
		note("loading the keys: %d of %d", len(o.keys), o.lead.KeyCount)
	}
	switch {
	case n.gate.LeaderIsSlow():
		note("overloaded, since %s cannot order all that it is offered: the heaviest senders are refused, and more gateways would not help", leader)
	case n.gate.Unchecked() > 0.5 && n.notaries.Crowded():
		note("overloaded, since the sequencers cannot check all the signatures: the heaviest senders are refused, so give them more cores")
	case n.gate.Unchecked() > 0.5:
		note("overloaded, with more than it can check: the heaviest senders are refused, so add a gateway")
	}
	return problems, o.lead.Ready && !loading
}

// ready backs /readyz.
func (n *node) ready() error {
	if problems, ready := n.problems(); !ready {
		return errors.New("not ready: " + strings.Join(problems, "; "))
	}
	return nil
}

func (s service) Status(context.Context, *api.SequencerStatusRequest) (*api.SequencerStatus, error) {
	o := s.node.outlook.Load()
	status := &api.SequencerStatus{
		ChainId: s.node.chain[:], Name: s.node.cfg.Name, Role: "gateway", Leader: o.leading(time.Now()), Term: o.lead.Term,
		AcceptedTicket: max(o.lead.Tickets, o.log.Posted().Ticket), Posted: front.PostedMark(o.log, o.log.Posted()),
		UnpostedBytes: o.lead.Unposted.Bytes, UnpostedChunks: o.lead.Unposted.Chunks, Pressure: s.node.gate.Pressure(),
		LedgerHeight: o.height, Keys: uint64(len(o.keys)), RulesEdition: o.edition,
	}
	if id, known := s.node.knownSigningID(); known {
		status.SigningId = id[:]
	}
	status.Problems, status.Ready = s.node.problems()
	if s.node.router.Hopeless() { // its leader may have closed because the ledger has lost those blocks
		status.Posted = new(api.PostedMark)
	}
	return status, nil
}

// registerMetrics adds the gateway's own metrics, and returns the place for those of its desk.
func (n *node) registerMetrics(registry prometheus.Registerer) prometheus.Registerer {
	registry = prometheus.WrapRegistererWithPrefix("quayside_gateway_", registry)
	promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{Name: "keys", Help: "Public keys that the node has."},
		func() float64 { return float64(len(n.outlook.Load().keys)) })
	return registry
}
