package replay

import (
	"encoding/binary"
	"io"
	"math/bits"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// Version 1 of these files had a journal and a root for each frame. So it reads as waves of one frame.
var (
	releasedPartFormat  = disk.Format{Name: partFormat.Name, Version: 1}
	releasedRootsFormat = disk.Format{Name: rootsFormat.Name, Version: 1}
)

// decodeReleased reads
//
//	for each frame: u8 kind ‖ u8 first ‖ u64 paid ‖ u32 length ‖ u32 end in the journal
//	for each frame: its bytes
//	the journal
func (p *part) decodeReleased(encoded []byte, info partInfo) error {
	const headerBytes, tagBytes = 18, 10
	if len(encoded) != int(info.Bytes) || info.Frames > info.Bytes/headerBytes {
		return disk.ErrDamaged
	}
	rest, ends := encoded[info.Frames*headerBytes:], make([]int, info.Frames)
	for i := range ends {
		var f frame.Placed
		header := encoded[i*headerBytes:]
		length := int(binary.LittleEndian.Uint32(header[tagBytes:]))
		if f.ReadTag(header[:tagBytes]) == 0 || length > len(rest) {
			return disk.ErrDamaged
		}
		f.Bytes, rest, ends[i] = rest[:length], rest[length:], int(binary.LittleEndian.Uint32(header[tagBytes+4:]))
		p.waves = append(p.waves, &wave{frames: []frame.Placed{f}, authentic: []bool{false}}) // a lone frame is never run again
	}
	var trial state.Trial
	start, nothing := 0, state.New()
	for i, end := range ends {
		changes := trial.Start(nothing)
		if end < start || end > len(rest) || !applyReleased(changes, rest[start:end]) {
			return disk.ErrDamaged
		}
		p.waves[i].journal, start = changes.Cut().AppendTo(nil), end
	}
	if start != len(rest) {
		return disk.ErrDamaged
	}
	return nil
}

// applyReleased applies a run of: index (5 bytes) ‖ u8 mask ‖ old XOR new, for each 8-byte word in the mask.
func applyReleased(to *state.Writer, journal []byte) (ok bool) {
	const headerBytes = 6
	for len(journal) > 0 {
		if len(journal) < headerBytes || len(journal) < headerBytes+8*bits.OnesCount8(journal[5]) {
			return false
		}
		cell, mask := to.Edit(state.Index(binary.LittleEndian.Uint32(journal))|state.Index(journal[4])<<32), journal[5]
		for journal = journal[headerBytes:]; mask != 0; mask, journal = mask&(mask-1), journal[8:] {
			word := cell[8*bits.TrailingZeros8(mask):]
			binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)^binary.LittleEndian.Uint64(journal))
		}
	}
	return true
}

// readReleasedRoots reads the root before each of that many frames, and after the last.
func readReleasedRoots(r io.Reader, frames int) (map[uint32]merkle.Hash, error) {
	list, err := readHashes(r, frames+1)
	roots := make(map[uint32]merkle.Hash, len(list))
	for i, root := range list {
		roots[uint32(i)] = root
	}
	return roots, err
}
