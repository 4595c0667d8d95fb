// Package delta writes bytes as their difference from earlier ones.
//
// It is made for a ledger's encoded state: a few parts of changing length around
// one long table, whose rows change in place and which grows at its end. So it
// finds how far that table has moved, and keeps only the pieces that differ there.
// Any other input is still encoded rightly, in about its own size.
//
// A delta is
//
//	u32 CRC-32 of the result ‖ varint shift ‖ runs
//	run = uvarint bytes to copy from the base ‖ uvarint length ‖ that many new bytes
//
// where byte i of the result is copied from byte i-shift of the base.
package delta

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
)

const (
	pieceBytes = 64
	// probes of the base are looked for in the new bytes. Some will have changed.
	probes = 9
)

// ErrMismatch means that a delta is damaged, or is from another base.
var ErrMismatch = errors.New("the delta does not fit its base")

// Make returns what [Apply] turns base into target with.
func Make(base, target []byte) []byte {
	shift := findShift(base, target)
	same := func(at int) bool {
		from := at - shift
		return from >= 0 && from+pieceBytes <= len(base) && at+pieceBytes <= len(target) &&
			bytes.Equal(base[from:from+pieceBytes], target[at:at+pieceBytes])
	}
	out := binary.AppendVarint(binary.LittleEndian.AppendUint32(nil, crc32.ChecksumIEEE(target)), int64(shift))
	for at := 0; at < len(target); {
		start := at
		for same(at) {
			at += pieceBytes
		}
		changed := at
		for at < len(target) && !same(at) {
			at = min(at+pieceBytes, len(target))
		}
		out = binary.AppendUvarint(binary.AppendUvarint(out, uint64(changed-start)), uint64(at-changed))
		out = append(out, target[changed:at]...)
	}
	return out
}

// findShift returns how far most probes have moved.
func findShift(base, target []byte) (best int) {
	votes := map[int]int{}
	for i := 1; i <= probes; i++ {
		from := len(base) / (probes + 1) * i
		if at := bytes.Index(target, base[from:min(from+pieceBytes, len(base))]); at >= 0 {
			votes[at-from]++
			if votes[at-from] > votes[best] {
				best = at - from
			}
		}
	}
	return best
}

// Apply returns the bytes that a delta from base was made of.
func Apply(base, delta []byte) ([]byte, error) {
	if len(delta) < 4 {
		return nil, ErrMismatch
	}
	sum := binary.LittleEndian.Uint32(delta)
	shift, n := binary.Varint(delta[4:])
	if n <= 0 {
		return nil, ErrMismatch
	}
	out := make([]byte, 0, len(base)+len(delta))
	for rest := delta[4+n:]; len(rest) > 0; {
		copied, n := binary.Uvarint(rest)
		added, m := binary.Uvarint(rest[max(n, 0):])
		if n <= 0 || m <= 0 || added > uint64(len(rest)-n-m) {
			return nil, ErrMismatch
		}
		if copied > 0 {
			from := uint64(int64(len(out)) - shift)
			if from > uint64(len(base)) || copied > uint64(len(base))-from {
				return nil, ErrMismatch
			}
			out = append(out, base[from:from+copied]...)
		}
		rest = rest[n+m:]
		out, rest = append(out, rest[:added]...), rest[added:]
	}
	if crc32.ChecksumIEEE(out) != sum {
		return nil, ErrMismatch
	}
	return out, nil
}
