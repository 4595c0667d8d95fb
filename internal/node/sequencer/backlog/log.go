// Package backlog is the state that the sequencers replicate: what has been
// accepted and is not yet posted. It holds no accounts, so it stays a few
// blocks large however old the chain is.
//
// It is a queue of steps, each a frame or an inbox marker, divided by cuts:
//
//	Head = chunk 7 │ frame frame │ inbox 12, frame │ frame frame
//	   posted      │   chunk 8   │     chunk 9     │    open
//
// The cuts are in the Raft log too, so every node builds the same chunks, and
// it does not matter who posts them or how often. When the leader sees chunk 8
// in a ledger block it writes that down, and every node drops the chunk and
// reports its tickets as posted.
//
// If the ledger's chunk 8 is another, someone else has the posting key, or the
// log was lost and this is a new one. Then the log adopts the ledger's last
// chunk as its head, and its own chunks get new numbers behind that. Their
// frames stay the same, and so whatever was accepted is still posted, in order.
package backlog

import (
	"slices"
	"sort"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
)

const (
	// keptMarks is how many blocks' marks are remembered for clients who reconnect.
	keptMarks = 1024
	// keptSteps stay after they are posted. A follower that has lagged learns of a step and
	// of its block together, and running this many costs it less than a new preview.
	keptSteps = 2048
	// MaxTold has room for about a thousand fills.
	MaxTold = 2 * frame.MaxFrameSize
)

// Link names a chunk. The zero value comes before a chain's first.
type Link struct {
	Number uint64
	Hash   merkle.Hash
}

// Step is a sequenced frame, a join or, with neither, a marker for the inbox.
type Step struct {
	Frame  []byte
	Join   *Join
	Inbox  uint64
	Stamp  Stamp
	Ticket uint64 // of the frame's first transaction, or the next after another step or the operator's own frame
	Told   []byte // what its leader foresaw of the frame's transactions, for any that is sent again. It is never posted.

	// Those of its frame or its join's. Every answer waits for the log, so no cut may have a whole chunk to hash.
	pages []merkle.Hash
}

// Chunk is a chunk that is ready to post.
type Chunk struct {
	Link
	Body       *ledger.Chunk
	Data       *ledger.Data // of Body
	Size       Size
	pages      [][]merkle.Hash
	end        uint64 // the position after its last step
	lastTicket uint64
}

// Mark says that tickets through Ticket are in blocks through Height.
type Mark struct{ Ticket, Height uint64 }

// Log is the backlog. The zero value is a new one. Its slices are only ever
// appended to or replaced, so a copy stays good while the original moves on.
type Log struct {
	ID        uint64 // 0 until the first entry
	Tickets   uint64 // the last ticket given
	Inbox     uint64 // the highest marker
	Head      Link   // the last chunk known to be on the ledger
	Marks     []Mark // oldest first
	Chunks    []Chunk
	Size      Size   // of all the steps
	Adoptions uint64 // how often Head was a stranger's
	Open      int64  // when a leader last said that it took transactions, in Unix milliseconds
	Stamp     Stamp  // of the next step

	steps           []Step
	first           uint64     // the position of steps[0], among all steps ever
	dropped         []Step     // the last ones before first
	passed          []boundary // the earlier heads that those follow
	adopted         uint64     // chunks above this number, through Head, were the log's own
	session, serial uint64
}

// boundary is the position that follows a chunk.
type boundary struct {
	Link
	position uint64
}

// Start returns the position of the first unposted step.
func (l *Log) Start() uint64 { return l.first }

// End returns the position that the next step will have.
func (l *Log) End() uint64 { return l.first + uint64(len(l.steps)) }

// Dropped returns the last ticket before the unposted steps.
func (l *Log) Dropped() uint64 {
	if len(l.steps) == 0 {
		return l.Tickets
	}
	return l.steps[0].Ticket - 1
}

// From returns the steps from a position between Start and End.
func (l *Log) From(position uint64) []Step { return l.steps[position-l.first:] }

// At returns some steps from a position below End on, or none if that was posted long ago.
func (l *Log) At(position uint64) []Step {
	switch {
	case position >= l.first:
		return l.From(position)
	case l.first-position <= uint64(len(l.dropped)):
		return l.dropped[uint64(len(l.dropped))-(l.first-position):]
	}
	return nil
}

// Told returns that of the frame which has a ticket, and the ticket's place in it. It returns nil if that was posted long ago.
func (l *Log) Told(ticket uint64) (told []byte, place int) {
	steps := l.steps
	if ticket <= l.Dropped() {
		steps = l.dropped
	}
	after := sort.Search(len(steps), func(i int) bool { return steps[i].Ticket > ticket })
	if after == 0 {
		return nil, 0
	}
	return steps[after-1].Told, int(ticket - steps[after-1].Ticket)
}

// After returns the position that follows a chunk, if that is Head or one of Chunks.
func (l *Log) After(chunk Link) (position uint64, ok bool) {
	if chunk == l.Head {
		return l.first, true
	}
	if i := chunk.Number - l.Head.Number - 1; i < uint64(len(l.Chunks)) && l.Chunks[i].Link == chunk {
		return l.Chunks[i].end, true
	}
	return 0, false
}

