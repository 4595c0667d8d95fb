package intake

import "time"

const (
	// A hole is remembered for one to two holeLife. By then the client has heard
	// of it, and may have filled it through another connection.
	holeLife = time.Second
	// maxHoles bounds each generation of one connection's. A stream has no more transactions unanswered.
	maxHoles = 1 << 16
)

// holes is the first sequence number of each key that one connection has lately
// had refused. The numbers behind it are already on their way. Each would cost a
// signature check and a wait at the leader, only to be refused as a gap.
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

// precede reports whether a hole comes before this number.
func (h *holes) precede(key, sequence uint64) bool {
	hole, found := h.recent[key]
	if !found {
		hole, found = h.old[key]
	}
	return found && hole < sequence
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
