package rules

import (
	"math"

	. "github.com/tidewell/quayside/internal/core/exchange/events"
	"github.com/tidewell/quayside/internal/core/frame"
)

// Markets depend on each other only through what their traders can afford. A turn settles that first. Before any of
// its transactions runs, each draws the most that it could spend, or all that its account has left. It may then spend
// only that, what it frees or earns itself, and what its account's last transaction at the same desk has left over.
//
// Say Ann has 100 dollars, and bids 60 in one market and 70 in another. They draw 60 and 40, so the second fails,
// even if the first is refused, or Bob has paid her meanwhile. A sequencer sees that, and puts the second after the turn.
//
// Here the transactions still run one after another, and draws last only for the frame. But no desk now needs anything
// of another, so a [Split] can run them side by side, and the frame need declare only its span.

// LeastSpan pays for handing a turn to other cores, and for waiting for them.
const LeastSpan = 128

// draw is what a transaction of a turn may spend.
type draw struct {
	aside
	amounts [3]uint64
	assets  [3]uint16 // that of fees, and the desk's. Of two that are equal, the first counts.
	orders  uint16    // that it may leave open
	account uint32
	follows uint16 // 1 + the account's last transaction at this desk, or 0
}

func (d *draw) of(asset uint16) *uint64 {
	switch asset {
	case FeeAsset:
		return &d.amounts[0]
	case d.assets[1]:
		return &d.amounts[1]
	}
	return &d.amounts[2]
}

// byDesk has a number for each founding market, and one for all transfers.
type byDesk [transferDesk + 1]uint32

const transferDesk = MaxMarkets

func deskOf(tx *frame.Entry) uint8 {
	if tx.Desk.IsMarket() {
		return uint8(tx.Desk.Number())
	}
	return transferDesk
}

// fitsTurn leaves out what is listed, whose cells come from pools that all such markets and balances share.
func (p *params) fitsTurn(tx *frame.Entry) bool {
	if tx.Desk.IsMarket() {
		return uint64(tx.Desk.Number()) < p.markets
	}
	return tx.Desk != frame.NoDesk && uint64(tx.Desk.Number()) < p.assets
}

// spanOf returns what a frame with a turn must declare, and all the work that it can then use. Expired transactions
// count, so that neither depends on the block.
func spanOf(sums *byDesk, width uint32, txs []frame.Entry, turn frame.Turn) (span, work uint32) {
	clear(sums[:])
	var busiest, wide, tail uint32
	for i := range txs {
		kept, desk := FixedWork(&txs[i])+txs[i].Extra, deskOf(&txs[i])
		switch {
		case i == turn.Txs:
			tail = kept + turn.Spare
		case i > turn.Txs:
			tail += kept
		case desk == transferDesk:
			wide += kept
		default:
			if sums[desk] == 0 {
				kept += turn.Spare
			}
			sums[desk] += kept
			busiest, wide = max(busiest, sums[desk]), wide+kept
		}
	}
	return max(busiest, (wide+width-1)/width, LeastSpan) + tail, wide + tail
}

// checkTurn returns the span of a frame that has a turn, if that is allowed.
func (x *exchange) checkTurn(scratch *Scratch, txs []frame.Entry, turn frame.Turn) (span uint32, allowed bool) {
	width := uint32(get[terms](x.host, termsIndex).width)
	x.host.Commit()
	for i := range txs[:turn.Txs] {
		if width == 0 || !x.params.fitsTurn(&txs[i]) || txs[i].Key == frame.OperatorKey {
			return 0, false
		}
	}
	span, work := spanOf(&scratch.byDesk, width, txs, turn)
	return span, work <= frame.MaxFrameWork
}

func (x *exchange) runTurn(scratch *Scratch, txs []frame.Entry, data []byte, spare uint32) {
	draws := scratch.draws[:len(txs)]
	clear(scratch.chains.newest[:])
	for i := range txs {
		x.want(scratch, txs, i, data)
		x.take(&draws[i])
		scratch.byDesk[deskOf(&txs[i])] = spare
	}
	for i := range draws {
		x.putBack(&draws[i])
	}
	for i := range txs {
		x.host.BeginTx(i)
		left := &scratch.byDesk[deskOf(&txs[i])]
		x.spendFrom(draws, i)
		*left = x.runKept(scratch, txs, i, data, x.signIn(&txs[i], false), *left)
	}
	x.draw = nil
}

