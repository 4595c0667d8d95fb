package model

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"slices"
)

// What edition 1 adds.
const (
	referenceDays  = 90
	forgottenEach  = 2 // old references that a new one takes away
	feeSteps       = 16
	referenceWork  = 16   // of a transfer with a reference
	sweepLimit     = 2048 // with a cancel_all still to come
	youngWork      = 12   // for each signature of a frame that names a young key
	imageBytes     = 32
	edition1Image  = "66123c37cc830547d877136a7a6783e3d7d0441f7821471734f872a28c1746d7"
	edition2Image  = "064e4540b42e328f2825280786205b3760fb0a1c10787c5c74937a9efd2da2bb"
	edition3Image  = "801ce8b1c8a1fce8019eb755e61aa70400f906ffab421f48a30bc2d5b609bf7d"
	edition4Image  = "1cf67926060b3303d1135db15f6b0f5f35485d7dddee31554e371b03c4c41ae1"
	outcomeNoFee   = "insufficient_fee"
	outcomeExpired = "expired"
)

// referenceName is a reference, in the form that it has on the wire, and its payer.
type referenceName struct {
	account uint64
	form    byte
	text    string
}

type payment struct {
	to, amount uint64
	asset      uint16
}

type usedReference struct {
	referenceName
	day uint64
}

type exit struct {
	account uint64
	asset   uint16
}

// Edition returns the edition of the rules in force.
func (x *Exchange) Edition() int { return x.terms.Edition }

// Upgrade runs an upgrade's frame, which only the ledger can make.
func (x *Exchange) Upgrade(data []byte) {
	switch {
	case len(data) == imageBytes:
		x.terms.Edition = 0
	case hex.EncodeToString(data[:imageBytes]) == edition1Image:
		x.terms.Edition, x.tradesFrom = 1, binary.LittleEndian.Uint64(data[32:])
		if x.used.markets == nil {
			x.shareOut()
			x.oldKeys = x.usableKeys
		}
	default:
		if x.terms.Edition < 2 {
			x.endOldOrders()
		}
		if x.terms.Edition < 4 {
			x.nextOldKeys = x.usableKeys
		}
		x.terms.Edition = cmp.Or(map[string]int{edition2Image: 2, edition3Image: 3, edition4Image: 4}[hex.EncodeToString(data[:imageBytes])], 5)
		x.tradesFrom = max(x.tradesFrom, binary.LittleEndian.Uint64(data[32:]))
		x.change(data[upgradeBytes:])
	}
}

// Reads reports whether the edition in force can read a frame. To an earlier one it is malformed.
func (x *Exchange) Reads(f Frame) bool {
	if x.terms.Edition < 4 && slices.ContainsFunc(f.Txs, func(tx Tx) bool { return slices.ContainsFunc(tx.ops, needsEdition4) }) {
		return false
	}
	if x.terms.Edition < 3 && slices.ContainsFunc(f.Txs, func(tx Tx) bool { return slices.ContainsFunc(tx.ops, needsEdition3) }) {
		return false
	}
	if x.terms.Edition < 2 && slices.ContainsFunc(f.Txs, func(tx Tx) bool { return slices.ContainsFunc(tx.ops, needsEdition2) }) {
		return false
	}
	return x.terms.Edition >= 1 || !slices.ContainsFunc(f.Txs, func(tx Tx) bool {
		return tx.lastBlock != 0 || tx.salted || slices.ContainsFunc(tx.ops, func(o op) bool { return o.reference != "" || o.kind == addKey && o.amount != 0 })
	})
}

func needsEdition3(o op) bool { return o.kind >= revokePublicKey || o.capped || o.checked }

func needsEdition2(o op) bool {
	return o.wide || o.kind >= replace || o.orderOptions != orderOptions{} || len(o.aliases) > 0 || o.kind == addKey && o.flags&noLimitFlag != 0 ||
		o.kind == openAccount && o.flags != 0
}

// Affords reports whether a frame declares the work that its young keys cost, and from edition 2 all that it must keep. If not, it is skipped.
func (x *Exchange) Affords(f Frame, forced bool) bool {
	if x.terms.Edition >= 4 && (f.turn > 0 || x.keptWork(f.Txs) > mostFrameWork) {
		return false
	}
	if f.turn > 0 {
		return x.terms.Edition >= 2 && x.affordsTurn(f)
	}
	if x.terms.Edition >= 2 {
		return f.work+x.rebates(f.Txs) >= x.youngKeyWork(f, forced)+x.keptWork(f.Txs)
	}
	return f.work >= x.youngKeyWork(f, forced) && !slices.ContainsFunc(f.Txs, func(tx Tx) bool { return tx.extra != 0 })
}

