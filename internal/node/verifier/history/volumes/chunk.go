package volumes

import (
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/tidewell/quayside/internal/node/verifier/history/segmentlog"
)

// A chunk is the dense ends of its records' payloads, after their length, and then a Zstandard frame. That has for each record
//
//	varints: kind ‖ its height less the last one's ‖ its First less the last one's Next ‖ count ‖ dense bytes ‖ other bytes, and then those
//
// chunkBytes let a full page stand alone, and small records compress together.
const chunkBytes = 8 << 10

// Neither can fail with these options.
var (
	compressor = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
			zstd.WithAllLitEntropyCompression(true), zstd.WithWindowSize(1<<16))
		return e
	})
	decompressor = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxPieceBytes))
		return d
	})
)

// EncodeChunk compresses one or more records. Dense may say of each how many of its last bytes would not compress.
func EncodeChunk(records []segmentlog.Record, dense ...int) []byte {
	var ends []byte
	plain, last := make([]byte, 0, 2*chunkBytes), segmentlog.Record{}
	for i, r := range records {
		cut := len(r.Payload)
		if i < len(dense) {
			cut -= dense[i]
		}
		plain = appendNumbers(plain, uint64(r.Kind), r.Height-last.Height, r.First-last.Next(), uint64(r.Count), uint64(len(r.Payload)-cut), uint64(cut))
		plain, ends, last = append(plain, r.Payload[:cut]...), append(ends, r.Payload[cut:]...), r
	}
	return compressor().EncodeAll(plain, append(appendNumbers(nil, uint64(len(ends))), ends...))
}

// DecodeChunk returns the records of anyone's chunk.
func DecodeChunk(data []byte) (records []segmentlog.Record, _ error) {
	c, err := inflate(data)
	if err == nil {
		_, err = c.visit(0, func(uint64, *segmentlog.Record) bool { return true }, func(r segmentlog.Record) { records = append(records, r) })
	}
	return records, err
}

// inflated is a chunk's two parts. A search wants few of its records, so it decodes no others.
type inflated struct{ ends, plain []byte }

func inflate(data []byte) (c inflated, err error) {
	outer := &decoder{data: data}
	c.ends = outer.take(outer.number())
	c.plain, err = decompressor().DecodeAll(outer.data, nil)
	if err != nil {
		return c, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return c, nil
}

// visit passes take each record that is wanted, by its place and position. It is given the first one's place, and returns the chunk's keys.
func (c inflated) visit(first uint64, wanted func(place uint64, _ *segmentlog.Record) bool, take func(segmentlog.Record)) (keys, error) {
	d, ends, r, place := &decoder{data: c.plain}, &decoder{data: c.ends}, segmentlog.Record{}, first
	for more := true; more; more, place = len(d.data) > 0, place+1 {
		r = segmentlog.Record{
			Kind: segmentlog.Kind(d.upTo(255)), Height: r.Height + d.number(), First: r.Next() + d.number(),
			Count: uint32(d.upTo(1<<32 - 1)),
		}
		end := ends.take(d.number())
		start := d.take(d.number())
		if wanted(place, &r) {
			r.Payload = append(slices.Clip(start), end...)
			take(r)
		}
	}
	d.require(!ends.bad)
	return keys{last: place - 1, first: first, next: r.Next(), height: r.Height}, d.finish("a chunk")
}

// chunkKeys returns the keys of a chunk whose first record has a place.
func chunkKeys(records []segmentlog.Record, first uint64) keys {
	last := &records[len(records)-1]
	return keys{last: first + uint64(len(records)) - 1, first: first, next: last.Next(), height: last.Height}
}

// precede reports whether all the records up to these keys come before the bounds.
func (k keys) precede(b segmentlog.Bounds) bool { return k.next < b.Reaching || k.height <= b.After }

// exhaust reports whether all the records after these keys come after the bounds.
func (k keys) exhaust(b segmentlog.Bounds) bool { return k.next >= b.Before || k.height > b.Through }
