package intake

import "time"

const (
	// A hole is remembered for one to two holeLife. By then the client has heard
	// of it, and may have filled it through another connection.
	holeLife = time.Second
	// maxHoles bounds each generation of one connection's. A stream has no more transactions unanswered.
	maxHoles = 1 << 16
)

// holes is the last sequence number of each key that one connection has lately
// had refused. The numbers behind it are already on their way. Each would cost a
// signature check and a wait at the leader, only to be refused as a gap.
// One that comes again shows that the client has heard, and may have sent those before it to another node.
type holes struct {
	recent, old map[uint64]uint64
}

// sweepLater ages the source's holes until none is left. The caller holds mu.
func (s *source) sweepLater() {
	if s.sweep != nil || len(s.holes.recent)+len(s.holes.old) == 0 {
		return
	}
	s.sweep = time.AfterFunc(holeLife, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.holes, s.sweep = holes{old: s.holes.recent}, nil
		s.sweepLater()
	})
}

// swallow reports whether a hole comes before this number, and if so widens it. It grows no younger for that.
func (h *holes) swallow(key, sequence uint64) bool {
	for _, generation := range [...]map[uint64]uint64{h.recent, h.old} {
		if last, found := generation[key]; found {
			generation[key] = max(last, sequence)
			return last < sequence
		}
	}
	return false
}

func (h *holes) add(key, sequence uint64) {
	if h.recent == nil {
		h.recent = map[uint64]uint64{}
	}
	if len(h.recent) < maxHoles {
		h.recent[key] = sequence
	}
}

func (h *holes) fill(key uint64) {
	delete(h.recent, key)
	delete(h.old, key)
}
