package sequencer

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/rules"
	"github.com/tidewell/quayside/internal/sequencer/job"
)

const (
	slowDisk = time.Second
	// problemInterval is how often a problem that lasts is logged.
	problemInterval = 10 * time.Second
)

// problems says what is stuck and why, and whether the node takes transactions all the same.
func (n *node) problems() (problems []string, ready bool) {
	note := func(format string, args ...any) { problems = append(problems, fmt.Sprintf(format, args...)) }
	doubt, leader, connected := n.member.Doubt(), n.member.Leader(), n.router.Connected()
	switch {
	case doubt != "":
		note("%s", doubt)
	case leader == "":
		note("there is no leader: a majority of the %d sequencers must be up and able to reach each other", len(n.cfg.Peers))
	case !connected:
		note("the leader, %s, is not taking transactions yet; it must first catch up with the ledger", leader)
	}
	if stall := n.member.Stall(); stall > slowDisk {
		note("a write to the disk has taken %v so far", stall.Round(time.Second))
	}
	switch ran, tip := n.view.Ran(), n.ledger.Tip(); {
	case ran == nil:
		note("the posted state is loading, from this disk, a peer, or the ledger at %s", strings.Join(n.cfg.Ledger, ", "))
	case n.ledgerSilent():
		note("no ledger block has come since block %d, %v ago: the ledger has halted, or this node cannot reach %s",
			ran.Height, time.Since(ran.Seen).Round(time.Second), strings.Join(n.cfg.Ledger, ", "))
	case !n.view.Synced():
		note("catching up with the ledger: block %d of %d", ran.Height, tip.Height)
	case ran.Pausing:
		note("the ledger takes no data until its upgrade of the rules is done")
	case n.poster.Waited() > n.patience():
		note("the ledger makes blocks, but has not taken chunk %d for %v", ran.Chunk.Number+1, n.poster.Waited().Round(time.Second))
	}
	if err := n.poster.Problem(); err != nil {
		note("cannot post: %v", err)
	}
	if pressure := n.gate.Pressure(); pressure > 0 {
		note("overloaded, with %.1f blocks of data unposted: the heaviest senders are refused", n.replica.Log().Size.Per(n.block))
	}
	closed := n.closed()
	return problems, doubt == "" && connected && (closed == job.NoRefusal || closed == job.Overloaded)
}

// ready backs /readyz. A node that is overloaded is still ready, since the others are too.
func (n *node) ready() error {
	if problems, ready := n.problems(); !ready {
		return errors.New("not ready: " + strings.Join(problems, "; "))
	}
	return nil
}

func (n *node) logProblems(ctx context.Context) {
	for tick := time.Tick(problemInterval); ; {
		select {
		case <-tick:
		case <-ctx.Done():
			return
		}
		problems, _ := n.problems()
		for _, problem := range problems {
			n.log.Warn(problem)
		}
	}
}

func (s service) Status(context.Context, *api.SequencerStatusRequest) (*api.SequencerStatus, error) {
	log := s.replica.Log()
	status := &api.SequencerStatus{
		ChainId: s.chain[:], Name: s.cfg.Name, Role: "joining", Leader: s.member.Leader(),
		AcceptedTicket: log.Tickets, Posted: postedMark(log, log.Posted()),
		UnpostedBytes: uint64(log.Size.Bytes), UnpostedChunks: uint64(len(log.Chunks)), Pressure: s.gate.Pressure(),
	}
	status.Problems, status.Ready = s.problems()
	if r := s.member.Raft(); r != nil {
		status.Role, status.Term = strings.ToLower(r.State().String()), r.CurrentTerm()
	}
	if ran := s.view.Ran(); ran != nil {
		status.LedgerHeight = ran.Height
		s.view.Read(func(posted rules.View) { status.Keys = posted.KeyCount() })
	}
	return status, nil
}
