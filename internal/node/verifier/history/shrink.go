package history

import (
	"encoding/binary"
	"fmt"
	"math/bits"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/node/verifier/history/bitpack"
	"github.com/tidewell/quayside/internal/node/verifier/history/segmentlog"
	"github.com/tidewell/quayside/internal/node/verifier/history/volumes"
)

// A page is mostly varints, and a transaction's events repeat its numbers. Those repeats are too short for a
// compressor to use. So for the archive a page is shrunk to a shape, which is much the same from one transaction
// to the next and compresses well, and the bits of the numbers that are new:
//
//	sized head of the page ‖ sized shape ‖ bits
//
// Each transaction's shape is followed by those of its events. Restoring a page needs to know nothing of what its numbers mean.
const shrunkPageRecord = pageRecord | 0x80

// A byte of the shape under tinyNumbers stands for itself. The others are these.
const (
	tinyNumbers = 8

	startsTransaction = 8  // and the next byte of the shape is its first
	startsEvent       = 9  // of that transaction; the next two bytes of the shape follow its first
	signatureTag      = 10 // is in the bits
	seenNumber        = 11 // is in the slot that the bits name
	oneByte           = 12 // that starts no number follows in the shape
	newNumber         = 13 // and up to 7 more, for its length: the bits have 7 for each byte
	recentNumber      = 21 // and more, for how many have been new or seen since

	seenSlotBits, recentNumbers = 10, 128
)

// numbers remembers some of a page's. A number is the bytes of a varint, up to eight.
type numbers struct {
	seen   [1 << seenSlotBits]uint64
	recent [recentNumbers]uint64
	count  uint32
}

func slotOfNumber(number uint64) uint64 { return number * 0x9e3779b97f4a7c15 >> (64 - seenSlotBits) }

func lengthOf(number uint64) int { return min(bits.TrailingZeros64(^number&stopBits)/8+1, 8) }

func (n *numbers) note(number uint64) {
	n.count++
	n.seen[slotOfNumber(number)], n.recent[n.count%recentNumbers] = number, number
}

type shrinker struct {
	numbers
	notedAt [1 << seenSlotBits]uint32
	began   uint32 // the count when the transaction did
	shape   []byte
	bits    bitpack.Writer
}

// shrink returns any record but a sound page as it is. Its last dense bytes are the bits.
func shrink(r segmentlog.Record) (_ segmentlog.Record, dense int) {
	if r.Kind != pageRecord {
		return r, 0
	}
	in := cursor{data: r.Payload}
	head := in.passed(func() { new(page).decodeHead(&in) })
	txs := cursor{data: in.sized()}
	s := shrinker{shape: make([]byte, 0, len(r.Payload)), bits: bitpack.Writer{Out: make([]byte, 0, len(r.Payload))}}
	for i := 0; len(txs.data) > 0; i++ {
		var tx entry
		stored := txs.passed(func() { txs.entry(&tx) })
		if txs.bad || tx.signatureTag != nil && stored[0]&hasInboxNumber != 0 {
			return r, 0
		}
		s.shape, s.began = append(s.shape, startsTransaction, stored[0]), s.count
		s.add(stored[1 : len(stored)-len(tx.signatureTag)])
		if tx.signatureTag != nil {
			s.shape = append(s.shape, signatureTag)
			s.bits.Write(uint64(binary.LittleEndian.Uint32(tx.signatureTag)), 8*api.SignatureTagBytes)
		}
		for len(in.data) >= eventHeadBytes && int(in.data[0]) == i {
			stored := in.passed(func() { in.event(new(event)) })
			s.shape = append(s.shape, startsEvent, stored[1], stored[2])
			s.add(stored[eventHeadBytes:])
		}
	}
	shrunk := r
	shrunk.Kind = shrunkPageRecord
	shrunk.Payload = append(appendSized(appendSized(nil, head), s.shape), s.bits.Finish()...)
	if back, err := restore(&shrunk); err != nil || string(back.Payload) != string(r.Payload) { // it may become the last copy
		return r, 0
	}
	return shrunk, len(s.bits.Out)
}

