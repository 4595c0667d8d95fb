package frame

import (
	"crypto/sha256"
	"encoding/binary"
	"unsafe"
)

// The lengths of an upgrade's frame, before any changes. One to edition 0 holds the image's hash alone.
const (
	bareUpgradeSize = sha256.Size
	upgradeSize     = bareUpgradeSize + 8 + 4 + 4
)

// UpgradeItem is the content of an upgrade's frame:
// image ‖ u64 trades from ‖ u32 blocks in a day ‖ u32 room for references ‖ changes.
type UpgradeItem struct {
	Image [sha256.Size]byte
	// Bare is set for an upgrade to edition 0, whose frame ends after Image.
	Bare bool
	// TradesFrom is the first block in which orders may trade again.
	TradesFrom uint64
	// What a chain of edition 0 has in its genesis, and not yet in its state.
	DayBlocks, ReferenceRoom uint32
	Changes
}

// Changes are what the ledger can tell the rules from edition 2 on, in a frame that names the image in force.
// A field that is 0 changes nothing. None is relative, so a frame can be repeated.
//
// Each other field is u8 tag ‖ u64 value, by rising tag. Tags count the fields here from 1, so new ones go last.
type Changes struct {
	// NextNumber is what the next account and the next key get, if theirs is lower. Those that it skips never exist.
	NextNumber uint64

	OpenAccountFee, AddKeyFee, WithdrawalFee, CrowdFee uint64
	// The rooms, which only rise. Keys counts the opening ones too.
	Keys, Orders, Outbox uint64
	// Width is how many times its span the work of a [Turn] may be. It only rises.
	Width uint64

	// From edition 3, after a restore: 1 + a key that its lost blocks revoked, and 1 + one that the same account kept. See also [GuardAgain].
	Revoke, Keeper uint64
}

const changeSize = 1 + 8

// field returns nil for a tag that has none.
func (c *Changes) field(tag byte) *uint64 {
	fields := (*[unsafe.Sizeof(*c) / 8]uint64)(unsafe.Pointer(c))
	if tag == 0 || int(tag) > len(fields) {
		return nil
	}
	return &fields[tag-1]
}

func (c *Changes) append(dst []byte) []byte {
	for tag := byte(1); c.field(tag) != nil; tag++ {
		if value := *c.field(tag); value != 0 {
			dst = binary.LittleEndian.AppendUint64(append(dst, tag), value)
		}
	}
	return dst
}

func (c *Changes) decode(data []byte) bool {
	for last := byte(0); len(data) >= changeSize; last, data = data[0], data[changeSize:] {
		field, value := c.field(data[0]), binary.LittleEndian.Uint64(data[1:])
		if data[0] <= last || field == nil || value == 0 {
			return false
		}
		*field = value
	}
	return len(data) == 0
}

// Append appends the upgrade's frame to dst.
func (u *UpgradeItem) Append(dst []byte) []byte {
	dst = append(dst, u.Image[:]...)
	if u.Bare {
		return dst
	}
	dst = binary.LittleEndian.AppendUint64(dst, u.TradesFrom)
	dst = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(dst, u.DayBlocks), u.ReferenceRoom)
	return u.append(dst)
}

// Decode reads an upgrade's frame, and reports whether data is one.
func (u *UpgradeItem) Decode(data []byte) bool {
	copy(u.Image[:], data)
	u.Bare, u.Changes = len(data) == bareUpgradeSize, Changes{}
	if len(data) < upgradeSize {
		return u.Bare
	}
	u.TradesFrom = binary.LittleEndian.Uint64(data[32:])
	u.DayBlocks, u.ReferenceRoom = binary.LittleEndian.Uint32(data[40:]), binary.LittleEndian.Uint32(data[44:])
	return u.DayBlocks != 0 && u.ReferenceRoom != 0 && u.decode(data[upgradeSize:])
}
