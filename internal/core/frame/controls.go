package frame

import "encoding/binary"

// ControlsEdition is the first of the rules with paying keys, approvals and guarded accounts.
const ControlsEdition = 4

// The operations of spending controls, with the fields of [Op] that each uses, in their order on the wire.
// They share kind 0 and differ in their flags, so each one's number is its whole tag.
const (
	AddPayingKey OpKind = 0x10 // Asset, PublicKey, Amount (for a day), Lots (the fees for a day), MaxFee
	Approve      OpKind = 0x20 // Key (who may send it), LastBlock, PublicKey (the hash of a step)
	UseApproval  OpKind = 0x30 // Key (who has approved), Amount (the step's number), PublicKey (the next step's hash)
	Guard        OpKind = 0x40 // PublicKey (the third owner), Key (where to look for it), MaxFee
	Unguard      OpKind = 0x50
)

// GuardAgain is added to the key of a restore's [Changes.Revoke], to make it and the keeper owners. No key's number has this bit.
const GuardAgain = 1 << 31

func (k OpKind) isControl() bool { return k&tagKind == 0 && k >= AddPayingKey && k <= Unguard }

func appendControl(dst []byte, op *Op) []byte {
	switch op.Kind {
	case AddPayingKey:
		dst = binary.AppendUvarint(append(append(dst, byte(op.Asset)), op.PublicKey[:]...), op.Amount)
		return binary.AppendUvarint(binary.AppendUvarint(dst, op.Lots), op.MaxFee)
	case Approve:
		return append(binary.AppendUvarint(binary.AppendUvarint(dst, op.Key), op.LastBlock), op.PublicKey[:]...)
	case UseApproval:
		return append(binary.AppendUvarint(binary.AppendUvarint(dst, op.Key), op.Amount), op.PublicKey[:]...)
	case Guard:
		return binary.AppendUvarint(binary.AppendUvarint(append(dst, op.PublicKey[:]...), op.Key), op.MaxFee)
	default:
		return dst
	}
}

// control decodes the fields of an operation that shares kind 0, or is on an earmark.
func (c *cursor) control(op *Op, tag byte) (maxFlags byte) {
	op.Kind, c.edition = OpKind(tag&^tagMore), max(c.edition, ControlsEdition)
	switch op.Kind {
	case AddPayingKey:
		op.Asset = c.number()
		c.key(&op.PublicKey)
		op.Amount, op.Lots, op.MaxFee = c.uvarint(), c.uvarint(), c.uvarint()
	case Approve:
		op.Key, op.LastBlock = c.uvarint(), c.block()
		c.key(&op.PublicKey)
	case UseApproval:
		op.Key, op.Amount = c.uvarint(), c.uvarint()
		c.key(&op.PublicKey)
	case Guard:
		c.key(&op.PublicKey)
		op.Key, op.MaxFee = c.uvarint(), c.uvarint()
	case Unguard:
	case Earmark, ReleaseEarmark, ReturnEarmark:
		c.earmark(op)
	default:
		c.fail(flawKind)
	}
	return tagFlags
}

// countControl is apart from the other kinds' counts, so that those take no more instructions for it.
func (c *cursor) countControl(tx *Entry, op *Op) {
	switch op.Kind {
	case AddPayingKey, Guard:
		tx.PublicKeys++
	case UseApproval:
		if tx.IsStep = true; tx.Ops != 0 {
			c.fail(flawStep)
		}
		fallthrough
	case Approve, Unguard:
		tx.Grants++
	case Earmark, ReleaseEarmark, ReturnEarmark:
		countEarmark(tx, op)
	default:
	}
}

// Step returns the bytes that an approval covers, of a transaction that starts with a [UseApproval]: all that follows
// the approver's number. Their hash is the first 32 bytes of their SHA-512. No operation may have been read yet.
func (r *OpReader) Step() []byte {
	c := r.cursor
	c.byte()
	c.uvarint()
	return c.data[c.at:]
}
