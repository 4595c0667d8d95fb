package workload

import "fmt"

// Skew names how unevenly traffic falls on accounts and markets.
type Skew string

// The skews.
const (
	// Zipf draws senders, receivers and markets by Zipf's law.
	Zipf Skew = "zipf"
	// Hot is the worst case for running markets and accounts side by side: one market takes
	// 70% of orders, one account sends 40% of transactions, and one receives 90% of payments.
	Hot Skew = "hot"
)

// Part says whose transactions a generator of [Hot] traffic makes. The hot account
// has one key, so only one generator of a chain can send for it.
type Part uint8

// The parts.
const (
	// Everyone is the whole traffic, which cannot be sharded.
	Everyone Part = iota
	// HotSender is the hot account's. It should be [HotSenderShare] of the whole.
	HotSender
	// Others is the rest, which can be sharded.
	Others
)

// HotSenderShare is the share of all transactions that the hot account sends.
const HotSenderShare = 0.4

const (
	hotMarketShare   = 0.7
	hotReceiverShare = 0.9
	// Both are dealers. Rank 0 is passed over, since it takes edition 0's fees.
	hotSenderRank, hotReceiverRank = 1, 2
	// Payments all flow one way, so they are small: at a million a second, the hot account's dollars last two hours.
	mostHotAmount = 500
	// marketTries bounds the search for a sender who trades where an order should go. A small shard may have none.
	marketTries = 64
)

func (c *Config) checkSkew(p *Population) error {
	switch {
	case c.Skew != Zipf && c.Skew != Hot:
		return fmt.Errorf("there is no skew %q: choose %s or %s", c.Skew, Zipf, Hot)
	case c.Skew == Zipf:
	case p.Size() <= hotReceiverRank || int(p.account(hotSenderRank)) < c.Reserved:
		return fmt.Errorf("%d accounts, with %d reserved, are too few for the hot skew", p.Size(), c.Reserved)
	case c.Part != Others && c.Shards > 1:
		return fmt.Errorf("the hot account's traffic cannot be split over %d shards", c.Shards)
	}
	return nil
}

// share returns how much of the whole traffic a generator stands for, before it is sharded.
func (c *Config) share() float64 {
	if c.Skew == Zipf {
		return 1
	}
	return [...]float64{Everyone: 1, HotSender: HotSenderShare, Others: 1 - HotSenderShare}[c.Part]
}

// drawSender returns a sender and a market whose credit it holds.
func (g *Generator) drawSender() (sender int, market uint16) {
	if g.config.Skew == Zipf {
		sender = g.drawOrdinary()
		return sender, g.marketOf(sender)
	}
	isHotSender := g.config.Part == HotSender || g.config.Part == Everyone && g.random.Float64() < HotSenderShare
	hotMarket := g.population.firstMarket
	inHotMarket := g.random.Float64() < hotMarketShare
	for range marketTries {
		if sender = hotSenderRank; !isHotSender {
			sender = g.drawOrdinary()
		}
		if inHotMarket && g.rank(sender) < dealers {
			return sender, hotMarket
		}
		market = g.marketOf(sender)
		if inHotMarket == (market == hotMarket) {
			break
		}
	}
	return sender, market
}

func (g *Generator) drawOrdinary() int {
	sender := int(g.skew.senders.draw(g.random))
	for g.reserved(sender) {
		sender = int(g.skew.senders.draw(g.random))
	}
	return sender
}

func (g *Generator) marketOf(sender int) uint16 {
	if rank := g.rank(sender); rank >= dealers {
		return g.population.homeMarket(rank)
	}
	return g.population.firstMarket + uint16(g.skew.markets.draw(g.random))
}

// drawReceiver returns an account from among the busiest.
func (g *Generator) drawReceiver(busiest zipf) uint64 {
	if g.config.Skew == Zipf {
		return g.population.account(busiest.draw(g.random))
	}
	rank := uint64(hotReceiverRank)
	if g.random.Float64() >= hotReceiverShare {
		for rank == hotReceiverRank {
			rank = busiest.draw(g.random)
		}
	}
	return g.population.account(rank)
}
