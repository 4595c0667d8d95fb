package rules

import (
	. "github.com/tidewell/quayside/internal/core/exchange/events"
	"github.com/tidewell/quayside/internal/core/frame"
)

// A paying key can only transfer, in one asset and up to an amount in each day's blocks. Its cell is that of a trading key
// with no grants, and a flag. So a rule that knows nothing of paying keys takes it for one that can do next to nothing.

// allowanceCell is a paying key's, at its [controlIndex].
type allowanceCell struct {
	amount, fees     uint64 // for a day. Fees count as part of the amount if the asset is [FeeAsset].
	spent, feesSpent uint64 // on that day
	day              uint32
	asset            uint16
	Unused           [26]byte
}

func controlIndex(key uint64) uint64 { return controlRegion + key }

func (k *keyCell) isPaying() bool { return k.flags&payingKey != 0 }

// isTrading is false for a paying key, which no grant can be given.
func (k *keyCell) isTrading() bool { return k.tradeOnly && !k.isPaying() }

// on returns what has been spent on a day.
func (a *allowanceCell) on(day uint32) (spent, fees uint64) {
	if a.day != day {
		return 0, 0
	}
	return a.spent, a.feesSpent
}

// take adds a payment to the day's, and reports whether it fits.
func (a *allowanceCell) take(day uint32, op *frame.Op, fee uint64) bool {
	spent, fees := a.on(day)
	if op.Asset != a.asset || op.Amount > a.amount-spent {
		return false
	}
	spent += op.Amount
	counted, most := &fees, a.fees
	if a.asset == FeeAsset {
		counted, most = &spent, a.amount
	}
	if fee > most-*counted {
		return false
	}
	*counted += fee
	a.day, a.spent, a.feesSpent = day, spent, fees
	return true
}

func (x *exchange) addPayingKey(op *frame.Op) Outcome {
	switch {
	case uint64(op.Asset) >= x.assetCount():
		return NoSuchAsset
	case op.Amount == 0:
		return ZeroAmount
	}
	index := uint64(x.counters.keys)
	outcome := x.addKey(op)
	if outcome == OK {
		a := edit[allowanceCell](x.host, controlIndex(index))
		a.asset, a.amount, a.fees = op.Asset, op.Amount, op.Lots
		x.host.Commit()
	}
	return outcome
}

// checkPayment is a transfer's last check. A paying key is charged for one that passes.
func (x *exchange) checkPayment(op *frame.Op, fee uint64) Outcome {
	if x.rights != payingRights {
		return x.checkFunds(op.Asset, op.Amount, fee)
	}
	var a allowanceCell
	x.host.Load(controlIndex(x.signer), raw(&a))
	fits := a.take(x.today(), op, fee)
	x.host.Commit()
	if !fits {
		return OverLimit
	}
	outcome := x.checkFunds(op.Asset, op.Amount, fee)
	if outcome == OK {
		x.host.Store(controlIndex(x.signer), raw(&a))
	}
	return outcome
}
