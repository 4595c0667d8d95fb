package state

import (
	"encoding/binary"
	"errors"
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

func (j *Journal) add(i Index, old, value *Cell) {
	start := len(*j)
	if cap(*j)-start < maxDeltaBytes {
		*j = slices.Grow(*j, start+maxDeltaBytes)
	}
	out := (*j)[start : start+maxDeltaBytes]
	mask, size := uint64(0), deltaHeaderBytes
	for w := range cellWords {
		// Without a branch: a word that did not change is overwritten by the next.
		x := binary.LittleEndian.Uint64(old[8*w:]) ^ binary.LittleEndian.Uint64(value[8*w:])
		binary.LittleEndian.PutUint64(out[size:], x)
		differs := (x | -x) >> 63
		mask |= differs << w
		size += 8 * int(differs)
	}
	if mask != 0 {
		binary.LittleEndian.PutUint32(out, uint32(i))
		out[4], out[5] = byte(i>>32), byte(mask)
		*j = (*j)[:start+size]
	}
}

// NewJournal returns an empty journal with room for that many bytes.
func NewJournal(capacity int) Journal {
	j := make(Journal, 0, capacity)
	if capacity >= hugePageBytes {
		adviseHugePages(unsafe.Pointer(unsafe.SliceData(j)), uintptr(capacity))
	}
	return j
}
