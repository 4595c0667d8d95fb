package intake

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// proofSignatures accepted ones, with no bad one since, prove a connection. An attacker earns that in the
	// slower lane, and can then spoil one batch, which about doubles what the batch costs.
	proofSignatures = 64
	// suspicion is how long a connection stays apart after a bad signature.
	suspicion = 10 * time.Second
	// maxSources bounds each of the two generations of connections remembered.
	maxSources = 1 << 16
)

// source is the record of one connection.
type source struct {
	salt  uint64       // tells its use of a key from others'
	asked atomic.Int64 // the weight of its unanswered questions
	good  atomic.Int64
	bad   atomic.Pointer[time.Time]

	mu    sync.Mutex
	holes holes
	sweep *time.Timer // nil while there are no holes
}

func (s *source) proven() bool { return s.good.Load() >= proofSignatures }

func (s *source) suspect() bool {
	last := s.bad.Load()
	return last != nil && time.Since(*last) < suspicion
}

func (s *source) blame() {
	s.good.Store(0)
	s.bad.Store(new(time.Now()))
}

// sources remembers the connections that were used lately, by remote address.
type sources struct {
	mu          sync.Mutex
	recent, old map[string]*source
}

func (t *sources) of(address string) *source {
	t.mu.Lock()
	defer t.mu.Unlock()
	s := t.recent[address]
	if s != nil {
		return s
	}
	if s = t.old[address]; s == nil {
		s = &source{salt: rand.Uint64()}
	}
	if t.recent == nil || len(t.recent) == maxSources {
		t.old, t.recent = t.recent, map[string]*source{}
	}
	t.recent[address] = s
	return s
}
