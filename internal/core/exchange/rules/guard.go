package rules

import (
	. "github.com/tidewell/quayside/internal/core/exchange/events"
	"github.com/tidewell/quayside/internal/core/frame"
)

// A guarded account's keys with full rights are its owners, and it takes two of them to do anything that could cost money.
// Nothing but its owners' cells says that an account is guarded, so no other account's sign-in reads or writes more for it.
// That holds because a guard revokes every other key, and no key with full rights can be added beside the owners.
//
// An owner is also a limited key with no grants. So the orders that it placed before the guard have ended, by the usual rule.

// owners has 1 + the number of each. A restore can leave the third 0, or any one revoked.
type owners [3]uint32

const ownerFlags = ownerKey | limitedKey

func (k *keyCell) isOwner() bool { return k.flags&ownerKey != 0 }

// checkControls decides on an operation that the signer's rights do not plainly cover. Any that is not named here needs an approval.
func (x *exchange) checkControls(op *frame.Op) Outcome {
	switch {
	case x.rights == noRights:
		return NotApproved
	case x.rights&(payingRights|ownerRights|fullRights) == 0:
		return NotAllowed
	case op.Kind == frame.UseApproval || op.Kind == frame.RemoveEnded || op.Kind == frame.CollectFees || op.Kind == frame.ReturnEarmark:
		return OK
	case x.rights == payingRights:
		return allowedIf(op.Kind == frame.Transfer || op.Kind == frame.Earmark || op.Kind == frame.ReleaseEarmark)
	}
	switch op.Kind {
	case frame.Approve, frame.Cancel, frame.CancelAll, frame.Sweep, frame.RevokeGrants:
		return OK
	case frame.CancelAfter:
		if isPast(uint32(op.LastBlock), x.height) { // it only ends the orders
			return OK
		}
	case frame.RevokeKey:
		var key keyCell
		return allowedIf(op.Key == x.signer || !x.loadLiveKey(op.Key, &key) || !key.isOwner())
	case frame.RevokePublicKey:
		return allowedIf(x.otherOwners(x.signer, &op.PublicKey) == 0)
	case frame.PlaceOrder, frame.Replace, frame.KeepKey, frame.RevokeOtherKeys, frame.HoldTrading, frame.ResumeTrading:
		return NotAllowed
	case frame.AddKey:
		if !op.TradeOnly || op.NoLimit {
			return NotAllowed
		}
	default:
	}
	if x.rights&approvedRights == 0 {
		return NotApproved
	}
	return OK
}

func allowedIf(allowed bool) Outcome {
	if allowed {
		return OK
	}
	return NotAllowed
}

// otherOwners counts the live ones beside an owner. With a public key, it counts only those that have it.
func (x *exchange) otherOwners(index uint64, public *[32]byte) (count int) {
	var a approvalCell
	var key keyCell
	x.host.Load(controlIndex(index), raw(&a))
	for i := range a.owners {
		if other := uint64(a.owners[i]) - 1; a.owners[i] != 0 && other != index {
			if x.host.Load(keyRegion|other, raw(&key)); x.isLive(other, &key) && (public == nil || key.public == *public) {
				count++
			}
		}
	}
	return count
}

// guard is the last that its step can do, whatever its outcome. So a transaction has at most one.
func (x *exchange) guard(op *frame.Op) Outcome {
	x.rights = noRights
	repeats := op.PublicKey == get[keyCell](x.host, keyRegion|x.signer).public || op.PublicKey == get[keyCell](x.host, keyRegion|x.approver).public
	x.host.Commit()
	var approver keyCell
	switch {
	case !x.loadLiveKey(x.approver, &approver): // the step itself has revoked it
		return NotApproved
	case repeats:
		return BadKey
	}
	op.OrAdd = true
	third, found := x.findToKeep(op)
	if !found {
		third = uint64(x.counters.keys)
		if outcome := x.addKey(op); outcome != OK {
			return outcome
		}
	}
	var seated owners
	seated[0], seated[1], seated[2] = uint32(x.signer)+1, uint32(x.approver)+1, uint32(third)+1
	x.seat(&seated)
	return x.sweep(x.signer)
}

// seat makes some live keys the owners, revokes all others, and ends all the account's orders.
func (x *exchange) seat(seated *owners) {
	round, today := x.host.keyring(x.account).round+1, x.today()
	for i := range seated {
		if index := uint64(seated[i]) - 1; seated[i] != 0 {
			edit[keyCell](x.host, keyRegion|index).flags |= ownerFlags
			edit[approvalCell](x.host, controlIndex(index)).owners = *seated
			note := x.host.editKeyNote(index)
			note.keptIn, note.limitedOn = round, 1+today
		}
	}
	x.host.Commit()
	x.beginRound(round)
}

// unguard waits for the sweep to end, or an owner's ended orders would trade again. It too is the last that its step can do.
func (x *exchange) unguard() Outcome {
	x.rights = noRights
	if x.sweep(x.signer) == More {
		return More
	}
	var a approvalCell
	x.host.Load(controlIndex(x.signer), raw(&a))
	for i := range a.owners {
		if index := uint64(a.owners[i]) - 1; a.owners[i] != 0 {
			edit[keyCell](x.host, keyRegion|index).flags &^= ownerFlags
			clear(edit[approvalCell](x.host, controlIndex(index)).owners[:])
		}
	}
	x.host.Commit()
	return OK
}

// guardAgain repeats a first guard that a restore has lost, if two of its owners are keys from before the cut.
// The restore has revoked the account's other keys by now, so any further one with full rights is the third owner.
func (x *exchange) guardAgain(first, second uint64) {
	if !x.hasKey(first) {
		return
	}
	var one, two, key keyCell
	x.host.Load(keyRegion|first, raw(&one))
	x.account, x.signer = one.account, first
	if one.tradeOnly || one.isOwner() || !x.isLive(first, &one) || !x.isPartner(second, &two) {
		return
	}
	var seated owners
	seated[0], seated[1] = uint32(first)+1, uint32(second)+1
	for n, next := 0, x.newestKey(); n < newestKeys && next != 0; n, next = n+1, key.older {
		x.host.Load(keyRegion|uint64(next-1), raw(&key))
		if x.isPartner(uint64(next-1), &key) && key.public != two.public {
			seated[2] = next
		}
	}
	x.seat(&seated)
}
