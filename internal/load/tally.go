package load

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/frame"
	"github.com/tidewell/quayside/internal/rules"
)

// maxOpen bounds the requests that are sent and not yet replayed: 20 s at
// 200,000 a second. Past it, arrivals wait, and their waits count.
const maxOpen = 1 << 22

// name is what a transaction uses up.
type name struct{ key, sequence uint64 }

// entry is what is known of a request until it is both taken and replayed.
type entry struct {
	id     uint64 // the first 8 bytes
	due    time.Duration
	ticket uint64 // 0 if not known
	height uint64 // of its block, once replayed
	latest uint64 // the height of a posted receipt
	ops    uint16
	taken  bool
}

type mark struct {
	ticket, height uint64
	at             time.Duration
}

// tally judges the events of a run. It does no I/O, and is for one goroutine.
type tally struct {
	*run
	Result
	requests int64

	open    map[name]entry
	opened  atomic.Int64 // len(open), for the senders
	ownKeys []bool       // those that have sent

	logID       uint64
	marks       []mark            // each higher than the last, as first heard
	claims      map[uint64]uint64 // the highest ticket said to be posted by each height
	firstTicket map[uint64]uint64 // the lowest ticket found in each block
	lastTicket  uint64            // in posted order
	next        uint64            // the feed's position
	covered     uint64            // and the last block that it has finished

	accepted, posted, replayed histogram
	lastAccepted               time.Duration
	ops, okOps                 int64
	reported                   int64 // ops at the last line of progress
}

func (r *run) newTally(from uint64) *tally {
	return &tally{
		run: r, Result: Result{RefusedBy: map[string]int64{}}, next: from,
		requests: int64(r.Rate * r.Duration.Seconds() / float64(r.OpsPerTx)),
		open:     map[name]entry{}, ownKeys: make([]bool, r.Population.Size()),
		claims: map[uint64]uint64{}, firstTicket: map[uint64]uint64{},
	}
}

func (t *tally) hasRoom() bool { return t.opened.Load() < maxOpen }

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
	t.opened.Store(int64(len(t.open)))
}

func (t *tally) sent(e Sent) {
	for _, r := range e.Requests {
		if r.doubted { // so it is open already, and may have been replayed
			continue
		}
		id := frame.ID(t.chain, frame.DomainSequenced, r.Bytes[:len(r.Bytes)-frame.SignatureSize])
		if old := t.open[name{r.Key, r.Sequence}]; old.height != 0 {
			t.violate("key %d, sequence %d was only ever refused, and is in block %d", r.Key, r.Sequence, old.height)
			continue
		}
		t.open[name{r.Key, r.Sequence}] = entry{id: binary.LittleEndian.Uint64(id[:]), due: r.Due, ops: uint16(r.Ops)}
		t.ownKeys[r.Key] = true
	}
}

func (t *tally) answered(e Answered) {
	if e.Response == nil {
		t.Unknown += int64(len(e.Requests))
		return
	}
	t.checkLog(e.Response.GetLogId())
	for i, receipt := range e.Response.GetReceipts() {
		switch receipt.GetStatus() {
		case api.Receipt_ACCEPTED, api.Receipt_POSTED, api.Receipt_USED:
			n := name{e.Requests[i].Key, e.Requests[i].Sequence}
			entry := t.open[n]
			entry.taken, entry.ticket, entry.latest = true, receipt.GetTicket(), receipt.GetHeight()
			if t.lastAccepted = max(t.lastAccepted, e.At); entry.due != Unscheduled {
				t.accepted.add(entry.due, e.At)
			}
			t.update(n, entry)
		case api.Receipt_REFUSED:
			t.Refused++
			t.RefusedBy[receipt.GetRefusal().GetCode().String()]++
		default:
			t.Unknown++
		}
	}
}

// checkLog holds that the log's id never changes, as nobody else posts data.
func (t *tally) checkLog(id uint64) {
	if id != 0 && t.logID != 0 && id != t.logID {
		t.violate("the sequencers' log changed from %x to %x", t.logID, id)
	}
	t.logID = cmp.Or(id, t.logID)
}

