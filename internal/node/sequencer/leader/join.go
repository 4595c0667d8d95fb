package leader

import (
	"time"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
	"github.com/tidewell/quayside/internal/node/sequencer/job"
)

// parts are the open chunk's last frames, which would fit in one. Only this leader
// can join them, since the log has no transaction's own signature. See [backlog.Join].
//
// A frame that pays for a young key is never a part.
type parts struct {
	txs    []*job.Tx
	extras []uint32
	size   backlog.Size // as they were written
	bytes  int          // of txs, in a frame
	kept   uint32       // the work for txs
	rebate uint32       // of that, in parts of a unit
	spare  uint32

	bare, joined []byte
}

// take reports whether a frame that declares that much fits with them.
func (p *parts) take(t *tried, work uint32) bool {
	count := len(p.txs) + len(t.txs)
	return count <= frame.MaxSignatures && p.bytes+len(t.data)+count*frame.MaxExtraSize <= frame.MaxFrameSize && p.kept+p.spare+work <= frame.SafeFrameWork
}

// add is given a frame as it was written, and the spare work that one should have.
func (p *parts) add(t *tried, data []byte, extras []uint32, spare uint32) {
	size, kept := backlog.SizeOf(data), uint32(0)
	for i := range t.parsed {
		kept += exchange.FixedWork(&t.parsed[i].Entry) + extras[i]
	}
	p.txs, p.extras = append(p.txs, t.txs...), append(p.extras, extras...)
	p.size, p.bytes = p.size.Plus(size), p.bytes+len(t.data)-frame.Overhead
	p.kept, p.rebate = p.kept+kept, p.rebate+t.rebate
	p.spare = max(p.spare, min(spare, uint32(size.Work)+t.rebate/exchange.Parts-kept))
}

// join writes the parts again as one frame. It comes before any step that is not another part.
func (b *builder) join(now time.Time) {
	p := &b.parts
	if p.size.Frames > 1 {
		p.bare = appendFrame(p.bare[:0], p.txs)
		p.joined = frame.AppendDeclared(p.joined[:0], p.bare, p.kept+p.spare-p.rebate/exchange.Parts, p.extras)
		size := backlog.SizeOf(p.joined)
		if chunk := b.size.Minus(p.size).Plus(size); chunk.Per(b.room.Chunk) <= 1 { // extras can make it the longer
			b.entry.Join(p.size.Frames, p.joined)
			b.scribe.Join(backlog.Step{Join: &backlog.Join{Count: p.size.Frames, Frame: b.entry[len(b.entry)-len(p.joined):]}, Ticket: b.tickets + 1})
			b.pace.joined(p.size.Frames, now)
			b.size = chunk
		}
	}
	clear(p.txs)
	*p = parts{txs: p.txs[:0], extras: p.extras[:0], bare: p.bare, joined: p.joined}
}
