package main

// Damage to a record of earmarks, paying keys and a guarded account, and to the outcomes in its receipts.

func earmarkDamages([]Event) []damage {
	worked := func(kind string, change func(*Op)) func(*Event) bool {
		return everyOp(func(op *Op) {
			if op.Kind == kind && op.Outcome == "ok" {
				change(op)
			}
		})
	}
	succeeds := func(outcome string) func(*Event) bool {
		return everyOp(func(op *Op) { set(op.Outcome == outcome, &op.Outcome, "ok") })
	}
	// The first receipts have all of the record's resets after them, and none of those may excuse the change.
	early := func(repeated bool, change func(*Receipt)) func(*Event) bool {
		return receiptDamage(func(_ *Signed, r *Receipt) bool {
			if len(r.Outcomes) > 0 && r.Ticket < 5000 && r.Repeated == repeated {
				change(r)
			}
			return false
		})
	}
	fails := func(r *Receipt) { r.Outcomes[0] = "cut_short" }
	return []damage{
		{"POST-10", "early receipts have other outcomes", early(false, fails)},
		{"POST-10", "early receipts lack their fills", early(false, func(r *Receipt) { r.Fills = nil })},
		{"POST-11", "transactions that are sent again get other outcomes", early(true, fails)},
		{"EARMARK-1", "a part is released twice", succeeds("earmark_changed")},
		{"EARMARK-1", "a release leaves the remainder as it was", worked("release_earmark", func(op *Op) { op.Earmark.Remaining = op.Remaining })},
		{"EARMARK-2", "a stranger releases", succeeds("not_allowed")},
		{"EARMARK-3", "an earmarked invoice is paid as well", succeeds("earmarked")},
		{"EARMARK-5", "a list lacks an earmark", readDamage("", "ListEarmarks", func(a *Answer) bool { return cutOne(&a.Earmarks) })},
		{"CLERK-1", "a clerk passes its limit", succeeds("over_limit")},
		{"GUARD-1", "an owner pays alone", succeeds("not_approved")},
		{"GUARD-2", "a step runs twice", readDamage(auditor, "WatchTransactions", func(a *Answer) bool {
			for _, tx := range a.Transactions {
				if tx.Key == guarded && len(tx.Operations) == 2 {
					tx.Operations[1].Outcome = "ok"
				}
			}
			return false
		})},
	}
}
