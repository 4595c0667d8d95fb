package leader

import (
	"fmt"
	"time"

	"github.com/tidewell/quayside/internal/frame"
	"github.com/tidewell/quayside/internal/genesis"
	"github.com/tidewell/quayside/internal/rules"
	"github.com/tidewell/quayside/internal/sequencer/backlog"
	"github.com/tidewell/quayside/internal/sequencer/job"
	"github.com/tidewell/quayside/internal/sequencer/preview"
	"github.com/tidewell/quayside/internal/sig"
)

const (
	// entryBytes is the size at which an entry is sent without waiting for its batch to end.
	entryBytes = 256 << 10
	// minCutInterval keeps very short blocks from meaning very many chunks.
	minCutInterval = 10 * time.Millisecond
)

// withMargin is the work that a frame declares. The margin covers a few fills
// that the preview did not foresee. It counts against the block's cap, used or not.
func withMargin(work uint32) uint32 { return work + work/64 + 4*rules.FillWork }

// builder turns accepted transactions into frames, chunks and entries.
type builder struct {
	writer *writer
	pen    *preview.Pen
	launch func(result <-chan error)
	entry  backlog.Entry

	tickets uint64 // the last one given
	inbox   uint64 // the last marker

	// The frame in progress.
	txs        [][]byte
	challenges []sig.Challenge
	scalars    [][frame.ScalarSize]byte
	bytes      int
	work       uint32

	// The chunk in progress.
	open     bool
	size     backlog.Size
	lastCut  time.Time
	limit    backlog.Size
	slots    int // that a block is sure to have for chunks
	interval time.Duration
}

func newBuilder(g *genesis.Genesis, log *backlog.Log, w *writer, pen *preview.Pen, launch func(<-chan error)) *builder {
	// Two thirds of the slots leave room for a block that is late, and for markers.
	slots := g.Limits.DataLane.Slots
	perBlock := max(1, slots*2/3)
	return &builder{writer: w, pen: pen, launch: launch, entry: w.begin(), tickets: log.Tickets, inbox: log.Inbox,
		limit: backlog.ChunkSize(g.Limits, perBlock), slots: slots, interval: max(minCutInterval, g.BlockTime()/time.Duration(perBlock))}
}

// add puts a transaction in the frame in progress, and returns its body and ticket.
func (b *builder) add(tx *job.Tx) (body []byte, ticket uint64) {
	parsed, err := frame.ParseTx(tx.Bytes)
	if err != nil {
		panic(fmt.Sprintf("leader: the gate passed a transaction that does not parse: %v", err))
	}
	size := frame.PostedSize(tx.Bytes)
	if len(b.txs) == frame.MaxSignatures || frame.Overhead+b.bytes+size > frame.MaxFrameSize ||
		withMargin(b.work+frame.TxWork) > frame.MaxFrameWork {
		if b.endFrame(); len(b.entry) >= entryBytes {
			b.send()
		}
	}
	b.txs, b.challenges = append(b.txs, tx.Bytes), append(b.challenges, tx.Challenge)
	b.scalars = append(b.scalars, [frame.ScalarSize]byte(parsed.Signature[frame.PointSize:]))
	b.bytes, b.work, b.tickets = b.bytes+size, b.work+b.pen.Try(&parsed), b.tickets+1
	return parsed.Body, b.tickets
}

func (b *builder) endFrame() {
	if len(b.txs) == 0 {
		return
	}
	s := sig.Aggregate(b.challenges, b.scalars)
	data := frame.AppendFrame(make([]byte, 0, frame.Overhead+b.bytes), b.txs, &s, withMargin(b.work))
	size := backlog.SizeOf(data)
	if b.size.Frames > 0 && b.size.Plus(size).Per(b.limit) > 1 {
		b.cut(time.Now())
	}
	b.entry.Frame(data)
	b.pen.Frame(backlog.Step{Frame: data, Ticket: b.tickets + 1 - uint64(len(b.txs))})
	b.open, b.size = true, b.size.Plus(size)
	clear(b.txs)
	b.txs, b.challenges, b.scalars, b.bytes, b.work = b.txs[:0], b.challenges[:0], b.scalars[:0], 0, 0
}

// mark asks the ledger for the inbox's items through this one. No frame may be in progress.
func (b *builder) mark(item uint64) {
	if item > b.inbox {
		b.entry.Inbox(item)
		b.pen.Marker(backlog.Step{Inbox: item, Ticket: b.tickets + 1})
		b.inbox, b.open, b.size = item, true, backlog.Size{}
	}
}

func (b *builder) cut(now time.Time) {
	b.entry.Cut()
	b.open, b.size, b.lastCut = false, backlog.Size{}, now
}

// cutDue returns when to cut the open chunk though it is not full, or zero.
// A lone transaction is cut at once. When a block is late, cuts grow rarer, so
// that what has gathered still fits the slots of one block.
func (b *builder) cutDue(log *backlog.Log) time.Time {
	switch unposted := len(log.Chunks); {
	case !b.open:
		return time.Time{}
	case unposted >= 2*b.slots:
		return b.lastCut.Add(time.Duration(b.slots) * b.interval)
	case unposted > b.slots*5/6:
		return b.lastCut.Add(4 * b.interval)
	default:
		return b.lastCut.Add(b.interval)
	}
}

// finish ends a batch. It sends an entry if there is anything in it, or if answers wait for one.
func (b *builder) finish(log *backlog.Log, now time.Time, awaited bool) {
	b.endFrame()
	if b.open && !now.Before(b.cutDue(log)) {
		b.cut(now)
	}
	if awaited || !b.entry.Empty() {
		b.send()
	}
}

func (b *builder) send() {
	b.launch(b.writer.send(b.entry))
	b.entry = b.writer.begin()
}
