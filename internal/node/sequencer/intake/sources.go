package intake

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell/quayside/internal/node/sequencer/job"
	"github.com/tidewell/quayside/internal/sys/net/budget"
)

const (
	// proofSignatures accepted ones, with no bad one since, prove a connection. An attacker earns that in the
	// slower lane, and can then spoil one batch, which about doubles what the batch costs.
	proofSignatures = 64
	// suspicion is how long a key stays apart on a connection after a bad signature. A proxy's
	// connection has other users, who are kept apart too only once over suspectKeys are.
	suspicion, suspectKeys = 10 * time.Second, 8
	// maxSources bounds each of the two generations of connections remembered.
	maxSources = 1 << 16
)

// source is the record of one connection, or of the key of a pass.
type source struct {
	host  string
	pass  string       // the first that proved the key
	salt  uint64       // tells its use of a key from others'
	asked atomic.Int64 // the weight of its unanswered questions
	good  atomic.Int64

	mu    sync.Mutex
	bad   []forgery // the last for each of a few keys, oldest first
	holes holes
	sweep *time.Timer // nil while there are no holes
}

func (s *source) proven() bool { return s.good.Load() >= proofSignatures }

type forgery struct {
	key uint64
	at  time.Time
}

func (s *source) suspect(txs []job.Tx) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.bad = slices.DeleteFunc(s.bad, func(f forgery) bool { return time.Since(f.at) >= suspicion })
	return len(s.bad) > suspectKeys || slices.ContainsFunc(s.bad, func(f forgery) bool {
		return slices.ContainsFunc(txs, func(tx job.Tx) bool { return tx.Key == f.key })
	})
}

func (s *source) blame(key uint64) {
	s.good.Store(0)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.bad = slices.DeleteFunc(s.bad, func(f forgery) bool { return f.key == key })
	s.bad = append(s.bad[max(0, len(s.bad)-suspectKeys):], forgery{key, time.Now()})
}

func newSource(host, pass string) *source {
	return &source{host: host, pass: pass, salt: rand.Uint64()}
}

// connection returns the record of the connection from an address.
func (g *Gate) connection(address string) *source {
	return g.sources.of(address, func() *source { return newSource(budget.ClientAt(address), "") })
}

// sources remembers those that were used lately.
type sources struct {
	mu          sync.Mutex
	recent, old map[string]*source
}

// of returns the source with a name. If there is none, create makes it, or returns nil.
func (t *sources) of(name string, create func() *source) *source {
	t.mu.Lock()
	defer t.mu.Unlock()
	s := t.recent[name]
	if s != nil {
		return s
	}
	if s = t.old[name]; s == nil {
		s = create()
	}
	if s == nil {
		return nil
	}
	if t.recent == nil || len(t.recent) == maxSources {
		t.old, t.recent = t.recent, map[string]*source{}
	}
	t.recent[name] = s
	return s
}

// find returns the source with a name, or nil.
func (t *sources) find(name string) *source { return t.of(name, func() *source { return nil }) }
