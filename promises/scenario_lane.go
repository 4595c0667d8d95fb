package main

// A lane's life, by docs/operators/listings.md.

import (
	"fmt"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

const (
	lane, laneBook        = "SHA-MAR27", "SHA-MAR27-USD"
	laneAsset, laneMarket = assets, markets
	// The lane's traders deal only with each other. Its holders keep an order each, far above their prices.
	firstLaneTrader, laneTraders, firstHolder, holders = 140, 12, 152, 4
	laneShare                                          = 1000
	firstFeeAccount                                    = 180
)

func (r *Run) asAdmin(args ...string) []string {
	return append(args, "--key", filepath.Join(r.Dir, "admin.key"))
}

// setFees draws rates, and names a new account each time, by which the judge knows them.
func (r *Run) setFees(name string, market int, flags ...string) (account Num) {
	rng := r.random(fmt.Sprint("fees", r.feeSets))
	l := &Listing{Kind: "set_fees", Number: market, Maker: 1 + Num(rng.IntN(10_000)), Taker: 1 + Num(rng.IntN(10_000)), Account: Num(firstFeeAccount + r.feeSets)}
	r.feeSets++
	r.rec.add(Event{Listing: l})
	percent := func(rate Num) string { return fmt.Sprintf("%d.%04d%%", rate/10_000, rate%10_000) }
	args := r.asAdmin("market", "fees", name, "--maker", percent(l.Maker), "--taker", percent(l.Taker), "--account", fmt.Sprint(l.Account))
	r.need(append(args, flags...)...)
	return l.Account
}

// listMarket lists the chain's first new market.
func (r *Run) listMarket(name, base string, asset int) {
	r.rec.add(Event{Listing: &Listing{Kind: "list_market", Number: laneMarket, Market: Market{Base: asset, Lot: 1, Tick: 1}}})
	r.administer("market", "add", name, "--base", base, "--quote", "USD", "--tick", "0.01")
}

// administer kills one of the admin's commands, and then runs it twice.
func (r *Run) administer(args ...string) {
	r.commandFor(between(r.random(args), r.blocks(1)/4, r.blocks(3)), syscall.SIGKILL, r.asAdmin(args...)...)
	for range 2 {
		r.exits("LIST-1", "the admin's command is safe to run again", true, r.asAdmin(args...)...)
	}
}

// exits checks that a command succeeds, or that it fails by itself.
func (r *Run) exits(promise, what string, well bool, args ...string) {
	done := r.command(args...)
	r.check(promise, what, done.Exit >= 0 && well == (done.Exit == 0), done)
}

// onLedger is what the key of some name holds there.
func (r *Run) onLedger(name any) (has Amounts) {
	copy(has[:], r.ledger("GetAccount", address(deriveKey(r.seed, name))).Balances)
	return has
}

func (s *sender) keepToLane(orders []Order) {
	for i := range orders {
		switch orders[i].Kind {
		case "transfer", "withdraw":
			orders[i] = Order{Kind: "transfer", Asset: laneAsset, To: Num(s.FirstKey + s.rng.IntN(s.Keys)), Amount: 1 + Num(s.rng.IntN(40))}
		case "cancel_after":
		default:
			orders[i].Market = laneMarket
		}
	}
}

// amidFaults strikes a node of each role while the steps run side by side.
func (r *Run) amidFaults(steps ...func()) {
	r.strikeEach(Span{Kind: "minority"}, r.oneOfEach(), r.drawFaults(faultKinds), steps...)
}

func playLane(r *Run) {
	r.begin(quickish)
	issuer := r.fund("issuer", 1000_00)
	friends := []string{r.fund("friend0", r.chain.MinimumBond+10_00), r.fund("friend1", r.chain.MinimumBond+10_00)}
	r.load(r.options.Rate / 4)
	backUpLive(r.Nodes...)
	r.amidFaults(func() { r.openLane(issuer) })
	dealers := []Num{r.setFees(laneBook, laneMarket)}
	trading := traffic(r.options.Rate / 10)
	trading.Name, trading.FirstKey, trading.Keys, trading.Senders = "lane", firstLaneTrader, laneTraders, laneTraders
	trading.Options, trading.Lane = true, true
	r.send(trading)
	r.amidFaults(func() {
		r.exits("LIST-6", "only the admin halts a market", false, "market", "halt", laneBook, "--key", issuer)
		time.Sleep(2 * time.Second)
		dealers = append(dealers, r.setFees(laneBook, laneMarket))
	})

	r.amidFaults(func() { r.administer("market", "halt", laneBook) })
	r.check("LIST-2", "a halt leaves orders in the book", r.account(firstHolder).OpenOrders == 1, lazy{r.account(firstHolder)})
	together(func() { r.leaveLane(firstHolder+2, friends[0]) }, func() {
		r.getOutOfLane(firstHolder, "halted")
		gone := r.within(r.chain.WindowBlocks, func() bool { return r.account(firstHolder+2).total() == Amounts{} })
		r.check("LIST-3", "leave empties an account during a halt", gone, lazy{r.account(firstHolder + 2)})
		r.amidFaults(func() { r.administer("market", "reopen", laneBook) })
		r.amidFaults(func() { r.administer("market", "close", laneBook) })
		r.exits("LIST-2", "a closed market never reopens", false, r.asAdmin("market", "reopen", laneBook)...)
		r.getOutOfLane(firstHolder+1, "closed")
		r.drain()
		r.balanceLane(dealers)
		r.leaveLane(firstHolder+3, friends[1])
	})
	r.redeemLane(issuer)
	r.finish()
}

// openLane issues the whole supply, and shares it out. The last holder has more orders than one close removes.
func (r *Run) openLane(issuer string) {
	supply := fmt.Sprint((laneTraders + holders) * laneShare)
	r.administer("asset", "add", lane, "--issuer", address(deriveKey(r.seed, "issuer")), "--supply", supply)
	r.listMarket(laneBook, lane, laneAsset)
	r.exits("LIST-6", "a name that looks like another is refused", false, r.asAdmin("asset", "add", "SHA_MAR27", "--issuer", address(deriveKey(r.seed, "issuer")))...)
	r.exits("LIST-5", "only its issuer makes an asset", false, r.asAdmin("asset", "issue", "1", lane)...)
	r.exits("LIST-5", "nobody makes the first asset", false, r.asAdmin("asset", "issue", "1", "USD")...)
	r.need("asset", "issue", supply, lane, "--key", issuer)
	r.need(r.as(firstHolder, "deposit", supply, lane, "--from", issuer)...)
	r.exits("LIST-5", "units in escrow count against the supply", false, "asset", "issue", "1", lane, "--key", issuer)
	var shares []Order
	for to := range Num(laneTraders + holders) {
		shares = append(shares, Order{Kind: "transfer", Asset: laneAsset, To: firstLaneTrader + to, Amount: laneShare})
	}
	ask := func(id Num) Order {
		return Order{Kind: "place_order", Market: laneMarket, OrderID: id, Side: sell, Price: 900 + id%7, Lots: 1, TimeInForce: "gtc"}
	}
	request := []Signed{{Key: firstHolder, Orders: append(shares, ask(1))}, {Key: firstHolder + 1, Orders: []Order{ask(1)}}, {Key: firstHolder + 2, Orders: []Order{ask(1)}}}
	for sequence := range Num(4) {
		tx := Signed{Key: firstHolder + 3, Sequence: sequence}
		for n := range Num(200) {
			tx.Orders = append(tx.Orders, ask(200*sequence+n))
		}
		request = append(request, tx)
	}
	for _, tx := range request {
		r.shown(r.handIn(tx)[0])
	}
}

const redeemed = 40 // by each of two holders

func (r *Run) getOutOfLane(holder Num, status string) {
	done := r.command(r.as(holder, "order", "place", "sell", "1", laneBook, "--price", "0.01")...)
	r.check("LIST-2", "an order is refused because the market is "+status, done.Exit > 0 && strings.Contains(done.Result, status), done)
	r.exits("LIST-3", "a cancel works in a market that is "+status, true, r.as(holder, "order", "cancel-all", laneBook)...)
	r.exits("LIST-3", "a withdrawal works while the market is "+status, true, r.as(holder, "withdraw", fmt.Sprint(redeemed), lane, "--to", address(deriveKey(r.seed, "issuer")))...)
	has := r.account(holder).holdings()
	r.check("LIST-3", "all that is left is available", has.Held == Amounts{} && has.Available[laneAsset] == laneShare-redeemed, has)
}

func (r *Run) leaveLane(holder Num, friend string) {
	home := fmt.Sprint("home", holder)
	done := r.command(r.as(holder, "leave", "--to", address(deriveKey(r.seed, home)), "--from", friend, "--dir", home)...)
	want := opening
	want[0] -= allAssets * r.chain.WithdrawalFee
	want[laneAsset] = laneShare
	paid := r.within(inboxBlocks, func() bool { return r.onLedger(home) == want })
	r.check("LIST-3", fmt.Sprint("leave pays out ", want), done.Exit == 0 && paid, fmt.Sprint(r.onLedger(home), done))
}

// balanceLane adds up what verifiers show of the lane's traders and fee accounts, with no model.
func (r *Run) balanceLane(feeAccounts []Num) {
	var cents, units Num
	for _, account := range feeAccounts {
		earned := r.account(account).total()[0] - opening[0]
		r.check("FEE-1", "fees reach their account", earned > 0, account)
		cents += earned
	}
	for i := range Num(laneTraders) {
		has := r.account(firstLaneTrader + i).holdings()
		r.check("LIST-2", "a close frees all funds", has.Held == Amounts{}, has)
		cents += has.Available[0]
		units += has.Available[laneAsset]
	}
	r.check("LIST-4", "no unit is made or lost in a lane's life", cents == laneTraders*opening[0] && units == laneTraders*laneShare, []Num{cents, units})
}

func (r *Run) redeemLane(issuer string) {
	holds := func(what string, units Num) {
		r.check("LIST-5", what, r.within(rankedBound(r.chain), func() bool { return r.onLedger("issuer")[laneAsset] == units }), r.onLedger("issuer"))
	}
	holds("the issuer has what was withdrawn to it", 2*redeemed)
	r.exits("LIST-5", "an issuer destroys only what it holds", false, "asset", "redeem", fmt.Sprint(2*redeemed+1), lane, "--key", issuer)
	r.need("asset", "redeem", fmt.Sprint(2*redeemed), lane, "--key", issuer)
	holds("what is redeemed is gone", 0)
}
