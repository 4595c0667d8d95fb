package main

// The outcomes and fills in receipts, against the posted ones, which RULE-1 holds to the model.

import (
	"fmt"
	"slices"
)

func (j *Judge) judgeOutcomes() {
	var ticketed, told, again, filled, changed int
	var first string
	asOf := j.blocksOfTickets()
	for _, e := range j.events {
		for i, sent := range zeroIfNil(e.Submit).Sent {
			receipt, tx := e.receipt(i), j.byID[sent.ID]
			if receipt.ticketed() {
				ticketed++
			}
			if len(receipt.Outcomes) == 0 || tx == nil { // POST-2 judges the second
				continue
			}
			promise := "POST-10"
			if told, filled = told+1, filled+len(receipt.Fills); receipt.Repeated {
				promise, again = "POST-11", again+1
			}
			outcomes, fills := resultsOf(tx)
			if slices.Equal(receipt.Outcomes, outcomes) && slices.Equal(receipt.Fills, fills) {
				j.check(promise, true, "")
				continue
			}
			story := fmt.Sprintf("%s gave %s the outcomes %v and the fills %+v as of block %d, and block %d has %v and %+v",
				e.when(), sent.ID, receipt.Outcomes, receipt.Fills, receipt.AsOf, tx.Height, outcomes, fills)
			if changed++; changed == 1 {
				first = "; first, " + story
			}
			j.check(promise, j.withdrawn(&e, receipt, tx.Height+holdBlocks(j.start.Chain), asOf), "%s, with no reset in time", story)
		}
	}
	if told > 0 {
		j.Notes = append(j.Notes, fmt.Sprintf("of %d receipts with tickets, %d had outcomes, %d of them for a later attempt, with %d fills; posting changed %d%s",
			ticketed, told, again, filled, changed, first))
	}
}

// blocksOfTickets gives the as_of of each ticket's first receipt: a block that the ledger had made before any feed showed that ticket.
func (j *Judge) blocksOfTickets() map[ticket]Num {
	asOf := map[ticket]Num{}
	for _, e := range j.events {
		for _, receipt := range zeroIfNil(e.Submit).Receipts {
			if !receipt.Repeated {
				asOf[ticket{e.Submit.LogID, receipt.Ticket}] = receipt.AsOf
			}
		}
	}
	return asOf
}

// withdrawn reports whether the provisional feed sent a reset for a receipt before it showed anything from after the block due.
// Each new connection starts with a reset, so without that limit any later fault would excuse a change. POST-9 ends a feed that is so far behind.
func (j *Judge) withdrawn(e *Event, receipt Receipt, due Num, asOf map[ticket]Num) bool {
	for _, later := range j.events {
		if later.Provisional == nil || later.End <= e.At {
			continue
		}
		if reset := later.Provisional.Reset; reset != nil && (reset.Height > receipt.AsOf || reset.LogID != e.Submit.LogID) {
			return true
		}
		if slices.ContainsFunc(later.Provisional.Transactions, func(shown Foreseen) bool { return asOf[ticket{e.Submit.LogID, shown.Ticket}] > due }) {
			return false
		}
	}
	return false
}

// resultsOf gives a posted transaction's as a receipt would.
func resultsOf(tx *Tx) (outcomes []string, fills []Fill) {
	for i, op := range tx.Operations {
		outcomes = append(outcomes, op.Outcome)
		for _, t := range op.Trades {
			fills = append(fills, Fill{i, t.Market, t.Price, t.Lots, op.Side == buy, t.TakerOrder, t.Maker, t.MakerOrder, t.TakerFee, t.MakerFee})
		}
	}
	return outcomes, fills
}
