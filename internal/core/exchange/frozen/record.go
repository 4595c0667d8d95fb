package frozen

import (
	. "github.com/tidewell/quayside/internal/core/exchange/events"
	"github.com/tidewell/quayside/internal/core/frame"
)

func (h *Host) recordFrame(verdict Verdict)   { h.Recorder.EndFrame(verdict) }
func (h *Host) recordOutcome(outcome Outcome) { h.Recorder.EndOp(outcome) }

func (h *Host) recordTx(tx *frame.Entry, account uint32, status Status, work uint32) {
	h.Recorder.EndTx(tx, account, status, work)
}

func (h *Host) recordBalance(kind EventKind, account, other uint32, asset uint8, amount, after uint64, why Reason) {
	h.Recorder.AddBalance(kind, account, other, uint16(asset), amount, after, why)
}

func (h *Host) recordWithdrawal(number uint64, account uint32, w *frame.Withdrawal) {
	h.Recorder.AddWithdrawal(number, account, w)
}

func (h *Host) recordKey(index uint64, key *keyCell) { h.Recorder.AddKey(key.view(index)) }

func (h *Host) recordChange(m *market, c *change) {
	e := h.Recorder.Add(c.kind, c.account, c.lots, c.queueLots)
	if e == nil {
		return
	}
	e.Market, e.Side, e.OrderID, e.Price, e.Reason = uint16(m.number), c.side, c.id, uint64(c.price), c.why
	if c.kind == Filled {
		e.Other, e.OtherOrderID = uint64(m.taker), m.takerID
	}
}

func setOrder(e *Event, order *orderCell) {
	e.Market, e.Side, e.OrderID, e.Price = uint16(order.market), frame.Side(order.side), order.id, uint64(order.price)
}

func (h *Host) recordFill(maker *orderCell, taker, takerID uint32, lots, levelLots uint64) {
	if e := h.Recorder.Add(Filled, maker.account, lots, levelLots); e != nil {
		setOrder(e, maker)
		e.Other, e.OtherOrderID = uint64(taker), takerID
	}
}

func (h *Host) recordOrder(kind EventKind, order *orderCell, levelLots uint64, why Reason) {
	if e := h.Recorder.Add(kind, order.account, order.lots, levelLots); e != nil {
		setOrder(e, order)
		e.Reason = why
	}
}

func (k *keyCell) view(index uint64) Key {
	return Key{
		Index: index, PublicKey: k.public, Account: uint64(k.account),
		NextSequence: k.sequence, NextForced: k.forced, TradeOnly: k.tradeOnly, Revoked: k.revoked, First: k.older == 0,
	}
}
