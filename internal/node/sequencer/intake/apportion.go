package intake

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/node/sequencer/job"
)

// A cancel that is beyond its sender's share goes on all the same, as a spare one. A gate has no books, so the leader
// decides whether it names a live order. What the gate bounds is the cost of asking: each lane has so much room for
// spare cancels, and as that fills, the connections whose cancels have lately been in vain are refused first.
const (
	// That room is one of spareParts of the lane's.
	spareParts = 8
	// mostInVain is what a key may lately have sent in vain on one connection, while that room is empty.
	mostInVain = 4 * job.MaxTxs * unit
	// vainSalt tells that count from the connection's other one.
	vainSalt = 1 << 63
)

func onlyCancels(data []byte) bool {
	tx, err := frame.ParseTx(data)
	return err == nil && job.OnlyCancels(&tx.Entry)
}

// keepLeadingCancels refuses all that the leader would in a stall, which is each key's transactions from its first that is no cancel.
func (r *Request) keepLeadingCancels(refusal job.Verdict) {
	refused := map[uint64]bool{}
	r.sift(func(i int) job.Verdict {
		if tx := &r.job.Txs[i]; refused[tx.Key] || !onlyCancels(tx.Bytes) {
			refused[tx.Key] = true
			return refusal
		}
		return job.NoRefusal
	})
}

// apportion keeps those that are within their sender's share, and then the spare cancels.
// Part is how much of the lane's crowd counts against the sender.
func (r *Request) apportion(ration *ration, part float64, full job.Verdict) {
	r.weight = requestWeight
	r.source.mu.Lock()
	defer r.source.mu.Unlock()
	holes := &r.source.holes
	defer r.source.sweepLater()
	spared := map[uint64]uint64{}
	r.sift(func(i int) job.Verdict {
		tx := &r.job.Txs[i]
		switch {
		case holes.swallow(tx.Key, tx.Sequence):
			// An earlier request's hole may have been filled through another connection. If not, the leader refuses a spare cancel at once.
			if ration.met(tx.Key) || !r.spares(tx, part, spared) {
				return full
			}
		case ration.grants(tx) || r.spares(tx, part, spared):
			holes.fill(tx.Key)
		default:
			holes.add(tx.Key, tx.Sequence)
			return full
		}
		r.weight += int64(len(tx.Bytes) + txWeight)
		return job.NoRefusal
	})
	if r.spare > 0 {
		r.putSpareLast()
	} else if len(r.job.Txs) < cap(r.job.Txs)/2 { // the weight does not count what was refused
		r.job.Txs, r.places = slices.Clone(r.job.Txs), slices.Clone(r.places)
	}
}

// spares marks a transaction as spare, if it may be. Spared counts those of its request by key.
func (r *Request) spares(tx *job.Tx, part float64, spared map[uint64]uint64) bool {
	l, shares := r.lane, r.lane.gate.shares
	if l == l.gate.suspect || !onlyCancels(tx.Bytes) {
		return false
	}
	room := float64(l.limit / spareParts)
	full := float64(l.spare.Load()) / room
	if l.shared() { // light senders may use as much room again
		full = max(part*full, full-1)
	}
	used := shares.used(tx.Key^r.source.salt^vainSalt) + spared[tx.Key]
	if full+float64(r.spare)/room >= 1 || float64(used) >= math.Pow(mostInVain, 1-full) {
		return false
	}
	spared[tx.Key] += cost(tx)
	r.spare = cmp.Or(r.spare, requestWeight) + int64(len(tx.Bytes)+txWeight)
	tx.Spare = true
	return true
}

// putSpareLast keeps each key's order, since a ration that has refused a key grants it nothing more.
func (r *Request) putSpareLast() {
	txs, places := make([]job.Tx, 0, len(r.job.Txs)), make([]int, 0, len(r.job.Txs))
	for _, spare := range []bool{false, true} {
		for i, tx := range r.job.Txs {
			if tx.Spare == spare {
				txs, places = append(txs, tx), append(places, r.places[i])
			}
		}
	}
	r.job.Txs, r.places = txs, places
}

// served acts on the leader's answers: a spare cancel that it did not take was in vain, and a key that it served waits no longer.
func (s *shares) served(from *source, j *job.Job) {
	if !j.Txs[len(j.Txs)-1].Spare && s.waiting.count.Load() == 0 {
		return
	}
	for i := range j.Txs {
		switch tx, accepted := &j.Txs[i], j.Answers[i].Verdict == job.Accepted; {
		case tx.Spare && !accepted:
			a, b := s.counters(tx.Key ^ from.salt ^ vainSalt)
			a.Add(cost(tx))
			b.Add(cost(tx))
		case accepted && !tx.Spare:
			s.waiting.leave(tx.Key)
		}
	}
}