func appendSized(dst, part []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(part))), part...)
}

// passed returns the bytes that read takes from c.
func (c *cursor) passed(read func()) []byte {
	before := c.data
	read()
	return before[:len(before)-len(c.data)]
}

func (s *shrinker) add(data []byte) {
	for len(data) > 0 {
		if data[0] < tinyNumbers {
			s.shape, data = append(s.shape, data[0]), data[1:]
			continue
		}
		var number, value uint64
		length := 0
		for more := true; more && length < min(len(data), 8); length++ {
			b := uint64(data[length])
			number, value, more = number|b<<(8*length), value|b&0x7f<<(7*length), b >= 0x80
		}
		slot := slotOfNumber(number)
		since, known := s.count-s.notedAt[slot], s.seen[slot] == number
		switch {
		case data[length-1] >= 0x80:
			s.shape, data = append(s.shape, oneByte, data[0]), data[1:]
			continue
		case known && since < min(s.count-s.began, recentNumbers):
			s.shape, data = append(s.shape, recentNumber+byte(since)), data[length:]
			continue
		case known && length > 2:
			s.shape = append(s.shape, seenNumber)
			s.bits.Write(slot, seenSlotBits)
		default:
			s.shape = append(s.shape, newNumber+byte(length-1))
			s.bits.Write(value, 7*uint(length))
		}
		s.note(number)
		s.notedAt[slot], data = s.count, data[length:]
	}
}

func restore(r *segmentlog.Record) (*segmentlog.Record, error) {
	if r.Kind != shrunkPageRecord {
		return r, nil
	}
	in := cursor{data: r.Payload}
	head, shape := in.sized(), cursor{data: in.sized()}
	source := bitpack.Reader{Data: in.data}
	var known numbers
	txs, events := make([]byte, 0, len(r.Payload)), make([]byte, 0, len(r.Payload))
	out, tx := &txs, -1
	for len(shape.data) > 0 {
		var number uint64
		switch symbol := shape.byte(); {
		case symbol < tinyNumbers:
			*out = append(*out, symbol)
			continue
		case symbol >= recentNumber:
			number = known.recent[(known.count-uint32(symbol-recentNumber))%recentNumbers]
		case symbol >= newNumber:
			more := uint(symbol - newNumber)
			number = spread(source.Read(7*(more+1))) | stopBits&(1<<(8*more)-1)
			known.note(number)
		case symbol == seenNumber:
			number = known.seen[source.Read(seenSlotBits)]
			known.note(number)
		case symbol == startsTransaction:
			out, tx, txs = &txs, tx+1, append(txs, shape.byte())
			continue
		case symbol == startsEvent:
			out, events = &events, append(events, byte(tx), shape.byte(), shape.byte())
			continue
		case symbol == signatureTag:
			*out = binary.LittleEndian.AppendUint32(*out, uint32(source.Read(8*api.SignatureTagBytes)))
			continue
		default:
			*out = append(*out, shape.byte())
			continue
		}
		*out = binary.LittleEndian.AppendUint64(*out, number)[:len(*out)+lengthOf(number)]
	}
	if in.bad || shape.bad || !source.IsAtEnd() {
		return nil, fmt.Errorf("%w: the page from transaction %d does not decode", volumes.ErrMalformed, r.First)
	}
	whole := *r
	whole.Kind = pageRecord
	whole.Payload = append(make([]byte, 0, len(head)+binary.MaxVarintLen32+len(txs)+len(events)), head...)
	whole.Payload = append(appendSized(whole.Payload, txs), events...)
	return &whole, nil
}

// spread gives each 7 bits a byte.
func spread(value uint64) uint64 {
	value = value&0x000000000fffffff | value<<4&0x0fffffff00000000
	value = value&0x00003fff00003fff | value<<2&0x3fff00003fff0000
	return value&0x007f007f007f007f | value<<1&0x7f007f007f007f00
}