func (x *Exchange) youngKeyWork(f Frame, forced bool) uint64 {
	if forced || x.terms.Edition == 0 || x.IsOperators(f, forced) || !slices.ContainsFunc(f.Txs, func(tx Tx) bool { return tx.Key >= x.oldKeys }) {
		return 0
	}
	return youngWork * uint64(len(f.Txs))
}

func (x *Exchange) lacksFee() string {
	if x.terms.Edition == 0 {
		return outcomeFunds
	}
	return outcomeNoFee
}

func crowdingFee(used, room uint64) uint64 {
	if 2*used < room {
		return 0
	}
	return 1 << (2*feeSteps*used/room - feeSteps)
}

func (x *Exchange) referencedTransfer(from uint64, o *op) string {
	room, today := x.terms.Room.References, x.height/x.terms.DayBlocks
	fee, places := crowdingFee(uint64(len(x.remembered)), room), uint64(1)
	if o.kind == earmark {
		places++
	}
	fee *= places - min(places, x.forgetReferences(today))
	oldest := x.aliases.payments - uint64(len(x.remembered))
	fee = max(fee, x.aliases.forget(len(o.aliases), oldest, aliasRoom*room))
	name, this := referenceName{from, o.flags &^ aliasFlag, o.reference}, payment{o.target, o.amount, o.asset}
	earlier, used := x.references[name]
	switch {
	case x.earmarks[name] != nil:
		return "earmarked"
	case used && earlier == this:
		return "duplicate_reference"
	case used:
		return "reference_conflict"
	case x.aliases.holds(from, o, max(o.after, oldest)), x.hasRecentTwin(from, o, max(o.after, oldest)):
		return "similar_reference"
	case uint64(len(x.remembered))+places > room || uint64(len(x.aliases.kept)+len(o.aliases)) > aliasRoom*room, o.capped && fee > o.fees:
		return outcomeFull
	}
	extra, hasRoom := x.holdingFee(o.target, o.asset)
	if !hasRoom {
		return outcomeFull
	}
	fee += extra
	if outcome := x.checkPayment(from, o, fee); outcome != outcomeOK {
		return outcome
	}
	x.balance(from, feeAsset).Available -= fee // burned
	x.references[name], x.remembered = this, append(x.remembered, usedReference{name, today})
	x.noteRecent(from, o)
	x.aliases.add(from, o)
	if o.kind == earmark {
		x.keepEarmark(name, o)
	} else {
		x.move(from, o.target, o.asset, o.amount)
	}
	return outcomeOK
}

// forgetReferences returns how many places it has freed.
func (x *Exchange) forgetReferences(today uint64) (freed uint64) {
	for freed < forgottenEach && len(x.remembered) > 0 && today > x.remembered[0].day+referenceDays {
		name := x.remembered[0].referenceName
		if e := x.earmarks[name]; e != nil && e.Remaining > 0 {
			break
		} else if e != nil {
			x.remembered, x.earmarked, freed = x.remembered[1:], x.earmarked[1:], freed+1
		}
		delete(x.references, name)
		delete(x.earmarks, name)
		x.remembered, freed = x.remembered[1:], freed+1
	}
	return freed
}

// leaves reports whether an account has less than the fee, or from edition 4 no more, and withdraws all of an asset.
func (x *Exchange) leaves(account uint64, o *op) bool {
	cash := x.balance(account, feeAsset).Available
	return (cash < x.terms.WithdrawalFee || cash == x.terms.WithdrawalFee && x.terms.Edition >= 4) && x.balance(account, o.asset).Available == o.amount
}

// waive lets it do so for nothing, once.
func (x *Exchange) waive(e exit) bool {
	first := !x.waived[e]
	x.waived[e] = true
	return first
}

// openedBy returns the account that takes deposits to a public key.
func (x *Exchange) openedBy(public [32]byte) (uint64, bool) {
	key, ok := x.openers[public]
	if !ok || x.terms.Edition == 0 || x.Keys[key].Revoked {
		return 0, false
	}
	return x.Keys[key].Account, true
}

// openLater opens an account after genesis.
func (x *Exchange) openLater(public [32]byte) uint64 {
	if _, taken := x.openedBy(public); !taken && x.terms.Edition >= 1 {
		x.openers[public] = uint64(len(x.Keys))
	}
	account := x.Open(public)
	x.Keys[len(x.Keys)-1].named = x.terms.Edition >= 2
	return account
}
