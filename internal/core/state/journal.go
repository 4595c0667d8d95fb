package state

import (
	"encoding/binary"
	"errors"
	"iter"
	"math/bits"
	"slices"
)

const (
	cellWords          = CellBytes / 8
	sectionHeaderBytes = 6
	entryHeaderBytes   = 3
	maxEntryBytes      = entryHeaderBytes + cellWords + CellBytes
)

// ErrJournal means that some bytes are not a journal.
var ErrJournal = errors.New("malformed journal")

// Journal is a list of changes to cells, each as the bytes of old XOR new that are
// not zero. It is a run of sections, so two journals end to end are one.
//
//	section   u24 chunk | u24 length | entries, for rising cells of that chunk
//	entry     u16 cell | mask of words | each one's mask of bytes | all those bytes
type Journal []byte

// journalWriter appends the changes of rising cells.
type journalWriter struct {
	out     Journal
	section int   // where the open one's entries start, or 0
	first   Index // of its chunk
}

func (w *journalWriter) add(i Index, xor *Cell) {
	var words uint8
	for n := range cellWords {
		x := binary.LittleEndian.Uint64(xor[8*n:])
		words |= uint8((x | -x) >> 63 << n)
	}
	if words == 0 {
		return
	}
	if w.section == 0 || i-w.first >= chunkCells {
		w.open(i)
	}
	start := len(w.out)
	w.out = slices.Grow(w.out, maxEntryBytes)
	entry := (*[maxEntryBytes]byte)(w.out[start : start+maxEntryBytes])
	entry[0], entry[1], entry[2] = byte(i), byte(i>>8), words
	at := entryHeaderBytes + bits.OnesCount8(words)
	for masks := entryHeaderBytes; words != 0; words, masks = words&(words-1), masks+1 {
		x := binary.LittleEndian.Uint64(xor[bits.TrailingZeros8(words)%cellWords*8:])
		mask := nonzeroBytes(x)
		entry[masks] = mask
		binary.LittleEndian.PutUint64(entry[at:], packings[mask].pack(x))
		at += bits.OnesCount8(mask)
	}
	w.out = w.out[:start+at]
}

func (w *journalWriter) open(i Index) {
	w.close()
	w.first = i &^ (chunkCells - 1)
	w.out = append(w.out, byte(i>>16), byte(i>>24), byte(i>>32), 0, 0, 0)
	w.section = len(w.out)
}

func (w *journalWriter) close() Journal {
	if length := len(w.out) - w.section; w.section > 0 {
		copy(w.out[w.section-3:], []byte{byte(length), byte(length >> 8), byte(length >> 16)})
	}
	return w.out
}

// cutSection takes the first section off a journal that is not empty. The capacity of entries is the rest of the journal.
func (j Journal) cutSection() (first Index, entries []byte, rest Journal, err error) {
	if len(j) < sectionHeaderBytes {
		return 0, nil, nil, ErrJournal
	}
	end := sectionHeaderBytes + (int(j[3]) | int(j[4])<<8 | int(j[5])<<16)
	if end == sectionHeaderBytes || end > len(j) {
		return 0, nil, nil, ErrJournal
	}
	return Index(j[0])<<16 | Index(j[1])<<24 | Index(j[2])<<32, j[sectionHeaderBytes:end:len(j)], j[end:], nil
}

// Cells yields those from first up to end that it changes, once for each change. Both bounds must be multiples
// of a chunk. The journal must be one that [Store.Patch] has taken.
func (j Journal) Cells(first, end Index) iter.Seq[Index] {
	return func(yield func(Index) bool) {
		for rest := j; len(rest) > 0; {
			chunk, entries, after, _ := rest.cutSection()
			for rest = after; first <= chunk && chunk < end && len(entries) > 0; {
				size := entryHeaderBytes + bits.OnesCount8(entries[2])
				for _, mask := range entries[entryHeaderBytes:size] {
					size += bits.OnesCount8(mask)
				}
				if !yield(chunk + Index(binary.LittleEndian.Uint16(entries))) {
					return
				}
				entries = entries[size:]
			}
		}
	}
}

