// Package bitpack writes and reads numbers of any width up to 56 bits, lowest bit first.
package bitpack

import (
	"encoding/binary"
	"math/bits"
)

// Writer appends to Out.
type Writer struct {
	Out     []byte
	pending uint64
	count   uint
}

// Write adds a value that fits in n bits.
func (w *Writer) Write(value uint64, n uint) {
	w.pending |= value << w.count
	w.count += n
	whole := w.count / 8
	w.Out = binary.LittleEndian.AppendUint64(w.Out, w.pending)[:len(w.Out)+int(whole)]
	w.pending, w.count = w.pending>>(8*whole), w.count%8
}

// Code adds a value in an exponential Golomb code, which is shortest for values of about that many bits.
func (w *Writer) Code(value uint64, order uint) {
	value += 1 << order
	length := uint(bits.Len64(value) - 1)
	w.Write(1<<(length-order), length-order+1)
	w.Write(value&^(1<<length), length)
}

// Finish fills the last byte, and returns Out.
func (w *Writer) Finish() []byte {
	w.Write(0, 7)
	return w.Out
}

// Reader reads Data, and then zeros.
type Reader struct {
	Data []byte
	at   uint
}

func (r *Reader) peek() uint64 {
	if rest := r.Data[min(r.at/8, uint(len(r.Data))):]; len(rest) < 8 {
		var padded [8]byte
		copy(padded[:], rest)
		return binary.LittleEndian.Uint64(padded[:]) >> (r.at % 8)
	}
	return binary.LittleEndian.Uint64(r.Data[r.at/8:]) >> (r.at % 8)
}

// Read reads what [Writer.Write] wrote.
func (r *Reader) Read(n uint) uint64 {
	value := r.peek() & (1<<n - 1)
	r.at += n
	return value
}

// Code reads what [Writer.Code] wrote.
func (r *Reader) Code(order uint) uint64 {
	zeros := min(uint(bits.TrailingZeros64(r.peek())), 56-order)
	r.at += zeros + 1
	return (r.Read(zeros+order) | 1<<(zeros+order)) - 1<<order
}

// IsAtEnd reports whether the last bit read was in the last byte.
func (r *Reader) IsAtEnd() bool { return (r.at+7)/8 == uint(len(r.Data)) }
