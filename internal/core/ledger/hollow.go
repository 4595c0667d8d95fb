package ledger

import (
	"bytes"
	"crypto/ed25519"
	"fmt"

	"github.com/tidewell/quayside/internal/core/frame"
)

// Hollow is a block's frames without the bytes that came in its chunks. It is small,
// so a reader that is behind can keep it, and fetch the block again when its turn comes.
type Hollow struct {
	count int
	tags  map[int]frame.Placed // of each frame of a chunk, by position, unless the one before it has the same
	inbox map[int]frame.Placed // by position
}

// HollowOf keeps no pointer into frames, which must be all of one block's.
func HollowOf(frames []frame.Placed) Hollow {
	h := Hollow{count: len(frames), tags: map[int]frame.Placed{}, inbox: map[int]frame.Placed{}}
	var last frame.Placed
	for i, f := range frames {
		if f.Kind == frame.Sequenced {
			if f.First != last.First || f.Paid != last.Paid || f.Height != last.Height {
				f.Bytes = nil
				h.tags[i], last = f, f
			}
		} else {
			f.Bytes = bytes.Clone(f.Bytes)
			h.inbox[i] = f
		}
	}
	return h
}

// Size returns about how much memory h takes.
func (h Hollow) Size() (size int) {
	const perItem = 80
	size = perItem * len(h.tags)
	for _, f := range h.inbox {
		size += perItem + len(f.Bytes)
	}
	return size
}

// Fill returns the frames again, given the same block, as [State.Apply] was.
func (h Hollow) Fill(txs [][]byte, data ...*Data) ([]frame.Placed, error) {
	var posted [][]byte
	for _, raw := range txs {
		switch kind := Kind(raw[0]); {
		case kind == KindReference && len(data) > 0:
			posted, data = append(posted, data[0].chunk.Frames...), data[1:]
		case kind == KindChunk:
			var c Chunk
			frames := raw[ChunkOverhead-ed25519.SignatureSize : len(raw)-ed25519.SignatureSize]
			if err := c.readFrames(&reader{rest: frames}, Load{h.count, h.count * frame.MaxSignatures, uint64(h.count) * frame.MaxFrameWork}); err != nil {
				return nil, err
			}
			posted = append(posted, c.Frames...)
		}
	}
	if len(posted)+len(h.inbox) != h.count {
		return nil, fmt.Errorf("%w: its chunks had %d frames, and now have %d", ErrNoData, h.count-len(h.inbox), len(posted))
	}
	frames := make([]frame.Placed, h.count)
	var last frame.Placed
	for i := range frames {
		f, fromInbox := h.inbox[i]
		if !fromInbox {
			if tags, differ := h.tags[i]; differ {
				last = tags
			}
			f = last
			f.Bytes, posted = posted[0], posted[1:]
		}
		frames[i] = f
	}
	return frames, nil
}
