package sequencer

import (
	"context"
	"encoding/json"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"

	"github.com/tidewell/quayside/internal/node/sequencer/peer"
	"github.com/tidewell/quayside/internal/sys/clock"
)

// Raft's heartbeats show only that a node runs. They go over connections that the leader dials, and need no disk,
// while jobs come over connections that others dial, and marks need a log that grows.
//
// So each follower also knocks at its leader, on a new connection, and is told how far that has come. A leader at which
// too few knock hands over. A follower that has not come as far as it was told some rounds ago sends its clients elsewhere.
// Rounds are counted, and not time, so that a pause of this process is held against nobody.

const (
	knockProtocol peer.Protocol = "knock"

	knockEvery, knockRounds = 400 * time.Millisecond, 8
	lostAfter               = knockRounds * knockEvery
	knockTimeout            = 2 * time.Second
	maxProgressBytes        = 1 << 10
)

// progress is the answer to a knock.
type progress struct {
	Applied, Height uint64 // the last entry of Raft's, and the last block
	Leader          string
	Linked          bool // to that, for jobs
	Fit             bool // to lead
	Gateways        bool // reach it

	name string
}

// reach is what a node has learned from knocks.
type reach struct {
	// Its leader had come this far knockRounds ago.
	owedIndex, owedHeight atomic.Uint64
	// unreached says that it leads, and that others who should bring it jobs cannot.
	unreached atomic.Bool
	// unanswered says that it leads, and has knocked at its followers in vain.
	unanswered atomic.Bool

	mu    sync.Mutex
	quiet map[string]int // for how many rounds each caller has been, if that is under knockRounds
	// When a gateway last called that could pass on jobs, and when anybody did.
	lastGateway, lastCall time.Time
	// steady counts the rounds in a row in which a gateway has called. One that is starting or stopping reaches some nodes before others.
	steady atomic.Int64
}

// anyGateway is a caller's name that no peer has.
const anyGateway = ""

func newReach(cfg *Config) *reach {
	r := &reach{quiet: map[string]int{}}
	if len(cfg.GatewayKeys) > 0 { // they may have been lost before this process began
		r.lastGateway = time.Unix(0, 0)
	}
	return r
}

func (r *reach) hear(peer string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.quiet[peer], r.lastCall = 0, time.Now()
}

func (r *reach) hearGateway(linked bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.quiet[anyGateway] = 0
	if linked {
		r.lastCall = time.Now()
		r.lastGateway = r.lastCall
	}
}

// lost returns since when every gateway has been gone, or every knock has failed, or else zero.
// It goes by time, since rounds are slow while knocks time out.
func (r *reach) lost() time.Time {
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.lastGateway) < lostAfter {
		return time.Time{}
	}
	if time.Since(r.lastCall) >= lostAfter && r.unanswered.Load() {
		return r.lastCall
	}
	return r.lastGateway
}

func (r *reach) hears(caller string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	_, heard := r.quiet[caller]
	return heard
}

func (r *reach) endRound() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if quiet, heard := r.quiet[anyGateway]; heard && quiet == 0 {
		r.steady.Add(1)
	} else {
		r.steady.Store(0)
	}
	for caller := range r.quiet {
		if r.quiet[caller]++; r.quiet[caller] == knockRounds {
			delete(r.quiet, caller)
		}
	}
}

// logLags reports whether the log lacks what the leader has long had, as when the disk is frozen.
func (n *node) logLags() bool { return n.applied() < n.reach.owedIndex.Load() }

// ledgerLags is the same for blocks.
func (n *node) ledgerLags() bool { return n.height() < n.reach.owedHeight.Load() }

func (n *node) applied() uint64 {
	if r := n.member.Raft(); r != nil {
		return r.AppliedIndex()
	}
	return 0
}

// height is 0 until a block has proved the node's state.
func (n *node) height() uint64 {
	if n.view.Ran() == nil {
		return 0
	}
	return n.view.Head().Height
}

