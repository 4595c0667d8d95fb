package replication

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/tidewell/quayside/internal/node/sequencer/peer"
	"github.com/tidewell/quayside/internal/node/sequencer/replication/pledge"
	"github.com/tidewell/quayside/internal/sys/clock"
)

const (
	reportProtocol peer.Protocol = "report"

	reportTimeout  = 2 * time.Second
	maxReportBytes = 4 << 10
	surveyRetry    = 100 * time.Millisecond
)

// Position is the end of a log. Raft orders logs by it.
type Position struct{ Term, Index uint64 }

func (p Position) before(q Position) bool {
	return cmp.Or(cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index)) < 0
}

func later(p, q Position) Position {
	if p.before(q) {
		return q
	}
	return p
}

// Report is what a member says of itself, from the moment that it starts.
type Report struct {
	Name    string
	Term    uint64
	Unused  uint64 // see [unusedTerm]
	End     Position
	Fitness uint64        // see [Options]
	Sync    time.Duration // how long one takes
	Silence time.Duration // of its leader
	Sure    bool          // see [lineage]; End then bounds all that it has confirmed
	Holds   pledge.Pledge `json:",omitzero"` // the one that the asker has made to this member
	Other   pledge.Pledge `json:",omitzero"` // the one that the third node has made to it
	// Starting says that it still waits to hear its peers.
	Starting bool    `json:",omitzero"`
	Old      *OldLog `json:",omitzero"`

	roundTrip time.Duration // how long the asker waited for it, once connected
}

func (m *Member) serveReport(_ context.Context, conn net.Conn) {
	asker := m.contacts[m.Network.NameOf(conn)]
	held, leave := asker.visit()
	var other pledge.Pledge
	for _, c := range m.contacts {
		if c != asker {
			other = c.held()
		}
	}
	sure := m.lineage.sure.Load() && m.Doubt() == ""
	term, end, err := m.store.standing()
	if err != nil {
		return // the log changed under the read, and the peer will ask again
	}
	unused := m.unused
	if sure { // it may have started long ago
		unused = unusedTerm(term)
	}
	_ = conn.SetDeadline(time.Now().Add(reportTimeout))
	_ = json.NewEncoder(conn).Encode(Report{
		Name: m.Network.Self(), Term: term, End: end, Fitness: m.Fitness(), Sync: m.store.slowness(), Sure: sure, Holds: held,
		Unused: unused, Other: other, Starting: m.Raft() == nil, Silence: m.silence(), Old: m.oldLog.Load()})
	var left entrustment
	// A node that doubts its own log is no witness for another.
	if json.NewDecoder(io.LimitReader(conn, maxReportBytes)).Decode(&left) == nil && (!left.Pledge.Made() || m.Doubt() == "") {
		leave(left.Pledge)
	}
	if !left.Starting {
		asker.ran.Add(1)
	}
}

