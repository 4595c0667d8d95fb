package client

import "github.com/tidewell/quayside/internal/core/frame"

// Allowance is what a paying key may spend in a day.
type Allowance struct {
	Asset  uint16
	Amount uint64
	Fees   uint64 // in asset 0, for references and crowded room. If Asset is 0, they count as part of the Amount instead.
}

// AddPayingKey lets another key transfer one asset, up to a daily amount, and do nothing else.
// MaxFee is as for [AddKeyFor], or 0. It needs edition 4 of the rules, as does all else in a [Plan].
func AddPayingKey(public Address, a Allowance, maxFee uint64) Op {
	return Op{Kind: frame.AddPayingKey, PublicKey: public, Asset: a.Asset, Amount: a.Amount, Lots: a.Fees, MaxFee: maxFee}
}

// Guard is for a [Plan] that names its approver. It makes the sender, the approver and a third key the account's owners, of whom
// it then takes two to spend. It revokes all other keys, and ends all orders. The third is found or added as by [KeepOrAddKey].
func Guard(third Address, index, maxFee uint64) Op {
	return Op{Kind: frame.Guard, PublicKey: third, Key: index, MaxFee: maxFee}
}

// Unguard is for a [Plan]. It lets each owner act alone again. If it answers "more", [Sweep] until that is "ok", and propose it anew.
func Unguard() Op { return Op{Kind: frame.Unguard} }

// RevokeApproval takes back what its signer has approved for a sender.
func RevokeApproval(sender uint64) Op {
	return Op{Kind: frame.Approve, Key: sender, LastBlock: lastApprovalBlock}
}
