package main

// Shows that the judges can fail: each damage to a good record must break its promise.

import (
	"fmt"
	"math"
	"slices"
	"time"
)

// A damage is offered each event from the last to the first, until it says that it has changed one.
type damage struct {
	promise, story string
	do             func(e *Event) bool
}

func receiptDamage(change func(sent *Signed, receipt *Receipt) bool) func(*Event) bool {
	return func(e *Event) bool {
		return e.Submit != nil && e.Failure == nil && len(e.Submit.Receipts) > 0 && change(&e.Submit.Sent[0], &e.Submit.Receipts[0])
	}
}

func readDamage(reader, method string, change func(a *Answer) bool) func(*Event) bool {
	return func(e *Event) bool {
		return e.Read != nil && e.Failure == nil && e.Read.Reader == reader && e.Read.Method == method && change(&e.Read.Answer)
	}
}

func ledgerDamage(method string, change func(a *LedgerAnswer) bool) func(*Event) bool {
	return func(e *Event) bool {
		return e.Ledger != nil && e.Failure == nil && e.Ledger.Method == method && change(&e.Ledger.Answer)
	}
}

func batchDamage(change func(b *Batch)) func(*Event) bool {
	return readDamage(auditor, "ListBatches", func(a *Answer) bool {
		at := slices.IndexFunc(a.Batches, func(b Batch) bool { return b.InvalidRoots > 0 && b.FinalHeight > 0 })
		if at >= 0 {
			change(&a.Batches[at])
		}
		return at >= 0
	})
}

func opDamage(change func(op *Op) bool) func(*Event) bool {
	return readDamage(auditor, "WatchTransactions", func(a *Answer) bool {
		return slices.ContainsFunc(a.Transactions, func(tx Tx) bool { return len(tx.Operations) > 0 && change(&tx.Operations[0]) })
	})
}

// outcomeDamage gives a transfer that failed another reason, so that all balances stay right.
func outcomeDamage(outcome string) func(*Event) bool {
	return opDamage(func(op *Op) bool {
		return set(op.Kind == "transfer" && op.Outcome == "insufficient_funds", &op.Outcome, outcome)
	})
}

// cutShort takes an order's last trade away.
func cutShort(op *Op) bool {
	return set(op.Outcome == "ok" && len(op.Trades) > 0, &op.Outcome, "cut_short") && set(true, &op.Trades, op.Trades[:len(op.Trades)-1])
}

// set makes a change if it applies, and says whether it did.
func set[T any](applies bool, place *T, value T) bool {
	if applies {
		*place = value
	}
	return applies
}

func cutOne[T any](list *[]T) bool { return len(*list) > 1 && set(true, list, (*list)[1:]) }

func inject(event Event) func(*Event) bool {
	return func(e *Event) bool { return set(e.Mark != nil, e, event) }
}

// selfTested names the scenarios whose records are damaged, and how.
var selfTested = map[string]func([]Event) []damage{"calm": calmDamages, "early-200": contestDamages, "sales": saleDamages, "lane": laneDamages, "relays": feedDamages,
	"earmarks": earmarkDamages}

func contestDamages(events []Event) []damage {
	var opened Num
	for _, e := range events {
		for _, b := range zeroIfNil(e.Read).Answer.Batches {
			if b.InvalidRoots > 0 {
				opened = b.Roots[0].ClaimedHeight
			}
		}
	}
	late := batchDamage(func(b *Batch) { b.FinalHeight = opened + 301 })
	return []damage{
		{"ROOT-3", "200 early false roots hold a batch to its window's 301st block", late},
		{"ROOT-8", "the same", late},
	}
}

