package state

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"
	"unsafe"
)

const (
	deltaHeaderBytes = 6
	cellWords        = CellBytes / 8
	maxDeltaBytes    = deltaHeaderBytes + CellBytes
)

// ErrJournal means that some bytes are not a journal.
var ErrJournal = errors.New("malformed journal")

// Journal is a list of changes to cells. Each is
//
//	index (5 bytes) | mask (1 byte) | old XOR new, for each 8-byte word in the mask
//
// A journal cut between two writes is two journals.
type Journal []byte

// write copies value into a cell, and adds the change.
func (j *Journal) write(i Index, cell, value *Cell) {
	start := len(*j)
	if cap(*j)-start < maxDeltaBytes {
		*j = slices.Grow(*j, start+maxDeltaBytes)
	}
	out := (*[maxDeltaBytes]byte)((*j)[start : start+maxDeltaBytes])
	if mask := swap((*Cell)(out[deltaHeaderBytes:]), cell, value); mask != 0 {
		binary.LittleEndian.PutUint32(out[:], uint32(i))
		out[4], out[5] = byte(i>>32), mask
		*j = (*j)[:start+deltaHeaderBytes+8*bits.OnesCount8(mask)]
	}
}

// swapWords copies value into a cell. It packs old XOR new for each word that
// differs at the start of changes, and returns their mask.
func swapWords(changes, cell, value *Cell) (mask uint8) {
	count := 0
	for w := range cellWords {
		// Without a branch: a word that did not change is overwritten by the next.
		x := binary.LittleEndian.Uint64(cell[8*w:]) ^ binary.LittleEndian.Uint64(value[8*w:])
		binary.LittleEndian.PutUint64(changes[count%cellWords*8:], x)
		differs := (x | -x) >> 63
		mask, count = mask|uint8(differs<<w), count+int(differs)
	}
	*cell = *value
	return mask
}

// NewJournal returns an empty journal with room for that many bytes.
func NewJournal(capacity int) Journal {
	j := make(Journal, 0, capacity)
	if capacity >= hugePageBytes {
		adviseHugePages(unsafe.Pointer(unsafe.SliceData(j)), uintptr(capacity))
	}
	return j
}
