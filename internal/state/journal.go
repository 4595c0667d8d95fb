package state

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"

	"github.com/tidewell/quayside/internal/parallel"
)

const (
	deltaHeaderBytes = 6
	cellWords        = CellBytes / 8
	maxDeltaBytes    = deltaHeaderBytes + CellBytes
)

// ErrJournal means that some bytes are not a journal.
var ErrJournal = errors.New("journal ends in the middle of a change")

// Journal is a list of changes to cells. Each is
//
//	index (5 bytes) | mask (1 byte) | old XOR new, for each 8-byte word in the mask
//
// A journal cut between two writes is two journals.
type Journal []byte

func (j *Journal) add(i Index, old, value *Cell) {
	*j = slices.Grow(*j, maxDeltaBytes)
	start := len(*j)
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

func (j Journal) index() Index { return Index(binary.LittleEndian.Uint32(j)) | Index(j[4])<<32 }

// xorInto applies the journal's first change to cell.
func (j Journal) xorInto(cell *Cell) {
	words := j[deltaHeaderBytes:]
	for mask := j[5]; mask != 0; mask &= mask - 1 {
		word := cell[8*bits.TrailingZeros8(mask):]
		binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)^binary.LittleEndian.Uint64(words))
		words = words[8:]
	}
}

// change locates one change among several journals.
type change struct {
	journal, offset uint32
	cell            uint16 // within its chunk
}

// chunkChanges is one chunk's share of some journals, in their order.
type chunkChanges struct {
	chunk   *chunk
	changes []change
}

// split sorts the journals' changes by chunk, largest share first, so that
// the longest task starts first.
func (s *Store) split(journals []Journal) ([]chunkChanges, error) {
	for _, c := range s.chunks {
		c.pending = c.pending[:0]
	}
	for n, j := range journals {
		for offset := 0; offset < len(j); {
			rest := j[offset:]
			if len(rest) < deltaHeaderBytes || len(rest) < deltaHeaderBytes+8*bits.OnesCount8(rest[5]) {
				return nil, ErrJournal
			}
			i := rest.index()
			c := s.chunkAt(i)
			if c == nil {
				c = s.addChunk(i)
			}
			c.pending = append(c.pending, change{journal: uint32(n), offset: uint32(offset), cell: uint16(i)})
			offset += deltaHeaderBytes + 8*bits.OnesCount8(rest[5])
		}
	}
	var shares []chunkChanges
	for _, c := range s.chunks {
		if len(c.pending) > 0 {
			shares = append(shares, chunkChanges{c, c.pending})
		}
	}
	slices.SortFunc(shares, func(a, b chunkChanges) int { return len(b.changes) - len(a.changes) })
	return shares, nil
}

// Patch applies the journals' changes, on all cores. That redoes them on the
// state from before, and undoes them on the state from after. On an error
// nothing has changed.
func (s *Store) Patch(journals ...Journal) error {
	shares, err := s.split(journals)
	parallel.For(len(shares), func(n int) {
		for _, ch := range shares[n].changes {
			journals[ch.journal][ch.offset:].xorInto(shares[n].chunk.edit(Index(ch.cell)))
		}
	})
	return err
}
