package replay

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/klauspost/compress/huff0"
)

// A journal repeats little, but its masks are far from random. So it is stored under a Huffman code, in pieces:
//
//	u16 length ‖ u16 stored length ‖ those bytes, which are as they were if the two are equal
const (
	pieceBytes       = 32 << 10
	pieceHeaderBytes = 4
)

// The library keeps different things in a scratch that encodes and in one that decodes.
var (
	encoders = sync.Pool{New: func() any { return new(huff0.Scratch) }}
	decoders = sync.Pool{New: func() any { return new(huff0.Scratch) }}
)

// maxCompressed is the most that so many bytes can take.
func maxCompressed(bytes int) int { return bytes + (bytes/pieceBytes+1)*pieceHeaderBytes }

func appendCompressed(dst, data []byte) []byte {
	scratch := encoders.Get().(*huff0.Scratch)
	defer encoders.Put(scratch)
	for piece := range slices.Chunk(data, pieceBytes) {
		scratch.Reuse = huff0.ReusePolicyNone
		stored, _, err := huff0.Compress4X(piece, scratch)
		if err != nil || len(stored) >= len(piece) { // its errors say that the piece would not shrink
			stored = piece
		}
		dst = binary.LittleEndian.AppendUint16(dst, uint16(len(piece)))
		dst = append(binary.LittleEndian.AppendUint16(dst, uint16(len(stored))), stored...)
	}
	return dst
}

func appendDecompressed(dst, data []byte) (_ []byte, ok bool) {
	scratch := decoders.Get().(*huff0.Scratch)
	defer decoders.Put(scratch)
	for len(data) >= pieceHeaderBytes {
		length, end := int(binary.LittleEndian.Uint16(data)), pieceHeaderBytes+int(binary.LittleEndian.Uint16(data[2:]))
		if end > len(data) {
			return nil, false
		}
		stored := data[pieceHeaderBytes:end]
		if data = data[end:]; len(stored) == length {
			dst = append(dst, stored...)
			continue
		}
		_, coded, err := huff0.ReadTable(stored, scratch)
		if err != nil {
			return nil, false
		}
		dst = slices.Grow(dst, length)
		piece, err := scratch.Decoder().Decompress4X(dst[len(dst):len(dst):len(dst)+length], coded)
		if err != nil || len(piece) != length {
			return nil, false
		}
		dst = append(dst, piece...)
	}
	return dst, len(data) == 0
}