func calmDamages(events []Event) []damage {
	posted := events[slices.IndexFunc(events, func(e Event) bool { return e.Submit != nil && e.receipt(0).Status == "POSTED" && e.End > e.At+inHand })]
	chain := events[slices.IndexFunc(events, func(e Event) bool { return e.Start != nil })].Start.Chain
	cutOff, refused, end := posted, posted, events[len(events)-1].End
	cutOff.Failure = &Failure{Code: dropped}
	refused.Submit = &Submit{Sent: posted.Submit.Sent[:1], Receipts: []Receipt{{Status: "REFUSED"}}}
	return append(ledgerDamages(chain), []damage{
		{"POST-1", "a posted transaction is not in the ledger", receiptDamage(func(s *Signed, r *Receipt) bool { return set(r.Status == "POSTED", &s.ID, "lost") })},
		{"POST-1", "a mark names too early a block", func(e *Event) bool { return e.Mark != nil && set(e.Mark.Ticket > 100, &e.Mark.Height, 1) }},
		{"POST-2", "an accepted transaction is not posted", receiptDamage(func(s *Signed, r *Receipt) bool { return set(r.Status == "ACCEPTED", &s.ID, "lost") })},
		{"POST-2", "a ticket is given twice", receiptDamage(func(_ *Signed, r *Receipt) bool { return set(r.Ticket > 100, &r.Ticket, 50) })},
		{"POST-3", "a transaction is applied twice", readDamage(auditor, "WatchTransactions", func(a *Answer) bool {
			return len(a.Transactions) > 1 && set(a.Transactions[0].ID != "" && a.Transactions[1].ID != "", &a.Transactions[1].ID, a.Transactions[0].ID)
		})},
		{"POST-4", "a refused transaction is posted", func(e *Event) bool { return set(e.At == posted.At && e.Submit != nil, e, refused) }},
		{"POST-4", "a request gets no answer", inject(cutOff)},
		{"POST-5", "a number that is not spent is called used", receiptDamage(func(s *Signed, r *Receipt) bool {
			return set(!s.Forged, &s.Sequence, 1<<40) && set(true, &r.Status, "USED")
		})},
		{"POST-6", "a next number misses what was accepted", func(e *Event) bool { return e.Next != nil && set(e.Next.NextSequence > 2, &e.Next.NextSequence, 0) }},
		{"POST-7", "the provisional feed shows another ticket", func(e *Event) bool {
			return e.Provisional != nil && len(e.Provisional.Transactions) > 0 && set(true, &e.Provisional.Transactions[0].Ticket, 1)
		}},
		{"POST-8", "a gap is claimed that is none", receiptDamage(func(s *Signed, r *Receipt) bool {
			return s.Sequence > 100 && set(true, &r.Status, "REFUSED") && set(true, &r.Refusal.Code, "SEQUENCE_GAP")
		})},
		{"AUTH-1", "a forgery is accepted", receiptDamage(func(s *Signed, r *Receipt) bool { return set(s.Forged, &r.Status, "ACCEPTED") })},
		{"RULE-1", "an overdraft succeeds", outcomeDamage("ok")},
		{"RULE-1", "a transfer is starved of work", outcomeDamage("out_of_work")},
		{"RULE-1", "a transfer with no last block expires", outcomeDamage("expired")},
		{"RULE-1", "a transfer with no reference is called a duplicate", outcomeDamage("duplicate_reference")},
		{"RULE-1", "an order that has work enough is cut short", opDamage(cutShort)},
		{"READ-1", "a balance is off by one", readDamage("", "GetAccount", func(a *Answer) bool { return set(true, &a.Balances[0].Available, a.Balances[0].Available+1) })},
		{"READ-1", "a book lacks a level", readDamage("", "GetBook", func(a *Answer) bool { return cutOne(&a.Bids) })},
		{"READ-2", "a feed has a gap", readDamage("all", "WatchTransactions", func(a *Answer) bool { return cutOne(&a.Transactions) })},
		{"READ-2", "a feed repeats", readDamage("all", "WatchTransactions", func(a *Answer) bool {
			return len(a.Transactions) > 0 && set(true, &a.Transactions, append(a.Transactions, a.Transactions[0]))
		})},
		{"READ-3", "a read goes back", readDamage("", "GetEscrow", func(a *Answer) bool { return set(true, &a.Position, Position{}) })},
		{"READ-4", "an old answer passes for fresh", readDamage("", "GetEscrow", func(a *Answer) bool { return set(!a.Freshness.Stale, &a.Position, Position{}) })},
		{"READ-5", "a book's feed has a wrong level", readDamage("book", "WatchBook", func(a *Answer) bool {
			return len(a.Changes) > 0 && set(true, &a.Changes[0].Lots, a.Changes[0].Lots-1)
		})},
		{"READ-6", "a market's feed lacks a trade", readDamage("trades", "WatchTrades", func(a *Answer) bool { return cutOne(&a.Trades) })},
		{"READ-6", "an account's feed lacks a transaction", readDamage("account", "WatchTransactions", func(a *Answer) bool { return cutOne(&a.Transactions) })},
		{"READ-7", "a proof does not hash to its root", readDamage("", "ProveBalance", func(a *Answer) bool { return set(true, &a.Cells[0].Index, a.Cells[0].Index^1) })},
		{"ORDER-1", "an order leaves the book with no event", opDamage(func(op *Op) bool {
			return set(op.Kind == "cancel" && op.Outcome == "ok", &op.OrderEvents, nil)
		})},
		{"ORDER-1", "a maker's feed lacks an event", readDamage("orders", "WatchOrders", func(a *Answer) bool { return cutOne(&a.Events) })},
		{"ORDER-2", "a replace places what it has not cancelled", opDamage(func(op *Op) bool {
			return set(op.Kind == "replace" && op.Outcome == "no_such_order", &op.OrderEvents, []OrderEvent{{Kind: "rested"}})
		})},
		{"ORDER-3", "a cancel is not posted", inject(Event{Due: &Due{Account: 1, Height: 1 << 20}})},
		{"ORDER-4", "orders trade at once after a pause", inject(Event{Switch: &Switch{Chain: chain}})},
		{"HIST-1", "a node denies a transaction", func(e *Event) bool {
			return e.Read != nil && e.Read.Answer.Transaction != nil && set(true, &e.Failure, &Failure{Code: "not_found"})
		}},
		{"HIST-3", "a statement lacks a line", readDamage("", "GetStatement", func(a *Answer) bool { return cutOne(&a.Lines) })},
		{"NODE-2", "posting pauses", inject(Event{At: end, End: end + 9*time.Second, Span: &Span{Kind: "minority"}})},
		{"STALL-1", "posting pauses while a disk is frozen", inject(Event{At: end, End: end + 9*time.Second, Span: &Span{Kind: "minority", Promise: "STALL-1"}})},
		{"RESTORE-1", "what was signed in lost blocks is posted", inject(Event{At: posted.At, End: posted.End, Restore: &Act{}})},
		{"RESTORE-1", "it is posted before the ledger halts", inject(Event{At: posted.At, End: posted.End, Restore: &Act{Cut: math.MaxUint32}})},
		{"NODE-4", "a flood is served too slowly", inject(Event{At: time.Second, End: end, Span: &Span{Kind: "flood", Capacity: 1 << 20}})},
		{"NODE-6", "a node crashes", inject(Event{State: &State{Now: "exit"}})},
		{"NODE-6", "a node blames a disk that is not full", inject(Event{State: &State{Now: "exit", Detail: "the disk is full"}})},
		{"NODE-8", "SIGTERM cuts a request off", func(e *Event) bool {
			set(e.At == posted.At && e.Submit != nil, e, cutOff)
			return set(e.Mark != nil && e.At < posted.At, e, Event{At: posted.End, End: posted.End, Node: posted.Node, State: &State{Now: "term"}})
		}},
		{"NODE-9", "modest users starve after a storm", inject(Event{At: end, End: end + time.Second, Span: &Span{Kind: "after a storm"}})},
		{"EXIT-1", "a command that paid says that it is safe to repeat", func(e *Event) bool {
			return e.Owed != nil && set(e.Owed.Promise == "EXIT-1" && e.Owed.Least == 1, &e.Owed.Most, 0)
		}},
		{"NODE-1", "a scenario sees a node fail to rejoin", func(e *Event) bool { return e.Check != nil && set(e.Check.Promise == "NODE-1", &e.Check.Held, false) }},
	}...)
}

