package leader

import (
	"slices"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
	"github.com/tidewell/quayside/internal/node/sequencer/job"
)

// A maker whose cancel is refused while a taker's order is not loses money. So cancels have room of their own: a fifth
// block of backlog, or one block on top of whatever else is waiting. It is only for a transaction that does nothing but
// cancel, and names an order that is live in the preview. That order was accepted within the limits, and is then gone.
// So nobody can use the room for more than a small multiple of what it has been given, and the room buys nothing but safety.
//
// A key's numbers must be used in turn, and those before a cancel's may have been refused. A client then fills them with
// cancels of nothing. Such padding comes in with the live cancel behind it, if it is little or the pool can pay for it.
const (
	// freePadding is how much may come with live cancels, as a multiple of their size.
	freePadding = 4
	// paddingPool is how much more there is for all keys in one block time, in blocks. One run of it may take half of what is left.
	paddingPool = 1.0 / 8
	// mostClaimants of an account's keys may name the same orders at once. Each gets the room, and only one removes them.
	mostClaimants = 4
)

// passage is what lets a transaction into the cancels' room.
type passage uint8

const (
	noPassage passage = iota
	freePassage
	pooledPassage
)

// cancelRoom measures in blocks what has come in by it.
type cancelRoom struct {
	unposted []turnLoad
	held     float64            // their sum, and this turn's
	turn     float64            // what this one has added
	byKey    map[uint64]float64 // since the last block
	padded   float64            // from the pool, likewise

	// The preview still shows an order whose cancel has yet to be run. So these hold what was named by tickets up to claimedBy.
	claimed   map[claim]uint64 // to the sequence number
	covered   map[uint64]covered
	claimants map[named][]uint64
	claimedBy uint64
	claiming  bool // in the last turn
}

// claim is a key's cancel of an order. Another key's does not count against it, since that may never be accepted.
type claim struct {
	key    uint64
	market uint16
	id     uint32
}

// named is the orders that a cancel or a cancel-all is for.
type named struct {
	ordersOf
	kind frame.OpKind
	id   uint32
}

// joinsClaimants reports whether a key is among the first of its account to name some live orders.
func (r *cancelRoom) joinsClaimants(key, account uint64, op *frame.Op) bool {
	orders := named{ordersOf{account, op.Market}, op.Kind, op.OrderID}
	if keys := r.claimants[orders]; len(keys) < mostClaimants && !slices.Contains(keys, key) {
		r.claimants[orders] = append(keys, key)
	}
	return slices.Contains(r.claimants[orders], key)
}

// fade is called for each block.
func (r *cancelRoom) fade() {
	r.byKey, r.padded, r.claimed, r.covered, r.claimants = nil, 0, nil, nil, nil
}

// begin starts a turn, given the last ticket of the one before.
func (r *cancelRoom) begin(lastTicket uint64, log *backlog.Log) {
	if r.turn > 0 {
		r.unposted, r.turn = append(r.unposted, turnLoad{lastTicket, r.turn}), 0
	}
	for len(r.unposted) > 0 && r.unposted[0].lastTicket <= log.Posted().Ticket {
		r.held, r.unposted = r.held-r.unposted[0].load, r.unposted[1:]
	}
	if r.claiming {
		r.claimedBy, r.claiming = lastTicket, false
	}
	if r.claimedBy <= log.Tickets {
		r.claimed, r.covered, r.claimants = nil, nil, nil
	}
}

// has reports whether there is room for a key's transaction, given the whole backlog. No key gets more than it leaves.
func (r *cancelRoom) has(key uint64, by passage, level float64) bool {
	return by != noPassage && r.byKey[key] < max(backlog.MaxBlocks+1-level, 1-r.held) && (by == freePassage || r.padded < paddingPool)
}

func (r *cancelRoom) add(key uint64, by passage, load float64) {
	if r.byKey == nil {
		r.byKey = map[uint64]float64{}
	}
	r.byKey[key] += load
	r.turn, r.held = r.turn+load, r.held+load
	if by == pooledPassage {
		r.padded += load
	}
}

// run is a key's cancels under consecutive numbers, of which none is live so far.
type run struct {
	sketches []*sketch
	next     uint64
	padding  float64
}

