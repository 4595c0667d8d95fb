package audit

import (
	"iter"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
)

// A run that cheats on purpose says so in its record, before it does. The audit excuses those
// very acts and nothing that follows from them: every honest node is held to every promise.

// Distrust says that a ledger node will lie to its callers until trust is called. Its own answers are not judged meanwhile.
func (r *Recorder) Distrust(node string) (trust func()) {
	r.Add(Call{Node: node, Began: r.Now(), Request: wrapperspb.Bool(true)})
	return func() { r.Add(Call{Node: node, Began: r.Now(), Request: wrapperspb.Bool(false)}) }
}

// Hostile says that the posting key will sign a chunk of bad frames. If it is posted, the rules say what they do.
func (r *Recorder) Hostile(chunk merkle.Hash) {
	r.Add(Call{Began: r.Now(), Request: wrapperspb.Bytes(chunk[:])})
}

// trusted leaves out the calls that a node may have answered while it was distrusted.
func trusted(calls iter.Seq2[Call, error]) iter.Seq2[Call, error] {
	return func(yield func(Call, error) bool) {
		lying, liedUntil := map[string]bool{}, map[string]time.Duration{}
		for c, err := range calls {
			if lies, says := c.Request.(*wrapperspb.BoolValue); says {
				lying[c.Node], liedUntil[c.Node] = lies.GetValue(), c.Ended
			} else if (err != nil || !lying[c.Node] && c.Began >= liedUntil[c.Node]) && !yield(c, err) {
				return
			}
		}
	}
}

// hostility is what the record says of the operator's bad frames.
type hostility struct {
	chunks map[merkle.Hash]bool
	frames []bool // of the block in hand: whether each is from one of those chunks
}

func (h *hostility) collect(c Call) {
	if hash := as[*wrapperspb.BytesValue](c.Request).GetValue(); len(hash) == len(merkle.Hash{}) {
		h.chunks[merkle.Hash(hash)] = true
	}
}

// mark finds a block's hostile frames, and counts them. Its sequenced frames are those of its chunks, in order.
func (h *hostility) mark(b Block) (count int) {
	var sequenced []bool
	for _, tx := range b.Txs {
		if chunk, ok := tx.Body.(*ledger.Chunk); ok {
			sequenced = append(sequenced, slices.Repeat([]bool{len(h.chunks) > 0 && h.chunks[chunk.Hash()]}, len(chunk.Frames))...)
		}
	}
	h.frames = make([]bool, len(b.Frames))
	for i, placed := range b.Frames {
		if placed.Kind == frame.Sequenced && len(sequenced) > 0 {
			h.frames[i], sequenced = sequenced[0], sequenced[1:]
		}
		if h.frames[i] {
			count++
		}
	}
	return count
}
