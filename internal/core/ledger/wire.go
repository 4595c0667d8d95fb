package ledger

import (
	"encoding/binary"
	"fmt"

	"github.com/tidewell/quayside/internal/core/merkle"
)

// Every integer here but an asset has a fixed width, so each value has one encoding.
var le = binary.LittleEndian

// reader takes fields from the front of untrusted bytes. After one is missing
// it returns zeros, so a decoder checks once, at its end.
type reader struct {
	rest  []byte
	short bool
}

func (r *reader) take(n int) []byte {
	if r.short || n > len(r.rest) {
		r.short = true
		return nil
	}
	field := r.rest[:n:n]
	r.rest = r.rest[n:]
	return field
}

func (r *reader) read(field []byte) { copy(field, r.take(len(field))) }

func (r *reader) uint(width int) uint64 {
	var field [8]byte
	r.read(field[:width])
	return le.Uint64(field[:])
}

func (r *reader) u8() uint8   { return uint8(r.uint(1)) }
func (r *reader) u64() uint64 { return r.uint(8) }

// asset reads a varint of one or two bytes, in its shortest form.
func (r *reader) asset() uint16 {
	const more = 0x80
	low := uint16(r.u8())
	if low < more {
		return low
	}
	high := uint16(r.u8())
	r.short = r.short || high == 0 || high >= more
	return high<<7 | low&^more
}

func (r *reader) hash() (h merkle.Hash) {
	r.read(h[:])
	return h
}

func (r *reader) address() Address { return Address(r.hash()) }

// count reads a list's length. It gives 0 unless that many elements of at least
// size bytes could follow, so a false length allocates nothing.
func (r *reader) count(size int) int {
	n := r.uint(4)
	if r.short || n > uint64(len(r.rest)/size) {
		r.short = true
		return 0
	}
	return int(n)
}

func (r *reader) bytes() []byte { return r.take(r.count(1)) }

func (r *reader) hashes() []merkle.Hash {
	hashes := make([]merkle.Hash, r.count(len(merkle.Hash{})))
	for i := range hashes {
		hashes[i] = r.hash()
	}
	return hashes
}

func (r *reader) done() error {
	switch {
	case r.short:
		return fmt.Errorf("%w: it ends too soon", ErrMalformed)
	case len(r.rest) > 0:
		return fmt.Errorf("%w: %d bytes follow its end", ErrMalformed, len(r.rest))
	}
	return nil
}

func appendU64(dst []byte, values ...uint64) []byte {
	for _, v := range values {
		dst = le.AppendUint64(dst, v)
	}
	return dst
}

func appendCount(dst []byte, n int) []byte { return le.AppendUint32(dst, uint32(n)) }

func appendBytes(dst, field []byte) []byte { return append(appendCount(dst, len(field)), field...) }

func appendHashes(dst []byte, hashes []merkle.Hash) []byte {
	dst = appendCount(dst, len(hashes))
	for i := range hashes {
		dst = append(dst, hashes[i][:]...)
	}
	return dst
}
