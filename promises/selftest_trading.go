package main

// Damage to the records of sales and of a lane's life.

func saleDamages(events []Event) []damage {
	var seller, provider string
	for _, e := range events {
		if e.Selling != nil && seller == "" {
			seller = e.Selling.To
		} else if e.Provider != nil {
			provider = e.Provider.Address
		}
	}
	// Every read is changed, since one that is made during a payout allows a range.
	enrich := func(owner string) func(*Event) bool {
		return func(e *Event) bool {
			if read := zeroIfNil(e.Ledger); read.Address == owner && len(read.Answer.Balances) > 1 {
				read.Answer.Balances[1]++
			}
			return false
		}
	}
	sold := func(change func(*Selling)) func(*Event) bool {
		return func(e *Event) bool {
			applies := e.Selling != nil && e.Selling.Exit == 0
			if applies {
				change(e.Selling)
			}
			return applies
		}
	}
	return []damage{
		{"SALE-1", "a seller has a unit too many", enrich(seller)},
		{"SALE-2", "a provider has a unit too many", enrich(provider)},
		{"SALE-3", "an unsold withdrawal is paid less a fee", readDamage(auditor, "GetWithdrawal", func(a *Answer) bool { return set(a.Sale.Height > 0, &a.Sale, Sale{}) })},
		{"SALE-4", "a fee is over the limit", sold(func(s *Selling) { s.MaxFee = 0 })},
		{"SALE-5", "a provider passes its limit", func(e *Event) bool { return e.Provider != nil && set(true, &e.Provider.Limits[1], 1) }},
		{"SALE-6", "a command that sold says that nobody bought", sold(func(s *Selling) { s.Exit = exitUnsold })},
		{"SALE-6", "a command that sold says that nothing was withdrawn", sold(func(s *Selling) { s.Exit = 3 })},
	}
}

// everyOp damages all operations of the posted order.
func everyOp(change func(*Op)) func(*Event) bool {
	return opDamage(func(op *Op) bool {
		change(op)
		return false
	})
}

func laneDamages([]Event) []damage {
	return []damage{
		{"ORDER-5", "orders trade after their last blocks", everyOp(func(op *Op) { set(op.LastBlock > 0, &op.LastBlock, 1) })},
		{"ORDER-6", "orders trade after their switches have tripped", everyOp(func(op *Op) { set(op.Kind == "transfer", &op.Order, Order{Kind: "cancel_after", LastBlock: 1}) })},
		{"ORDER-7", "a fill-or-kill order trades in part", opDamage(func(op *Op) bool { return set(op.TimeInForce == "fok" && op.Outcome == "ok", &op.Lots, op.Lots+1) })},
		{"ORDER-8", "market orders slip too far", everyOp(func(op *Op) { op.Slippage.Points = 0 })},
		{"ORDER-9", "orders trade at once after an outage", inject(Event{Unattended: 1})},
		{"FEE-1", "a taker pays a unit more", opDamage(func(op *Op) bool {
			return len(op.Trades) > 0 && set(true, &op.Trades[0].TakerFee, op.Trades[0].TakerFee+1)
		})},
		{"RULE-1", "a maker pays a unit more", opDamage(func(op *Op) bool {
			return len(op.Trades) > 0 && set(true, &op.Trades[0].MakerFee, op.Trades[0].MakerFee+1)
		})},
		{"LIST-2", "an order rests in a halted market", opDamage(func(op *Op) bool {
			return set(op.Outcome == "market_halted", &op.OrderEvents, []OrderEvent{{Kind: "rested"}})
		})},
		{"LIST-3", "a halt stops a cancel", opDamage(func(op *Op) bool { return set(op.Outcome == "market_halted", &op.Kind, "cancel") })},
	}
}
