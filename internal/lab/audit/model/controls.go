package model

import (
	"crypto/sha512"
	"slices"
)

// What edition 4 adds for spending controls. These kinds are 0x80 + their flags.
const (
	addPayingKey = 0x90 + 0x10*iota
	approve
	useApproval
	guard
	unguard

	guardAgainBit  = 1 << 31
	outcomeBarred  = "not_allowed"
	outcomeUnheard = "not_approved"
)

// Allowance is a paying key's.
type Allowance struct {
	Asset        uint16
	Amount, Fees uint64
	spent        map[uint64][2]uint64 // by day, the amount and the fees
}

// Spent returns the amount and the fees that a paying key has spent on the day of a block.
func (x *Exchange) Spent(a *Allowance, height uint64) (amount, fees uint64) {
	spent := a.spent[height/x.terms.DayBlocks]
	return spent[0], spent[1]
}

type approval struct {
	hash              [32]byte
	sender, lastBlock uint64
	restores          int
}

// standing is how far the running transaction has come with its approval.
type standing struct {
	signer, approver uint64
	approved, over   bool
}

func (r *reader) control(o *op) {
	switch o.kind = 0x80 + o.flags; o.kind {
	case addPayingKey:
		o.asset, o.key, o.loss, o.fees, o.amount = r.number(o), [32]byte(r.take(32)), r.varint(), r.varint(), r.varint()
	case approve:
		o.target, o.until, o.key = r.varint(), r.block(), [32]byte(r.take(32))
	case useApproval:
		o.target, o.covered = r.varint(), r.rest
		o.amount, o.key = r.varint(), [32]byte(r.take(32))
	case guard:
		o.key, o.target, o.amount, o.orAdd = [32]byte(r.take(32)), r.varint(), r.varint(), true
	case unguard:
	default:
		r.bad = true
	}
	o.flags = 0
}

// endSteps is called once a transaction's operations have been read.
func (r *reader) endSteps(tx *Tx) {
	for i := range tx.ops {
		if o := &tx.ops[i]; o.kind == useApproval && !r.bad {
			o.covered, r.bad = o.covered[:len(o.covered)-len(r.rest)], i > 0
		}
	}
}

func needsEdition4(o op) bool { return o.kind >= addPayingKey }

func (k *Key) isFull() bool { return !k.TradeOnly && k.Allowance == nil }

// refusal returns why a live key may not send an operation, or "". It knows nothing of the operator's.
func (x *Exchange) refusal(signer uint64, o *op) string {
	key := &x.Keys[signer]
	among := func(kinds ...byte) bool { return slices.Contains(kinds, o.kind) }
	namesOwner := func(index uint64) bool {
		other := x.Keys[index]
		return index != signer && other.Owner && !other.Revoked &&
			(o.kind == revokeKey && o.target == index && x.Signer(index) != nil || o.kind == revokePublicKey && o.key == other.Public)
	}
	switch {
	case x.standing.over:
		return outcomeUnheard
	case among(holdTrading, resumeTrading):
		return outcomeBarred
	case among(useApproval, removeEnded, collectFees, returnEarmark):
	case key.Allowance != nil && !among(transfer, earmark, releaseEarmark), key.TradeOnly && !among(placeOrder, replace, cancel, cancelAll, sweep, cancelAfter):
		return outcomeBarred
	case key.Owner && (among(placeOrder, replace, keepKey, revokeOtherKeys) || slices.ContainsFunc(x.keysOf(key.Account), namesOwner)),
		key.Owner && o.kind == addKey && o.flags&(tradeOnlyFlag|noLimitFlag) != tradeOnlyFlag:
		return outcomeBarred
	case x.standing.approved, o.kind == cancelAfter && past(o.lastBlock, x.height):
	case among(guard, unguard), key.Owner && !among(approve, cancel, cancelAll, sweep, revokeKey, revokePublicKey, revokeGrants):
		return outcomeUnheard
	}
	return ""
}

func (x *Exchange) control(signer uint64, o *op) string {
	account := x.Keys[signer].Account
	switch o.kind {
	case earmark:
		return x.earmark(account, o)
	case releaseEarmark:
		return x.releaseEarmark(signer, o)
	case returnEarmark:
		return x.returnEarmark(signer, o)
	case addPayingKey:
		return x.addPayingKey(account, o)
	case approve:
		if !x.arePartners(signer, o.target) {
			return "no_such_key"
		} else if x.height > o.until {
			return outcomeExpired
		}
		x.Keys[signer].approval = &approval{o.key, o.target, o.until, len(x.skips)}
		return outcomeOK
	case useApproval:
		return x.useApproval(signer, o)
	case guard:
		return x.guard(signer, o)
	}
	x.standing.over = true
	if x.sweep(account, signer) != outcomeOK {
		return "more"
	}
	for _, index := range x.keysOf(account) {
		x.Keys[index].Owner = x.Keys[index].Owner && x.Keys[index].Revoked
	}
	return outcomeOK
}

