package intake

import (
	"context"
	"hash/maphash"
	"math"
	"sync/atomic"
	"time"

	"github.com/tidewell/quayside/internal/core/exchange"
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
	// usualBlockTime is long enough for the room that a block frees to be seen, filled and uploaded before the next.
	usualBlockTime = 2 * time.Second
	// bytesPerUnit makes a transaction of many operations count for more.
	bytesPerUnit = 16
	// unit is what a plain transaction counts. It fades to nothing in eight half-lives,
	// so even at one transaction each, a key that has just been served yields to one that has not.
	unit = 256

	chargeAhead = 16
)

// shares counts what each key has sent lately. Anybody can send a signed transaction again, so that
// counts only on its own connection until it is given a new ticket. Nobody can use up another's share.
type shares struct {
	block func() backlog.Size
	haste float64 // how many blocks come in usualBlockTime, and at least 1
	seed  maphash.Seed
	rows  [2][shareCounters]atomic.Uint64

	waiting waiting
}

func newShares(block func() backlog.Size) *shares {
	return &shares{block: block, haste: 1, seed: maphash.MakeSeed()}
}

// capacity returns how many plain transactions a block takes.
func (s *shares) capacity() int { return max(1, s.block().Signatures) }

// allowance is the use at which a key is refused. It falls geometrically from
// a whole block's worth at no pressure to nothing at full pressure. Pressure
// rises until enough is refused, so every sender gets all that it asks or the
// same as the heaviest.
//
// Shorter blocks need a deeper backlog if they are to be full. So it then starts from what
// they take in usualBlockTime, and falls slowly at first: a few heavy senders hold nearly three blocks, not two.
func (s *shares) allowance(pressure float64) uint64 {
	return uint64(math.Ceil(math.Pow(unit*float64(s.capacity())*s.haste, 1-math.Pow(pressure, min(2, s.haste)))))
}

func (s *shares) counters(key uint64) (a, b *atomic.Uint64) {
	hash := maphash.Comparable(s.seed, key)
	return &s.rows[0][hash%shareCounters], &s.rows[1][hash>>32%shareCounters]
}

func (s *shares) used(key uint64) uint64 {
	a, b := s.counters(key)
	return min(a.Load(), b.Load())
}

// loadOf returns a transaction's room in a block, in units, by whichever cap it would fill first. Its fills are not foreseen.
func loadOf(tx *frame.Tx, block backlog.Size) uint32 {
	var work uint32
	ops := tx.OpReader()
	for op := (frame.Op{}); ops.Next(&op); {
		work += exchange.WorkOf(&op)
	}
	share := max(float64(min(work, frame.TxWork))/float64(max(1, block.Work)), float64(len(tx.Body)+frame.PointSize)/float64(max(1, block.Bytes)))
	return uint32(min(unit*max(1, share*float64(block.Signatures)), math.MaxUint32))
}

func totalLoad(txs []job.Tx) (load int64) {
	for i := range txs {
		if !txs[i].Spare { // which may be in vain, and must not get others refused
			load += int64(txs[i].Load)
		}
	}
	return load
}

func cost(tx *job.Tx) uint64 {
	return max(uint64(tx.Load), unit*uint64((len(tx.Bytes)-frame.SignatureSize)/bytesPerUnit))
}

// charge counts txs against their keys, on the connection that has salt or, with 0, on all. If there are answers, only
// those with a new ticket count, and otherwise all but the spare. It returns how many did. An atomic addition waits for its cache miss,
// and loads do not, so a few transactions' counters are loaded first.
func (s *shares) charge(salt uint64, txs []job.Tx, answers []job.Answer) (charged int64) {
	var counters [chargeAhead][2]*atomic.Uint64
	for first := 0; first < len(txs); first += chargeAhead {
		group := txs[first:min(first+chargeAhead, len(txs))]
		for i := range group {
			counters[i][0], counters[i][1] = s.counters(group[i].Key ^ salt)
			counters[i][0].Load()
			counters[i][1].Load()
		}
		for i := range group {
			if answers == nil && !group[i].Spare || answers != nil && answers[first+i].Verdict == job.Accepted {
				counters[i][0].Add(cost(&group[i]))
				counters[i][1].Add(cost(&group[i]))
				charged++
			}
		}
	}
	return charged
}

// ration is the shares as one request sees them. Each transaction granted counts
// against its key and adds to the pressure, so no burst is taken whole.
type ration struct {
	shares   *shares
	salt     uint64
	pressure float64
	kept     float64 // for those who wait
	now      time.Time
	used     map[uint64]uint64
}

// ration returns nil, which grants everything, if that much more load would cause no pressure.
func (s *shares) ration(from *source, pressure float64, load int64, now time.Time) *ration {
	if pressure+s.pressureOf(load) <= 0 {
		return nil
	}
	return &ration{s, from.salt, pressure, s.waiting.kept(s.capacity()), now, map[uint64]uint64{}}
}

// pressureOf returns what a load will add once it is in the backlog.
func (s *shares) pressureOf(load int64) float64 {
	return float64(load) / float64(unit*backlog.PressureBlocks*s.capacity())
}

// met reports whether it has been asked about a key.
func (r *ration) met(key uint64) bool { return r != nil && r.used[key] > 0 }

// grants never refuses a key and then grants it, which could only leave a gap.
func (r *ration) grants(tx *job.Tx) bool {
	if r == nil {
		return true
	}
	used, seen := r.used[tx.Key]
	if !seen {
		used = max(r.shares.used(tx.Key), r.shares.used(tx.Key^r.salt))
	}
	r.used[tx.Key] = used + cost(tx)
	if r.pressure+r.kept >= 1 {
		if used >= lightUse || !r.shares.waiting.admits(tx.Key, used, r.pressure, r.kept, r.now) {
			return false
		}
	} else if r.pressure > 0 && used >= r.shares.allowance(r.pressure) {
		r.used[tx.Key] = max(used, lightUse)
		return false
	}
	r.pressure += r.shares.pressureOf(int64(tx.Load))
	return true
}

// fade halves every count each halfLife, until ctx ends.
func (s *shares) fade(ctx context.Context) {
	for tick, aging := time.Tick(halfLife), time.Tick(keptFor); ; {
		select {
		case <-aging:
			s.waiting.age()
			continue
		case <-tick:
			s.waiting.fade()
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