// change is one changed word. Unlike a journal's entries, changes are all of one
// size, so applying them takes no branch and their cache misses overlap.
type change struct {
	xor     uint64
	journal uint32
	cell    uint16 // within its chunk
	word    uint8
}

func (c *change) applyTo(cell *Cell) {
	word := cell[c.word%cellWords*8:]
	binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)^c.xor)
}

// section is what is left to read of one.
type section struct {
	entries []byte
	next    int // the cell after the last that was read
	journal uint32
}

// fetch starts loading what is read next.
func (s *section) fetch() {
	const lineBytes = 64
	if last := len(s.entries) - 1; last >= 0 {
		lines := [...]*byte{&s.entries[0], &s.entries[min(lineBytes, last)], &s.entries[min(2*lineBytes, last)]}
		prefetch(lines[:])
	}
}

// appendTo reads the changes of the cells before end.
func (s *section) appendTo(changes []change, end int) (_ []change, ok bool) {
	n, entries, next, journal := len(changes), s.entries, s.next, s.journal
	changes = slices.Grow(changes, min(len(entries)/2, cellWords*max(0, end-next))+cellWords) // a word takes two bytes or more
	changes = changes[:cap(changes)]
	var padded [maxEntryBytes + 8]byte // so that no entry needs its lengths checked before it is read
	for ; len(entries) > 0; next++ {
		entry := &padded
		if cap(entries) >= len(padded) {
			entry = (*[len(padded)]byte)(entries[:len(padded)])
		} else {
			copy(padded[:], entries)
		}
		cell, words := int(binary.LittleEndian.Uint16(entry[:])), entry[2]
		if cell < next || words == 0 {
			return nil, false
		} else if cell >= end {
			break
		}
		next = cell
		at := entryHeaderBytes + bits.OnesCount8(words)
		for masks := entryHeaderBytes; words != 0; words, masks = words&(words-1), masks+1 {
			mask, to := entry[masks], &changes[n]
			if mask == 0 {
				return nil, false
			}
			to.xor = packings[mask].unpack(binary.LittleEndian.Uint64(entry[at:]))
			to.journal, to.cell, to.word = journal, uint16(next), uint8(bits.TrailingZeros8(words))
			n, at = n+1, at+bits.OnesCount8(mask)
		}
		if at > len(entries) {
			return nil, false
		}
		entries = entries[at:]
	}
	s.entries, s.next = entries, next
	return changes[:n], true
}

// nonzeroBytes returns a bit for each byte of x that is not zero.
func nonzeroBytes(x uint64) uint8 {
	const low7 = 0x7f7f7f7f7f7f7f7f
	return uint8(((x&low7 + low7) | x) &^ low7 * 0x0002040810204081 >> 56)
}

// packing moves the bytes of one mask to the low end of a word, and back, with no
// branch. Each byte goes down by 1, 2 and 4 places, as the bits of its distance say.
type packing struct {
	by1, by2, by4 uint64 // the bytes that take each step, from where they then are
	all           uint64 // the bytes, once packed
}

var packings = func() (table [256]packing) {
	for mask := range table {
		p := &table[mask]
		for count, rest := 0, uint(mask); rest != 0; count, rest = count+1, rest&(rest-1) {
			at := bits.TrailingZeros(rest)
			distance := at - count
			for step, moving := range []*uint64{&p.by1, &p.by2, &p.by4} {
				if distance>>step&1 != 0 {
					*moving, at = *moving|0xff<<(8*at), at-1<<step
				}
			}
			p.all = p.all<<8 | 0xff
		}
	}
	return table
}()

func (p *packing) pack(x uint64) uint64 {
	x = x&^p.by1 | x&p.by1>>8
	x = x&^p.by2 | x&p.by2>>16
	return x&^p.by4 | x&p.by4>>32
}

func (p *packing) unpack(x uint64) uint64 {
	x &= p.all
	x = x&^(p.by4>>32) | x<<32&p.by4
	x = x&^(p.by2>>16) | x<<16&p.by2
	return x&^(p.by1>>8) | x<<8&p.by1
}
