package frame

import "encoding/binary"

// A sequenced frame may say, after its last transaction, how much work to keep for each beyond what
// its operations cost before any fill. These *extras* are one varint for each transaction, not all 0.

const (
	// ExtrasEdition is the first that reads them.
	ExtrasEdition = 2
	// MaxExtraSize is the most bytes that one takes.
	MaxExtraSize = 2
)

// extras checks those of count transactions.
func (c *cursor) extras(count int) {
	c.edition = max(c.edition, ExtrasEdition)
	var most uint64
	for range count {
		most = max(most, c.uvarint())
	}
	if most == 0 || most > TxWork {
		c.fail(flawTrailing)
	}
}

// ReadExtras sets Extra in all the entries of a frame that [Reader.Done] has found well formed.
func (r *Reader) ReadExtras(entries []Entry) {
	c := cursor{data: r.cursor.data, at: entries[len(entries)-1].End + PointSize}
	if r.turn.Txs != 0 {
		c.turn(&r.turn, len(entries))
	}
	for i := range entries {
		entries[i].Extra = 0
		if c.at < len(c.data) {
			entries[i].Extra = uint32(c.uvarint())
		}
	}
}

// AppendDeclared appends a sequenced frame that has no extras, with these and that work in all. The frame must have room for them.
func AppendDeclared(dst, data []byte, work uint32, extras []uint32) []byte {
	return AppendTurn(dst, data, work, Turn{}, extras)
}

// AppendTurn is [AppendDeclared] for a frame that starts with a turn, and so declares its span.
func AppendTurn(dst, data []byte, work uint32, turn Turn, extras []uint32) []byte {
	start := len(dst)
	dst = turn.append(append(dst, data[:len(data)-ScalarSize]...))
	bare, sum := len(dst), uint32(0)
	for _, extra := range extras {
		dst, sum = binary.AppendUvarint(dst, uint64(extra)), sum+extra
	}
	if sum == 0 {
		dst = dst[:bare]
	}
	dst = append(dst, S(data)[:]...)
	if len(dst)-start > MaxFrameSize {
		panic("frame: the extras pass the size of a frame")
	}
	header, _ := ReadHeader(data)
	header.Length, header.Work = uint16(len(dst)-start-HeaderSize), work
	header.Append(dst[:start])
	return dst
}
