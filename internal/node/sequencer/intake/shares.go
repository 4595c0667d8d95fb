package intake

import (
	"context"
	"hash/maphash"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
	"github.com/tidewell/quayside/internal/node/sequencer/job"
)

const (
	// Keys share counters. Each has one in both rows and goes by the lower, so a
	// light sender is taken for a heavy one only if it meets one in both.
	shareCounters = 1 << 19
	// halfLife is how fast a sender's past is forgotten.
	halfLife = time.Second
	// bytesPerUnit makes a transaction of many operations count for more.
	bytesPerUnit = 16
	// unit is what a plain transaction counts. It fades to nothing in eight half-lives,
	// so even at one transaction each, a key that has just been served yields to one that has not.
	unit = 256

	chargeAhead = 16
)

// shares counts what each key has sent lately. Only transactions with a good
// signature count, so nobody can use up another's share.
type shares struct {
	capacity func() int // transactions in a block
	seed     maphash.Seed
	rows     [2][shareCounters]atomic.Uint64
}

func newShares(capacity func() int) *shares {
	return &shares{capacity: capacity, seed: maphash.MakeSeed()}
}

// allowance is the use at which a key is refused. It falls geometrically from
// a whole block's worth at no pressure to nothing at full pressure. Pressure
// rises until enough is refused, so every sender gets all that it asks or the
// same as the heaviest.
func (s *shares) allowance(pressure float64) uint64 {
	return uint64(math.Ceil(math.Pow(unit*float64(s.capacity()), 1-pressure)))
}

func (s *shares) counters(key uint64) (a, b *atomic.Uint64) {
	hash := maphash.Comparable(s.seed, key)
	return &s.rows[0][hash%shareCounters], &s.rows[1][hash>>32%shareCounters]
}

func (s *shares) used(key uint64) uint64 {
	a, b := s.counters(key)
	return min(a.Load(), b.Load())
}

func cost(tx []byte) uint64 { return unit * uint64(max(1, (len(tx)-frame.SignatureSize)/bytesPerUnit)) }

// charge counts txs against their keys. An atomic addition waits for its cache miss,
// and loads do not, so a few transactions' counters are loaded first.
func (s *shares) charge(txs []job.Tx) {
	var counters [chargeAhead][2]*atomic.Uint64
	for group := range slices.Chunk(txs, chargeAhead) {
		for i := range group {
			counters[i][0], counters[i][1] = s.counters(group[i].Key)
			counters[i][0].Load()
			counters[i][1].Load()
		}
		for i := range group {
			counters[i][0].Add(cost(group[i].Bytes))
			counters[i][1].Add(cost(group[i].Bytes))
		}
	}
}

// ration is the shares as one request sees them. Each transaction granted counts
// against its key and adds to the pressure, so no burst is taken whole.
type ration struct {
	shares   *shares
	pressure float64
	used     map[uint64]uint64
}

// ration returns nil, which grants everything, if count more transactions would cause no pressure.
func (s *shares) ration(pressure float64, count int) *ration {
	if pressure+s.pressureOf(int64(count)) <= 0 {
		return nil
	}
	return &ration{s, pressure, map[uint64]uint64{}}
}

// pressureOf returns what count transactions will add once they are in the backlog.
func (s *shares) pressureOf(count int64) float64 {
	return float64(count) / float64(backlog.PressureBlocks*s.capacity())
}

// grants never refuses a key and then grants it, which could only leave a gap.
func (r *ration) grants(key uint64, tx []byte) bool {
	if r == nil {
		return true
	}
	if r.pressure >= 1 {
		return false
	}
	used, seen := r.used[key]
	if !seen {
		used = r.shares.used(key)
	}
	r.used[key] = used + cost(tx)
	if r.pressure > 0 && used >= r.shares.allowance(r.pressure) {
		return false
	}
	r.pressure += r.shares.pressureOf(1)
	return true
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
