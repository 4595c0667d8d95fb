package workload

import "github.com/tidewell/quayside/internal/core/frame"

const (
	// tightTraders are the least busy accounts, over all shards.
	tightTraders = 4096
	// A move is two transactions, so one choice in 9 makes a fifth of the lean mix.
	choicesPerMove = 9
	// A bid holds tightShare of its trader's dollars, so the next can be placed only with what this one frees.
	tightShare = 0.6
)

// tight is the traders with no spare funds. They move in turn.
type tight struct {
	bids  []quote // by trader, from the shard's last sender back
	next  int
	freed bool // the next has cancelled its bid
}

// moveBid cancels the next trader's bid, or places its new one in any market. That is behind all quotes, so it never trades.
func (g *Generator) moveBid() int {
	t := &g.tight
	if t.bids == nil {
		for sender := len(g.senders) - 1; sender >= 0 && len(t.bids) <= tightTraders/g.config.Shards; sender-- {
			if !g.reserved(sender) && (g.config.Part != HotSender || g.rank(sender) == hotSenderRank) {
				t.bids = append(t.bids, quote{sender: sender})
			}
		}
	}
	bid := &t.bids[t.next]
	if bid.firstID != 0 && !t.freed {
		t.freed = true
		return g.cancel(*bid)
	}
	funds := float64(regularFunds)
	if g.rank(bid.sender) < dealers {
		funds = dealerFunds
	}
	bid.market = g.population.firstMarket + uint16(g.skew.markets.draw(g.random))
	for range g.config.OpsPerTx {
		op := g.order(bid.sender, bid.market, frame.PostOnly, 0, 0)
		op.Side, op.Price = frame.Buy, midPrice(bid.market)-touchLevels-quoteLevels-1
		op.Lots = uint64(tightShare*funds) / op.Price / uint64(g.config.OpsPerTx)
		g.ops = append(g.ops, op)
	}
	bid.firstID = g.ops[0].OrderID
	t.next, t.freed = (t.next+1)%len(t.bids), false
	return bid.sender
}
