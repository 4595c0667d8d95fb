package sequencer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/node/sequencer/front"
	"github.com/tidewell/quayside/internal/node/sequencer/job"
	"github.com/tidewell/quayside/internal/node/sequencer/posted"
	"github.com/tidewell/quayside/internal/node/sequencer/poster"
)

const slowDisk = time.Second

// problems is diagnose without the names.
func (n *node) problems() (problems []string, ready bool) {
	problems, _, ready = n.diagnose()
	return problems, ready
}

// diagnose says what is stuck and why, in words and by name, and whether the node takes transactions all the same.
func (n *node) diagnose() (problems, names []string, ready bool) {
	add := func(name, text string) { problems, names = append(problems, text), append(names, name) }
	note := func(format string, args ...any) { add("other", fmt.Sprintf(format, args...)) }
	doubt, leader, connected, lags := n.member.Doubt(), n.member.Leader(), n.router.Connected(), n.logLags()
	fence, fenced := n.replica.Log().Fence()
	switch {
	case n.stopping.Err() != nil:
		note("this node is stopping")
		return problems, names, false
	case doubt != "":
		note("%s", doubt)
	case leader == "":
		note("there is no leader: a majority of the %d sequencers must be up and able to reach each other", len(n.cfg.Peers))
	case !connected && fenced:
		note("most sequencers have started together, so nothing is accepted until the ledger has taken chunk %d, which shuts out any lost log's", fence.Number)
	case !connected:
		note("the leader, %s, is not taking transactions yet; it must first catch up with the ledger, or this node cannot reach its peer port", leader)
	case lags:
		note("this node's log is seconds behind that of the leader, %s: its disk or its link is too slow", leader)
	case n.reach.unreached.Load():
		note("this node leads, but the other sequencers or the gateways cannot reach its peer port")
	}
	if stall := n.member.Stall(); stall > slowDisk {
		note("a write to the disk has taken %v so far", stall.Round(time.Second))
	}
	switch ran, tip := n.view.Ran(), n.ledger.Tip(); {
	case n.lookout.Trouble() != "":
		note("%s", n.lookout.Trouble())
	case n.view.Lost() != nil:
		note("%v", n.view.Lost())
	case n.view.Stuck() != nil:
		note("cannot follow the ledger: %v", n.view.Stuck())
	case ran == nil:
		note("the posted state is loading, from this disk, a verifier, or the ledger at %s", strings.Join(n.cfg.Ledger, ", "))
	case n.ledgerSilent():
		note("no ledger block has come since block %d, %v ago: the ledger has halted, or this node cannot reach %s",
			ran.Height, time.Since(ran.Seen).Round(time.Second), strings.Join(n.cfg.Ledger, ", "))
	case !n.view.Synced():
		note("catching up with the ledger: block %d of %d", ran.Height, tip.Height)
	case ran.Pausing:
		note("%s", whyPaused(ran))
	case n.poster.Waited() > n.patience():
		note("the ledger makes blocks, but has not taken chunk %d for %v", ran.Chunk.Number+1, n.poster.Waited().Round(time.Second))
	}
	if n.cfg.Closed {
		note("%s", n.closing())
	}
	if err := n.poster.Problem(); errors.Is(err, poster.ErrLacksKey) {
		add("no_posting_key", "cannot post: "+err.Error())
	} else if err != nil {
		note("cannot post: %v", err)
	}
	switch {
	case n.gate.LeaderIsSlow():
		note("overloaded, since the leader cannot order all that it is offered: the heaviest senders are refused")
	case n.gate.Unchecked() > 0.5:
		note("overloaded, with more signatures than it can check: the heaviest senders are refused")
	case n.gate.Pressure() > 0:
		note("overloaded, with %.1f blocks of data unposted: the heaviest senders are refused", n.replica.Log().Size.Per(n.view.Room().Block))
	}
	if head := n.view.Head(); head != nil && head.Slowed != ledger.NotSlowed && n.gate.Pressure() > 0 {
		note("%v", head.Slowed)
	}
	if alert := n.lookout.Alert(); alert != "" {
		add("lost_history", alert)
	}
	closed := n.closed()
	return problems, names, doubt == "" && connected && !lags && n.view.Lost() == nil && (closed == job.NoRefusal || closed == job.Overloaded)
}

func whyPaused(head *posted.Head) string {
	if head.Backlogged {
		return "the ledger takes no chunk until a batch is decided, since so much data waits for that"
	}
	return "the ledger takes no data until its upgrade or amendment is done"
}

// ready backs /readyz. A node that is overloaded is still ready, since the others are too.
func (n *node) ready() error {
	if problems, ready := n.problems(); !ready {
		return errors.New("not ready: " + strings.Join(problems, "; "))
	}
	return nil
}

func (s service) Status(context.Context, *api.SequencerStatusRequest) (*api.SequencerStatus, error) {
	log := s.replica.Log()
	status := &api.SequencerStatus{
		ChainId: s.chain[:], SigningId: s.signingID[:], Name: s.cfg.Name, Role: "joining", Leader: s.member.Leader(),
		AcceptedTicket: log.Tickets, Posted: front.PostedMark(log, log.Posted()),
		UnpostedBytes: uint64(log.Size.Bytes), UnpostedChunks: uint64(len(log.Chunks)), Pressure: s.gate.Pressure(),
	}
	status.Problems, status.ProblemNames, status.Ready = s.diagnose()
	// A mark needs the word of a leader or of the ledger, since the log may be from before a restore.
	if ran := s.view.Ran(); s.view.Lost() != nil || s.router.Hopeless() && (ran == nil || ran.Chunk.Number < log.Head.Number) {
		status.Posted = new(api.PostedMark)
	}
	if r := s.member.Raft(); r != nil {
		status.Role, status.Term = strings.ToLower(s.member.Role().String()), r.CurrentTerm()
	}
	if ran := cmp.Or(s.view.Ran(), s.view.Head()); ran != nil { // a checkpoint shows before it is proved
		status.LedgerHeight = ran.Height
		status.Keys, status.RulesEdition = s.view.Signers().KeyCount(), s.view.Signers().Edition()
	}
	return status, nil
}
