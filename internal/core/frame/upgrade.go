package frame

import (
	"crypto/sha256"
	"encoding/binary"
)

// The lengths of an upgrade's frame. One to edition 0 holds the image's hash alone.
const (
	bareUpgradeSize = sha256.Size
	upgradeSize     = bareUpgradeSize + 8 + 4 + 4
)

// UpgradeItem is the content of an upgrade's frame:
// image ‖ u64 trades from ‖ u32 blocks in a day ‖ u32 room for references.
type UpgradeItem struct {
	Image [sha256.Size]byte
	// Bare is set for an upgrade to edition 0, whose frame ends after Image.
	Bare bool
	// TradesFrom is the first block in which orders may trade again.
	TradesFrom uint64
	// What a chain of edition 0 has in its genesis, and not yet in its state.
	DayBlocks, ReferenceRoom uint32
}

// Append appends the upgrade's frame to dst.
func (u *UpgradeItem) Append(dst []byte) []byte {
	dst = append(dst, u.Image[:]...)
	if u.Bare {
		return dst
	}
	dst = binary.LittleEndian.AppendUint64(dst, u.TradesFrom)
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(dst, u.DayBlocks), u.ReferenceRoom)
}

// Decode reads an upgrade's frame, and reports whether data is one.
func (u *UpgradeItem) Decode(data []byte) bool {
	copy(u.Image[:], data)
	u.Bare = len(data) == bareUpgradeSize
	if len(data) != upgradeSize {
		return u.Bare
	}
	u.TradesFrom = binary.LittleEndian.Uint64(data[32:])
	u.DayBlocks, u.ReferenceRoom = binary.LittleEndian.Uint32(data[40:]), binary.LittleEndian.Uint32(data[44:])
	return u.DayBlocks != 0 && u.ReferenceRoom != 0
}
