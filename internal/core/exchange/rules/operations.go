package rules

import (
	. "github.com/tidewell/quayside/internal/core/exchange/events"
	"github.com/tidewell/quayside/internal/core/frame"
)

// Each kind of operation has its price, its key and its rule named here, and its encoding in package frame.

// rights says which keys may sign an operation.
type rights uint8

const (
	anyKey rights = iota
	fullKey
)

func termsOf(op *frame.Op) (work uint32, needs rights) {
	switch op.Kind {
	case frame.Transfer:
		if op.HasReference() {
			return ReferenceWork + AliasWork*uint32(op.Aliases.Count), fullKey
		}
		return TransferWork, fullKey
	case frame.PlaceOrder:
		return OrderWork, anyKey
	case frame.Cancel:
		return CancelWork, anyKey
	case frame.CancelAll:
		return BaseWork, anyKey
	case frame.Replace, frame.Sweep:
		return ReplaceWork, anyKey
	case frame.Withdraw:
		return WithdrawWork, fullKey
	case frame.OpenAccount, frame.AddKey:
		return KeyWork, fullKey
	case frame.Grant:
		return GrantWork, fullKey
	default:
		return BaseWork, fullKey
	}
}

// WorkOf returns what an operation costs, before any fill or, for a cancel-all, any order.
func WorkOf(op *frame.Op) uint32 {
	work, _ := termsOf(op)
	return work
}

// FixedWork returns the sum of [WorkOf] over a transaction's operations, or its whole allowance if that is less.
// It goes by counts, so that a frame can be checked without reading its operations again.
func FixedWork(tx *frame.Entry) uint32 {
	orders, cancels, references := uint32(tx.Orders), uint32(tx.Cancels), uint32(tx.References)
	keys, slight := uint32(tx.PublicKeys), uint32(tx.CancelAlls+tx.Revocations)
	replacements, grants := uint32(tx.Replacements), uint32(tx.Grants)
	transfers := uint32(tx.Ops) - replacements - grants - orders - cancels - references - keys - slight
	return min(frame.TxWork,
		replacements*ReplaceWork+grants*GrantWork+uint32(tx.Aliases)*AliasWork+
			transfers*TransferWork+orders*OrderWork+cancels*CancelWork+references*ReferenceWork+keys*KeyWork+slight*BaseWork)
}

func (x *exchange) operation(op *frame.Op) Outcome {
	work, needs := termsOf(op)
	switch {
	case !x.work.operation(op, work):
		return OutOfWork
	case x.revoked:
		return KeyRevoked
	case x.tradeOnly && needs == fullKey:
		return NotAllowed
	}
	switch op.Kind {
	case frame.Transfer:
		return x.transfer(op)
	case frame.PlaceOrder, frame.Replace, frame.Cancel, frame.CancelAll:
		return x.trade(op)
	case frame.Withdraw:
		return x.withdraw(op)
	case frame.OpenAccount:
		return x.openAccount(&op.PublicKey)
	case frame.AddKey:
		return x.addKey(op)
	case frame.Grant:
		return x.grant(op)
	case frame.Sweep:
		return x.sweep(op.Key)
	default:
		return x.revokeKey(op.Key)
	}
}
