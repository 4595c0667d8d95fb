package leader

import (
	"slices"

	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
	"github.com/tidewell/quayside/internal/node/sequencer/posted"
)

// stamper foresees the tags that the ledger will give the next frame, and chooses the stamp that asks for them.
//
// It goes by the newest head, so every key that a gate has seen is of a block at or below the basis. The rules let a frame name those.
type stamper struct {
	head *posted.Head
	tip  uint64        // the last block that the ledger is known to have
	last backlog.Stamp // that the log has, once all that has been run is in it
	// unsure is a block that may go otherwise than is foreseen, with no further fault. No outcome is exact until it has been run.
	unsure uint64

	backlog     backlog.Size // all that has been run, and is not posted by head
	uncommitted []ranLoad
}

// ranLoad is what a batch has added to the backlog.
type ranLoad struct {
	lastTicket uint64
	size       backlog.Size
}

func newStamper(log *backlog.Log) stamper {
	return stamper{last: log.Stamp, uncommitted: []ranLoad{{lastTicket: log.Tickets}}}
}

// begin comes before each batch.
func (s *stamper) begin(head *posted.Head, tip uint64, log *backlog.Log) {
	s.head, s.tip, s.backlog = head, max(tip, head.Height), log.Size
	if head.HasClock && (head.Overtakes || waitsPastItsClock(log, head)) {
		s.unsure = max(s.unsure, s.tip+backlog.UsualLead)
	}
	for i := 0; i < len(log.Chunks) && log.Chunks[i].Number <= head.Chunk.Number; i++ {
		s.backlog = s.backlog.Minus(log.Chunks[i].Size)
	}
	ticket := s.uncommitted[len(s.uncommitted)-1].lastTicket
	s.uncommitted = slices.DeleteFunc(s.uncommitted, func(l ranLoad) bool { return l.lastTicket <= log.Tickets })
	for _, l := range s.uncommitted {
		s.backlog = s.backlog.Plus(l.size)
	}
	s.uncommitted = append(s.uncommitted, ranLoad{lastTicket: ticket})
}

// waitsPastItsClock reports whether the log's first unposted step is late, or has no stamp.
func waitsPastItsClock(log *backlog.Log, head *posted.Head) bool {
	position, own := log.Since(head.Chunk)
	if !own || position == log.End() {
		return false
	}
	return log.At(position)[0].Stamp.Clock() <= head.Height
}

// next returns the stamp of a step that follows the inbox's items through one.
func (s *stamper) next(item uint64) backlog.Stamp {
	h := s.head
	if !h.HasClock {
		return backlog.Stamp{}
	}
	clock := min(s.needed(), h.Height+h.MaxLead)
	if limit, limited := ledger.ClockLimit(h.WaitingAfter(item)); limited {
		clock = min(clock, limit)
	}
	clock = max(clock, h.Height+1, h.Clock.Height, s.last.Clock())
	// The ledger gives a first frame once the last is in a block at or below the basis. So this step has one unless an earlier
	// step that is not posted will. A posted step's basis is always below that block.
	first := s.last.First || s.last.Basis < h.Clock.FirstIn
	if !s.last.IsSet() {
		first = s.backlog.Frames == 0
	}
	return backlog.Stamp{Basis: h.Height, Lead: clock - h.Height, Paid: h.Paid, First: first}
}

// needed returns the clock that the next step should have. It counts from the tip, since running a busy block holds up the next head.
func (s *stamper) needed() uint64 { return s.tip + leadBehind(s.backlog, s.head) }

// leadBehind returns the lead that a chunk needs behind a backlog, even if the ledger is braked and the next block has none of it.
// That block seldom lacks a whole one's worth, so it is then the one to spare, and a short switch holds.
func leadBehind(waiting backlog.Size, head *posted.Head) uint64 {
	return max(backlog.UsualLead, backlog.UsualLead-1+uint64(waiting.Per(head.Room.Sure)))
}

// ran follows a step that has that stamp and size, and takes so many tickets.
func (s *stamper) ran(stamp backlog.Stamp, size backlog.Size, tickets int) {
	if needed := s.needed(); stamp.IsSet() && needed > min(stamp.Clock(), s.head.OpenThrough) {
		s.unsure = max(s.unsure, needed)
	}
	batch := &s.uncommitted[len(s.uncommitted)-1]
	batch.lastTicket, batch.size = batch.lastTicket+uint64(tickets), batch.size.Plus(size)
	s.last, s.backlog = stamp, s.backlog.Plus(size)
	s.last.Take()
}
