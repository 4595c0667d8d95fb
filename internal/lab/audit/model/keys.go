package model

import (
	"encoding/binary"
	"math"
	"slices"
)

// What edition 3 adds.
const (
	newestKeys     = 16
	keysPerMeeting = 4
	barredKeys     = 2
)

// naming is what came of a keep_key.
type naming struct {
	key  uint64
	kept bool
}

func (r *reader) endState(o *op) {
	switch o.kind {
	case revokePublicKey:
		o.key = [32]byte(r.take(32))
	case revokeGrants:
		o.target = r.varint()
	case keepKey:
		o.key, o.target, o.flags = [32]byte(r.take(32)), r.varint(), 0
		add := r.take(1)[0]
		if o.orAdd, r.bad = add == 1, r.bad || add > 1; o.orAdd {
			o.amount = r.varint()
		}
	}
}

// keysOf returns an account's, newest first.
func (x *Exchange) keysOf(account uint64) (keys []uint64) {
	for i, key := range slices.Backward(x.Keys) {
		if key.Account == account {
			keys = append(keys, uint64(i))
		}
	}
	return keys
}

func (x *Exchange) markRevoked(key uint64) {
	x.Keys[key].Revoked = true
	x.Revoked = append(x.Revoked, key)
}

func (x *Exchange) revokePublic(signer uint64, public [32]byte) string {
	if x.Keys[signer].Public == public {
		return "own_key"
	}
	account, toFree, revoked := x.Keys[signer].Account, signer, len(x.Revoked)
	for n, index := range x.keysOf(account) {
		if n >= newestKeys && (n-newestKeys)%keysPerMeeting == 0 && !x.payForMeeting() {
			return "cut_short"
		}
		key := x.Keys[index]
		if key.Public == public && !key.Revoked {
			x.markRevoked(index)
			x.endOrders(index)
		}
		if key.Public == public && len(key.Grants) > 0 {
			toFree = index
		}
	}
	if x.forced && len(x.Revoked) == revoked && !slices.Contains(x.unwanted[account], fingerprint(public)) {
		kept := x.unwanted[account]
		x.unwanted[account] = append(kept[max(0, len(kept)+1-barredKeys):], fingerprint(public))
	}
	return x.sweep(account, toFree)
}

func fingerprint(public [32]byte) uint32 {
	return binary.LittleEndian.Uint32(public[:]) % math.MaxInt32
}

func (x *Exchange) isBarred(account uint64, public [32]byte) bool {
	return !x.forced && slices.Contains(x.unwanted[account], fingerprint(public))
}

func (x *Exchange) keep(signer uint64, o *op) string {
	account, places := x.Keys[signer].Account, []uint64{signer}
	if x.ownsKey(account, o.target) {
		places = append(places, o.target)
	}
	all := x.keysOf(account)
	for _, index := range append(places, all[:min(len(all), newestKeys)]...) {
		if key := x.Keys[index]; key.Public == o.key && !key.Revoked && (key.isFull() || !o.orAdd) {
			x.named = append(x.named, naming{index, true})
			return outcomeOK
		}
	}
	outcome, next := "no_such_key", uint64(len(x.Keys))
	if o.orAdd {
		outcome = x.register(account, o)
	}
	x.named = append(x.named, naming{next, outcome == outcomeOK})
	return outcome
}

func (x *Exchange) waiveKeyFee(number uint64, o *op, fee uint64) bool {
	account := x.Account(number)
	if !o.orAdd || fee != x.terms.AddKeyFee || account.hadFreeKey {
		return false
	}
	account.hadFreeKey = true
	return true
}

func (x *Exchange) revokeOthers(signer uint64) string {
	account, stays, whole, full := x.Keys[signer].Account, map[uint64]bool{}, true, false
	for _, n := range x.named {
		if n.kept && !x.Keys[n.key].Revoked {
			stays[n.key], full = true, full || x.Keys[n.key].isFull()
		} else {
			whole = false
		}
	}
	spared := !stays[signer] && (!whole || !full)
	unasked := spared && len(x.named) > 0
	stays[signer], x.named = stays[signer] || spared, nil
	for _, index := range x.keysOf(account) {
		if !stays[index] && !x.Keys[index].Revoked {
			x.markRevoked(index)
		}
	}
	for _, o := range x.Account(account).Orders {
		if o.key == nil || x.Keys[*o.key].Revoked {
			o.ended, x.mortal = true, true
		}
	}
	x.Account(account).sweepFrom = new(OrderName)
	if outcome := x.sweep(account, signer); !unasked {
		return outcome
	}
	return "own_key"
}

func (x *Exchange) revokeGrants(account, index uint64) string {
	if !x.ownsKey(account, index) || !x.endGrants(index) {
		return "no_such_key"
	}
	x.Keys[index].cleared = x.Keys[index].cleared || x.forced
	return x.sweep(account, index)
}

func (x *Exchange) endGrants(index uint64) bool {
	if x.Keys[index].Revoked || !x.Keys[index].TradeOnly {
		return false
	}
	x.Keys[index].Limited = true
	for _, g := range x.Keys[index].Grants {
		g.revoked = true
	}
	x.endOrders(index)
	return true
}
