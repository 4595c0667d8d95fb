package model

import "slices"

const (
	maxAliases = 3
	aliasBytes = 8
	checkedBit = 0x10
	aliasWork  = 16
	aliasRoom  = 2 // times the room for references
)

func (r *reader) aliases(o *op) {
	count := int(r.take(1)[0])
	o.checked, count = count&checkedBit != 0, count&^checkedBit
	r.bad = r.bad || count < 1 || count > maxAliases
	for range min(count, maxAliases) {
		o.aliases = append(o.aliases, string(r.take(aliasBytes)))
	}
	o.after = r.varint()
}

// aliasBook has the aliases that transfers carried.
type aliasBook struct {
	payments uint64   // how many have had a reference
	kept     []uint64 // for each alias that takes up room, its payment's number, oldest first
	latest   map[aliasName]uint64
}

type aliasName struct {
	payer uint64
	payment
	alias string
}

// forget makes room for count aliases, given the number of the oldest reference that is remembered. It returns their fee.
func (b *aliasBook) forget(count int, oldest, room uint64) (fee uint64) {
	if count > 0 {
		fee = crowdingFee(uint64(len(b.kept)), room)
	}
	for n := 0; n < forgottenEach*count && len(b.kept) > 0 && b.kept[0] < oldest; n++ {
		b.kept, fee = b.kept[1:], 0
	}
	return fee
}

// holds reports whether an equal payment from a number on carried one of a transfer's aliases.
func (b *aliasBook) holds(payer uint64, o *op, from uint64) bool {
	return slices.ContainsFunc(o.aliases, func(alias string) bool {
		number, carried := b.latest[aliasName{payer, payment{o.target, o.amount, o.asset}, alias}]
		return carried && number >= from
	})
}

// add notes a payment with a reference.
func (b *aliasBook) add(payer uint64, o *op) {
	if b.latest == nil {
		b.latest = map[aliasName]uint64{}
	}
	for _, alias := range o.aliases {
		b.latest[aliasName{payer, payment{o.target, o.amount, o.asset}, alias}] = b.payments
		b.kept = append(b.kept, b.payments)
	}
	b.payments++
}
