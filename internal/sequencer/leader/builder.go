package leader

import (
	"fmt"
	"time"

	"github.com/tidewell/quayside/internal/frame"
	"github.com/tidewell/quayside/internal/genesis"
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

// builder turns accepted transactions into frames, chunks and entries.
type builder struct {
	writer *writer
	pen    *preview.Pen
	launch func(result <-chan error)
	entry  backlog.Entry

	tickets uint64 // the last one given
	inbox   uint64 // the last marker

	// The transactions that have tickets and no frame yet.
	txs        [][]byte
	challenges []sig.Challenge
	scalars    [][frame.ScalarSize]byte
	bytes      int
	draft      []byte
	margins    margins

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
		margins: margins{blockTime: g.BlockTime(), blockWork: float64(g.Limits.BlockWork)},
		limit:   backlog.ChunkSize(g.Limits, perBlock), slots: slots, interval: max(minCutInterval, g.BlockTime()/time.Duration(perBlock))}
}

// add gives a transaction its place, and returns its ticket.
func (b *builder) add(tx *job.Tx) uint64 {
	size := frame.PostedSize(tx.Bytes)
	if len(b.txs) == frame.MaxSignatures || frame.Overhead+b.bytes+size > frame.MaxFrameSize {
		if b.frameWaiting(); len(b.entry) >= entryBytes {
			b.send()
		}
	}
	b.txs, b.challenges = append(b.txs, tx.Bytes), append(b.challenges, tx.Challenge)
	b.scalars = append(b.scalars, [frame.ScalarSize]byte(tx.Bytes[size:]))
	b.bytes, b.tickets = b.bytes+size, b.tickets+1
	return b.tickets
}

// frameWaiting runs the waiting transactions and frames them: in one frame,
// unless their work is too much. Running them together overlaps their cache misses.
func (b *builder) frameWaiting() {
	if len(b.txs) == 0 {
		return
	}
	b.draft = frame.AppendFrame(b.draft[:0], b.txs, new([frame.ScalarSize]byte), 0)
	b.pen.Expect(b.draft)
	first, work := 0, uint32(0)
	for i, data := range b.txs {
		if work+frame.TxWork+maxMargin > frame.MaxFrameWork {
			b.frame(first, i, work)
			first, work = i, 0
		}
		tx, err := frame.ParseTx(data)
		if err != nil {
			panic(fmt.Sprintf("leader: the gate passed a transaction that does not parse: %v", err))
		}
		work += b.pen.Try(&tx)
	}
	b.frame(first, len(b.txs), work)
	clear(b.txs)
	b.txs, b.challenges, b.scalars, b.bytes = b.txs[:0], b.challenges[:0], b.scalars[:0], 0
}

// frame writes the waiting transactions from first to end, which were seen to use work.
func (b *builder) frame(first, end int, work uint32) {
	s, now := sig.Aggregate(b.challenges[first:end], b.scalars[first:end]), time.Now()
	data := frame.AppendFrame(make([]byte, 0, frame.Overhead+b.bytes), b.txs[first:end], &s, work+b.margins.grant(work, now))
	size := backlog.SizeOf(data)
	if b.size.Frames > 0 && b.size.Plus(size).Per(b.limit) > 1 {
		b.cut(now)
	}
	b.entry.Frame(data)
	b.pen.Frame(backlog.Step{Frame: data, Ticket: b.tickets + 1 - uint64(len(b.txs)-first)})
	b.open, b.size = true, b.size.Plus(size)
}

// mark asks the ledger for the inbox's items through this one. No transaction may be waiting.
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
	b.frameWaiting()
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
