package replay

import (
	"encoding/binary"
	"io"
	"slices"
	"sync"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// part is the waves of a batch that share a file. Encoded, each is
//
//	u32 frames ‖ u32 length of the journal
//	for each frame: u8 authentic ‖ u32 length ‖ its tag ‖ its bytes
//	the journal, compressed
type part struct {
	waves []*wave
	info  partInfo
	// What a decoded part points into.
	encoded []byte
	spare   []*wave
}

// partInfo has a part's size before it is compressed.
type partInfo struct{ Frames, Bytes uint32 }

const (
	waveHeaderBytes  = 8
	frameHeaderBytes = 5
)

func (p *part) add(w *wave) {
	size := len(w.journal)
	for _, f := range w.frames {
		size += frameHeaderBytes + frame.MaxTagSize + len(f.Bytes)
	}
	p.waves = append(p.waves, w)
	p.info = partInfo{p.info.Frames + uint32(len(w.frames)), p.info.Bytes + uint32(size)}
}

// between returns the waves that start from the part's frame first up to end.
func (p *part) between(first, end int) []*wave {
	skipped, taken, at := 0, 0, 0
	for _, w := range p.waves {
		if at < first {
			skipped++
		} else if at < end {
			taken++
		}
		at += len(w.frames)
	}
	return p.waves[skipped:][:taken]
}

// encodeTasks take about a millisecond each, for a full part.
const encodeTasks = 32

// encode gives the compressing to spread.
func (p *part) encode(out io.Writer, spread func(int, func(int))) error {
	buffer, size := compressedBuffers.Get().(*[]byte), 0
	defer compressedBuffers.Put(buffer)
	for _, w := range p.waves {
		size += maxCompressed(len(w.journal))
	}
	*buffer = slices.Grow((*buffer)[:0], size)[:size]
	compressed, rest := make([][]byte, len(p.waves)), *buffer
	for i, w := range p.waves {
		room := maxCompressed(len(w.journal))
		compressed[i], rest = rest[:0:room], rest[room:]
	}
	tasks := min(len(p.waves), encodeTasks)
	spread(tasks, func(task int) {
		for i := task; i < len(p.waves); i += tasks {
			compressed[i] = appendCompressed(compressed[i], p.waves[i].journal)
		}
	})
	var header []byte
	var err error
	write := func(data []byte) {
		if err == nil {
			_, err = out.Write(data)
		}
	}
	for i, w := range p.waves {
		header = binary.LittleEndian.AppendUint32(header[:0], uint32(len(w.frames)))
		write(binary.LittleEndian.AppendUint32(header, uint32(len(compressed[i]))))
		for n, f := range w.frames {
			if header = append(header[:0], 0); w.authentic[n] {
				header[0] = 1
			}
			header = f.AppendTag(binary.LittleEndian.AppendUint32(header, uint32(len(f.Bytes))))
			write(header)
			write(f.Bytes)
		}
		write(compressed[i])
	}
	return err
}

// Buffers are used again, since at full speed they would be most of the garbage.
var (
	compressedBuffers = sync.Pool{New: func() any { return new([]byte) }}
	readParts         = sync.Pool{New: func() any { return new(part) }}
)

// recycle frees a part that was read.
func (p *part) recycle() {
	p.waves, p.spare = nil, append(p.spare, p.waves...)
	readParts.Put(p)
}

func (p *part) emptyWave() *wave {
	if len(p.spare) == 0 {
		return new(wave)
	}
	w := p.spare[len(p.spare)-1]
	p.spare, w.frames, w.authentic = p.spare[:len(p.spare)-1], w.frames[:0], w.authentic[:0]
	return w
}

func (p *part) decode(rest []byte, info partInfo) error {
	frames := 0
	for len(rest) >= waveHeaderBytes {
		w, count, length := p.emptyWave(), binary.LittleEndian.Uint32(rest), int(binary.LittleEndian.Uint32(rest[4:]))
		rest = rest[waveHeaderBytes:]
		for range count {
			var ok bool
			if rest, ok = w.decodeFrame(rest); !ok {
				return disk.ErrDamaged
			}
		}
		if count == 0 || length > len(rest) {
			return disk.ErrDamaged
		}
		var whole bool
		if w.journal, whole = appendDecompressed(w.journal[:0], rest[:length]); !whole {
			return disk.ErrDamaged
		}
		p.waves, frames, rest = append(p.waves, w), frames+len(w.frames), rest[length:]
	}
	if len(rest) > 0 || frames != int(info.Frames) {
		return disk.ErrDamaged
	}
	return nil
}

func (w *wave) decodeFrame(data []byte) (rest []byte, ok bool) {
	if len(data) < frameHeaderBytes {
		return nil, false
	}
	var f frame.Placed
	length, tag := int(binary.LittleEndian.Uint32(data[1:])), f.ReadTag(data[frameHeaderBytes:])
	if rest = data[frameHeaderBytes+tag:]; tag == 0 || length > len(rest) {
		return nil, false
	}
	f.Bytes = rest[:length]
	w.frames, w.authentic = append(w.frames, f), append(w.authentic, data[0] != 0)
	return rest[length:], true
}
