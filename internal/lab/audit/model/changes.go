package model

import (
	"encoding/binary"
	"math"
	"slices"
)

// An upgrade's frame has upgradeBytes, and from edition 2 may go on with changes of changeBytes each.
const upgradeBytes, changeBytes = 48, 9

// The tags of changes.
const (
	nextNumber = iota + 1
	openAccountFee
	addKeyFee
	withdrawalFee
	crowdFee
	keyRoom
	orderRoom
	outboxRoom
	width
	revoked
	keeper
)

const maxRoom = 1 << 30

func (x *Exchange) change(changes []byte) {
	room := &x.terms.Room
	var lost uint64 // 1 + a key
	for change := range slices.Chunk(changes, changeBytes) {
		switch value := binary.LittleEndian.Uint64(change[1:]); change[0] {
		case nextNumber:
			x.skipTo(value)
		case openAccountFee:
			x.terms.OpenAccountFee = value
		case addKeyFee:
			x.terms.AddKeyFee = value
		case withdrawalFee:
			x.terms.WithdrawalFee = value
		case crowdFee:
			room.CrowdFee = min(value, math.MaxUint32)
		case keyRoom:
			opening := uint64(len(x.Keys)) - x.used.newKeys
			room.NewKeys = max(room.NewKeys, value-min(value, opening))
		case orderRoom:
			room.Orders = max(room.Orders, min(value, maxRoom))
		case outboxRoom:
			room.Outbox = max(room.Outbox, min(value, maxRoom))
		case width:
			x.terms.Width = max(x.terms.Width, min(value, maxWidth))
		case revoked:
			lost = value
		case keeper:
			x.revokeAgain(lost-1, value-1)
		}
	}
	for i := range x.used.markets {
		m := &x.used.markets[i]
		m.limit = max(m.limit, min(room.Orders/uint64(x.foundingMarkets), maxShare))
	}
}

func (x *Exchange) revokeAgain(index, kept uint64) {
	if x.terms.Edition >= 4 && index&guardAgainBit != 0 {
		x.guardAgain(index-guardAgainBit, kept)
		return
	}
	if x.terms.Edition < 3 || x.Signer(index) == nil || x.Signer(kept) == nil {
		return
	}
	if key, other := x.Keys[index], x.Keys[kept]; index == kept {
		x.endGrants(index)
	} else if key.Account == other.Account && !key.Revoked && !other.Revoked && other.isFull() && (!key.Owner || x.liveOwners(key.Account) == 3) {
		x.markRevoked(index)
		x.endOrders(index)
	}
}
