package rules

import (
	. "github.com/tidewell/quayside/internal/core/exchange/events"
	"github.com/tidewell/quayside/internal/core/frame"
)

// Each kind of operation has its price, its key and its rule named here, and its encoding in package frame.

// rights is a set of the kinds of signer.
type rights uint8

const (
	fullRights rights = 1 << iota
	tradingRights
	operatorRights
	// No operation needs these two, so all of theirs go by [exchange.checkControls].
	payingRights
	ownerRights
	approvedRights // joins a signer's others, for the rest of a step

	noRights rights = 0 // for the rest of a transaction that is not approved, or has guarded or unguarded
	anyKey          = fullRights | tradingRights
	anybody         = anyKey | operatorRights
)

func (k *keyCell) rights() rights {
	switch {
	case !k.tradeOnly && !k.isOwner():
		return fullRights
	case !k.tradeOnly:
		return ownerRights
	case k.isPaying():
		return payingRights
	}
	return tradingRights
}

// expiryWork is what an order pays in advance for its removal.
func expiryWork(op *frame.Op) uint32 {
	if op.LastBlock == 0 {
		return 0
	}
	return RemoveWork
}

func termsOf(op *frame.Op) (work uint32, needs rights) {
	switch op.Kind {
	case frame.Transfer:
		if op.HasReference() {
			return ReferenceWork + AliasWork*uint32(op.Aliases.Count), fullRights
		}
		return TransferWork, fullRights
	case frame.PlaceOrder:
		return OrderWork + expiryWork(op), anyKey
	case frame.Cancel:
		return CancelWork, anyKey
	case frame.CancelAll:
		return BaseWork, anyKey
	case frame.Replace:
		return ReplaceWork + expiryWork(op), anyKey
	case frame.Sweep:
		return ReplaceWork, anyKey
	case frame.CancelAfter:
		return TransferWork, anyKey
	case frame.RemoveEnded:
		return RemoveWork, anybody
	case frame.CollectFees:
		return ReplaceWork, anybody
	case frame.HoldTrading, frame.ResumeTrading:
		return TransferWork, operatorRights
	case frame.Withdraw:
		return WithdrawWork, fullRights
	case frame.OpenAccount, frame.AddKey, frame.KeepKey:
		return KeyWork, fullRights
	case frame.Grant, frame.RevokePublicKey, frame.RevokeOtherKeys, frame.RevokeGrants:
		return GrantWork, fullRights
	case frame.RevokeKey:
		return BaseWork, fullRights
	default:
		return laterTerms(op)
	}
}

// laterTerms is apart, so that other kinds take no more instructions to find.
func laterTerms(op *frame.Op) (work uint32, needs rights) {
	switch op.Kind {
	case frame.Earmark:
		return EarmarkWork + AliasWork*uint32(op.Aliases.Count), fullRights
	case frame.ReleaseEarmark:
		return ReferenceWork, fullRights
	case frame.ReturnEarmark:
		return ReferenceWork, anybody // once it has run out
	case frame.AddPayingKey:
		return KeyWork, fullRights
	case frame.Guard:
		return KeyWork, approvedRights
	case frame.Unguard:
		return GrantWork, approvedRights
	case frame.UseApproval:
		return GrantWork, anyKey
	default:
		return GrantWork, fullRights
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
	transfers := uint32(tx.Ops) - replacements - grants - orders - cancels - references - keys - slight - uint32(tx.Removals)
	return min(frame.TxWork,
		replacements*ReplaceWork+grants*GrantWork+uint32(tx.Aliases)*AliasWork+uint32(tx.Removals+tx.Expiring)*RemoveWork+
			transfers*TransferWork+orders*OrderWork+cancels*CancelWork+references*ReferenceWork+keys*KeyWork+slight*BaseWork)
}

func (x *exchange) operation(op *frame.Op) Outcome {
	work, needs := termsOf(op)
	switch {
	case !x.work.operation(op, work):
		return OutOfWork
	case x.revoked:
		return KeyRevoked
	case x.rights&needs == 0:
		if refusal := x.checkControls(op); refusal != OK {
			return refusal
		}
	}
	switch op.Kind {
	case frame.Transfer:
		return x.transfer(op)
	case frame.PlaceOrder, frame.Replace, frame.Cancel, frame.CancelAll, frame.RemoveEnded, frame.CollectFees:
		return x.trade(op)
	case frame.CancelAfter:
		return x.cancelAfter(op.LastBlock)
	case frame.HoldTrading, frame.ResumeTrading:
		return x.holdTrading(op.Kind == frame.HoldTrading)
	case frame.Withdraw:
		return x.withdraw(op)
	case frame.OpenAccount:
		return x.openAccount(&op.PublicKey, op.Once)
	case frame.AddKey:
		return x.addKey(op)
	case frame.Grant:
		return x.grant(op)
	case frame.Sweep:
		return x.sweep(op.Key)
	case frame.RevokePublicKey:
		return x.revokePublicKey(&op.PublicKey)
	case frame.KeepKey:
		return x.keepKey(op)
	case frame.RevokeOtherKeys:
		return x.revokeOtherKeys()
	case frame.RevokeGrants:
		return x.revokeGrants(op.Key)
	case frame.RevokeKey:
		return x.revokeKey(op.Key)
	default:
		return x.laterOperation(op)
	}
}

func (x *exchange) laterOperation(op *frame.Op) Outcome {
	switch op.Kind {
	case frame.Earmark:
		return x.earmark(op)
	case frame.ReleaseEarmark, frame.ReturnEarmark:
		return x.settleEarmark(op)
	case frame.AddPayingKey:
		return x.addPayingKey(op)
	case frame.Approve:
		return x.approve(op)
	case frame.UseApproval:
		return x.useApproval(op)
	case frame.Guard:
		return x.guard(op)
	default:
		return x.unguard()
	}
}
