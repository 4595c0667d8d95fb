package load

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
)

// The requests that are sent and not yet replayed are bounded by the larger of
// these. Past that, arrivals wait, and their waits count.
const (
	leastOpen   = 1 << 22
	openSeconds = 20
)

type mark struct {
	ticket, height uint64
	at             time.Duration
}

// tally judges the events of a run. It does no I/O, and is for one goroutine.
type tally struct {
	*run
	Result
	requests int64

	senders  []inFlight
	senderOf []uint32 // by key, counted from 1; 0 if it has not sent
	open     int64
	opened   atomic.Int64 // open, for the senders

	logIDs      []uint64
	marks       []mark            // each higher than the last, as first heard
	claims      map[uint64]uint64 // the highest ticket said to be posted by each height
	firstTicket map[uint64]uint64 // the lowest ticket found in each block
	lastFirst   mark              // the last entry made in firstTicket
	lastMark    int               // the last place found in marks
	lastTicket  uint64            // in posted order
	next        uint64            // the feed's position
	covered     uint64            // and the last block that it has finished

	accepted, posted, replayed histogram
	outcomes                   outcomeTally
	givenUp                    timeline
	lastAccepted               time.Duration
	ops, okOps                 int64
	reported                   int64 // ops at the last line of progress
}

func (r *run) newTally(from uint64) *tally {
	ordinary, hot := r.schedules()
	return &tally{
		run: r, RefusedBy: map[string]int64{}, next: from,
		requests: ordinary.total + hot.total,
		senders:  make([]inFlight, r.Connections+1), senderOf: make([]uint32, r.Population.Size()),
		claims: map[uint64]uint64{}, firstTicket: map[uint64]uint64{},
	}
}

func (t *tally) hasRoom() bool {
	return t.opened.Load() < max(leastOpen, openSeconds*t.requests/int64(t.Duration.Seconds()+1))
}

func (t *tally) take(event Event) {
	switch e := event.(type) {
	case Sent:
		t.sent(e)
	case Answered:
		t.answered(e)
	case GaveUp:
		t.gaveUp(e)
	case Marked:
		t.marked(e)
	case Replayed:
		t.feed(e)
	}
	t.opened.Store(t.open)
}

func (t *tally) sent(e Sent) {
	for i := range e.Requests {
		r := &e.Requests[i]
		if r.doubted { // so it is open already, and may have been replayed
			continue
		}
		held := t.senders[r.sender].of(r)
		if held.height != 0 {
			t.violate("key %d, sequence %d was only ever refused, and is in block %d", r.Key, r.Sequence, held.height)
			continue
		}
		if !held.open {
			t.open++
			t.outcomes.open(r)
		}
		held.id, held.due, held.ops, held.cancels, held.open = r.id, r.Due, uint16(r.Ops), r.Cancels, true
		if r.Sequence == 0 {
			t.senderOf[r.Key] = r.sender + 1
		}
	}
}

func (t *tally) answered(e Answered) {
	if e.Response == nil {
		t.Unknown += int64(len(e.Requests))
		return
	}
	t.noteLog(e.Response.GetLogId())
	for i, receipt := range e.Response.GetReceipts() {
		switch receipt.GetStatus() {
		case api.Receipt_ACCEPTED, api.Receipt_POSTED, api.Receipt_USED:
			flight := &t.senders[e.Requests[i].sender]
			entry := flight.of(&e.Requests[i])
			entry.taken, entry.ticket, entry.latest = true, receipt.GetTicket(), receipt.GetHeight()
			entry.told = toldBy(receipt, e.At)
			if t.lastAccepted = max(t.lastAccepted, e.At); entry.due != Unscheduled {
				t.accepted.add(entry.due, e.At)
			}
			t.closeIfDone(flight, entry)
		case api.Receipt_REFUSED:
			t.Refused++
			t.RefusedBy[receipt.GetRefusal().GetCode().String()]++
		default:
			t.Unknown++
		}
	}
}

// noteLog counts the log's ids. Tickets go on under a new one, and any that was lost is then missed in the blocks.
func (t *tally) noteLog(id uint64) {
	if id != 0 && !slices.Contains(t.logIDs, id) {
		t.logIDs = append(t.logIDs, id)
		t.LogIDs++
		if t.LogIDs > max(t.MostLogIDs, 1) {
			t.violate("the sequencers' log changed from %x to %x", t.logIDs[len(t.logIDs)-2], id)
		}
	}
}

