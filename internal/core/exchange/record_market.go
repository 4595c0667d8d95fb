//go:build !guest

package exchange

func (h *Host) recordChange(m *market, c *change) {
	e := h.newEvent(c.kind, c.account, c.lots, c.queueLots)
	if e == nil {
		return
	}
	e.Market, e.Side, e.OrderID, e.Price, e.Reason = m.number, c.side, c.id, uint64(c.price), c.why
	if c.kind == Filled {
		e.Other, e.OtherOrderID = uint64(m.taker), m.takerID
	}
}
