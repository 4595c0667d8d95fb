package main

// Where work may run out, by "Work" in docs/exchange.md. A frame keeps some back, and shares the rest of what its header declares.

import (
	"math"
	"slices"
)

const (
	meetingWork, restingWork, removalWork = 8, 8, 4
	referenceWork                         = 16
	transactionWork                       = 4096
	tradingWork                           = 2048 // past which an order may have to leave the rest to a cancel_all
	youngKeyWork                          = 12
	ample                                 = Num(math.MaxUint32)
	dearTicks                             = 1024
)

var firstWork = map[string]Num{"revoke_key": 1, "cancel_all": 1, "transfer": 4, "cancel": 4, "place_order": 4, "deposit": 16, "withdraw": 32, "open_account": 32, "add_key": 32}

// fixedWork is the sum of the operations' first figures.
func (t *Tx) fixedWork() (work Num) {
	for _, op := range t.Operations {
		if op.Reference != "" {
			work += referenceWork
		} else {
			work += firstWork[op.Kind]
		}
	}
	return work
}

// spares gives the least work that each frame has to share, by the number of its first transaction.
// The record has the frames of each block in which work ran out, so any other block had enough.
func (j *Judge) spares() map[Num]Num {
	spares := map[Num]Num{}
	for _, e := range j.events {
		if e.Frames == nil {
			continue
		}
		first, end := j.postedBy(e.Frames.Height-1), j.postedBy(e.Frames.Height)
		spares[end] = ample
		txs := slices.DeleteFunc(slices.Clone(j.posted[first:end]), func(tx Tx) bool { return tx.Route != sequenced })
		var count Num
		for _, header := range e.Frames.Headers {
			count += header.Transactions
		}
		if count != Num(len(txs)) {
			j.Notes = append(j.Notes, "work ran out in a block whose frames could not be read, and RULE-1 took the chain's word for it")
			spares[first] = 0
			continue
		}
		for _, header := range e.Frames.Headers {
			if header.Transactions > 0 {
				spares[txs[0].Number] = header.spare(txs[:header.Transactions], Num(j.start.Accounts))
				txs = txs[header.Transactions:]
			}
		}
	}
	return spares
}

// spare takes any key that genesis lacks to be young. What is kept for a transaction with no effect cannot be seen.
func (h FrameHeader) spare(txs []Tx, genesisKeys Num) Num {
	var kept Num
	for _, tx := range txs {
		if !tx.applied() {
			return 0
		} else if !tx.expired() {
			kept += tx.fixedWork()
		}
	}
	if slices.ContainsFunc(txs, func(tx Tx) bool { return tx.Key >= genesisKeys }) {
		kept += youngKeyWork * h.Transactions
	}
	return h.Work - min(h.Work, kept)
}

// mayRunOut reports whether the last step that shared counts may be one too many, for the transaction or for its frame.
func (m *Model) mayRunOut(tx *Tx) bool {
	return !m.keptBack(tx) || tx.Route == sequenced && m.shared > m.spare
}

// keptBack reports whether the transaction's next operation is sure to start. A frame from before an upgrade has declared too little.
func (m *Model) keptBack(tx *Tx) bool {
	work, limit := m.shared+tx.fixedWork(), Num(transactionWork)
	for _, op := range tx.Operations {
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