// ledgerDamages are to roots and to the ledger's money.
func ledgerDamages(chain Chain) []damage {
	return []damage{
		{"ROOT-1", "a false root is final", batchDamage(func(b *Batch) { b.FinalRoot = b.Roots[len(b.Roots)-1].Root })},
		{"ROOT-1", "a root is final before its window closes", batchDamage(func(b *Batch) { b.FinalHeight -= 100 })},
		{"ROOT-2", "the true root is removed", batchDamage(func(b *Batch) { b.Roots[0].Standing = "STANDING_REMOVED" })},
		{"ROOT-3", "a dispute outlasts its bound", batchDamage(func(b *Batch) { b.FinalHeight += 1 << 30 })},
		{"ROOT-3", "one liar holds a batch for a block more than a window and a duel", batchDamage(func(b *Batch) {
			b.FinalHeight = b.Roots[0].ClaimedHeight + rankedBound(chain) + 1
		})},
		{"ROOT-4", "a verifier computes another root", readDamage("", "ListBatches", func(a *Answer) bool { return set(true, &a.Batches[0].TrueRoot, "other") })},
		{"PAY-1", "a withdrawal is paid twice", ledgerDamage("GetAccount", func(a *LedgerAnswer) bool {
			at := slices.IndexFunc(a.Balances, func(amount Num) bool { return amount > 0 })
			return at >= 0 && set(true, &a.Balances[at], 2*a.Balances[at]+1<<20)
		})},
		{"PAY-1", "a withdrawal is paid before its root is final", ledgerDamage("GetCursors", func(a *LedgerAnswer) bool { return set(a.FinalBatch == 0, &a.PaidWithdrawals, 1) })},
		{"PAY-2", "payouts pass deposits", readDamage("", "GetEscrow", func(a *Answer) bool { return set(true, &a.Assets[0].PaidOut, a.Assets[0].Deposited+1) })},
		{"PAY-3", "an inbox item is never placed", ledgerDamage("GetCursors", func(a *LedgerAnswer) bool { return set(a.Height < 100, &a.InboxAdded, 1<<20) })},
		{"PAY-6", "escrow counts a deposit that nobody made", readDamage("", "GetEscrow", func(a *Answer) bool { return set(true, &a.Assets[1].Deposited, a.Assets[1].Deposited+1) })},
		{"BASE-1", "one validator has other states", func(e *Event) bool {
			if e.Ledger != nil && e.Node == "ledger1" {
				e.Ledger.Answer.StateHash = nil
			}
			return false
		}},
		{"BASE-2", "a block is over its cap", readDamage(auditor, "ListBlocks", func(a *Answer) bool { return set(true, &a.Blocks[0].GameSlots, 1<<20) })},
	}
}

func testJudges(path string) (code int) {
	events, err := readRecord(path)
	if err != nil {
		return fail(err)
	}
	before := judge(events)
	damages := selfTested[before.Scenario]
	if damages == nil {
		return fail(fmt.Errorf("the self-test has no damage for a record of %q", before.Scenario))
	}
	for _, d := range damages(events) {
		damaged, _ := readRecord(path)
		for i := range slices.Backward(damaged) {
			if d.do(&damaged[i]) {
				break
			}
		}
		result := "found"
		if zeroIfNil(judge(damaged).Tallies[d.promise]).Broken <= zeroIfNil(before.Tallies[d.promise]).Broken {
			result, code = "MISSED", exitBroken
		}
		fmt.Printf("%-8s %-6s %s\n", d.promise, result, d.story)
	}
	return code
}
