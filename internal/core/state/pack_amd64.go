package state

import (
	"unsafe"

	"github.com/tidewell/quayside/internal/core/vector"
)

// packs reports whether packSome may be called. It needs the instructions of the kernel that reads entries.
func packs() bool { return vector.Best.Expands() }

// packSome is the loop of [Wave.AppendTo] with no branch. It stops at the end of a chunk, or once out has no room for another entry, and
// returns how many keys it has done. Out must have room for one, and keys must be followed by [packAhead] of another chunk.
func packSome(out []byte, keys []uint64, cells []Cell, ends []uint32) (_ []byte, done int) {
	room := out[len(out):cap(out)]
	done, added := packAVX512(&room[0], len(room)-maxEntryBytes, &keys[0], unsafe.SliceData(cells), &ends[0])
	return out[:len(out)+added], done
}

//go:noescape
func packAVX512(out *byte, last int, keys *uint64, cells *Cell, ends *uint32) (done, added int)
