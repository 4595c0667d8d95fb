package edition2

import (
	"encoding/binary"

	"github.com/tidewell/quayside/internal/core/frame"
)

// References are compared exactly, so "INV-7" and "inv/07" would both be paid. A transfer may therefore carry
// aliases, which its payer makes from the looser spellings, and is refused if an equal payment has carried one.
//
// The aliases of all accounts lie in one ring, oldest first, and one index finds the latest payment that carried
// each. An alias counts for just as long as its payment's reference is remembered.
const (
	// AliasesPerReference sizes the ring. Most references that have aliases have one or two.
	AliasesPerReference = 2
	forgottenPerAlias   = 2
)

// aliasRing is the head of the ring.
type aliasRing struct {
	aliases, forgotten uint64 // how many, ever
	root               ref
	Unused             [11]uint32
}

// aliasCell is one alias of one payment. It leaves the index when a later payment takes the alias over.
type aliasCell struct {
	node
	alias   uint64
	payment uint64 // the number of its reference
	Unused  [2]uint64
}

func (t *terms) aliasRoom() uint64 { return AliasesPerReference * uint64(t.referenceRoom) }

// aliasAt returns where the nth alias ever used is kept.
func (t *terms) aliasAt(n uint64) ref { return ref(n%t.aliasRoom()) + 1 }

// aliasClaim is a transfer's aliases on their way into the ring.
type aliasClaim struct {
	ring  aliasRing
	names [frame.MaxAliases]digest
}

// makeRoomForAliases forgets some old ones, and returns the fee for the transfer's own.
func (x *exchange) makeRoomForAliases(c *aliasClaim, t *terms, count uint8) (fee uint64) {
	ring := &c.ring
	x.host.Load(aliasRingIndex, raw(ring))
	before := ring.forgotten
	for ring.forgotten < min(ring.aliases, before+forgottenPerAlias*uint64(count)) {
		var oldest aliasCell
		at := t.aliasAt(ring.forgotten)
		x.host.Load(at.in(aliasRegion), raw(&oldest))
		if oldest.payment >= t.forgotten {
			break
		}
		var found indexCell
		var empty cell
		holder := x.lookUp(aliasRegion, ring.root, oldest.name, &found)
		if holder.at == at {
			x.unlink(aliasRegion, &ring.root, holder, &found)
		}
		x.host.Store(at.in(aliasRegion), &empty)
		ring.forgotten++
	}
	if ring.forgotten == before {
		return ringFee(ring.aliases-before, t.aliasRoom())
	}
	x.host.Store(aliasRingIndex, raw(ring))
	return 0 // the state does not grow
}

// hasSimilar names a transfer's aliases, and reports whether an equal payment that its payer has not ruled out holds one.
func (x *exchange) hasSimilar(c *aliasClaim, t *terms, op *frame.Op) bool {
	var spelling [8 + 8 + 4 + 4 + 2]byte // alias, amount, payer, payee, asset
	binary.LittleEndian.PutUint64(spelling[8:], op.Amount)
	binary.LittleEndian.PutUint32(spelling[16:], x.account)
	binary.LittleEndian.PutUint32(spelling[20:], uint32(op.Account))
	binary.LittleEndian.PutUint16(spelling[24:], op.Asset)
	for i := range op.Aliases.Count {
		var holder aliasCell
		binary.LittleEndian.PutUint64(spelling[:], op.Aliases.Names[i])
		c.names[i] = digestOf(spelling[:])
		if x.lookUp(aliasRegion, c.ring.root, c.names[i], asIndexCell(&holder)).at != 0 && holder.payment >= max(op.Aliases.After, t.forgotten) {
			return true
		}
	}
	return false
}

// takeAliases gives the aliases to the payment whose reference is the next, and returns where the first is kept.
func (x *exchange) takeAliases(c *aliasClaim, t *terms, aliases *frame.Aliases) ref {
	ring, first := &c.ring, t.aliasAt(c.ring.aliases)
	for i := range aliases.Count {
		var entry, holder aliasCell
		entry.name, entry.alias, entry.payment = c.names[i], aliases.Names[i], t.references
		p := x.lookUp(aliasRegion, ring.root, entry.name, asIndexCell(&holder))
		if p.at != 0 {
			entry.children = holder.children
		}
		at := t.aliasAt(ring.aliases)
		x.host.Store(at.in(aliasRegion), raw(&entry))
		x.link(aliasRegion, &ring.root, p, at)
		ring.aliases++
	}
	x.host.Store(aliasRingIndex, raw(ring))
	return first
}
