package workload

import (
	"fmt"

	"github.com/tidewell/quayside/internal/core/frame"
)

// The exchange mix has three kinds of order, in bands around a fixed mid price.
//
//   - Quotes are large, and rest behind the touch until their owner cancels them.
//   - Offers are small, rest at the touch, and are never cancelled.
//   - Takers are small and immediate-or-cancel. They want a third more lots than
//     the offers supply, so offers cannot pile up, and take the rest from quotes.
//
// Bids stay below the mid and asks above it, so post-only orders never cross.
// A taker seldom finishes a quote, so cancels nearly always find their order.
// Each shard balances on its own, so none of this depends on how they interleave.
const (
	restingQuotes = 50_000 // over all shards and markets, once warm
	touchLevels   = 3
	quoteLevels   = 200

	// Shares of 10,000 transactions. The remaining 76% place and cancel quotes.
	offerShare      = 600
	takerShare      = 800
	transferShare   = 990
	withdrawalShare = 5
	newAccountShare = 5

	// From edition 1, one transfer in so many has a reference, and one taker in so many has expired.
	transfersPerReference = 100
	takersPerExpired      = 100
	// distantBlock is never reached, since a generator does not know the height. It is as long on the wire as a real one.
	distantBlock = 1<<28 - 1
)

// quote is one transaction's orders: they have one market, and consecutive ids.
type quote struct {
	sender  int
	firstID uint32
	market  uint16
}

// chooseOps fills g.ops with one transaction, and returns its sender. All its
// operations are of one kind, and in one market.
func (g *Generator) chooseOps() (sender int) {
	if g.config.Mix == Transfers {
		return g.repeat(g.cashTransfer)
	}
	if g.config.Mix == Tight || g.config.Mix == Lean && (g.tight.freed || g.random.IntN(choicesPerMove) == 0) {
		return g.moveBid()
	}
	switch roll := g.random.IntN(10_000); {
	case roll < offerShare:
		return g.repeat(g.offer)
	case roll < offerShare+takerShare:
		return g.repeat(g.taker)
	case roll < offerShare+takerShare+transferShare:
		return g.repeat(g.transfer)
	case roll < offerShare+takerShare+transferShare+withdrawalShare:
		return g.repeat(g.withdrawal)
	case roll < offerShare+takerShare+transferShare+withdrawalShare+newAccountShare:
		return g.repeat(g.newAccount)
	}
	// The chance of a cancel passes one half as the book passes its target.
	fullness := float64(len(g.quotes)) / float64(g.bookTarget)
	if len(g.quotes) > 0 && g.random.Float64() < 0.4+0.1*fullness {
		return g.cancelQuote()
	}
	sender = g.repeat(g.quote)
	g.quotes = append(g.quotes, quote{sender: sender, firstID: g.ops[0].OrderID, market: g.ops[0].Market})
	return sender
}

// lastBlock returns the one to name for g.ops. Only takers name one.
func (g *Generator) lastBlock() uint64 {
	switch {
	case g.config.Edition == 0 || g.ops[0].TimeInForce != frame.ImmediateOrCancel:
		return 0
	case g.random.IntN(takersPerExpired) == 0:
		return 1
	}
	return distantBlock
}

// repeat draws a sender and a market, and makes each operation with next.
func (g *Generator) repeat(next func(sender int, market uint16) frame.Op) int {
	sender, market := g.drawSender()
	for range g.config.OpsPerTx {
		g.ops = append(g.ops, next(sender, market))
	}
	return sender
}

func (g *Generator) cancelQuote() int {
	i, last := g.random.IntN(len(g.quotes)), len(g.quotes)-1
	q := g.quotes[i]
	g.quotes[i], g.quotes = g.quotes[last], g.quotes[:last]
	return g.cancel(q)
}

func (g *Generator) cancel(q quote) int {
	for n := range uint32(g.config.OpsPerTx) {
		g.ops = append(g.ops, frame.Op{Kind: frame.Cancel, Market: q.market, OrderID: q.firstID + n})
	}
	return q.sender
}

func (g *Generator) between(least, most uint64) uint64 { return least + g.random.Uint64N(most-least+1) }

// order is on a random side, that many ticks short of the mid; a negative distance reaches across it.
func (g *Generator) order(sender int, market uint16, tif frame.TimeInForce, distance int, lots uint64) frame.Op {
	side := frame.Side(g.random.IntN(2))
	if side == frame.Buy {
		distance = -distance
	}
	g.senders[sender].orders++
	return frame.Op{
		Kind: frame.PlaceOrder, Market: market, Side: side, TimeInForce: tif,
		OrderID: g.senders[sender].orders, Price: uint64(int(midPrice(market)) + distance), Lots: lots,
	}
}

func (g *Generator) quote(sender int, market uint16) frame.Op {
	return g.order(sender, market, frame.PostOnly, touchLevels+1+int(g.skew.depth.draw(g.random)), g.between(20, 120))
}

func (g *Generator) offer(sender int, market uint16) frame.Op {
	return g.order(sender, market, frame.GoodTillCancelled, 1+g.random.IntN(touchLevels), g.between(1, 9))
}

func (g *Generator) taker(sender int, market uint16) frame.Op {
	return g.order(sender, market, frame.ImmediateOrCancel, -touchLevels-quoteLevels, g.between(1, 9))
}

// amount is from one cent to 500 USD, so it takes up to three bytes.
func (g *Generator) amount() uint64 {
	if g.config.Skew == Hot {
		return g.between(1, mostHotAmount)
	}
	return g.between(1, 50_000)
}

func (g *Generator) cashTransfer(int, uint16) frame.Op {
	to := g.drawReceiver(g.skew.receivers)
	return frame.Op{Kind: frame.Transfer, Asset: cash, Account: to, Amount: g.amount()}
}

// transfer sends credits only to dealers, who hold them all already, so the state does not creep.
func (g *Generator) transfer(sender int, market uint16) frame.Op {
	if g.config.Edition >= 1 && g.random.IntN(transfersPerReference) == 0 {
		op := g.cashTransfer(sender, market)
		op.Reference = frame.NewReference(fmt.Sprintf("INV-%d-%d", g.senders[sender].sequence, len(g.ops)))
		return op
	}
	if g.random.IntN(5) != 0 {
		return g.cashTransfer(sender, market)
	}
	to := g.drawReceiver(g.skew.dealers)
	return frame.Op{Kind: frame.Transfer, Asset: creditOf(market), Account: to, Amount: g.between(1, 20) * lotUnits}
}

func (g *Generator) withdrawal(sender int, _ uint16) frame.Op {
	own := g.population.keys[g.population.account(g.rank(sender))]
	return frame.Op{Kind: frame.Withdraw, Asset: cash, PublicKey: own, Amount: g.amount()}
}

// newAccount takes a nonce's point as the key: the account will never send.
func (g *Generator) newAccount(int, uint16) frame.Op {
	_, key := g.nonces.next()
	return frame.Op{Kind: frame.OpenAccount, PublicKey: *key}
}