// want makes a transaction's draw the most that it could spend. It reads nothing that a sequenced frame can change.
func (x *exchange) want(scratch *Scratch, txs []frame.Entry, i int, data []byte) {
	tx, d := &txs[i], &scratch.draws[i]
	*d = draw{}
	d.account, d.assets[1] = glance[keyCell](x.host, keyRegion|tx.Key).account, tx.Desk.Number()
	d.follows = scratch.lastAtDesk(txs, i)
	var m *marketCell
	if tx.Desk.IsMarket() {
		m = get[marketCell](x.host, marketsStart+uint64(tx.Desk.Number()))
		d.assets[1], d.assets[2] = m.base(), m.quote()
	}
	var op frame.Op
	ops := scratch.unscouted(i, data)
	for (m == nil || tx.Orders|tx.Replacements != 0) && ops.Next(&op) {
		switch {
		case m == nil:
			d.add(op.Asset, op.Amount)
		case op.Places() && m.checkOrder(&op) == OK:
			d.add(m.hold(op.Side, uint32(op.Price), op.Lots, m.fees.worstRate(&op)))
			if op.Kind == frame.PlaceOrder && op.TimeInForce.Rests() {
				d.add(FeeAsset, uint64(x.params.room.CrowdFee))
				d.orders++
			}
		}
	}
	x.host.Commit()
}

func (d *draw) add(asset uint16, amount uint64) {
	sum := d.of(asset)
	*sum += min(amount, math.MaxUint64-*sum)
}

// turnScratch is the part of a [Scratch] that a turn uses.
type turnScratch struct {
	draws  [frame.MaxSignatures]draw
	byDesk byDesk
	chains chains
}

// chains finds an account's earlier transactions in a turn. Each link is 1 + a transaction's place, or 0.
type chains struct {
	newest [256]uint16 // by the account's low byte
	older  [frame.MaxSignatures]uint16
}

// lastAtDesk is called for each transaction of a turn in order, once its draw has the account.
func (s *Scratch) lastAtDesk(txs []frame.Entry, i int) uint16 {
	account := s.draws[i].account
	at := s.chains.newest[uint8(account)]
	s.chains.older[i], s.chains.newest[uint8(account)] = at, uint16(i+1)
	for at != 0 && (s.draws[at-1].account != account || txs[at-1].Desk != txs[i].Desk) {
		at = s.chains.older[at-1]
	}
	return at
}

// take cuts a draw to what its account has, and takes that out, so that the next sees the rest.
func (x *exchange) take(d *draw) {
	for n := range d.amounts {
		if d.amounts[n] != 0 {
			p := x.findPurse(d.account, d.assets[n])
			if d.amounts[n] = min(d.amounts[n], x.availableIn(p)); d.amounts[n] != 0 {
				edit[walletCell](x.host, p.index)[p.slot&3].available -= d.amounts[n]
			}
		}
	}
	if d.orders != 0 {
		owner := edit[accountCell](x.host, accountRegion|uint64(d.account))
		d.orders = min(d.orders, MaxOpenOrders-owner.openOrders)
		owner.openOrders += d.orders
	}
	x.host.Commit()
}

// putBack undoes take, once all have drawn.
func (x *exchange) putBack(d *draw) {
	for n := range d.amounts {
		if d.amounts[n] != 0 {
			p := x.findPurse(d.account, d.assets[n])
			edit[walletCell](x.host, p.index)[p.slot&3].available += d.amounts[n]
		}
	}
	if d.orders != 0 {
		edit[accountCell](x.host, accountRegion|uint64(d.account)).openOrders -= d.orders
	}
	x.host.Commit()
}

// spendFrom makes a draw that of the transaction in progress.
func (x *exchange) spendFrom(draws []draw, i int) {
	x.draw = &draws[i]
	if x.draw.follows != 0 {
		last := &draws[x.draw.follows-1]
		for n := range last.amounts {
			x.draw.amounts[n] += last.amounts[n]
		}
		x.draw.orders += last.orders
	}
}