// ask gets a peer's report. If there is a wanted, it says what the peer should hold, given what it does.
func (m *Member) ask(ctx context.Context, name string, wanted func(held pledge.Pledge) pledge.Pledge) (report Report, err error) {
	conn, err := m.Network.Dial(ctx, name, reportProtocol)
	if err != nil {
		return report, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	connected := time.Now()
	_ = conn.SetDeadline(connected.Add(reportTimeout))
	if err := json.NewDecoder(io.LimitReader(conn, maxReportBytes)).Decode(&report); err != nil {
		return report, err
	}
	m.contacts[name].outdated.Store(report.Unused == 0)
	if report.Unused == 0 {
		return report, errOldRelease
	}
	report.roundTrip = time.Since(connected)
	m.contacts[name].heard.Add(1)
	if !report.Starting {
		m.contacts[name].ran.Add(1)
	}
	leave := entrustment{Pledge: report.Holds, Starting: m.Raft() == nil}
	if wanted != nil {
		leave.Pledge = wanted(report.Holds)
	}
	if leave.Starting || leave.Pledge != report.Holds {
		_ = json.NewEncoder(conn).Encode(leave)
	}
	if leave.Pledge != report.Holds { // the peer hangs up when it has acted, and its next report tells how
		_, _ = io.Copy(io.Discard, conn)
	}
	return report, nil
}

// Survey asks every peer for its report, and says why each of the rest gave none.
func (m *Member) Survey(ctx context.Context) (reports []Report, silent []string) {
	type answer struct {
		report Report
		err    error
	}
	others := m.Network.Others()
	answers := make(chan answer)
	for _, name := range others {
		go func() {
			report, err := m.ask(ctx, name, nil)
			report.Name = name
			answers <- answer{report, err}
		}()
	}
	for range others {
		if a := <-answers; a.err == nil {
			reports = append(reports, a.report)
		} else {
			silent = append(silent, fmt.Sprintf("%s (%v)", a.report.Name, a.err))
		}
	}
	slices.Sort(silent)
	return reports, silent
}

// witnesses returns how many peers must be heard so that one of them was in
// any majority that this node was in.
func (m *Member) witnesses() int {
	size := len(m.Network.Others()) + 1
	return min(size-size/2, size-1)
}

// memory bounds all that a node may have forgotten.
type memory struct {
	term   uint64          // the highest that it can have voted in
	unused uint64          // the highest proposal; see [memory.newTerm]
	floor  Position        // the end of a log that holds whatever it confirmed
	sure   bool            // see [lineage]
	heard  map[string]bool // the peers that answered, and whether each was sure
}

// with returns the memory of a node that has heard one peer, and has a pledge in place of the other.
func (past memory) with(pledged pledge.Standing, sure bool) memory {
	past.term, past.floor, past.sure = max(past.term, pledged.Term), later(past.floor, pledged.End), sure && pledged.Sure
	return past
}

// recall asks the peers until they are witnesses enough. It also takes up the pledge that the node had made.
func (m *Member) recall(ctx context.Context) (memory, error) {
	past := memory{heard: map[string]bool{}, unused: m.unused}
	for {
		reports, silent := m.Survey(ctx)
		for _, report := range reports {
			past.heard[report.Name] = past.heard[report.Name] || report.Sure
			past.term, past.floor = max(past.term, report.Term), later(past.floor, report.End)
			past.unused = max(past.unused, report.Unused)
			m.word.step(func(maker *pledge.Maker) { maker.TakeUp(report.Holds) })
		}
		if len(past.heard) >= m.witnesses() {
			sure := slices.DeleteFunc(m.Network.Others(), func(name string) bool { return !past.heard[name] })
			past.sure = len(sure) >= max(1, m.witnesses())
			return past, nil
		}
		doubt := "this node cannot know that its disk is current, so it waits to compare logs with " +
			strings.Join(silent, " and ") + "; start that node, with an empty disk if its own is lost"
		epoch, current := m.Epochs.Epoch()
		switch maker := m.word.now(); {
		case !maker.Vouches(epoch.of(maker.Pledge())):
			if len(reports) != 1 {
				break
			}
			if beside, ok := m.startBeside(ctx, reports[0], past); ok {
				return beside, nil
			}
		case current:
			word := maker.Pledge()
			m.Log.Info("starting with one peer, which holds this node's pledge", "peer", word.To)
			return past.with(word.Standing, true), nil
		default:
			doubt = "this node can start with " + maker.Pledge().To + " alone, once it has heard a quorum of ledger nodes and seen their next block"
		}
		m.doubt.Store(&doubt)
		if !clock.Sleep(ctx, surveyRetry) {
			return past, ctx.Err()
		}
	}
}

// catchUp lifts the floor once this node's own log has reached it. Meanwhile it
// asks again, because the log that set the floor may have ended in entries that
// were never committed, and are gone.
func (m *Member) catchUp(ctx context.Context) {
	for ctx.Err() == nil {
		floor := *m.floor.Load()
		_, end, err := m.store.standing()
		if err == nil && !end.before(floor) {
			m.floor.Store(&Position{})
			m.doubt.Store(nil)
			return
		}
		m.doubt.Store(new(fmt.Sprintf("this node's log ends at entry %d, and it is catching up to a peer's at %d", end.Index, floor.Index)))
		time.Sleep(surveyRetry)
		if m.Leader() != "" {
			continue
		}
		if reports, _ := m.Survey(ctx); len(reports) >= m.witnesses() {
			m.lowerFloor(floor, reports)
		}
	}
}

// lowerFloor takes new bounds. If a peer that is not sure gave them, the entries that are gone may have been committed.
func (m *Member) lowerFloor(floor Position, reports []Report) {
	var fresh Position
	term, sure := m.raft.Load().CurrentTerm(), true
	for _, report := range reports {
		fresh, term, sure = later(fresh, report.End), max(term, report.Term), sure && report.Sure
	}
	if !fresh.before(floor) {
		return
	}
	if !sure {
		m.lineage.begin(term+1, false)
	}
	m.floor.Store(&fresh)
}
