package rules

import (
	. "github.com/tidewell/quayside/internal/core/exchange/events"
	"github.com/tidewell/quayside/internal/core/frame"
)

// A transaction has one signature, so two keys act together in two transactions. One posts the hash of a step, and
// the other sends that step. A step names the hash of the next, which then takes its place. So one approval covers
// any number of transactions, in order.
//
// Each step also has a number, and a sender's must rise. Say Bob and Cy both approve Ann's withdrawal, or Bob does so
// twice. She can still make it only once, and the number tells her how far a long plan has come.

// approvalCell is at the [controlIndex] of a key with full rights. Most keys never write theirs.
type approvalCell struct {
	hash      [32]byte // of the step that it has approved
	lastStep  uint64   // the number of the last that it has sent
	sender    uint32   // 1 + the key that may send the approved one
	lastBlock uint32
	skips     uint32 // [terms.skips] then, so that a restore voids it
	owners    owners // of its account, while it is one
}

// isOpenTo reports whether the approval lets a key send its step.
func (a *approvalCell) isOpenTo(sender, height uint64, t *terms) bool {
	return uint64(a.sender) == sender+1 && height <= uint64(a.lastBlock) && a.skips == t.skips
}

// isPartner loads a key, and reports whether it is a live one of the signer's account, with full rights and another public key.
func (x *exchange) isPartner(index uint64, key *keyCell) bool {
	if !x.loadLiveKey(index, key) || key.tradeOnly {
		return false
	}
	other := key.public != get[keyCell](x.host, keyRegion|x.signer).public
	x.host.Commit()
	return other
}

func (x *exchange) approve(op *frame.Op) Outcome {
	var sender keyCell
	switch {
	case !x.isPartner(op.Key, &sender):
		return NoSuchKey
	case x.height > op.LastBlock:
		return Expired
	}
	skips := get[terms](x.host, termsIndex).skips
	a := edit[approvalCell](x.host, controlIndex(x.signer))
	a.hash, a.sender, a.lastBlock, a.skips = op.PublicKey, uint32(op.Key)+1, uint32(op.LastBlock), skips
	x.host.Commit()
	return OK
}

// useApproval starts a step. Unless that is approved, none of the transaction's operations runs.
func (x *exchange) useApproval(op *frame.Op) Outcome {
	var approver keyCell
	if !x.loadLiveKey(op.Key, &approver) || approver.tradeOnly || !x.takeStep(op) {
		x.rights = noRights
		return NotApproved
	}
	x.rights, x.approver = x.rights|approvedRights, op.Key
	return OK
}

func (x *exchange) takeStep(op *frame.Op) bool {
	a := get[approvalCell](x.host, controlIndex(op.Key))
	approved := a.hash == x.step && a.isOpenTo(x.signer, x.height, get[terms](x.host, termsIndex)) &&
		op.Amount > get[approvalCell](x.host, controlIndex(x.signer)).lastStep
	if approved {
		edit[approvalCell](x.host, controlIndex(op.Key)).hash = op.PublicKey
		edit[approvalCell](x.host, controlIndex(x.signer)).lastStep = op.Amount
	}
	x.host.Commit()
	return approved
}
