package rules

import (
	. "github.com/tidewell/quayside/internal/core/exchange/events"
	"github.com/tidewell/quayside/internal/core/frame"
)

// checkNewAccount says whether a public key can open an account.
func (x *exchange) checkNewAccount(public *[32]byte) Outcome {
	switch {
	case !x.roomForAccount():
		return StateFull
	case !x.host.UsableKey(public):
		return BadKey
	}
	return OK
}

func (x *exchange) openAccount(public *[32]byte, once bool) Outcome {
	var o opener
	x.findOpener(&o, public)
	if once && o.place.at != 0 { // even if it was revoked there, since its owner has then moved to another
		return AlreadyOpen
	}
	if x.tooSoon() {
		return StateFull
	}
	if outcome := x.checkNewAccount(public); outcome != OK {
		return outcome
	}
	if !x.burn(x.params.fees.OpenAccount) {
		return InsufficientFee
	}
	x.useSecond()
	x.openFor(&o, public)
	return OK
}

// Keys are never freed, so a full table has spare ones, with which owners can still
// replace theirs. They come in [feeDoublings] lots, of spareKeys for each whole perKeys in the table.
const spareKeys, perKeys = 1 << 8, 1 << 16

// keyFee returns the price of another key for an account, if there is room. It doubles
// with each lot of spare keys, so whoever raises it pays it thousands of times.
func (p *params) keyFee(inUse uint32) (fee uint64, room bool) {
	fee, limit := p.fees.AddKey, p.room.NewKeys
	if inUse < limit {
		return fee, true
	}
	taken, lot := inUse-limit, limit/perKeys*spareKeys
	if taken >= lot*feeDoublings || fee>>(64-feeDoublings) != 0 {
		return 0, false
	}
	return max(fee, 1) << (taken / lot), true
}

// addKey finds no room at a price above both the usual one and what the signer has agreed to.
func (x *exchange) addKey(op *frame.Op) Outcome {
	switch fee, room := x.params.keyFee(x.counters.keys); {
	case !room || fee > max(x.params.fees.AddKey, op.MaxFee):
		return StateFull
	case !x.host.UsableKey(&op.PublicKey):
		return BadKey
	case op.Kind != frame.Guard && x.isBarred(&op.PublicKey): // or one owner could bar its own replacement
		return NotAllowed
	case !x.burn(fee) && (op.Kind != frame.KeepKey && op.Kind != frame.Guard || !x.waiveKeyFee(fee)):
		return InsufficientFee
	}
	switch {
	case op.Kind == frame.AddPayingKey:
		x.appendKey(x.account, &op.PublicKey, true, limitedKey|payingKey)
	case op.TradeOnly && !op.NoLimit:
		x.appendKey(x.account, &op.PublicKey, true, limitedKey)
	default:
		x.appendKey(x.account, &op.PublicKey, op.TradeOnly, 0)
	}
	return OK
}

// isBarred reports whether this addition may be one that a forced revocation has overtaken. The inbox keeps its order, so a forced one is not.
func (x *exchange) isBarred(public *[32]byte) bool {
	barred := !x.forced && x.host.keyring(x.account).bars(public)
	x.host.Commit()
	return barred
}

// waiveKeyFee lets an account that cannot pay the usual fee replace a lost key, once.
func (x *exchange) waiveKeyFee(fee uint64) bool {
	waives := fee == x.params.fees.AddKey && x.host.keyring(x.account).marks&waivedMark == 0
	if waives {
		x.host.editKeyring(x.account).marks |= waivedMark
	}
	x.host.Commit()
	return waives
}

// opener is what the index of opening keys says of one public key.
type opener struct {
	name  digest
	place place
	cell  openerCell
	// live is set if the key opened an account, and has not been revoked there.
	live    bool
	account uint32
}

// findOpener looks for the account that a key opened.
func (x *exchange) findOpener(o *opener, public *[32]byte) {
	var t terms
	x.host.Load(termsIndex, raw(&t))
	o.name = digestOf(public[:])
	o.place = x.lookUp(openerRegion, t.openers, o.name, asIndexCell(&o.cell))
	if o.place.at != 0 {
		var key keyCell
		x.host.Load(keyRegion|o.cell.key, raw(&key))
		o.live, o.account = x.isLive(o.cell.key, &key), key.account
	}
}

// openFor opens an account. Deposits by that key go to it, unless they go to an earlier one.
func (x *exchange) openFor(o *opener, public *[32]byte) uint32 {
	key := x.counters.keys
	account := x.newAccount(public)
	if o.live {
		return account
	}
	if o.place.at != 0 {
		o.cell.key = uint64(key)
		x.host.Store(o.place.at.in(openerRegion), raw(&o.cell))
		return account
	}
	var t terms
	var entry openerCell
	entry.name, entry.key = o.name, uint64(key)
	x.host.Load(termsIndex, raw(&t))
	at := ref(key + 1)
	x.host.Store(at.in(openerRegion), raw(&entry))
	x.link(openerRegion, &t.openers, o.place, at)
	if o.place.parent == 0 {
		x.host.Store(termsIndex, raw(&t))
	}
	return account
}

func (x *exchange) newAccount(public *[32]byte) uint32 {
	account := x.counters.accounts
	x.counters.accounts++
	x.appendKey(account, public, false, 0)
	return account
}

func (x *exchange) appendKey(account uint32, public *[32]byte, tradeOnly bool, flags uint8) {
	index := x.counters.keys
	x.counters.keys++

	var owner accountCell
	x.host.Load(accountRegion|uint64(account), raw(&owner))
	var key keyCell
	key.public, key.account, key.tradeOnly, key.flags = *public, account, tradeOnly, flags|namedKey
	if owner.exists() && x.host.oldKeyWasRevoked(account) {
		key.flags |= afterOldRevocation
	}
	x.host.Commit()
	key.older, owner.newestKey = owner.newestKey, index+1
	x.host.Store(accountRegion|uint64(account), raw(&owner))
	x.host.Store(keyRegion|uint64(index), raw(&key))
	x.host.recordKey(uint64(index), &key)
}

// loadOwnKey reports whether this block may name a key, and it is one of the signer's account.
func (x *exchange) loadOwnKey(index uint64, key *keyCell) bool {
	if !x.hasKey(index) {
		return false
	}
	x.host.Load(keyRegion|index, raw(key))
	return key.account == x.account
}

// loadLiveKey is loadOwnKey for one that has not been revoked.
func (x *exchange) loadLiveKey(index uint64, key *keyCell) bool {
	return x.loadOwnKey(index, key) && x.isLive(index, key)
}

func (x *exchange) isLive(index uint64, key *keyCell) bool {
	revoked := x.host.isRevoked(index, key)
	x.host.Commit()
	return !revoked
}
