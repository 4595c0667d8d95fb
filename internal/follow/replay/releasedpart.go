package replay

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/klauspost/compress/huff0"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/sys/disk"
)

func (d folder) readReleasedPart(batch uint64, part uint32, info releasedPart) (waves []*wave, _ error) {
	f := d.partFile(disk.Format{Name: "replay-part"}, d.Dir, batch, part, ".part")
	err := readReleased(f, func(version uint32, body []byte) (ok bool) {
		if version == 1 {
			waves, ok = decodePart1(body, info.Frames)
		} else {
			waves, ok = decodePart2(body, info.Frames)
		}
		return ok
	})
	return waves, err
}

// decodePart1 gives waves of one frame. It reads
//
//	for each frame: u8 kind ‖ u8 first ‖ u64 paid ‖ u32 length ‖ u32 end in the journal
//	for each frame: its bytes
//	the journal
func decodePart1(encoded []byte, frames uint32) (waves []*wave, ok bool) {
	const headerBytes, tagBytes = 18, 10
	if int(frames) > len(encoded)/headerBytes {
		return nil, false
	}
	rest, ends := encoded[frames*headerBytes:], make([]int, frames)
	for i := range ends {
		var f frame.Placed
		header := encoded[i*headerBytes:]
		length := int(binary.LittleEndian.Uint32(header[tagBytes:]))
		if f.ReadTag(header[:tagBytes]) == 0 || length > len(rest) {
			return nil, false
		}
		f.Bytes, rest, ends[i] = rest[:length], rest[length:], int(binary.LittleEndian.Uint32(header[tagBytes+4:]))
		waves = append(waves, &wave{frames: []frame.Placed{f}})
	}
	// It has no verdicts. A skipped frame changes only the counters and the outbox, and one that changes no more might as well be skipped.
	ran := func(i state.Index) bool { return i >= 1<<exchange.HeadBits && i < state.Outbox }
	var trial state.Trial
	start, nothing := 0, state.New()
	for i, end := range ends {
		changes := trial.Start(nothing)
		if end < start || end > len(rest) || !applyJournal1(changes, rest[start:end]) {
			return nil, false
		}
		waves[i].authentic = []bool{slices.ContainsFunc(trial.Used(), ran)}
		waves[i].journal, start = changes.Cut().AppendTo(nil), end
	}
	return waves, start == len(rest)
}

// applyJournal1 applies a run of: index (5 bytes) ‖ u8 mask ‖ old XOR new, for each 8-byte word in the mask.
func applyJournal1(to *state.Writer, journal []byte) (ok bool) {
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

// decodePart2 reads, for each wave: u32 frames ‖ u32 length of the journal ‖ the frames, as today ‖ the journal, compressed.
func decodePart2(rest []byte, frames uint32) (waves []*wave, ok bool) {
	for len(rest) >= waveHeaderBytes {
		w, count, length := new(wave), binary.LittleEndian.Uint32(rest), int(binary.LittleEndian.Uint32(rest[4:]))
		rest = rest[waveHeaderBytes:]
		for range count {
			if rest, ok = w.decodeFrame(rest); !ok {
				return nil, false
			}
		}
		if count == 0 || length > len(rest) {
			return nil, false
		}
		journal, whole := decompress(rest[:length])
		if w.journal, ok = convertJournal2(journal); !ok || !whole {
			return nil, false
		}
		waves, frames, rest = append(waves, w), frames-count, rest[length:]
	}
	return waves, len(rest) == 0 && frames == 0
}

// decompress reads a run of: u16 length ‖ u16 stored length ‖ those bytes, under a Huffman code unless the two are equal.
func decompress(data []byte) (dst []byte, ok bool) {
	const headerBytes = 4
	scratch := new(huff0.Scratch)
	for len(data) >= headerBytes {
		length, end := int(binary.LittleEndian.Uint16(data)), headerBytes+int(binary.LittleEndian.Uint16(data[2:]))
		if end > len(data) {
			return nil, false
		}
		piece := data[headerBytes:end]
		if len(piece) != length {
			_, coded, err := huff0.ReadTable(piece, scratch)
			if err == nil {
				piece, err = scratch.Decoder().Decompress4X(make([]byte, 0, length), coded)
			}
			if err != nil || len(piece) != length {
				return nil, false
			}
		}
		dst, data = append(dst, piece...), data[end:]
	}
	return dst, len(data) == 0
}

// convertJournal2 reads sections as today's, whose entries are: uvarint cells skipped ‖ mask of words ‖ for each: mask of bytes ‖ those bytes.
func convertJournal2(old []byte) (journal state.Journal, ok bool) {
	const headerBytes = 6
	journal = make(state.Journal, 0, len(old)*5/4)
	for len(old) >= headerBytes {
		end := headerBytes + int(binary.LittleEndian.Uint32(old[2:])>>8)
		if end > len(old) {
			return nil, false
		}
		start := len(journal) + headerBytes
		if journal, ok = convertEntries2(append(journal, old[:headerBytes]...), old[headerBytes:end]); !ok {
			return nil, false
		}
		copy(journal[start-3:start], binary.LittleEndian.AppendUint32(nil, uint32(len(journal)-start)))
		old = old[end:]
	}
	return journal, len(old) == 0
}

func convertEntries2(dst, entries []byte) (_ []byte, ok bool) {
	for cell := uint64(0); len(entries) > 0; cell++ {
		gap, size := binary.Uvarint(entries)
		if size <= 0 || size == len(entries) {
			return nil, false
		}
		cell += gap
		words, data := entries[size], make([]byte, 0, state.CellBytes)
		dst, entries = append(dst, byte(cell), byte(cell>>8), words), entries[size+1:]
		for range bits.OnesCount8(words) {
			if len(entries) == 0 || len(entries) <= bits.OnesCount8(entries[0]) {
				return nil, false
			}
			end := 1 + bits.OnesCount8(entries[0])
			dst, data, entries = append(dst, entries[0]), append(data, entries[1:end]...), entries[end:]
		}
		dst = append(dst, data...)
	}
	return dst, true
}
