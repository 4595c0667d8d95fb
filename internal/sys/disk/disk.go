// Package disk writes files that survive a power loss whole or not at all.
//
// A file in a [Format] is a 16-byte header, the body and a checksum:
//
//	name (12 bytes, zero-padded) | version (u32) | body | CRC-32C of all before
//
// so a reader can tell a damaged file, another kind of file and a file from a
// later release apart, and say which it is.
package disk

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"slices"
	"syscall"
)

const (
	nameBytes     = 12
	headerBytes   = nameBytes + 4
	checksumBytes = 4
	bufferBytes   = 256 << 10
)

var (
	// ErrDamaged means that a file is not what was written.
	ErrDamaged = errors.New("file is damaged")
	// ErrVersion means that this release cannot read the file's version.
	ErrVersion = errors.New("unknown format version")

	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// Format is one kind of stored file, at the version that this release writes.
type Format struct {
	Name    string // at most 12 bytes
	Version uint32
}

func (f Format) header() []byte {
	if len(f.Name) > nameBytes {
		panic("disk: format name is too long: " + f.Name)
	}
	name := make([]byte, nameBytes, headerBytes)
	copy(name, f.Name)
	return binary.LittleEndian.AppendUint32(name, f.Version)
}

// Write replaces the file at path with the body that write produces.
func (f Format) Write(path string, write func(io.Writer) error) error {
	return (*Patience)(nil).Write(f, path, write)
}

// WriteCopy writes such a file to memory.
func (f Format) WriteCopy(file *bytes.Buffer, write func(io.Writer) error) error {
	return f.write(file, headerBytes, write)
}

func (f Format) write(file io.Writer, buffered int, write func(io.Writer) error) error {
	sum := crc32.New(castagnoli)
	w := bufio.NewWriterSize(io.MultiWriter(file, sum), buffered)
	if _, err := w.Write(f.header()); err != nil {
		return err
	}
	if err := write(w); err != nil {
		return err
	}
	if err := w.Flush(); err != nil {
		return err
	}
	return binary.Write(file, binary.LittleEndian, sum.Sum32())
}

// WriteBytes replaces the file at path with body.
func (f Format) WriteBytes(path string, body []byte) error {
	return f.Write(path, writing(body))
}

// Unreadable makes [ErrDamaged] of a read's error, if that is how a disk reports a bad sector.
func Unreadable(err error) error {
	if errors.Is(err, syscall.EIO) && !errors.Is(err, ErrDamaged) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return err
}

func reading(path string, read func(*os.File) error) error { return readingWith(0, path, read) }

func readingWith(flags int, path string, read func(*os.File) error) error {
	file, err := os.OpenFile(path, os.O_RDONLY|flags, 0)
	if err != nil {
		return Unreadable(err)
	}
	defer file.Close()
	if err := read(file); err != nil {
		return fmt.Errorf("%s: %w", path, Unreadable(err))
	}
	return nil
}

// Read checks the whole file at path, and only then passes its body to read.
// A missing file gives an error that matches [os.ErrNotExist].
func (f Format) Read(path string, read func(*bufio.Reader) error) error {
	return reading(path, func(file *os.File) error { return f.read(file, read) })
}

func (f Format) read(file *os.File, read func(*bufio.Reader) error) error {
	body, err := f.check(file, func(sum io.Writer, body *io.SectionReader) error {
		_, err := io.CopyBuffer(sum, body, make([]byte, bufferFor(body)))
		return err
	})
	if err != nil {
		return err
	}
	return read(bufio.NewReaderSize(body, bufferFor(body)))
}

func bufferFor(body *io.SectionReader) int { return int(min(body.Size()+1, bufferBytes)) }

// ReadBytes returns the checked body of the file at path.
func (f Format) ReadBytes(path string) ([]byte, error) { return f.ReadInto(nil, path) }

// ReadInto is ReadBytes, in the memory of buffer if that is enough. It reads the file only once.
func (f Format) ReadInto(buffer []byte, path string) ([]byte, error) {
	err := reading(path, func(file *os.File) error {
		_, err := f.check(file, func(sum io.Writer, body *io.SectionReader) error {
			buffer = slices.Grow(buffer[:0], int(body.Size()))[:body.Size()]
			for piece := range slices.Chunk(buffer, bufferBytes) { // each is summed while it is in the cache
				if _, err := io.ReadFull(body, piece); err != nil {
					return err
				}
				_, _ = sum.Write(piece) // a hash cannot fail
			}
			return nil
		})
		return err
	})
	if err != nil {
		return nil, err
	}
	return buffer, nil
}

// ReadParts passes read the body of a file whose parts have checksums of their own. It checks only the header.
func (f Format) ReadParts(path string, read func(*io.SectionReader) error) error {
	return reading(path, func(file *os.File) error {
		info, err := file.Stat()
		if err != nil {
			return err
		}
		header, size := make([]byte, headerBytes), info.Size()-headerBytes-checksumBytes
		if _, err := file.ReadAt(header, 0); err != nil || size < 0 || !bytes.Equal(header, f.header()) {
			return f.read(file, func(*bufio.Reader) error { return ErrDamaged }) // which says what is wrong
		}
		return read(io.NewSectionReader(file, headerBytes, size))
	})
}

// CheckSum reads a file of that size, in any [Format], and reports whether it is what was written.
func CheckSum(file io.Reader, size int64) error {
	if size < headerBytes+checksumBytes {
		return fmt.Errorf("%w: it has only %d bytes", ErrDamaged, size)
	}
	sum := crc32.New(castagnoli)
	if _, err := io.CopyN(sum, file, size-checksumBytes); err != nil {
		return err
	}
	var stored uint32
	if err := binary.Read(file, binary.LittleEndian, &stored); err != nil {
		return err
	}
	if stored != sum.Sum32() {
		return fmt.Errorf("%w: its checksum does not match", ErrDamaged)
	}
	return nil
}

// ReadCopy returns the checked body of a file of that size which comes as a stream, as from an archive.
func (f Format) ReadCopy(file io.Reader, size int64) ([]byte, error) {
	var whole bytes.Buffer
	if err := CheckSum(io.TeeReader(file, &whole), size); err != nil {
		return nil, err
	}
	body, ours := bytes.CutPrefix(whole.Bytes()[:size-checksumBytes], f.header())
	if !ours {
		return nil, fmt.Errorf("%w: it is not %s version %d", ErrVersion, f.Name, f.Version)
	}
	return body, nil
}

// check has add write the body to its checksum.
func (f Format) check(file *os.File, add func(sum io.Writer, body *io.SectionReader) error) (body *io.SectionReader, err error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return f.checkCopy(file, info.Size(), add)
}

func (f Format) checkCopy(file io.ReaderAt, size int64, add func(sum io.Writer, body *io.SectionReader) error) (*io.SectionReader, error) {
	end := size - checksumBytes
	if end < headerBytes {
		return nil, fmt.Errorf("%w: it has only %d bytes", ErrDamaged, size)
	}
	var header [headerBytes]byte
	if _, err := file.ReadAt(header[:], 0); err != nil {
		return nil, err
	}
	if !bytes.Equal(header[:nameBytes], f.header()[:nameBytes]) {
		return nil, fmt.Errorf("%w: it does not start like a %s file", ErrDamaged, f.Name)
	}
	sum := crc32.New(castagnoli)
	_, _ = sum.Write(header[:])
	if err := add(sum, io.NewSectionReader(file, headerBytes, end-headerBytes)); err != nil {
		return nil, err
	}
	var stored [checksumBytes]byte
	if _, err := file.ReadAt(stored[:], end); err != nil {
		return nil, err
	}
	// Every version has this header and checksum, so a damaged version is not taken for another release's.
	if binary.LittleEndian.Uint32(stored[:]) != sum.Sum32() {
		return nil, fmt.Errorf("%w: its checksum does not match", ErrDamaged)
	}
	version := binary.LittleEndian.Uint32(header[nameBytes:])
	if version != f.Version {
		return nil, fmt.Errorf("%w: it is %s version %d, and this release reads version %d; run the release that wrote it, or a later one",
			ErrVersion, f.Name, version, f.Version)
	}
	return io.NewSectionReader(file, headerBytes, end-headerBytes), nil
}
