//go:build !guest

package exchange

// move is what a clerk leaves for a shard to do to one account: any of the deeds, in their order.
type move struct {
	amount          uint64 // that is asked for
	available, held uint64 // to add; if it only asks, held is the fee
	account         uint32
	number          uint32 // among all the moves of its frame
	op              uint16
	asset, market   uint8
	deeds           deeds
	answer          Outcome // that is expected
	rests, full     bool
}

type deeds uint8

const (
	asks      deeds = 1 << iota // [exchange.admit]
	adjusts                     // [exchange.adjust]
	counts                      // [exchange.countOrder]
	discounts                   // [exchange.discountOrder]
	isLast                      // and it was the account's last in the market
)

func (c *clerk) newMove(shard int, account uint32) *move {
	m := extend(&c.plan.moves[shard])
	m.account, m.op, m.deeds = account, uint16(c.op()), 0
	return m
}

// lastMove returns a shard's last, if it is this operation's move on an account and has only earlier deeds than one.
func (c *clerk) lastMove(shard int, account uint32, before deeds) *move {
	if moves := c.plan.moves[shard]; len(moves) > 0 {
		if m := &moves[len(moves)-1]; m.account == account && m.op == uint16(c.op()) && m.deeds < before {
			return m
		}
	}
	return nil
}

// ask has a shard test the answer that an operation was given.
func (c *clerk) ask(account uint32, n *need, answer Outcome) {
	m := c.newMove(c.pipeline.shardOf(account), account)
	m.deeds, m.answer = asks, answer
	m.asset, m.amount, m.held, m.rests, m.full = n.asset, n.amount, n.fee, n.rests, n.full
}

func (h *Host) checkLater(account uint32, asset uint8, amount, fee uint64) Outcome {
	c := h.clerk
	mark := c.plan.marks[c.op()]
	c.ask(account, &need{asset: asset, amount: amount, fee: fee}, mark)
	return mark
}

func (h *Host) debitLater(account, other uint32, asset uint8, amount uint64, why Reason) bool {
	if h.checkLater(account, asset, amount, 0) != OK {
		return false
	}
	h.recordBalance(Debited, account, other, asset, amount, h.adjustLater(account, asset, -amount, 0), why)
	return true
}

// adjustLater returns, in place of the balance's new total, where [Pipeline.Record] will find it.
func (h *Host) adjustLater(account uint32, asset uint8, available, held uint64) uint64 {
	c := h.clerk
	shard := c.pipeline.shardOf(account)
	m := c.lastMove(shard, account, adjusts)
	if m == nil || m.asset != asset || m.held != 0 {
		m = c.newMove(shard, account)
	}
	m.deeds |= adjusts
	m.asset, m.available, m.held, m.number = asset, available, held, c.numbered
	c.numbered++
	return uint64(shard)<<32 | uint64(len(c.plan.moves[shard])-1)
}

func (h *Host) countLater(account uint32, market uint8) { h.clerk.count(account, market, counts) }

func (h *Host) discountLater(account uint32, market uint8, last bool) {
	if last {
		h.clerk.count(account, market, discounts|isLast)
	} else {
		h.clerk.count(account, market, discounts)
	}
}

func (c *clerk) count(account uint32, market uint8, deed deeds) {
	shard := c.pipeline.shardOf(account)
	m := c.lastMove(shard, account, counts)
	if m == nil {
		m = c.newMove(shard, account)
		m.asset = 0
	}
	m.deeds |= deed
	m.market = market
}
