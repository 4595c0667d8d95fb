package frame

import "math"

// flaw names the first thing wrong with some bytes. It is a number and not an
// error because the guest can hold no strings or interfaces.
type flaw uint8

const (
	flawNone flaw = iota
	flawShort
	flawVarint
	flawOrderID
	flawKind
	flawFlags
	flawTooManyOps
	flawTrailing
	flawReference
	flawLastBlock
	flawFee
	flawAliases
	flawOptions
	flawBlock
	flawWide
	flawCap
	flawHint
	flawStep
	flawUnnamed
)

// cursor decodes from the front of data. After a flaw it yields junk but never
// panics, so callers check once, at the end.
type cursor struct {
	data []byte
	at   int
	flaw flaw
	// edition is the first edition of the rules that can read all that has been decoded.
	edition uint32
}

func (c *cursor) fail(f flaw) {
	if c.flaw == flawNone {
		c.flaw = f
	}
}

func (c *cursor) byte() byte {
	if c.at >= len(c.data) {
		c.fail(flawShort)
		return 0
	}
	c.at++
	return c.data[c.at-1]
}

func (c *cursor) skip(n int) bool {
	if len(c.data)-c.at < n {
		c.fail(flawShort)
		return false
	}
	c.at += n
	return true
}

func (c *cursor) key(key *[32]byte) {
	if c.skip(len(key)) {
		copy(key[:], c.data[c.at-len(key):c.at])
	}
}

// uvarint accepts only the shortest encoding of a number, so that an operation
// has one spelling and a transaction one id.
func (c *cursor) uvarint() uint64 {
	var value uint64
	var shift uint
	for at := c.at; at < len(c.data); at++ {
		b := c.data[at]
		value |= uint64(b&0x7f) << (shift & 63)
		if b >= 0x80 && shift < 63 {
			shift += 7
			continue
		}
		if shift == 63 && b != 1 || shift != 0 && b == 0 {
			c.fail(flawVarint)
			return 0
		}
		c.at = at + 1
		return value
	}
	c.fail(flawShort)
	return 0
}

func (c *cursor) uvarint32() uint32 {
	value := c.uvarint()
	if value > math.MaxUint32 {
		c.fail(flawOrderID)
		return 0
	}
	return uint32(value)
}

// body decodes one transaction's body, checking its operations without keeping them.
func (c *cursor) body(tx *Entry) {
	tx.Start = c.at
	tx.Key, tx.Sequence = c.uvarint(), c.uvarint()
	if tx.LastBlock = 0; c.optional(tagLastBlock) {
		tx.LastBlock = c.positive(flawLastBlock)
	}
	if c.optional(tagSalt) {
		c.edition = max(c.edition, 1)
		c.skip(saltSize)
	}
	tx.opsAt, tx.Ops, tx.Counts, tx.Reach = c.at, 0, Counts{}, Reach{}
	var op Op
	for more := true; more; tx.Ops++ {
		if tx.Ops == MaxOps {
			c.fail(flawTooManyOps)
			break
		}
		more = c.op(&op)
		desk := op.desk()
		if tx.Reach.add(desk); tx.Ops == 0 {
			tx.Desk = desk
		} else if desk != tx.Desk {
			tx.Desk = NoDesk
		}
		switch op.Kind {
		case Transfer:
			if op.HasReference() {
				tx.References++
				tx.Aliases += uint16(op.Aliases.Count)
				op.Reference, op.Aliases.Count = Reference{}, 0
			}
		case PlaceOrder:
			tx.Orders++
		case RemoveEnded:
			tx.Removals++
		case Replace, Sweep, CollectFees:
			tx.Replacements++
		case Grant, RevokePublicKey, RevokeOtherKeys, RevokeGrants:
			tx.Grants++
		case Withdraw, OpenAccount, AddKey, KeepKey:
			tx.PublicKeys++
		case RevokeKey:
			tx.Revocations++
		case Cancel:
			tx.Cancels++
		case CancelAll:
			tx.CancelAlls++
		default:
			c.countControl(tx, &op)
		}
		if op.LastBlock != 0 {
			op.LastBlock = 0
			if op.Places() {
				tx.Expiring++
			}
		}
	}
	tx.End = c.at
}

// optional takes the next byte if it is this tag.
func (c *cursor) optional(tag byte) bool {
	if c.at >= len(c.data) || c.data[c.at] != tag {
		return false
	}
	c.at++
	return true
}

// positive decodes one of edition 1's numbers, which are left out where they would be 0.
func (c *cursor) positive(ifZero flaw) uint64 {
	c.edition = max(c.edition, 1)
	value := c.uvarint()
	if value == 0 {
		c.fail(ifZero)
	}
	return value
}
