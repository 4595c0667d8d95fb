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

	"github.com/tidewell/quayside/internal/durable"
)

// A record's two large files are runs of pieces, written and read as streams:
//
//	"quaysiderec" | version byte | (u32 length | u32 CRC-32C | bytes)* | an empty piece
//
// The empty piece tells a whole file from one that was cut short.
const (
	fileName      = "quaysiderec"
	fileVersion   = 1
	maxPieceBytes = 256 << 20
	bufferBytes   = 1 << 20
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type pieceWriter struct {
	file *os.File
	out  *bufio.Writer // it keeps its first error for close
}

func createPieces(path string) (*pieceWriter, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	w := &pieceWriter{file, bufio.NewWriterSize(file, bufferBytes)}
	_, _ = w.out.Write(append([]byte(fileName), fileVersion))
	return w, nil
}

func (w *pieceWriter) write(piece []byte) {
	head := binary.LittleEndian.AppendUint32(nil, uint32(len(piece)))
	_, _ = w.out.Write(binary.LittleEndian.AppendUint32(head, crc32.Checksum(piece, castagnoli)))
	_, _ = w.out.Write(piece)
}

func (w *pieceWriter) close() error {
	w.write(nil)
	return errors.Join(w.out.Flush(), w.file.Close())
}

func readPieces(path string) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		file, err := os.Open(path)
		if err == nil {
			defer file.Close()
			err = scanPieces(bufio.NewReaderSize(file, bufferBytes), func(piece []byte) bool { return yield(piece, nil) })
		}
		if err != nil {
			yield(nil, fmt.Errorf("reading %s: %w", path, err))
		}
	}
}

func scanPieces(in io.Reader, yield func([]byte) bool) error {
	head := make([]byte, len(fileName)+1)
	if _, err := io.ReadFull(in, head); err != nil || string(head[:len(fileName)]) != fileName {
		return fmt.Errorf("%w: it is not part of a record", durable.ErrDamaged)
	}
	if version := head[len(fileName)]; version != fileVersion {
		return fmt.Errorf("%w: it has version %d, and this release reads %d", durable.ErrVersion, version, fileVersion)
	}
	for number := 0; ; number++ {
		if _, err := io.ReadFull(in, head[:8]); err != nil {
			return fmt.Errorf("%w: it was cut short after %d entries", durable.ErrDamaged, number)
		}
		size := binary.LittleEndian.Uint32(head)
		piece := make([]byte, size%maxPieceBytes)
		if _, err := io.ReadFull(in, piece); err != nil || size >= maxPieceBytes || crc32.Checksum(piece, castagnoli) != binary.LittleEndian.Uint32(head[4:]) {
			return fmt.Errorf("%w: entry %d fails its checksum", durable.ErrDamaged, number)
		}
		if size == 0 || !yield(piece) {
			return nil
		}
	}
}
