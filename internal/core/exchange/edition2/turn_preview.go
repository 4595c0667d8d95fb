package edition2

import (
	"github.com/tidewell/quayside/internal/core/exchange/decoded"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/hint"
)

// delay says which of an account's transactions must follow the turn.
type delay uint8

const (
	delayShort delay = iota + 1 // those whose draw is short, since a payment to it has been put off
	delayAll                    // since one of its own has
)

// TryTurn is [Host.Try] for the transactions of one frame, which it may reorder. It first runs those that get the
// serial outcome in a turn, and then the others, so that each account's keep their order. It appends their places
// to order as it runs them, and returns how many the turn has.
//
// Unposted may be nil. Otherwise the recorder must keep credits, and the frame's are added to it.
func (h *Host) TryTurn(f *decoded.Frame, txs []frame.Tx, height, paid uint64, unposted *Unposted, order []int) (_ []int, turn int) {
	s := &h.scratch
	s.Frame = f
	hint.WillRead(f.Entries) // another core has decoded them
	f.WillRead(Places(0, len(txs)))
	hint.WillRead(txs)
	var x exchange
	x.begin(h, false)
	x.height, x.paid = height, paid
	var wanted [frame.MaxSignatures]draw
	x.tryDraws(s, txs, wanted[:], unposted)
	unposted.BeginTurn(h.Recorder)

	var tail []uint8
	delays := map[uint32]delay{}
	for i := range txs {
		if x.canTryInTurn(&txs[i]) && delays[s.draws[i].account] != delayAll && x.hasRoomAsIfSerial(&txs[i], &s.draws[i]) {
			if x.spendFrom(s.draws[:], i); x.spendsAsIfSerial(&wanted[i], delays) &&
				!unposted.CouldSpoil(h.Recorder, i, txs[i].Desk, wanted[i].account, &wanted[i].assets, &wanted[i].amounts) {
				x.try(s, i, &txs[i])
				order, turn = append(order, i), turn+1
				continue
			}
		}
		x.putOff(s, i, delays)
		tail = append(tail, uint8(i))
	}
	x.draw = nil
	h.scoutOnly(s, tail, s.Work)
	for _, i := range tail {
		x.try(s, int(i), &txs[i])
		order = append(order, int(i))
	}
	x.end()
	unposted.EndTurn(h.Recorder)
	return order, turn
}

func (x *exchange) canTryInTurn(tx *frame.Tx) bool {
	return x.hasKey(tx.Key) && x.canTry(tx) && x.fitsTurn(&tx.Entry)
}

// tryDraws draws for all that could be in a turn. One that is put off changes only its account's later draws, which are put off too.
func (x *exchange) tryDraws(s *Scratch, txs []frame.Tx, wanted []draw, unposted *Unposted) {
	x.host.prefetch(s)
	clear(s.chains.newest[:])
	for i := range txs {
		if s.draws[i] = (draw{}); x.canTryInTurn(&txs[i]) {
			x.want(s, s.Entries, i, nil)
			x.host.scoutDraw(&s.draws[i])
		}
	}
	x.host.finishScouting()
	copy(wanted, s.draws[:len(txs)])
	for i := range txs {
		x.take(&s.draws[i])
		x.noteLeft(unposted, i, &s.draws[i])
	}
	for i := range txs {
		x.putBack(&s.draws[i])
	}
}

// spendsAsIfSerial reports whether the draw in progress has all that was wanted, or else all that there is.
func (x *exchange) spendsAsIfSerial(wanted *draw, delays map[uint32]delay) bool {
	defer x.host.Commit()
	d := x.draw
	for n, amount := range d.amounts {
		if amount < wanted.amounts[n] && (delays[d.account] != 0 || amount != x.availableIn(x.findPurse(d.account, d.assets[n]))) {
			return false
		}
	}
	return d.orders >= wanted.orders || d.orders == MaxOpenOrders-get[accountCell](x.host, accountRegion|uint64(d.account)).openOrders
}

// putOff notes what must wait for a transaction that follows the turn.
func (x *exchange) putOff(s *Scratch, i int, delays map[uint32]delay) {
	if key := s.Entries[i].Key; x.hasKey(key) {
		delays[as[keyCell](x.host.Peek(keyRegion|key)).account] = delayAll
	}
	var op frame.Op
	for ops := s.unscouted(i, nil); ops.Next(&op); {
		if op.Kind == frame.Transfer {
			delays[uint32(op.Account)] = max(delays[uint32(op.Account)], delayShort)
		}
	}
}

// mostOpened is how many balances one transaction can make.
const mostOpened = 2 * frame.TxWork / FillWork

// hasRoomAsIfSerial reports whether the room for balances is as it was at a transaction's draw, and will be for all its operations,
// and whether its group has all the room for orders that it could get.
func (x *exchange) hasRoomAsIfSerial(tx *frame.Tx, d *draw) bool {
	for n, asset := range d.assets {
		if tx.Orders > 0 && x.isListed(asset) &&
			(d.scarcities[n] != x.scarcityOf(d.account, asset) || tx.Ops > 1 && x.listed.holdings+mostOpened > x.params.holdingRoom()/2) {
			return false
		}
	}
	return !x.couldGrow(&tx.Entry, int(tx.Orders))
}

// couldGrow reports whether a transaction places orders in a group that so many more would make draw on the reserve, which no turn can.
func (x *exchange) couldGrow(tx *frame.Entry, orders int) bool {
	if tx.Orders == 0 || tx.Desk.Number() < x.host.founded || x.listed.reserve == 0 {
		return false
	}
	pool := as[marketCell](x.host.Peek(poolsStart + uint64(groupOf(tx))))
	return int(pool.orders)+orders > int(pool.room)
}