func (n *node) serveKnock(_ context.Context, conn net.Conn) {
	n.reach.hear(n.network.NameOf(conn))
	_ = conn.SetDeadline(time.Now().Add(knockTimeout)) // the peer knocks again
	_ = json.NewEncoder(conn).Encode(progress{Applied: n.applied(), Height: n.height(), Leader: n.member.Leader(), Linked: n.router.Connected(),
		Fit: n.fitness() > 0 && !n.logLags() && !n.ledgerLags() && n.stopping.Err() == nil, Gateways: n.reach.steady.Load() >= knockRounds})
}

// knock returns the zero value if the peer does not answer, as one of an earlier release does not.
func (n *node) knock(ctx context.Context, name string) progress {
	ctx, cancel := context.WithTimeout(ctx, knockTimeout)
	defer cancel()
	conn, err := n.network.Dial(ctx, name, knockProtocol)
	if err != nil {
		return progress{}
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	told := progress{name: name}
	if json.NewDecoder(io.LimitReader(conn, maxProgressBytes)).Decode(&told) != nil {
		return progress{}
	}
	return told
}

// keepInReach knocks at the leader, or listens for knocks, until ctx ends.
func (n *node) keepInReach(ctx context.Context) {
	var told [knockRounds]progress
	for round, led := 0, 0; clock.Sleep(ctx, knockEvery); round++ {
		n.reach.endRound()
		oldest, leader := &told[round%knockRounds], n.member.Leader()
		n.reach.owedIndex.Store(oldest.Applied)
		n.reach.owedHeight.Store(oldest.Height)
		if *oldest, led = (progress{}), led+1; leader != n.cfg.Name {
			led = 0
		}
		var successor string
		var unreached, unanswered bool
		if led >= knockRounds {
			successor, unreached, unanswered = n.findReached(ctx)
		}
		n.reach.unreached.Store(unreached)
		n.reach.unanswered.Store(unanswered)
		switch {
		case successor != "":
			n.log.Warn("handing the lead to a peer, since the other sequencers or the gateways cannot reach this node", "peer", successor)
			// If it fails, the next round tries again.
			n.member.Raft().LeadershipTransferToServer(raft.ServerID(successor), raft.ServerAddress(successor))
		case led == 0 && leader != "":
			*oldest = n.knock(ctx, leader)
		}
	}
}

// findReached is for a leader. It reports whether jobs cannot get to it, and names a peer that could do better.
// Unanswered says that it asked, and no follower could tell.
func (n *node) findReached(ctx context.Context) (successor string, unreached, unanswered bool) {
	majority := len(n.cfg.Peers)/2 + 1
	lacksPeers := func() bool {
		return len(n.cfg.Peers)-len(slices.DeleteFunc(n.network.Others(), n.reach.hears)) < majority
	}
	lacksGateways := func() bool { return len(n.cfg.GatewayKeys) > 0 && !n.reach.hears(anyGateway) }
	if !lacksPeers() && !lacksGateways() {
		return "", false, false
	}
	followers := n.followers(ctx)
	unanswered = len(followers) == 0
	switch {
	case lacksPeers():
		unreached = slices.ContainsFunc(followers, func(p progress) bool { return !n.reach.hears(p.name) })
		if len(followers) < majority { // they could not do without this node's vote, so a link that still works must do
			return "", slices.ContainsFunc(followers, func(p progress) bool { return !n.reach.hears(p.name) && !p.Linked }), unanswered
		}
	case lacksGateways():
		followers = slices.DeleteFunc(followers, func(p progress) bool { return !p.Gateways })
		unreached = len(followers) > 0
	}
	var most uint64 // a handover waits for the rest of the log
	for _, p := range followers {
		if unreached && p.Fit && p.Applied >= most {
			successor, most = p.name, p.Applied
		}
	}
	return successor, unreached, unanswered
}

// followers knocks at every peer, and returns those that follow this node.
func (n *node) followers(ctx context.Context) []progress {
	others := n.network.Others()
	all := make([]progress, len(others))
	var asking sync.WaitGroup
	for i, name := range others {
		asking.Go(func() { all[i] = n.knock(ctx, name) })
	}
	asking.Wait()
	return slices.DeleteFunc(all, func(p progress) bool { return p.Leader != n.cfg.Name })
}
