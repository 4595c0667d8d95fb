package frame

import "encoding/binary"

// MaxAliases is how many aliases one transfer can carry.
const MaxAliases = 3

// withAliases is the flag of a transfer whose reference is followed by aliases.
const withAliases = 4

// checkedAliases is added to their count for [Aliases.Checked].
const checkedAliases = 0x10

// Aliases are looser names for a payment than its reference, which the payer makes as it likes. The rules refuse
// a transfer that shares one with an earlier payment of the same payer, payee, asset and amount. The zero value is none.
type Aliases struct {
	Names [MaxAliases]uint64 // each is 8 bytes on the wire, little-endian
	// After is how many of the chain's referenced payments, from its first on, are known not to be this one.
	After uint64
	Count uint8
	// Checked has the rules also refuse the transfer for any equal payment from After on that has no aliases,
	// unless they can read both references and those plainly differ. It is for a payer that has just looked at the earlier ones. It needs edition 3.
	Checked bool
}

func appendAliases(dst []byte, a *Aliases) []byte {
	if a.Count == 0 {
		return dst
	}
	dst = append(dst, a.Count)
	if a.Checked {
		dst[len(dst)-1] += checkedAliases
	}
	for _, name := range a.Names[:min(a.Count, MaxAliases)] {
		dst = binary.LittleEndian.AppendUint64(dst, name)
	}
	return binary.AppendUvarint(dst, a.After)
}

func (c *cursor) aliases(a *Aliases) {
	const size = 8
	c.edition = max(c.edition, 2)
	count := c.byte()
	if a.Checked = count >= checkedAliases; a.Checked {
		count, c.edition = count-checkedAliases, max(c.edition, CapsEdition)
	}
	if count == 0 || count > MaxAliases {
		c.fail(flawAliases)
		return
	}
	for i := range count {
		if c.skip(size) {
			a.Names[i] = binary.LittleEndian.Uint64(c.data[c.at-size:])
		}
	}
	a.Count, a.After = count, c.uvarint()
}