// Since is After, but also knows an earlier Head, while [Log.At] still has the steps that followed it.
func (l *Log) Since(chunk Link) (position uint64, ok bool) {
	if i := slices.IndexFunc(l.passed, func(b boundary) bool { return b.Link == chunk }); i >= 0 {
		return l.passed[i].position, true
	}
	return l.After(chunk)
}

// LastChunk returns the number of the last chunk that has been cut.
func (l *Log) LastChunk() uint64 { return l.Head.Number + uint64(len(l.Chunks)) }

// Made reports whether a chunk that the ledger holds is known to have come from this log.
func (l *Log) Made(chunk Link) bool {
	_, listed := l.After(chunk)
	return chunk.Number > l.adopted && (listed || chunk.Number < l.Head.Number)
}

// Posted returns the newest mark.
func (l *Log) Posted() Mark {
	if len(l.Marks) == 0 {
		return Mark{}
	}
	return l.Marks[len(l.Marks)-1]
}

// PostedThrough returns the last ticket that is posted once a chunk is, even if no mark says so yet.
func (l *Log) PostedThrough(posted Link) uint64 {
	for _, chunk := range l.Chunks {
		if chunk.Link == posted {
			return chunk.lastTicket
		}
	}
	return l.Posted().Ticket
}

// MarksFrom returns the marks that cover ticket. The first has its height, or
// a later one if the ticket is older than the marks that are kept.
func (l *Log) MarksFrom(ticket uint64) []Mark {
	i, _ := slices.BinarySearchFunc(l.Marks, ticket, func(m Mark, ticket uint64) int {
		if m.Ticket < ticket {
			return -1
		}
		return 1
	})
	return l.Marks[i:]
}

func (l *Log) add(step Step) {
	step.Ticket, step.pages = l.Tickets+1, pagesOf(step.posts())
	if step.Places() {
		step.Stamp = l.Stamp.Take()
	}
	l.steps, l.Inbox = append(l.steps, step), max(l.Inbox, step.Inbox)
	if step.Frame != nil {
		l.Size, l.Tickets = l.Size.Plus(SizeOf(step.Frame)), l.Tickets+uint64(frame.UserTxs(step.Frame))
	}
}

func pagesOf(data []byte) []merkle.Hash {
	return frame.AppendPageHashes(make([]merkle.Hash, 0, (len(data)+frame.PageSize-1)/frame.PageSize), data)
}

// tip returns the last chunk, and the position after it.
func (l *Log) tip() (Link, uint64) {
	if len(l.Chunks) == 0 {
		return l.Head, l.first
	}
	last := &l.Chunks[len(l.Chunks)-1]
	return last.Link, last.end
}

func (l *Log) cut() {
	_, start := l.tip()
	if start == l.End() {
		return
	}
	first := &l.From(start)[0]
	chunk := Chunk{Body: &ledger.Chunk{Inbox: first.Stamp.Marker(first.Inbox), Frames: framesOf(l.From(start))}, end: l.End(), lastTicket: l.Tickets}
	chunk.Size, chunk.pages = sizeOfAll(chunk.Body.Frames), postedOf(l.From(start), func(s *Step) []merkle.Hash { return s.pages })
	l.attach(chunk)
}

func (l *Log) attach(chunk Chunk) {
	before, _ := l.tip()
	chunk.Body = &ledger.Chunk{Number: before.Number + 1, Prev: before.Hash, Inbox: chunk.Body.Inbox, Frames: chunk.Body.Frames}
	chunk.Data = chunk.Body.DataOf(chunk.pages)
	chunk.Link = Link{chunk.Body.Number, chunk.Data.Hash}
	l.Chunks = append(l.Chunks, chunk)
}

func (l *Log) drop(through Link, height uint64) {
	end, ok := l.After(through)
	if !ok || through == l.Head {
		return
	}
	count := through.Number - l.Head.Number
	if ticket := l.Chunks[count-1].lastTicket; ticket > l.Posted().Ticket {
		l.Marks = append(l.Marks[max(0, len(l.Marks)+1-keptMarks):], Mark{ticket, height})
	}
	// Copies, so that the dropped frames can be freed.
	dropped := slices.Concat(l.dropped, l.steps[:end-l.first])
	l.dropped = slices.Clone(dropped[max(0, len(dropped)-keptSteps):])
	l.passed = slices.DeleteFunc(slices.Concat(l.passed, []boundary{{l.Head, l.first}}), func(b boundary) bool { return b.position+uint64(len(l.dropped)) < end })
	l.Chunks, l.steps = slices.Clone(l.Chunks[count:]), slices.Clone(l.From(end))
	l.Head, l.first, l.Size = through, end, sizeOfAll(framesOf(l.steps))
}

// Adopted returns the number of the last chunk that was a stranger's, or 0.
func (l *Log) Adopted() uint64 { return l.adopted }

func (l *Log) adopt(head Link, id uint64) {
	if head == l.Head {
		l.ID = id
		return
	}
	unposted := l.Chunks
	l.ID, l.Head, l.adopted, l.Chunks, l.passed = id, head, head.Number, nil, nil
	l.Adoptions++
	for _, chunk := range unposted {
		l.attach(chunk)
	}
}
