//go:build guest

package hostcall

import "encoding/binary"

const blockSize = 128

// Hasher is SHA-512's buffering and padding, around the host's compression
// function. The zero value is ready.
type Hasher struct {
	state  [64]byte
	block  [blockSize]byte
	length uint64
}

// Write adds to the message.
func (h *Hasher) Write(data []byte) {
	for len(data) > 0 {
		n := copy(h.block[h.length%blockSize:], data)
		data = data[n:]
		h.advance(uint64(n))
	}
}

// Add is Write for one byte.
func (h *Hasher) Add(b byte) {
	h.block[h.length%blockSize] = b
	h.advance(1)
}

func (h *Hasher) advance(n uint64) {
	if h.length += n; h.length%blockSize == 0 {
		SHA512Block(&h.state, &h.block, h.length == blockSize)
	}
}

// Sum pads the message with a one bit, zeros, and its length in bits as 16 bytes.
func (h *Hasher) Sum(digest *[64]byte) {
	bits := 8 * h.length
	h.Add(0x80)
	used := h.length % blockSize
	if used > blockSize-16 {
		clear(h.block[used:])
		h.advance(blockSize - used)
		used = 0
	}
	clear(h.block[used:])
	binary.BigEndian.PutUint64(h.block[blockSize-8:], bits)
	h.advance(blockSize - used)
	*digest = h.state
}
