//go:build !guest

package rules

import (
	. "github.com/tidewell/quayside/internal/core/exchange/events"
	"github.com/tidewell/quayside/internal/core/frame"
)

// The guest has a twin of each of these, which does nothing.

func (h *Host) recordFrame(verdict Verdict)   { h.Recorder.EndFrame(verdict) }
func (h *Host) recordOutcome(outcome Outcome) { h.Recorder.EndOp(outcome) }

func (h *Host) recordTx(tx *frame.Entry, account uint32, status Status, work uint32) {
	h.Recorder.EndTx(tx, account, status, work)
}

func (h *Host) recordBalance(kind EventKind, account, other uint32, asset uint16, amount, after uint64, why Reason) {
	h.Recorder.AddBalance(kind, account, other, asset, amount, after, why)
}

func (h *Host) recordWithdrawal(number uint64, account uint32, w *frame.Withdrawal) {
	h.Recorder.AddWithdrawal(number, account, w)
}

func (h *Host) recordKey(index uint64, key *keyCell) { h.Recorder.AddKey(key.view(index)) }

// recordEarmark reads the parties' balances only if events are wanted.
func (x *exchange) recordEarmark(c *referenceCell, arbiter uint32, amount uint64, released bool) {
	parties := []uint32{c.payer, c.payee, arbiter}
	if released {
		parties = parties[2:]
	} else if arbiter == NoAccount {
		parties = parties[:2]
	}
	for _, party := range parties {
		e := x.host.Recorder.Add(EarmarkNoted, party, amount, 0)
		if e == nil {
			return
		}
		e.Asset, e.Other, e.OrderID, e.OtherOrderID, e.Price = c.asset, uint64(c.payee), arbiter, c.lastBlock, c.amount
		if party == NoAccount {
			continue
		}
		if p := x.findPurse(party, c.asset); p.index != 0 {
			b := get[walletCell](x.host, p.index)[p.slot&3]
			e.After = b.available + b.held
		}
		x.host.Commit()
	}
}

func (h *Host) recordLapse(order *restingCell) { h.Recorder.Lapse(order.account(), order.id) }

func (h *Host) recordChange(m *market, c *change) {
	e := h.Recorder.Add(c.kind, c.account, c.lots, c.queueLots)
	if e == nil {
		return
	}
	e.Market, e.Side, e.OrderID, e.Price, e.Reason = m.number, c.side, c.id, uint64(c.price), c.why
	if c.kind == Filled {
		e.Other, e.OtherOrderID = uint64(m.taker), m.takerID
	}
}

func (h *Host) recordDropped(m *market, op *frame.Op, lots uint64) {
	if e := h.Recorder.Add(Dropped, m.taker, lots, 0); e != nil {
		e.Market, e.Side, e.OrderID, e.Price = m.number, op.Side, op.OrderID, op.Price
	}
}
