// Package workload makes a population of accounts and the traffic that they
// send, for benchmarks, tests and devnets. Everything follows from a seed.
//
// Its keys are throwaways. Anyone with the seed has them, and anyone who sees
// two signatures from one [Generator] can work them out.
//
// Accounts are ranked by how busy they are, and rank r is drawn with a chance
// of about 1/(r+1): Zipf's law. Among 3 million accounts the busiest 1,000
// receive 46% of all payments. Ranks are scattered over the account
// numbers, so that busy accounts are not neighbours in memory or in the Merkle tree.
//
// A generator never sees the state, yet nearly all its operations succeed in
// any interleaving with other shards. See traffic.go for how.
package workload

import "github.com/tidewell/quayside/internal/core/exchange"

// Asset describes an asset to people. Its number is its place in [Assets].
type Asset struct {
	Symbol   string
	Decimals uint8
}

// Market is a market with its name. Its number is its place in [Markets].
type Market struct {
	Name string
	exchange.Market
	Mid uint64 // the price, in ticks, around which it trades
}

// lanes are the freight credits. Credit n is asset n+1, and trades for USD in market n.
var lanes = [...]string{"PAC", "ATL", "MED", "GULF", "BALT", "SUEZ", "CAPE", "PANA", "RHINE", "LAKES", "AMAZ", "ARCT"}

const (
	cash        = 0
	marketCount = len(lanes)
	lotUnits    = 100 // one whole credit
)

func creditOf(market uint16) uint16 { return market + 1 }

func midPrice(market uint16) uint64 { return 1000 + 250*uint64(int(market)%marketCount) }

// Assets returns USD and a dozen freight credits.
func Assets() []Asset {
	assets := []Asset{{Symbol: "USD", Decimals: 2}}
	for _, lane := range lanes {
		assets = append(assets, Asset{Symbol: lane, Decimals: 2})
	}
	return assets
}

// Markets returns one market for each credit, in lots of one credit and ticks of one cent.
func Markets() []Market {
	var markets []Market
	for number := range uint16(marketCount) {
		markets = append(markets, Market{
			Name: lanes[number] + "-USD",
			Base: creditOf(number), Quote: cash, Lot: lotUnits, Tick: 1,
			Mid: midPrice(number),
		})
	}
	return markets
}

// Setup returns those assets and markets for the rules, with fees of a few cents.
func Setup() exchange.Setup {
	setup := exchange.Setup{
		Assets: 1 + marketCount, Fees: exchange.Fees{OpenAccount: 10, AddKey: 10, Withdrawal: 5}, Edition: exchange.Edition,
	}
	for _, m := range Markets() {
		setup.Markets = append(setup.Markets, m.Market)
	}
	return setup
}
