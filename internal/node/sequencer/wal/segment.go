package wal

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/hashicorp/raft"

	"github.com/tidewell/quayside/internal/sys/disk"
)

// A segment is a file named after its first entry and its salt:
//
//	"quayside-wal" ‖ u32 version ‖ records
//	record = u32 CRC-32C of the rest ‖ u32 size of data ‖ u64 index ‖ u64 term ‖ u32 synced ‖ u8 type ‖ data
//
// Synced is how much of the file was on disk when the record was written. Each checksum starts from the salt,
// which is random, so that no user can put what passes for a record inside an entry. Version 1 has none in its name.
const (
	magic       = "quayside-wal"
	version     = 2
	segmentHead = len(magic) + 4
	recordHead  = 4 + 4 + 8 + 8 + 4 + 1
)

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

type segment struct {
	file   disk.File
	first  uint64
	salt   uint32
	ends   []int // the offset after each record
	synced int   // bytes known to be on disk
	filled int   // bytes of the file, with the filler after its records
}

func (s *segment) next() uint64 { return s.first + uint64(len(s.ends)) }

// offset returns where an entry's record begins, or would.
func (s *segment) offset(index uint64) int {
	if index == s.first {
		return segmentHead
	}
	return s.ends[index-s.first-1]
}

func (s *segment) appendRecord(dst []byte, entry *raft.Log, synced int) []byte {
	start := len(dst)
	dst = le.AppendUint32(le.AppendUint32(dst, 0), uint32(len(entry.Data)))
	dst = le.AppendUint32(le.AppendUint64(le.AppendUint64(dst, entry.Index), entry.Term), uint32(synced))
	dst = append(append(dst, byte(entry.Type)), entry.Data...)
	le.PutUint32(dst[start:], crc32.Update(s.salt, castagnoli, dst[start+4:]))
	return dst
}

const (
	// fillBytes are written ahead at a time. A sync of a file that has not grown need not wait for the file system's journal.
	fillBytes = 256 << 10
	// Programs that copy a file read it in multiples of sectorBytes.
	sectorBytes = 512
)

// filler is not zeros, so that a place which has yet to be written differs from one that the disk has lost.
var filler = bytes.Repeat([]byte{0xA5}, fillBytes)

// fillAhead appends filler to a write that makes the file longer. A file is full
// before the next begins, so only the newest has any, and it reads as a torn write.
func (s *segment) fillAhead(data []byte, at, full int) []byte {
	end := at + len(data)
	if end > s.filled && end+fillBytes <= full && len(data) < fillBytes/16 { // large ones would be written twice, for little gain
		data = append(data, filler...)
	}
	s.filled = max(s.filled, at+len(data))
	return data
}

// decodeRecord reads the record at the front of data, and returns its size, or 0 if it is not sound.
func (s *segment) decodeRecord(data []byte, entry *raft.Log) (size, synced int) {
	if len(data) < recordHead {
		return 0, 0
	}
	size = recordHead + int(le.Uint32(data[4:]))
	if size > len(data) || le.Uint32(data) != crc32.Update(s.salt, castagnoli, data[4:size]) {
		return 0, 0
	}
	*entry = raft.Log{Index: le.Uint64(data[8:]), Term: le.Uint64(data[16:]), Type: raft.LogType(data[28]), Data: data[recordHead:size]}
	return size, int(le.Uint32(data[24:]))
}

// scan finds the records of a segment's content. Only the newest may end in a torn write.
func (s *segment) scan(content []byte, newest bool) error {
	at := 0
	if len(content) >= segmentHead && bytes.HasPrefix(content, []byte(magic)) {
		switch found := le.Uint32(content[len(magic):]); {
		case found > version:
			return fmt.Errorf("it has version %d, and this release reads up to %d", found, version)
		case found > 0:
			at = segmentHead
		}
	}
	var entry raft.Log
	for at > 0 {
		size, synced := s.decodeRecord(content[at:], &entry)
		if size == 0 || entry.Index != s.next() {
			break
		}
		s.synced = min(synced, at)
		at += size
		s.ends = append(s.ends, at)
	}
	if at < len(content) && (!newest || s.isDamage(content, at)) {
		return fmt.Errorf("%w: entry %d, at byte %d, fails its checksum", disk.ErrDamaged, s.next(), at)
	}
	if len(s.ends) == 0 && !newest {
		return fmt.Errorf("%w: it is empty", disk.ErrDamaged)
	}
	return nil
}

// isDamage reports whether a record was written after the flaw had been synced, so that the flaw is no torn
// write. It is no damage either if the file is a copy, which read that place before the log had reached it.
func (s *segment) isDamage(content []byte, flaw int) bool {
	var entry raft.Log
	for at := flaw + 1; at+recordHead <= len(content); at++ {
		if le.Uint64(content[at+8:])-s.next() > uint64((at-flaw)/recordHead) {
			continue
		}
		if size, synced := s.decodeRecord(content[at:], &entry); size > 0 && synced > flaw {
			return !unwritten(content[:at], flaw)
		}
	}
	return false
}

// unwritten reports whether content has filler from an offset to the end of its sector, or in all of a later one.
func unwritten(content []byte, from int) bool {
	for end := from - from%sectorBytes + sectorBytes; end <= len(content); from, end = end, end+sectorBytes {
		if bytes.HasPrefix(filler, content[from:end]) {
			return true
		}
	}
	return false
}

// settle puts all of the records on disk, and drops what follows them. After a sync
// has failed, Linux shows the pages that it lost, and no sync saves them until they are written again.
func (s *segment) settle(content []byte) error {
	if _, err := s.file.WriteAt(content[s.synced:s.offset(s.next())], int64(s.synced)); err != nil {
		return err
	}
	return s.cut(s.next())
}

// cut removes the entries from index on.
func (s *segment) cut(index uint64) error {
	size := s.offset(index)
	s.ends, s.synced = slices.Clip(s.ends[:index-s.first]), size // readers may hold the old ends
	s.filled = size
	if err := s.file.Truncate(int64(size)); err != nil {
		return err
	}
	return s.file.Sync()
}
