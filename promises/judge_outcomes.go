package main

// The outcomes and fills in receipts, against the posted ones, which RULE-1 holds to the model.

import (
	"fmt"
	"slices"
)

func (j *Judge) judgeOutcomes() {
	var resets []Event
	for _, e := range j.events {
		if zeroIfNil(e.Provisional).Reset != nil {
			resets = append(resets, e)
		}
	}
	var told, filled, changed int
	var first string
	for _, e := range j.events {
		for i, sent := range zeroIfNil(e.Submit).Sent {
			receipt, tx := e.receipt(i), j.byID[sent.ID]
			if len(receipt.Outcomes) == 0 || tx == nil { // POST-2 judges the second
				continue
			}
			told, filled = told+1, filled+len(receipt.Fills)
			outcomes, fills := resultsOf(tx)
			if slices.Equal(receipt.Outcomes, outcomes) && slices.Equal(receipt.Fills, fills) {
				j.check("POST-10", true, "")
				continue
			}
			story := fmt.Sprintf("%s gave %s the outcomes %v and the fills %+v as of block %d, and block %d has %v and %+v",
				e.when(), sent.ID, receipt.Outcomes, receipt.Fills, receipt.AsOf, tx.Height, outcomes, fills)
			if changed++; changed == 1 {
				first = "; first, " + story
			}
			j.check("POST-10", slices.ContainsFunc(resets, func(r Event) bool {
				reset := r.Provisional.Reset
				return r.End > e.At && (reset.Height > receipt.AsOf || reset.LogID != e.Submit.LogID)
			}), "%s, with no reset", story)
		}
	}
	if told > 0 {
		j.Notes = append(j.Notes, fmt.Sprintf("%d receipts had outcomes, with %d fills, and posting changed %d%s", told, filled, changed, first))
	}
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
