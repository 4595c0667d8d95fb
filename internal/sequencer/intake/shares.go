package intake

import (
	"context"
	"hash/maphash"
	"math"
	"sync/atomic"
	"time"

	"github.com/tidewell/quayside/internal/frame"
	"github.com/tidewell/quayside/internal/sequencer/job"
)

const (
	// Keys share counters. Each has one in both rows and goes by the lower, so a
	// light sender is taken for a heavy one only if it meets one in both.
	shareCounters = 1 << 18
	// halfLife is how fast a sender's past is forgotten.
	halfLife = time.Second
	// bytesPerUnit makes a transaction of many operations count for more.
	bytesPerUnit = 16
)

// shares counts what each key has sent lately. Only transactions with a good
// signature count, so nobody can use up another's share.
type shares struct {
	capacity float64
	seed     maphash.Seed
	rows     [2][shareCounters]atomic.Uint32
}

func newShares(capacity int) *shares {
	return &shares{capacity: float64(max(capacity, 2)), seed: maphash.MakeSeed()}
}

// allowance is the use at which a key is refused. It falls geometrically from
// a whole block's worth at no pressure to nothing at full pressure. Pressure
// rises until enough is refused, so every sender gets all that it asks or the
// same as the heaviest.
func (s *shares) allowance(pressure float64) uint32 {
	if pressure >= 1 {
		return 0
	}
	return uint32(math.Ceil(math.Pow(s.capacity, 1-pressure)))
}

func (s *shares) counters(key uint64) (a, b *atomic.Uint32) {
	hash := maphash.Comparable(s.seed, key)
	return &s.rows[0][hash%shareCounters], &s.rows[1][hash>>32%shareCounters]
}

func (s *shares) used(key uint64) uint32 {
	a, b := s.counters(key)
	return min(a.Load(), b.Load())
}

func (s *shares) charge(tx *job.Tx) {
	units := uint32(max(1, (len(tx.Bytes)-frame.SignatureSize)/bytesPerUnit))
	a, b := s.counters(tx.Key)
	a.Add(units)
	b.Add(units)
}

// fade halves every count each halfLife, until ctx ends.
func (s *shares) fade(ctx context.Context) {
	for tick := time.Tick(halfLife); ; {
		select {
		case <-tick:
		case <-ctx.Done():
			return
		}
		for row := range s.rows {
			for i := range s.rows[row] {
				if count := s.rows[row][i].Load(); count > 0 {
					s.rows[row][i].Add(count/2 - count)
				}
			}
		}
	}
}
