package volumes

import (
	"math/bits"

	"github.com/tidewell/quayside/internal/node/verifier/history/bitpack"
	"github.com/tidewell/quayside/internal/node/verifier/history/segmentlog"
)

// A table is sorted entries. An entry is a term and then a place: that of a record in its volume, or of a child in its directory.
//
// A leaf packs some to within about two bits each of what they tell. Its header is
//
//	varints: entries ‖ first term ‖ zeros that end every term ‖ order of the steps between terms ‖ bits of a place
//
// and each term then has its step, its count of places less one, and those places, in exponential Golomb codes. A lone place is plain.
const (
	placeBits = 64 - segmentlog.TermBits
	placeMask = 1<<placeBits - 1
	// leafEntries make a leaf at most about 4 KiB.
	leafEntries = 1024
)

func entryOf(term segmentlog.Term, place uint64) uint64 { return uint64(term)<<placeBits | place }

// orderFor returns the order of code that suits so many steps which add up to total.
func orderFor(total, steps uint64) uint { return uint(max(bits.Len64(total/steps), 1) - 1) }

func appendLeaf(dst []byte, entries []uint64) []byte {
	var union, terms uint64
	for i, entry := range entries {
		union |= entry
		if i == 0 || entry>>placeBits != entries[i-1]>>placeBits {
			terms++
		}
	}
	previous, last := entries[0]>>placeBits, entries[len(entries)-1]>>placeBits
	zeros, width := uint(bits.TrailingZeros64(union>>placeBits|1<<segmentlog.TermBits)), uint(bits.Len64(union&placeMask))
	order := orderFor((last-previous)>>zeros, terms)
	w := bitpack.Writer{Out: appendNumbers(dst, uint64(len(entries)), previous, uint64(zeros), uint64(order), uint64(width))}
	for len(entries) > 0 {
		term, count := entries[0]>>placeBits, 1
		for count < len(entries) && entries[count]>>placeBits == term {
			count++
		}
		w.Code((term-previous)>>zeros, order)
		w.Code(uint64(count-1), 0)
		if count == 1 {
			w.Write(entries[0]&placeMask, width)
		} else {
			least, placeOrder := uint64(0), orderFor(1<<width, uint64(count+1))
			for _, entry := range entries[:count] {
				w.Code(entry&placeMask-least, placeOrder)
				least = entry&placeMask + 1
			}
		}
		previous, entries = term, entries[count:]
	}
	return w.Finish()
}

func decodeLeaf(data []byte) ([]uint64, error) {
	d := &decoder{data: data}
	total, term := uint64(d.upTo(leafEntries)), d.number()
	zeros, order, width := uint(d.upTo(segmentlog.TermBits)), uint(d.upTo(segmentlog.TermBits)), uint(d.upTo(placeBits))
	r, entries := bitpack.Reader{Data: d.take(uint64(len(d.data)))}, make([]uint64, 0, total)
	for left := total; left > 0 && !d.bad; left = total - uint64(len(entries)) {
		term += r.Code(order) << zeros
		count := r.Code(0) + 1
		if count == 1 {
			entries = append(entries, term<<placeBits|r.Read(width))
			continue
		}
		d.require(count <= left)
		least, placeOrder := term<<placeBits, orderFor(1<<width, count+1)
		for range min(count, left) {
			least += r.Code(placeOrder) + 1
			entries = append(entries, least-1)
		}
	}
	d.require(total > 0 && r.IsAtEnd())
	for i := 1; i < len(entries); i++ {
		d.require(entries[i-1] < entries[i])
	}
	return entries, d.finish("a leaf")
}