// closeIfDone closes an entry once both of its answers are in.
func (t *tally) closeIfDone(flight *inFlight, e *entry) {
	if !e.taken || e.height == 0 {
		return
	}
	flight.close(e)
	t.open--
	t.outcomes.add(e)
	if e.latest != 0 && e.height > e.latest {
		t.violate("key %d, sequence %d was reported posted by block %d, and is in block %d", e.key, e.sequence, e.latest, e.height)
	}
	if e.ticket == 0 || e.height == t.lastFirst.height && e.ticket >= t.lastFirst.ticket {
		return
	}
	first := min(e.ticket, cmp.Or(t.firstTicket[e.height], e.ticket))
	t.firstTicket[e.height], t.lastFirst = first, mark{ticket: first, height: e.height}
}

func (t *tally) gaveUp(e GaveUp) {
	for i := range e.Requests {
		r := &e.Requests[i]
		held := t.senders[r.sender].of(r)
		if held.height != 0 {
			t.violate("key %d, sequence %d was only ever refused, and is in block %d", r.Key, r.Sequence, held.height)
			continue
		}
		t.senders[r.sender].close(held)
		t.open--
		t.GivenUp++
		t.givenUp.add(r.Due, e.At-r.Due)
	}
}

func (t *tally) marked(e Marked) {
	t.noteLog(e.Mark.GetLogId())
	m := mark{e.Mark.GetTicket(), e.Mark.GetHeight(), e.At}
	t.claims[m.height] = max(t.claims[m.height], m.ticket)
	if len(t.marks) == 0 || m.ticket > t.marks[len(t.marks)-1].ticket {
		t.marks = append(t.marks, m)
	}
}

// markFor returns the first mark that covered a ticket.
func (t *tally) markFor(ticket uint64) (mark, bool) {
	i := t.lastMark
	if i == len(t.marks) || t.marks[i].ticket < ticket || i > 0 && t.marks[i-1].ticket >= ticket {
		i, _ = slices.BinarySearchFunc(t.marks, ticket, func(m mark, ticket uint64) int { return cmp.Compare(m.ticket, ticket) })
		t.lastMark = i
	}
	if ticket == 0 || i == len(t.marks) {
		return mark{}, false
	}
	return t.marks[i], true
}

// wellShaped reports whether a feed's columns agree in length.
func wellShaped(m *api.WatchOutcomesResponse) bool {
	count, ops := len(m.GetKeys()), 0
	for _, n := range m.GetOperationCounts() {
		ops += int(n)
	}
	return len(m.GetSequences()) == count && len(m.GetRoutes()) == count && len(m.GetEffects()) == count &&
		len(m.GetOperationCounts()) == count && len(m.GetIds()) == 32*count && len(m.GetOutcomes()) == ops &&
		(count == 0 || m.GetNext()-m.GetFirst() == uint64(count))
}

func (t *tally) feed(e Replayed) {
	m := e.Outcomes
	if from := m.GetNext() - uint64(len(m.GetKeys())); from != t.next {
		t.violate("the feed of verifier %d went from transaction %d to %d", e.Node, t.next, from)
	}
	t.next, t.covered = m.GetNext(), max(t.covered, m.GetHeight())
	if !wellShaped(m) {
		t.violate("the feed of verifier %d has columns of different lengths in block %d", e.Node, m.GetPostedHeight())
		return
	}
	t.Trades += int64(m.GetTrades())
	outcomes := m.GetOutcomes()
	for i, key := range m.GetKeys() {
		own := outcomes[:m.GetOperationCounts()[i]]
		outcomes = outcomes[len(own):]
		switch effect := api.Effect(m.GetEffects()[i]); {
		case api.Route(m.GetRoutes()[i]) != api.Route_ROUTE_SEQUENCED:
		case effect != api.Effect_EFFECT_APPLIED && t.Forged != nil: // one of the load's own would stay unaccounted
		case effect != api.Effect_EFFECT_APPLIED:
			t.violate("the sequencers posted transaction %d in block %d, and it was not applied: %v", m.GetFirst()+uint64(i), m.GetPostedHeight(), effect)
		case key < uint64(len(t.senderOf)) && t.senderOf[key] != 0:
			t.match(name{key, m.GetSequences()[i]}, binary.LittleEndian.Uint64(m.GetIds()[32*i:]), own, m.GetPostedHeight(), e.At)
		}
	}
}

