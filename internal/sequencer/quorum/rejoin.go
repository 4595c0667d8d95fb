package quorum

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

	"github.com/tidewell/quayside/internal/sequencer/peer"
	"github.com/tidewell/quayside/internal/wake"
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
	End     Position
	Fitness uint64        // see [Options]
	Sync    time.Duration // how long one takes
	Holds   *Pledge       // the one that the asker has made to this member

	roundTrip time.Duration // how long the asker waited for it, once connected
}

func (m *Member) serveReport(_ context.Context, conn net.Conn) {
	held, leave := m.contacts[m.Network.NameOf(conn)].visit()
	term, end, err := m.store.standing()
	if err != nil {
		return // the log changed under the read, and the peer will ask again
	}
	_ = conn.SetDeadline(time.Now().Add(reportTimeout))
	_ = json.NewEncoder(conn).Encode(Report{Name: m.Network.Self(), Term: term, End: end, Fitness: m.Fitness(), Sync: m.store.slowness(), Holds: held})
	var left entrustment
	// A node that doubts its own log is no witness for another.
	if json.NewDecoder(io.LimitReader(conn, maxReportBytes)).Decode(&left) == nil && (left.Pledge == nil || m.Doubt() == "") {
		leave(left.Pledge)
	}
}

// ask gets a peer's report. If leave is not nil and not what the peer holds, it then sends that.
func (m *Member) ask(ctx context.Context, name string, leave *entrustment) (report Report, err error) {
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
	report.roundTrip = time.Since(connected)
	m.contacts[name].heard.Add(1)
	if leave != nil && !samePledge(report.Holds, leave.Pledge) {
		// The peer hangs up when it has acted, and its next report tells how.
		_ = json.NewEncoder(conn).Encode(leave)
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

// recall learns bounds on all that this node may have forgotten: the highest
// term that it can have voted in, and a log that holds whatever it confirmed.
// It also takes up the pledge that the node had made, and returns whom it heard.
func (m *Member) recall(ctx context.Context) (term uint64, floor Position, heard map[string]bool, err error) {
	heard = map[string]bool{}
	var pledge *Pledge
	for {
		reports, silent := m.Survey(ctx)
		for _, report := range reports {
			heard[report.Name] = true
			term, floor = max(term, report.Term), later(floor, report.End)
			if report.Holds != nil && (pledge == nil || report.Holds.Epoch > pledge.Epoch) {
				pledge = report.Holds
			}
		}
		m.pledge.Store(pledge)
		if len(heard) >= m.witnesses() {
			return term, floor, heard, nil
		}
		doubt := "this node cannot know that its disk is current, so it waits to compare logs with " +
			strings.Join(silent, " and ") + "; start that node, with an empty disk if its own is lost"
		switch epoch, current := m.Epochs.Epoch(); {
		case pledge == nil || epoch > pledge.Epoch:
		case current:
			m.Log.Info("starting with one peer, which holds this node's pledge", "peer", pledge.To)
			return max(term, pledge.Term), later(floor, pledge.End), heard, nil
		default:
			doubt = "this node can start with " + pledge.To + " alone, once it has heard a quorum of ledger nodes and seen their next block"
		}
		m.doubt.Store(&doubt)
		if !wake.Sleep(ctx, surveyRetry) {
			return 0, floor, nil, ctx.Err()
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
			var fresh Position
			for _, report := range reports {
				fresh = later(fresh, report.End)
			}
			if fresh.before(floor) {
				m.floor.Store(&fresh)
			}
		}
	}
}
