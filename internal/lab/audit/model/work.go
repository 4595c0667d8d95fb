package model

const (
	txWork      = 4096
	orderWork   = 4 // for each order that a cancel_all removes
	meetingWork = 8 // and from edition 1, for resting at a price that is new or not near the best
	nearTicks   = 1024
)

// opWork is edition 0's, and laterWork that from edition 1.
var opWork = [...]uint64{transfer: 2, placeOrder: 4, cancel: 4, cancelAll: 1, withdraw: 2, openAccount: 16, addKey: 16, revokeKey: 1}

var laterWork = [...]uint64{
	transfer: 4, placeOrder: 4, withdraw: 32, openAccount: 32, addKey: 32, revokeKey: 1,
	replace: 16, grant: 32, sweep: 16, cancelAfter: 4, removeEnded: 8, collectFees: 16, holdTrading: 4, resumeTrading: 4,
	revokePublicKey: 32, keepKey: 32, revokeOtherKeys: 32, revokeGrants: 32,
	addPayingKey: 32, approve: 32, useApproval: 32, guard: 32, unguard: 32,
}

// budget is the running transaction's work.
type budget struct {
	allowance, used uint64
	spare           uint64 // what meetings and removals may still use
	halted          bool   // one of its steps did not fit
	plain           bool
	later           []op // the operations after the running one
}

func (x *Exchange) priceOf(o *op) uint64 {
	switch {
	case x.terms.Edition == 0 || o.kind == cancel || o.kind == cancelAll:
		return opWork[o.kind]
	case o.lastBlock != 0 && o.kind != cancelAfter:
		return laterWork[o.kind] + laterWork[removeEnded]
	case o.kind == earmark:
		return earmarkWork + aliasWork*uint64(len(o.aliases))
	case o.reference != "":
		return referenceWork + aliasWork*uint64(len(o.aliases))
	}
	return laterWork[o.kind]
}

func (x *Exchange) expired(tx *Tx) bool { return tx.lastBlock != 0 && tx.lastBlock < x.height }

// fixedWork returns what a transaction costs before any meeting or removal.
func (x *Exchange) fixedWork(tx *Tx) (work uint64) {
	for i := 0; i < len(tx.ops) && (x.terms.Edition >= 4 || !x.expired(tx)); i++ {
		work += x.priceOf(&tx.ops[i])
	}
	return min(work, txWork)
}

// keptWork returns what a frame keeps back for some of its transactions.
func (x *Exchange) keptWork(txs []Tx) (work uint64) {
	for i := range txs {
		work += x.fixedWork(&txs[i]) + txs[i].extra
	}
	return work
}

// budgetOf is for a transaction whose frame has left units, and must keep kept of them for its later transactions.
func (x *Exchange) budgetOf(tx *Tx, left, kept uint64) budget {
	b := budget{allowance: min(left, txWork), spare: 2 * txWork, plain: x.isPlain(tx)}
	if b.plain {
		b.allowance = txWork
	}
	if x.terms.Edition >= 1 && left < kept+txWork {
		b.spare = left - min(left, kept+x.fixedWork(tx))
	}
	return b
}

// fromSpare pays for a step whose need depends on the books. A plain transaction pays the price, and any other the work.
func (x *Exchange) fromSpare(work, price uint64, pay func() bool) bool {
	if x.work.plain {
		work = price
	}
	if x.work.spare < work || !pay() {
		return false
	}
	x.work.spare -= work
	return true
}

// setAside returns what the cancels still to come will cost, and whether a cancel_all is among them.
func (x *Exchange) setAside() (work uint64, all bool) {
	for i := 0; i < len(x.work.later) && x.terms.Edition >= 1; i++ {
		if kind := x.work.later[i].kind; kind == cancel || kind == cancelAll {
			work, all = work+opWork[kind], all || kind == cancelAll
		}
	}
	return work, all
}

func (x *Exchange) spend(work, leaving uint64) bool {
	if x.work.used+work+leaving > x.work.allowance {
		x.work.halted = true
		return false
	}
	x.work.used += work
	return true
}

func (x *Exchange) step(work uint64) bool {
	leaving, _ := x.setAside()
	return !x.work.halted && x.spend(work, leaving)
}

func (x *Exchange) payForOp(o *op) bool {
	if x.terms.Edition >= 1 && (o.kind == cancel || o.kind == cancelAll) {
		return x.spend(x.priceOf(o), 0)
	}
	return x.step(x.priceOf(o))
}

func (x *Exchange) payForResting(o *Order) bool {
	s := *x.side(o.Market, o.Sell)
	_, found := s.find(o.Price, o.Sell)
	near := x.terms.Edition == 0 || found && max(o.Price, s[0].Price)-min(o.Price, s[0].Price) <= nearTicks
	return (near || x.payMeetingWork(farPrice)) && (!x.work.plain || x.fromSpare(0, x.restingPrice(o), func() bool { return true }))
}

func (x *Exchange) payForMeeting() bool { return x.payMeetingWork(meetingPrice) }

func (x *Exchange) payMeetingWork(price uint64) bool {
	return x.fromSpare(meetingWork, price, func() bool {
		if _, all := x.setAside(); all && x.work.used+meetingWork > sweepLimit {
			x.work.halted = true
		}
		return x.step(meetingWork)
	})
}

func (x *Exchange) payForRemoval() bool {
	leaving, _ := x.setAside()
	return x.fromSpare(orderWork, removalPrice, func() bool { return (x.terms.Edition >= 1 || !x.work.halted) && x.spend(orderWork, leaving) })
}
