package serve

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidewell/quayside/internal/sys/net/budget"
	"github.com/tidewell/quayside/internal/sys/net/pass"
)

const (
	defaultClientMiB = 512
	// An idle connection takes up to 64 KiB.
	defaultConnections = 32_768
	stakerConnections  = 8192
	peerConnections    = 1024
	// leastFiles leaves each standing a connection.
	leastFiles = 16
	// hostsPerKey is how many shares one key can have: its own, and those of faulty nodes that show its pass.
	hostsPerKey = 8
	// maxKeys is twice the stakes that can exist. Past it, the node forgets their hosts.
	maxKeys = 40_960
)

// Room returns the pools of strangers, stakers and peers. They get three quarters of the
// process's file descriptors at most. A node that cannot open its own files must stop.
func (s *Server) Room(cfg Config) (strangers, stakers, peers budget.Limits, err error) {
	var files syscall.Rlimit
	err = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files)
	if err == nil && files.Cur < leastFiles {
		err = fmt.Errorf("%w: the process may open %d, and a node needs %d at the very least", syscall.EMFILE, files.Cur, leastFiles)
	}
	sixteenth, bytes := int(min(files.Cur, 1<<30)/16), int64(cmp.Or(cfg.ClientMiB, defaultClientMiB))<<20
	forStrangers := 12 * sixteenth
	if s.Standing != nil {
		forStrangers = 9 * sixteenth
	}
	return budget.Limits{Connections: min(int(cmp.Or(cfg.MaxConnections, defaultConnections)), forStrangers), Bytes: bytes},
		budget.Limits{Connections: min(stakerConnections, 2*sixteenth), Bytes: bytes},
		budget.Limits{Connections: min(peerConnections, sixteenth), Bytes: 2 * bytes}, err
}

func (s *Server) newBudget(cfg Config) (*budget.Budget, error) {
	strangers, stakers, peers, err := s.Room(cfg)
	if err != nil {
		return nil, err
	}
	b := budget.New(strangers, stakers, peers)
	for _, standing := range []budget.Standing{budget.Stranger, budget.Staker, budget.Peer} {
		s.reportUsage(b, standing)
	}
	return b, nil
}

func (s *Server) reportUsage(b *budget.Budget, standing budget.Standing) {
	opts := func(name, help string) prometheus.Opts {
		return prometheus.Opts{Name: "quayside_client_" + name, Help: help, ConstLabels: prometheus.Labels{"standing": standing.String()}}
	}
	s.Metrics.MustRegister(
		prometheus.NewGaugeFunc(prometheus.GaugeOpts(opts("connections", "Open connections.")),
			func() float64 { return float64(b.Usage(standing).Connections) }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts(opts("bytes", "Memory charged to calls in progress.")),
			func() float64 { return float64(b.Usage(standing).Bytes) }),
		prometheus.NewCounterFunc(prometheus.CounterOpts(opts("refusals_total", "Calls refused for want of memory.")),
			func() float64 { return float64(b.Usage(standing).Refused) }),
		prometheus.NewCounterFunc(prometheus.CounterOpts(opts("drops_total", "Connections closed to make room.")),
			func() float64 { return float64(b.Usage(standing).Dropped) }))
}

// visitor is what one connection has shown of itself. Only its first pass is checked.
type visitor struct {
	opened time.Time

	mu       sync.Mutex
	checked  bool
	key      [32]byte
	host     string
	mayEnter bool // its pass is good, and it has not been promoted yet
}

type visitorKey struct{}

func withVisitor(ctx context.Context) context.Context {
	return context.WithValue(ctx, visitorKey{}, &visitor{opened: time.Now()})
}

// Opened returns when the connection of a call was accepted.
func Opened(ctx context.Context) time.Time { return ctx.Value(visitorKey{}).(*visitor).opened }

// admitPasses promotes a connection once it has proved a key that has a standing.
func (s *Server) admitPasses(next http.Handler) http.Handler {
	hosts := hostsOfKeys{hosts: map[[32]byte][]string{}}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if shown := r.Header.Get(pass.Header); shown != "" && s.Standing != nil {
			v := r.Context().Value(visitorKey{}).(*visitor)
			v.mu.Lock()
			if !v.checked {
				v.checked, v.host = true, r.Host
				v.key, v.mayEnter = pass.Check(shown, s.chain, r.Host)
			}
			if v.mayEnter {
				if standing := s.Standing(v.key); standing != budget.Stranger && hosts.add(v.key, v.host) {
					v.mayEnter = false
					budget.Promote(r.Context(), standing, v.key, v.host)
				}
			}
			v.mu.Unlock()
			s.countDuels(r.Context())
		}
		next.ServeHTTP(w, r)
	})
}

func (s *Server) countDuels(ctx context.Context) {
	if s.Duels == nil {
		return
	}
	if proved, standing := budget.Identity(ctx); standing == budget.Staker {
		if duels, known := s.Duels(proved.Key); known {
			budget.InDuels(ctx, duels)
		}
	}
}

type hostsOfKeys struct {
	mu    sync.Mutex
	hosts map[[32]byte][]string
}

// add reports whether host is among the first few that key has signed for.
func (h *hostsOfKeys) add(key [32]byte, host string) bool {
	const longestHost = 261 // a domain name and a port
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.hosts) >= maxKeys {
		clear(h.hosts)
	}
	if known := h.hosts[key]; len(known) < hostsPerKey && len(host) <= longestHost && !slices.Contains(known, host) {
		h.hosts[key] = append(known, host)
	}
	return slices.Contains(h.hosts[key], host)
}
