//go:build guest

package main

import (
	"encoding/binary"

	"github.com/tidewell/quayside/internal/core/machine/hostcall"
)

const blockSize = 128

// hasher is SHA-512's buffering and padding, around the host's compression
// function. The zero value is ready.
type hasher struct {
	state  [64]byte
	block  [blockSize]byte
	length uint64
}

func (h *hasher) write(data []byte) {
	for len(data) > 0 {
		n := copy(h.block[h.length%blockSize:], data)
		data = data[n:]
		h.advance(uint64(n))
	}
}

func (h *hasher) writeByte(b byte) {
	h.block[h.length%blockSize] = b
	h.advance(1)
}

func (h *hasher) advance(n uint64) {
	if h.length += n; h.length%blockSize == 0 {
		hostcall.SHA512Block(&h.state, &h.block, h.length == blockSize)
	}
}

// sum pads the message with a one bit, zeros, and its length in bits as 16 bytes.
func (h *hasher) sum(digest *[64]byte) {
	bits := 8 * h.length
	h.writeByte(0x80)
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
