package frame

import "encoding/binary"

// EarmarksEdition is the first of the rules in which money can be set aside for a payee.
const EarmarksEdition = 4

// The operations on earmarks, with the fields of [Op] that each uses. They share kind 10 with the salt,
// which has no flags, so each one's number is its whole tag. All have a Reference, which names the earmark among its payer's.
const (
	Earmark        OpKind = 0x1a // as a Transfer, and then LastBlock and Lots (1 + the arbiter, or 0 for none)
	ReleaseEarmark OpKind = 0x2a // Account (the payer), Reference, Lots (what remains before it), Amount
	ReturnEarmark  OpKind = 0x3a // Account (the payer), Reference, Lots (what remains)
)

// IsOnEarmark reports whether the kind is one of those.
func (k OpKind) IsOnEarmark() bool { return k == Earmark || k == ReleaseEarmark || k == ReturnEarmark }

// Arbiter returns that of an [Earmark], if it has one.
func (op *Op) Arbiter() (account uint64, has bool) { return op.Lots - 1, op.Lots != 0 }

// appendEarmark begins with the flags that a transfer has in its tag.
func appendEarmark(dst []byte, op *Op) []byte {
	if op.Kind == Earmark {
		dst = appendTransfer(append(dst, op.transferFlags()), op)
		return binary.AppendUvarint(binary.AppendUvarint(dst, op.LastBlock), op.Lots)
	}
	dst = appendReference(binary.AppendUvarint(append(dst, op.Reference.form), op.Account), &op.Reference)
	if dst = binary.AppendUvarint(dst, op.Lots); op.Kind == ReleaseEarmark {
		dst = binary.AppendUvarint(dst, op.Amount)
	}
	return dst
}

func (c *cursor) earmark(op *Op) {
	flags := c.byte()
	form := flags
	if op.Kind == Earmark {
		op.Asset, op.Account, op.Amount, form = c.number(), c.uvarint(), c.uvarint(), flags&^withAliases
	} else {
		op.Account = c.uvarint()
	}
	if form != textReference && form != digestReference {
		c.fail(flawUnnamed)
		return
	}
	if c.reference(&op.Reference, form); flags != form {
		c.aliases(&op.Aliases)
	}
	if op.Kind == Earmark {
		op.LastBlock = c.block()
	}
	if op.Lots = c.uvarint(); op.Kind == ReleaseEarmark {
		op.Amount = c.uvarint()
	}
}

// countEarmark takes a new earmark for a transfer with one more alias, which costs the same.
func countEarmark(tx *Entry, op *Op) {
	if tx.References++; op.Kind == Earmark {
		tx.Aliases += 1 + uint16(op.Aliases.Count)
	}
	op.Reference, op.Aliases.Count = Reference{}, 0
}