func (x *Exchange) addPayingKey(account uint64, o *op) string {
	if int(o.asset) >= x.terms.Assets {
		return "no_such_asset"
	} else if o.loss == 0 {
		return "zero_amount"
	}
	outcome := x.register(account, o)
	if outcome == outcomeOK {
		x.Keys[len(x.Keys)-1].Allowance = &Allowance{o.asset, o.loss, o.fees, map[uint64][2]uint64{}}
	}
	return outcome
}

// checkPayment is a transfer's last check, after which it counts against a paying key.
func (x *Exchange) checkPayment(from uint64, o *op, fee uint64) string {
	a := x.Keys[x.standing.signer].Allowance
	if a == nil {
		return x.checkFunds(from, o.asset, o.amount, fee)
	}
	amount, fees := x.Spent(a, x.height)
	left, feesLeft := a.Amount-amount, a.Fees-fees
	if a.Asset == feeAsset {
		feesLeft, amount = left-min(left, o.amount), amount+fee
	} else {
		fees += fee
	}
	if o.asset != a.Asset || o.amount > left || fee > feesLeft {
		return "over_limit"
	}
	outcome := x.checkFunds(from, o.asset, o.amount, fee)
	if outcome == outcomeOK {
		a.spent[x.height/x.terms.DayBlocks] = [2]uint64{amount + o.amount, fees}
	}
	return outcome
}

func (x *Exchange) arePartners(one, other uint64) bool {
	a := x.Keys[one]
	if !x.ownsKey(a.Account, other) {
		return false
	}
	b := x.Keys[other]
	return a.isFull() && b.isFull() && !a.Revoked && !b.Revoked && a.Public != b.Public
}

func (x *Exchange) useApproval(signer uint64, o *op) string {
	sum := sha512.Sum512(o.covered)
	if x.arePartners(signer, o.target) && o.amount > x.Keys[signer].LastStep {
		if a := x.Keys[o.target].approval; a != nil && a.hash == [32]byte(sum[:]) && a.sender == signer && x.height <= a.lastBlock && a.restores == len(x.skips) {
			a.hash, x.Keys[signer].LastStep = o.key, o.amount
			x.standing.approved, x.standing.approver = true, o.target
			return outcomeOK
		}
	}
	x.standing.over = true
	return outcomeUnheard
}

func (x *Exchange) guard(signer uint64, o *op) string {
	x.standing.over, x.named = true, nil
	if !x.arePartners(signer, x.standing.approver) {
		return outcomeUnheard
	} else if o.key == x.Keys[signer].Public || o.key == x.Keys[x.standing.approver].Public {
		return "bad_key"
	}
	if outcome := x.keep(signer, o); outcome != outcomeOK {
		return outcome
	}
	x.seat(signer, x.standing.approver, x.named[0].key)
	return x.sweep(x.Keys[signer].Account, signer)
}

func (x *Exchange) seat(owners ...uint64) {
	account := x.Keys[owners[0]].Account
	for _, index := range x.keysOf(account) {
		if slices.Contains(owners, index) {
			x.Keys[index].Owner = true
		} else if !x.Keys[index].Revoked {
			x.markRevoked(index)
		}
	}
	for _, o := range x.Account(account).Orders {
		o.ended, x.mortal = true, true
	}
	x.Account(account).sweepFrom = new(OrderName)
}

func (x *Exchange) liveOwners(account uint64) int {
	return len(slices.DeleteFunc(x.keysOf(account), func(index uint64) bool { return !x.Keys[index].Owner || x.Keys[index].Revoked }))
}

func (x *Exchange) guardAgain(first, second uint64) {
	if x.Signer(first) == nil || x.Keys[first].Owner || !x.arePartners(first, second) {
		return
	}
	owners, keys := []uint64{first, second}, x.keysOf(x.Keys[first].Account)
	for _, index := range slices.Backward(keys[:min(len(keys), newestKeys)]) {
		if len(owners) == 2 && x.arePartners(first, index) && x.arePartners(second, index) {
			owners = append(owners, index)
		}
	}
	x.seat(owners...)
}
