package leader

import (
	"slices"
	"time"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/node/sequencer/job"
	"github.com/tidewell/quayside/internal/node/sequencer/preview"
)

// tried is a frame that has been run, and declares no work yet.
type tried struct {
	drafts *drafts
	first  int // among those
	data   []byte
	txs    []*job.Tx
	parsed []frame.Tx
	each   []uint32 // the work of txs
	young  uint32   // the work for naming a young key
	work   uint32   // in all, with that
	rebate uint32   // the parts of a unit that it need not declare of that
	wanted uint32   // its margin, if there is room
}

// writeDrafts writes those that have been run: each as it is, unless its work is too much for one frame, or its trades must be kept apart.
func (b *builder) writeDrafts(d *drafts) {
	b.timer.Wait("aggregation")
	d.aggregating.Wait()
	b.timer.Busy()
	b.work = b.scribe.Work(b.work[:0], &d.Trial)
	b.weigh(d, b.work)
	b.foresee(d)
	for i := range d.frames {
		b.restamp(d.Stamps[i])
		b.writeDraft(d, &d.frames[i])
	}
	d.release()
}

// writeOwn writes a transaction of the operator's.
func (b *builder) writeOwn(data []byte, trial *preview.Trial) {
	if len(b.entry) >= entryBytes {
		b.send(nil)
	}
	b.restamp(trial.Stamps[0])
	now, work := time.Now(), b.scribe.Work(nil, trial)
	b.join(now)
	b.append(frame.AppendFrame(nil, [][]byte{data}, new([frame.ScalarSize]byte), work[0]), nil, trial, 0, 1, now)
}

// trades reports whether a transaction can need more work than was foreseen. Before edition 2 it takes that from those behind it in its
// frame, and a stall can mislead the preview at any time. So there, no key's transaction follows another key's trade in a frame.
func trades(tx *frame.Entry) bool { return tx.Orders+tx.CancelAlls > 0 }

// trader foresees the frames that keeping trades apart will take.
type trader struct {
	key    uint64 // of the last transaction
	traded bool   // it has, since another key's
}

// frames returns 1 for a key's first trade in a row of its transactions, and otherwise 0.
func (t *trader) frames(key uint64, trades bool) int {
	before := t.traded && t.key == key
	*t = trader{key, before || trades}
	if t.traded && !before {
		return 1
	}
	return 0
}

func (b *builder) writeDraft(d *drafts, f *draft) {
	if len(b.entry) >= entryBytes {
		b.send(nil)
	}
	if cap(b.entry)-len(b.entry) <= f.size { // grown once, so that no frame is copied twice
		b.entry = slices.Grow(b.entry, min(d.size-f.at+len(d.txs)*frame.MaxExtraSize+len(b.foresight.bytes), entryBytes+frame.MaxFrameSize)+len(d.frames)+otherRecordBytes)
	}
	for first := f.first; first < f.end; {
		part := b.nextOf(d, f, first)
		b.write(&part)
		first += len(part.txs)
	}
}

// nextOf returns as much of a draft as one frame can hold, from a transaction on.
func (b *builder) nextOf(d *drafts, f *draft, first int) tried {
	var surcharge uint32
	if f.newestKey >= d.oldKeys {
		surcharge = exchange.YoungKeyWork
	}
	t, end := tried{drafts: d, first: first, data: d.data(f), wanted: maxMargin}, first
	for traded := false; end < f.end; end++ {
		margin := marginOf(&d.Txs[end].Entry, b.work[end])
		if t.work+b.work[end]+surcharge+t.wanted+margin > frame.SafeFrameWork || traded && d.txs[end].Key != d.txs[end-1].Key {
			break
		}
		t.work, t.young, t.wanted = t.work+b.work[end]+surcharge, t.young+surcharge, t.wanted+margin
		t.rebate += d.prices.Rebate(&d.Txs[end].Entry)
		traded = traded || !d.keepsWork && trades(&d.Txs[end].Entry)
	}
	t.txs, t.parsed, t.each = d.txs[first:end], d.Txs[first:end], b.work[first:end]
	if len(t.txs) < f.end-f.first {
		t.data = appendFrame(nil, t.txs)
	}
	return t
}

// write adds the next frame that has been run to the entry. It declares the work that was seen, in all and of each transaction, and up to the margin wanted.
func (b *builder) write(t *tried) {
	now := time.Now()
	rebate := t.rebate / exchange.Parts
	room := b.margins.room(t.work-rebate, t.wanted, b.room.Block.Work, now)
	if b.stamp.IsSet() { // nothing goes unforeseen
		room = 0
	}
	b.extras = appendExtras(b.extras[:0], t.parsed, t.each, room)
	work, extras := t.work+granted(t.wanted, room), b.extras
	if len(t.txs) == 1 || !t.drafts.keepsWork {
		extras = nil
	}
	b.frame = frame.AppendDeclared(b.frame[:0], t.data, work-rebate, extras)

	joins := t.young == 0 && t.drafts.keepsWork
	if !joins || !b.parts.take(t, work) {
		b.join(now)
	}
	end := t.first + len(t.txs)
	b.append(b.frame, b.foresight.forLog(t.drafts.answers[t.first:end]), &t.drafts.Trial, t.first, end, now)
	if joins {
		b.parts.add(t, b.frame, b.extras, granted(maxMargin, room))
	}
}
