package game

import (
	"encoding/binary"

	"github.com/tidewell/quayside/internal/core/merkle"
)

func appendInts(b []byte, values ...uint64) []byte {
	for _, v := range values {
		b = binary.AppendUvarint(b, v)
	}
	return b
}

func appendHashes(b []byte, hashes ...merkle.Hash) []byte {
	for i := range hashes {
		b = append(b, hashes[i][:]...)
	}
	return b
}

func bit(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}

// reader decodes canonical bytes. After a failure it returns zeros, so callers
// check once, at the end.
type reader struct {
	rest   []byte
	failed bool
}

func (r *reader) fail() { r.rest, r.failed = nil, true }

func (r *reader) done() bool { return !r.failed && len(r.rest) == 0 }

// upTo reads a varint in its shortest form that is at most limit.
func (r *reader) upTo(limit uint64) uint64 {
	v, n := binary.Uvarint(r.rest)
	if n <= 0 || n > 1 && r.rest[n-1] == 0 || v > limit {
		r.fail()
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

func (r *reader) uint() uint64 { return r.upTo(^uint64(0)) }

func (r *reader) bool() bool { return r.upTo(1) == 1 }

// count reads the length of a list whose items each take a byte at least.
func (r *reader) count() int { return int(r.upTo(uint64(len(r.rest)))) }

func (r *reader) bytes(n int) []byte {
	if n > len(r.rest) {
		r.fail()
		return make([]byte, n)
	}
	taken := r.rest[:n]
	r.rest = r.rest[n:]
	return taken
}

func (r *reader) hash() merkle.Hash { return merkle.Hash(r.bytes(len(merkle.Hash{}))) }

func (r *reader) basis() Basis { return Basis(r.bytes(len(Basis{}))) }

func (r *reader) hashes(limit int) []merkle.Hash {
	n := r.upTo(uint64(limit))
	if n == 0 {
		return nil
	}
	hashes := make([]merkle.Hash, n)
	for i := range hashes {
		hashes[i] = r.hash()
	}
	return hashes
}
