package audit

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"iter"
	"os"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tidewell/quayside/internal/sys/disk"
)

// A record's two large files are runs of pieces, written and read as streams:
//
//	"quaysiderec" | version byte | (u32 length | u32 CRC-32C | group)* | an empty group
//
// A group is pieces, each after its length as a varint, compressed with zstd. In
// version 1 it is one piece as it is. The empty group tells a whole file from one
// that was cut short.
const (
	fileName      = "quaysiderec"
	fileVersion   = 2
	maxGroupBytes = 256 << 20
	groupBytes    = 1 << 20
	// queuedGroups may wait to be compressed, before a writer does.
	queuedGroups = 64
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// pieceWriter compresses and writes on a goroutine of its own, to keep out of the clients' timings.
type pieceWriter struct {
	group  []byte
	groups chan []byte
	ended  chan error
}

func createPieces(path string) (*pieceWriter, error) {
	packer, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	w := &pieceWriter{groups: make(chan []byte, queuedGroups), ended: make(chan error)}
	go func() {
		out := bufio.NewWriter(file) // it keeps its first error for Flush
		_, _ = out.Write(append([]byte(fileName), fileVersion))
		var packed []byte
		for group := range w.groups {
			if packed = packed[:0]; len(group) > 0 {
				packed = packer.EncodeAll(group, packed)
			}
			head := binary.LittleEndian.AppendUint32(nil, uint32(len(packed)))
			_, _ = out.Write(binary.LittleEndian.AppendUint32(head, crc32.Checksum(packed, castagnoli)))
			_, _ = out.Write(packed)
		}
		w.ended <- errors.Join(out.Flush(), file.Close())
	}()
	return w, nil
}

func (w *pieceWriter) write(piece []byte) {
	if w.group = protowire.AppendBytes(w.group, piece); len(w.group) >= groupBytes {
		w.groups <- w.group
		w.group = make([]byte, 0, groupBytes+groupBytes/4)
	}
}

// close ends a whole file.
func (w *pieceWriter) close() error {
	if len(w.group) > 0 {
		w.groups <- w.group
	}
	w.groups <- nil
	return w.abandon()
}

// abandon leaves a file that reads as cut short.
func (w *pieceWriter) abandon() error {
	close(w.groups)
	return <-w.ended
}

func readPieces(path string) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		file, err := os.Open(path)
		if err == nil {
			defer file.Close()
			err = scanPieces(bufio.NewReaderSize(file, groupBytes), func(piece []byte) bool { return yield(piece, nil) })
		}
		if err != nil {
			yield(nil, fmt.Errorf("reading %s: %w", path, err))
		}
	}
}

func scanPieces(in io.Reader, yield func([]byte) bool) error {
	head := make([]byte, len(fileName)+1)
	if _, err := io.ReadFull(in, head); err != nil || string(head[:len(fileName)]) != fileName {
		return fmt.Errorf("%w: it is not part of a record", disk.ErrDamaged)
	}
	version := head[len(fileName)]
	if version < 1 || version > fileVersion {
		return fmt.Errorf("%w: it has version %d, and this release reads up to %d", disk.ErrVersion, version, fileVersion)
	}
	unpacker, err := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxGroupBytes), zstd.WithDecoderConcurrency(1))
	if err != nil {
		return err
	}
	defer unpacker.Close()
	for number := 0; ; number++ {
		if _, err := io.ReadFull(in, head[:8]); err != nil {
			return fmt.Errorf("%w: it was cut short after %d entries", disk.ErrDamaged, number)
		}
		size := binary.LittleEndian.Uint32(head)
		group := make([]byte, size%maxGroupBytes)
		if _, err := io.ReadFull(in, group); err != nil || size >= maxGroupBytes || crc32.Checksum(group, castagnoli) != binary.LittleEndian.Uint32(head[4:]) {
			return fmt.Errorf("%w: entry %d fails its checksum", disk.ErrDamaged, number)
		}
		if size == 0 {
			return nil
		}
		if version == 1 {
			group = protowire.AppendBytes(nil, group)
		} else if group, err = unpacker.DecodeAll(group, nil); err != nil {
			return fmt.Errorf("%w: entry %d: %w", disk.ErrDamaged, number, err)
		}
		for len(group) > 0 {
			piece, length := protowire.ConsumeBytes(group)
			if length < 0 {
				return fmt.Errorf("%w: entry %d ends within a piece", disk.ErrDamaged, number)
			}
			if group = group[length:]; !yield(piece) {
				return nil
			}
		}
	}
}