// update keeps an entry, or closes it once both of its answers are in.
func (t *tally) update(n name, e entry) {
	if !e.taken || e.height == 0 {
		t.open[n] = e
		return
	}
	delete(t.open, n)
	if e.latest != 0 && e.height > e.latest {
		t.violate("key %d, sequence %d was reported posted by block %d, and is in block %d", n.key, n.sequence, e.latest, e.height)
	}
	if first := t.firstTicket[e.height]; e.ticket != 0 && (first == 0 || e.ticket < first) {
		t.firstTicket[e.height] = e.ticket
	}
}

func (t *tally) gaveUp(e GaveUp) {
	for _, r := range e.Requests {
		n := name{r.Key, r.Sequence}
		if height := t.open[n].height; height != 0 {
			t.violate("key %d, sequence %d was only ever refused, and is in block %d", r.Key, r.Sequence, height)
			continue
		}
		delete(t.open, n)
		t.GivenUp++
	}
}

func (t *tally) marked(e Marked) {
	t.checkLog(e.Mark.GetLogId())
	m := mark{e.Mark.GetTicket(), e.Mark.GetHeight(), e.At}
	t.claims[m.height] = max(t.claims[m.height], m.ticket)
	if len(t.marks) == 0 || m.ticket > t.marks[len(t.marks)-1].ticket {
		t.marks = append(t.marks, m)
	}
}

// markFor returns the first mark that covered a ticket.
func (t *tally) markFor(ticket uint64) (mark, bool) {
	i, _ := slices.BinarySearchFunc(t.marks, ticket, func(m mark, ticket uint64) int { return cmp.Compare(m.ticket, ticket) })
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
		case effect != api.Effect_EFFECT_APPLIED:
			t.violate("the sequencers posted transaction %d in block %d, and it was not applied: %v", m.GetFirst()+uint64(i), m.GetPostedHeight(), effect)
		case key < uint64(len(t.ownKeys)) && t.ownKeys[key]:
			t.match(name{key, m.GetSequences()[i]}, binary.LittleEndian.Uint64(m.GetIds()[32*i:]), own, m.GetPostedHeight(), e.At)
		}
	}
}

// match settles a request with what a verifier says was posted under its name.
func (t *tally) match(n name, id uint64, outcomes []byte, height uint64, at time.Duration) {
	e, ok := t.open[n]
	switch {
	case !ok || e.height != 0:
		t.violate("key %d, sequence %d is in block %d, but was posted before, refused or never sent", n.key, n.sequence, height)
		return
	case e.id != id || int(e.ops) != len(outcomes):
		t.violate("key %d, sequence %d in block %d is not the transaction that was sent", n.key, n.sequence, height)
	case e.ticket != 0 && e.ticket <= t.lastTicket:
		t.violate("ticket %d is posted after ticket %d, in block %d", e.ticket, t.lastTicket, height)
	}
	e.height, t.lastTicket = height, max(t.lastTicket, e.ticket)
	t.update(n, e)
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
			if rules.Outcome(outcome) == rules.OK {
				t.okOps++
			}
		}
	}
}

func (t *tally) progress() {
	t.Progress("%4.0f s: %d accepted, %d replayed (%.0f operations a second), %d open, %d refusals, %d unknown, %d violations",
		t.now().Seconds(), t.accepted.count, t.replayed.count, float64(t.ops-t.reported)/progressEvery.Seconds(),
		len(t.open), t.Refused, t.Unknown, t.Violations)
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
	for n, e := range t.open {
		if m, ok := t.markFor(e.ticket); ok && e.height == 0 && m.height <= t.covered {
			t.violate("key %d, sequence %d was reported posted by block %d, and is in no block", n.key, n.sequence, m.height)
		}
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
	r.ReplayedP99Ms = at(&t.replayed, 0.99)
	r.Started, r.AcceptedSlowest, r.PostedSlowest = t.start.UTC(), t.accepted.seconds.slowest(), t.posted.seconds.slowest()
	r.RefusedBy = map[string]int64{}
	for code, count := range t.RefusedBy {
		r.RefusedBy[strings.ToLower(code)] = count
	}
	return &r
}
