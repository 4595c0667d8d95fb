package main

// Makers who must get their orders out of the book, and thieves who hold their trading keys.

import (
	"fmt"
	"slices"
	"syscall"
	"time"
)

// as gives a command an account's own key.
func (r *Run) as(account Num, args ...string) []string {
	return append(args, "--key", r.keyFile(int(account)))
}

// account is as a verifier shows it once it has the ledger's newest block.
func (r *Run) account(number Num) (answer *Answer) {
	least := &Position{Height: r.ledger("GetCursors", "").Height}
	if !until(rejoinLimit, func() bool {
		answer = r.ask("", r.verifiers()[0], "GetAccount", Query{Account: &number, AtLeast: least})
		return answer != nil
	}) {
		abort("no verifier showed account %d", number)
	}
	return answer
}

// inboxBlocks is the longest that a forced transaction waits.
const inboxBlocks = 30

func playMakers(r *Run) {
	r.begin(steady)
	r.load(r.options.Rate / 3)
	tryReplace(r)
	for i, c := range []struct {
		fault  string
		struck []*Node
		cancel []string
	}{
		{"kill", r.verifiers(), []string{"order", "cancel-all"}},
		{"pause", r.verifiers(), []string{"order", "cancel-all"}},
		{"pause", r.verifiers(), []string{"order", "cancel", "LAX-USD", "1"}},
		{"kill", r.role("verifier", "sequencer"), []string{"order", "cancel-all", "--force"}},
		{"pause", r.role("verifier", "sequencer"), []string{"order", "cancel-all", "--force", "--key-number", "74"}},
	} {
		r.cancelWithoutReads(Num(70+i), c.fault, c.struck, c.cancel)
	}
	r.drain()
	r.audit()
}

// tryReplace moves a quote that has just filled, in whole and in part, far above the traffic's prices.
func tryReplace(r *Run) {
	const maker, taker, price = 66, 67, 50_00
	order := func(kind, side string, id, price, lots Num) Order {
		return Order{Kind: kind, Market: 1, OrderID: id, Side: side, Price: price, Lots: lots, TimeInForce: "gtc"}
	}
	r.shown(r.handIn(Signed{Key: maker, Orders: []Order{order("place_order", buy, 1, price, 2), order("place_order", buy, 2, price-1, 100)}})[0])
	r.within(50, func() bool { return r.account(maker).OpenOrders < 2 })
	done := r.command(r.as(maker, "order", "replace", "RTM-USD", "1", "buy", "2", "--price", "49.00")...)
	r.check("ORDER-2", "a replace of an order that has filled exits with 5", done.Exit == 5, done)
	bought := r.account(maker).total()[2] - opening[2]
	r.check("ORDER-2", "the maker has bought no more than it asked for", bought <= 102, bought)

	r.shown(r.handIn(Signed{Key: taker, Orders: []Order{order("place_order", sell, 1, price+1, 7)}})[0])
	done = r.command(r.as(taker, "order", "replace", "RTM-USD", "1", "sell", "9", "--price", "60.00")...)
	after := r.account(taker)
	r.check("ORDER-2", "a replace leaves one order, of the new size", done.Exit == 0 && after.OpenOrders == 1 && after.holdings().Held[2] == 9, fmt.Sprint(done, lazy{after}))
}

// cancelWithoutReads gives the command 3 s more than its route needs. It may then fail to learn the outcome.
func (r *Run) cancelWithoutReads(maker Num, fault string, struck []*Node, cancel []string) {
	r.shown(r.handIn(Signed{Key: maker, Orders: []Order{{Kind: "place_order", OrderID: 1, Side: buy, Price: 1, Lots: 1, TimeInForce: "gtc"}}})[0])
	allowed := Num(3*time.Second/r.blocks(1)) + 5
	if slices.Contains(cancel, "--force") {
		allowed += inboxBlocks
		r.fund(int(maker), 10_00)
	}
	if slices.Contains(cancel, "--force") && !slices.Contains(cancel, "--key-number") { // the ledger cannot tell a key's number
		r.need(r.as(maker, "order", "place", "buy", "1", "RTM-USD", "--price", "0.01")...)
	}
	var done *Command
	var began Num
	together(func() { r.strike(fault, r.blocks(allowed)+2*time.Second, struck...) }, func() {
		time.Sleep(500 * time.Millisecond)
		began = r.ledger("GetCursors", "").Height
		done = r.commandFor(r.blocks(allowed), syscall.SIGKILL, r.as(maker, cancel...)...)
	})
	r.rejoined("NODE-1", "a "+fault+" of every verifier", r.Nodes...)
	r.rec.add(Event{Due: &Due{Account: maker, Height: began + allowed, Story: fmt.Sprintf("under a %s of %d nodes from block %d, %v", fault, len(struck), began, done)}})
	r.check("ORDER-3", "the order is gone", r.account(maker).OpenOrders == 0, done)
}