// findLiveCancels gives its passage to each of a turn's cancels that needs one. The rules wait meanwhile,
// and looking for an order takes longer than cancelling it, so it looks for no more than it must.
func (s *session) findLiveCancels(jobs []sketched) {
	needy := s.needyCancels(jobs)
	if len(needy) == 0 {
		return
	}
	if s.room.claiming = true; s.room.claimed == nil {
		s.room.claimed, s.room.covered, s.room.claimants = map[claim]uint64{}, map[uint64]covered{}, map[named][]uint64{}
	}
	s.deadlines.at(s.head.Height, s.bursts.level()+1)
	s.timer.Wait("preview")
	s.Preview.Read(func(preview exchange.View) {
		s.timer.Busy()
		for _, cancels := range needy {
			s.grantPassages(cancels, preview)
		}
	})
}

// cancel is a transaction that does nothing else.
type cancel struct {
	tx     *job.Tx
	sketch *sketch
}

// needyCancels returns, by job, the cancels that may be refused for want of room, and whose keys can get to their numbers in this turn.
// While there is room for all, only the spare ones need any.
func (s *session) needyCancels(jobs []sketched) (needy [][]cancel) {
	pressed := s.refusal != job.NoRefusal || s.bursts.level() >= surplusBlocks
	if !pressed && !slices.ContainsFunc(jobs, func(j sketched) bool { return len(j.Txs) > 0 && j.Txs[len(j.Txs)-1].Spare }) {
		return nil
	}
	needs := func(j sketched, i int) bool { return j.sketches[i].cancels && (pressed || j.Txs[i].Spare) }
	reach := map[uint64]uint64{}
	for _, j := range jobs {
		for i := range j.Txs {
			if !needs(j, i) {
				continue
			}
			if next, known := s.sequences.next(j.Txs[i].Key); known {
				reach[j.Txs[i].Key] = next
			}
		}
	}
	for _, j := range jobs {
		var cancels []cancel
		for i := range j.Txs {
			tx := &j.Txs[i]
			next, asks := reach[tx.Key]
			if !asks || tx.Sequence > next && *s.parking.nearKey(tx.Key) == 0 {
				continue
			}
			if tx.Sequence == next {
				reach[tx.Key]++
			}
			if first, _ := s.sequences.next(tx.Key); needs(j, i) && tx.Sequence >= first {
				cancels = append(cancels, cancel{tx, &j.sketches[i]})
			}
		}
		if len(cancels) > 0 {
			needy = append(needy, cancels)
		}
	}
	return needy
}

func (s *session) grantPassages(cancels []cancel, preview exchange.View) {
	runs := map[uint64]run{}
	for _, c := range cancels {
		tx, k := c.tx, c.sketch
		r := runs[tx.Key]
		if r.next != tx.Sequence {
			r = run{}
		}
		load := sizeOf(tx, k).Per(s.head.Room.Block)
		var live float64
		if k.lastBlock == 0 || k.lastBlock >= s.deadlines.soonest {
			live = load * s.room.liveShare(tx, preview)
		}
		r = run{append(r.sketches, k), tx.Sequence + 1, r.padding + load - live}
		if live == 0 {
			runs[tx.Key] = r
			continue
		}
		by := freePassage
		if r.padding > freePadding*live {
			if by = pooledPassage; r.padding > (paddingPool-s.room.padded)/2 {
				by = noPassage
			}
		}
		for _, k := range r.sketches {
			k.passage = by
		}
		delete(runs, tx.Key)
	}
}

// liveShare returns the share of a transaction's cancels that will remove an order, and claims those orders.
func (r *cancelRoom) liveShare(tx *job.Tx, preview exchange.View) float64 {
	key, known := preview.Key(tx.Key)
	if !known || key.Revoked || key.Paying { // whose cancel would leave the order live
		return 0
	}
	parsed, live := parse(tx), 0
	for ops, op := parsed.OpReader(), (frame.Op{}); ops.Next(&op); {
		if op.Kind == frame.Cancel {
			own := claim{tx.Key, op.Market, op.OrderID}
			if by, claimed := r.claimed[own]; claimed && by != tx.Sequence {
				continue
			}
			if _, open := preview.Order(key.Account, op.Market, op.OrderID); open && r.joinsClaimants(tx.Key, key.Account, &op) {
				r.claimed[own], live = tx.Sequence, live+1
			}
		} else {
			if r.covered[tx.Key] == nil {
				r.covered[tx.Key] = covered{}
			}
			found := r.covered[tx.Key].extend(preview, ordersOf{key.Account, op.Market}, maxCancelled/parsed.Ops+1, forGood)
			if found > 0 && r.joinsClaimants(tx.Key, key.Account, &op) {
				live++
			}
		}
	}
	return float64(live) / float64(parsed.Ops)
}
