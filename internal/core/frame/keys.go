package frame

import "encoding/binary"

// EndStateEdition is the first of the rules with the operations from [RevokePublicKey] on.
const EndStateEdition = 3

func appendKept(dst []byte, op *Op) []byte {
	dst = binary.AppendUvarint(append(dst, op.PublicKey[:]...), op.Key)
	if !op.OrAdd {
		return append(dst, 0)
	}
	return binary.AppendUvarint(append(dst, 1), op.MaxFee)
}

func (c *cursor) endState(op *Op) {
	c.edition = max(c.edition, EndStateEdition)
	if op.Kind == RevokePublicKey || op.Kind == KeepKey {
		c.key(&op.PublicKey)
	}
	if op.Kind == KeepKey || op.Kind == RevokeGrants {
		op.Key = c.uvarint()
	}
	if op.Kind != KeepKey {
		return
	}
	orAdd := c.byte()
	if orAdd > 1 {
		c.fail(flawFlags)
	}
	if op.OrAdd = orAdd == 1; op.OrAdd {
		op.MaxFee = c.uvarint()
	}
}