const (
	firstOwner, owners = 120, 12
	lossLimit          = 50_00 // in each market
)

// grantPrice is true for some owners. For the others it makes each of their keys' usual trades a loss.
func grantPrice(owner Num, market int) Num {
	if owner%3 == 0 {
		return 100
	}
	return []Num{50, 150}[(int(owner)-firstOwner+accounts+market)%2]
}

func playThieves(r *Run) {
	r.begin(steady)
	done := r.command(r.as(firstOwner, "key", "add", address(deriveKey(r.seed, "unasked")))...)
	r.check("KEY-2", "key add adds no trading key until it is told a limit", done.Exit == 2, done)
	for i := range Num(owners) { // in turn, so that each key has the number that its secret is derived from
		r.need(r.as(firstOwner+i, "key", "add", address(deriveKey(r.seed, int(accounts+i))), "--max-loss", dollars(2*lossLimit)+" USD", "--max-position", "4000 USD",
			"--at", "LAX-USD="+dollars(grantPrice(firstOwner+i, 0)), "--at", "RTM-USD="+dollars(grantPrice(firstOwner+i, 1)))...)
	}
	r.fund(firstOwner+1, 10_00) // for the fees of forced revocations
	r.fund(firstOwner+3, 10_00)
	time.Sleep(r.blocks(3))
	r.load(r.options.Rate / 3)
	thieves := traffic(r.options.Rate / 3)
	thieves.Name, thieves.FirstKey, thieves.Keys, thieves.Senders = "thieves", accounts, owners, owners
	r.send(thieves)
	time.Sleep(2 * time.Second)
	backUpLive(r.Nodes...)
	r.strikeMinority(r.oneOfEach(), r.drawFaults(faultKinds))
	r.strikeEach(Span{Kind: "minority"}, r.oneOfEach(), r.drawFaults([]string{"kill", "pause", "term"}), func() {
		each([]Num{0, 1, 2, 3}, func(i Num) { r.revoke(firstOwner+i, int(accounts+i), i%2 == 1) })
	})
	r.revokeCrowd()
	r.drain()
	r.judgeLosses()
	r.audit()
}

// revoke must leave the account with none of the key's orders, and these owners have no others.
func (r *Run) revoke(owner Num, key any, force bool) {
	args := r.as(owner, "key", "revoke", address(deriveKey(r.seed, key)))
	if force {
		args = append(args, "--force")
	}
	done := r.command(args...)
	after := r.account(owner)
	r.check("KEY-3", "key revoke ends the key's orders", done.Exit == 0 && after.OpenOrders == 0, fmt.Sprint(done, lazy{after}))
	time.Sleep(2 * time.Second)
	later := r.account(owner)
	r.check("KEY-3", "a revoked key moves nothing", later.total() == after.total(), lazy{later})
}

// revokeCrowd revokes a key that has more orders than one transaction can remove.
func (r *Run) revokeCrowd() {
	const owner, key, transactions, orders = firstOwner + owners, accounts + owners, 12, 200
	r.need(r.as(owner, "key", "add", address(deriveKey(r.seed, key)), "--no-limit")...)
	time.Sleep(r.blocks(3))
	var last *attempt
	for sequence := range Num(transactions) {
		tx := Signed{Key: key, Sequence: sequence}
		for n := range Num(orders) {
			tx.Orders = append(tx.Orders, Order{Kind: "place_order", Market: int(n % markets), OrderID: sequence*orders + n, Side: buy, Price: 1 + n%7, Lots: 1, TimeInForce: "gtc"})
		}
		last = r.handIn(tx)[0]
	}
	r.shown(last)
	if resting := r.account(owner).OpenOrders; resting != transactions*orders {
		abort("only %d of the key's orders rest", resting)
	}
	r.revoke(owner, key, false)
}

// judgeLosses values each account at its owner's prices. It uses no model, and none of the chain's own count of losses.
func (r *Run) judgeLosses() {
	var worst int64
	for owner := Num(firstOwner); owner < firstOwner+owners; owner++ {
		has := r.account(owner).total()
		loss := int64(opening[0]-r.chain.AddKeyFee) - int64(has[0])
		for market := range markets {
			loss += (int64(opening[1+market]) - int64(has[1+market])) * int64(grantPrice(owner, market))
		}
		r.check("KEY-2", fmt.Sprintf("account %d has lost at most the %d cents that it allowed", owner, 2*lossLimit), loss <= 2*lossLimit, loss)
		worst = max(worst, loss)
	}
	if worst < lossLimit {
		r.unjudged("no thief came near its limit: the worst loss was %d cents", worst)
	}
}
