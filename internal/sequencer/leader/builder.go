package leader

import (
	"fmt"
	"time"

	"github.com/tidewell/quayside/internal/frame"
	"github.com/tidewell/quayside/internal/genesis"
	"github.com/tidewell/quayside/internal/sequencer/backlog"
	"github.com/tidewell/quayside/internal/sequencer/job"
	"github.com/tidewell/quayside/internal/sequencer/posted"
	"github.com/tidewell/quayside/internal/sequencer/preview"
)

const (
	// entryBytes is the size at which an entry is sent without waiting for its batch to end.
	entryBytes = 256 << 10
	// minCutInterval keeps very short blocks from meaning very many chunks.
	minCutInterval = 10 * time.Millisecond
)

// batch is what one turn of the session decided.
type batch struct {
	posted []posted.Taken
	inbox  uint64 // the last item that has joined it, or 0
	drafts []draft
	jobs   []*job.Job // which rest on these drafts and earlier ones
}

// flight is an entry that has not committed yet, and the jobs that wait for it.
type flight struct {
	result <-chan error
	jobs   []*job.Job
}

// builder runs drafts to learn their work, and writes them as frames, chunks and entries.
type builder struct {
	framer
	writer  *writer
	pen     *preview.Pen
	replica *backlog.Replica
	flights chan<- flight
	margins margins
	entry   backlog.Entry
	tickets uint64 // the last one framed
	inbox   uint64 // the last marker

	// The chunk in progress.
	open     bool
	size     backlog.Size
	lastCut  time.Time
	limit    backlog.Size
	slots    int // that a block is sure to have for chunks
	interval time.Duration
}

func newBuilder(g *genesis.Genesis, replica *backlog.Replica, w *writer, pen *preview.Pen, flights chan<- flight) *builder {
	slots, log := g.Limits.DataLane.Slots, replica.Log()
	perBlock := chunksPerBlock(g.Limits)
	return &builder{
		writer: w, pen: pen, replica: replica, flights: flights, entry: w.begin(), tickets: log.Tickets, inbox: log.Inbox,
		margins: margins{blockTime: g.BlockTime(), blockWork: float64(g.Limits.BlockWork)},
		limit:   backlog.ChunkSize(g.Limits, perBlock), slots: slots, interval: max(minCutInterval, g.BlockTime()/time.Duration(perBlock)),
	}
}

// chunksPerBlock is two thirds of the slots, which leaves room for a block that is late, and for markers.
func chunksPerBlock(l genesis.Limits) int { return max(1, l.DataLane.Slots*2/3) }

// run builds until batches is closed, and then closes flights.
func (b *builder) run(batches <-chan batch) {
	defer close(b.flights)
	for timer := time.NewTimer(0); ; {
		select {
		case next, more := <-batches:
			if !more {
				return
			}
			b.build(next)
		case <-ringAt(timer, b.cutDue()):
			b.build(batch{})
		}
	}
}

func (b *builder) build(next batch) {
	b.pen.Begin()
	defer b.pen.End()
	for _, taken := range next.posted {
		b.entry.Posted(taken.Link, taken.Height)
	}
	if next.inbox > b.inbox {
		b.entry.Inbox(next.inbox)
		b.pen.Marker(backlog.Step{Inbox: next.inbox, Ticket: b.tickets + 1})
		b.inbox, b.open, b.size = next.inbox, true, backlog.Size{}
	}
	for _, d := range next.drafts {
		if len(b.entry) >= entryBytes {
			b.send(nil)
		}
		b.measure(d)
	}
	if now := time.Now(); b.open && !now.Before(b.cutDue()) {
		b.cut(now)
	}
	if len(next.jobs) > 0 || !b.entry.Empty() {
		b.send(next.jobs)
	}
}

// measure runs a draft and writes it: as it is, unless its work is too much for one frame.
func (b *builder) measure(d draft) {
	b.pen.Expect(d.data)
	first, work := 0, uint32(0)
	for i, accepted := range d.txs {
		if work+frame.TxWork+maxMargin > frame.MaxFrameWork {
			b.write(b.frame(d.txs[first:i]), work)
			first, work = i, 0
		}
		tx, err := frame.ParseTx(accepted.Bytes)
		if err != nil {
			panic(fmt.Sprintf("leader: the gate passed a transaction that does not parse: %v", err))
		}
		work += b.pen.Try(&tx)
	}
	if first > 0 {
		d.data = b.frame(d.txs[first:])
	}
	b.write(d.data, work)
}

// write declares the work of the frame that has just been run, and adds it to the entry.
func (b *builder) write(data []byte, work uint32) {
	now := time.Now()
	header, _ := frame.ReadHeader(data)
	header.Work = work + b.margins.grant(work, now)
	header.Append(data[:0])
	size := backlog.SizeOf(data)
	if b.size.Frames > 0 && b.size.Plus(size).Per(b.limit) > 1 {
		b.cut(now)
	}
	b.entry.Frame(data)
	b.pen.Frame(backlog.Step{Frame: data, Ticket: b.tickets + 1})
	b.open, b.size, b.tickets = true, b.size.Plus(size), b.tickets+uint64(header.Signatures)
}

func (b *builder) cut(now time.Time) {
	b.entry.Cut()
	b.open, b.size, b.lastCut = false, backlog.Size{}, now
}

// cutDue returns when to cut the open chunk though it is not full, or zero.
// A lone transaction is cut at once. When a block is late, cuts grow rarer, so
// that what has gathered still fits the slots of one block.
func (b *builder) cutDue() time.Time {
	switch unposted := len(b.replica.Log().Chunks); {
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

func (b *builder) send(jobs []*job.Job) {
	b.flights <- flight{b.writer.send(b.entry), jobs}
	b.entry = b.writer.begin()
}
