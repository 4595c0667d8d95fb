package segmentlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"syscall"

	"github.com/tidewell/quayside/internal/sys/disk"
)

// Kind tells the log's user how to read a record's payload.
type Kind uint8

// BlockEnd is the kind of the record that ends a block. Its First is the count
// of transactions after the block.
const BlockEnd Kind = 0

// Record is one entry of the log. It covers the transactions numbered from
// First, Count of them, which may be none.
type Record struct {
	Kind    Kind
	Height  uint64
	First   uint64
	Count   uint32
	Payload []byte
}

// On disk a record is
//
//	u32 CRC-32C of the rest ‖ u32 payload length ‖ u64 height ‖ u64 first ‖ u32 count ‖ u32 kind ‖ payload
//
// padded with zeros to a multiple of alignment, which lets an index entry hold its offset in fewer bits.
const (
	recordHeaderBytes = 32
	alignment         = 16
	// readAhead is enough for most records to take one read.
	readAhead = 16 << 10
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Next returns the number of the first transaction after the record.
func (r *Record) Next() uint64 { return r.First + uint64(r.Count) }

func paddedSize(payload int64) int64 {
	return (recordHeaderBytes + payload + alignment - 1) / alignment * alignment
}

func (r *Record) append(dst []byte) []byte {
	start := len(dst)
	dst = binary.LittleEndian.AppendUint32(dst, 0)
	dst = binary.LittleEndian.AppendUint32(dst, uint32(len(r.Payload)))
	dst = binary.LittleEndian.AppendUint64(dst, r.Height)
	dst = binary.LittleEndian.AppendUint64(dst, r.First)
	dst = binary.LittleEndian.AppendUint32(dst, r.Count)
	dst = binary.LittleEndian.AppendUint32(dst, uint32(r.Kind))
	dst = append(dst, r.Payload...)
	dst = append(dst, make([]byte, start+int(paddedSize(int64(len(r.Payload))))-len(dst))...)
	binary.LittleEndian.PutUint32(dst[start:], crc32.Checksum(dst[start+4:], castagnoli))
	return dst
}

// reader reads the records of one file, up to its limit, through a window.
type reader struct {
	file   openFile
	limit  int64
	window []byte
	at     int64 // the window's offset in the file
}

func (r *reader) bytes(offset, n int64) ([]byte, error) {
	if offset+n > r.limit {
		return nil, damaged(r.file, "a record at byte %d runs past the end", offset)
	}
	if offset < r.at || offset+n > r.at+int64(len(r.window)) {
		size := min(max(n, readAhead), r.limit-offset)
		if int64(cap(r.window)) < size {
			r.window = make([]byte, size)
		}
		r.window, r.at = r.window[:size], offset
		if err := readAt(r.file, r.window, offset); err != nil {
			r.window = r.window[:0]
			return nil, err
		}
	}
	return r.window[offset-r.at:][:n], nil
}

// read fills in the record at offset, whose payload lasts until the next read, and returns its size.
func (r *reader) read(offset int64, record *Record) (int64, error) {
	header, err := r.bytes(offset, recordHeaderBytes)
	if err != nil {
		return 0, err
	}
	length := int64(binary.LittleEndian.Uint32(header[4:]))
	data, err := r.bytes(offset, paddedSize(length))
	if err != nil {
		return 0, err
	}
	if binary.LittleEndian.Uint32(data) != crc32.Checksum(data[4:], castagnoli) {
		return 0, damaged(r.file, "the record at byte %d does not match its checksum", offset)
	}
	*record = Record{
		Height:  binary.LittleEndian.Uint64(data[8:]),
		First:   binary.LittleEndian.Uint64(data[16:]),
		Count:   binary.LittleEndian.Uint32(data[24:]),
		Kind:    Kind(data[28]),
		Payload: data[recordHeaderBytes:][:length],
	}
	return int64(len(data)), nil
}

func readAt(file openFile, dst []byte, offset int64) error {
	_, err := file.ReadAt(dst, offset)
	switch {
	case errors.Is(err, io.EOF):
		return damaged(file, "it ends before byte %d", offset+int64(len(dst)))
	case errors.Is(err, syscall.EIO):
		return damaged(file, "byte %d cannot be read: %v", offset, err)
	}
	return err
}

// damageError says which segment is damaged, for [Log.Mend].
type damageError struct {
	of         *files
	name, text string
}

func (e *damageError) Error() string {
	return fmt.Sprintf("%s: %v: %s", e.name, disk.ErrDamaged, e.text)
}
func (e *damageError) Unwrap() error { return disk.ErrDamaged }

func damaged(file openFile, format string, args ...any) error {
	return &damageError{of: file.of, name: file.Name(), text: fmt.Sprintf(format, args...)}
}
