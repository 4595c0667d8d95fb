package main

// Where work may run out, by "Work" in docs/exchange.md. A client cannot know what a frame declared, but it knows what a frame must keep back.

const (
	meetingWork, restingWork, removalWork = 8, 8, 4
	referenceWork                         = 16
	transactionWork                       = 4096
	tradingWork                           = 2048 // past which an order may have to leave the rest to a cancel_all
	dearTicks                             = 1024
)

var firstWork = map[string]Num{"revoke_key": 1, "cancel_all": 1, "transfer": 4, "cancel": 4, "place_order": 4, "deposit": 16, "withdraw": 32, "open_account": 32, "add_key": 32}

// keptBack reports whether the transaction's next operation is sure to start. A frame from before an upgrade has declared too little.
func (m *Model) keptBack(tx *Tx) bool {
	work, limit := m.shared, Num(transactionWork)
	for _, op := range tx.Operations {
		if op.Reference != "" {
			work += referenceWork
		} else {
			work += firstWork[op.Kind]
		}
		if op.Kind == "place_order" || op.Kind == "cancel_all" {
			limit = tradingWork - meetingWork
		}
	}
	return m.chain.RulesEdition > 0 && tx.Height >= m.reopens && work <= limit
}

// dear reports whether it takes work for an order to rest.
func (m *Model) dear(o Order) bool {
	if m.chain.RulesEdition == 0 {
		return false
	}
	levels := m.books[o.Market][o.Side]
	for price := range levels {
		if o.Side == buy && price > o.Price+dearTicks || o.Side == sell && o.Price > price+dearTicks {
			return true
		}
	}
	return len(levels[o.Price]) == 0
}