// match settles a request with what a verifier says was posted under its name.
func (t *tally) match(n name, id uint64, outcomes []byte, height uint64, at time.Duration) {
	flight := &t.senders[t.senderOf[n.key]-1]
	e := flight.posted(n)
	switch {
	case e == nil || e.height != 0:
		t.violate("key %d, sequence %d is in block %d, but was posted before, refused or never sent", n.key, n.sequence, height)
		return
	case e.id != id || int(e.ops) != len(outcomes):
		t.violate("key %d, sequence %d in block %d is not the transaction that was sent", n.key, n.sequence, height)
	case e.ticket != 0 && e.ticket <= t.lastTicket:
		t.violate("ticket %d is posted after ticket %d, in block %d", e.ticket, t.lastTicket, height)
	}
	e.height, e.was, t.lastTicket = height, replayedAs(outcomes, at), max(t.lastTicket, e.ticket)
	t.closeIfDone(flight, e)
	if e.due == Unscheduled {
		return
	}

	t.replayed.add(e.due, at)
	if m, ok := t.markFor(e.ticket); ok {
		t.posted.add(e.due, min(m.at, at))
	} else {
		t.posted.add(e.due, at)
	}
	if at-e.due <= Grace {
		t.ops += int64(len(outcomes))
		for _, outcome := range outcomes {
			if exchange.Outcome(outcome) == exchange.OK {
				t.okOps++
			}
		}
	}
}

func (t *tally) progress() {
	t.Progress("%4.0f s: %d accepted, %d replayed (%.0f operations a second), %d open, %d refusals, %d unknown, %d violations",
		t.now().Seconds(), t.accepted.count, t.replayed.count, float64(t.ops-t.reported)/progressEvery.Seconds(),
		t.open, t.Refused, t.Unknown, t.Violations)
	t.reported = t.ops
}

// checkMarks holds the sequencers to their word on what was posted, and by when.
func (t *tally) checkMarks() {
	for height, first := range t.firstTicket {
		for by, ticket := range t.claims {
			if by < height && first <= ticket {
				t.violate("ticket %d was reported posted by block %d, and is in block %d", first, by, height)
			}
		}
	}
	for i := range t.senders {
		t.senders[i].each(func(e *entry) {
			if m, ok := t.markFor(e.ticket); ok && e.height == 0 && m.height <= t.covered {
				t.violate("key %d, sequence %d was reported posted by block %d, and is in no block", e.key, e.sequence, m.height)
			}
		})
	}
}

func (t *tally) result() *Result {
	t.checkMarks()
	r := t.Result
	r.Requests, r.Unaccounted = t.requests, t.requests-t.replayed.count-t.GivenUp
	r.OpsPerS = float64(t.ops) / max(t.Duration, t.lastAccepted).Seconds()
	r.OKShare = float64(t.okOps) / float64(max(t.ops, 1))
	at := func(h *histogram, share float64) float64 { return h.millis(share, t.requests, t.Duration+Grace) }
	r.AcceptedP50Ms, r.AcceptedP99Ms = at(&t.accepted, 0.5), at(&t.accepted, 0.99)
	r.AcceptedP999Ms, r.AcceptedMaxMs = at(&t.accepted, 0.999), at(&t.accepted, 1)
	r.PostedP50Ms, r.PostedP99Ms, r.PostedMaxMs = at(&t.posted, 0.5), at(&t.posted, 0.99), at(&t.posted, 1)
	r.PostedP999Ms, r.ReplayedP50Ms, r.ReplayedP99Ms = at(&t.posted, 0.999), at(&t.replayed, 0.5), at(&t.replayed, 0.99)
	t.outcomes.report(&r, t.Duration+Grace)
	r.Started, r.AcceptedSlowest, r.PostedSlowest = t.start.UTC(), t.accepted.seconds.slowest(), t.posted.seconds.slowest()
	if t.Series {
		r.Seconds = t.series()
	}
	r.RefusedBy = map[string]int64{}
	for code, count := range t.RefusedBy {
		r.RefusedBy[strings.ToLower(code)] = count
	}
	return &r
}
