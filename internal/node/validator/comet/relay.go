package comet

import (
	"sync"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
)

const (
	// relayRetry spaces the tries of CometBFT's gossip, which repeats a failed send at once.
	relayRetry = 10 * time.Millisecond
	// A node waits longer while parts are still arriving, since the links are then
	// busy enough. maxRelayWaits bounds that, so that a trickle cannot stop all relaying.
	maxRelayWaits = 10
)

// lateRelay makes a node wait before it passes on block parts that it got from
// someone else. In a full mesh the proposer reaches everyone itself, and each
// relayed copy is decrypted, hashed and logged for nothing. After the wait,
// stock gossip resumes, so a cut link or a dying proposer is covered.
type lateRelay struct {
	*consensus.Reactor
	wait time.Duration
	// fetch is how long a peer that is behind is left to fetch a block by itself.
	// Gossip would bring it the block from every validator at once.
	fetch   time.Duration
	opens   int64 // the era's first height
	store   *blockStore
	admits  func(p2p.Envelope) bool
	curtain *curtain
	lull    lull

	mu     sync.Mutex
	height int64
	round  int32
	// When the first and the latest part of that height and round came.
	first, latest time.Time
}

func (r *lateRelay) SetSwitch(links p2p.Switcher) {
	r.Reactor.SetSwitch(stirringSwitch{links, &r.lull})
}

// Receive leads to consensus by way of the ration, the curtain and the gate.
func (r *lateRelay) Receive(e p2p.Envelope) {
	if !r.admits(e) {
		return
	}
	defer r.lull.stir()
	// A peer that has fetched the era's first block announces a commit before it, and CometBFT would hang up.
	if step, ok := e.Message.(*cmtcons.NewRoundStep); ok && step.Height == r.opens {
		step.LastCommitRound = noRound
	}
	r.curtain.receive(e)
}

// arrived notes a part that consensus wanted in that round. Nothing else may start a wait, or junk could hold back any block.
func (r *lateRelay) arrived(height int64, round int32) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.latest = time.Now()
	if height != r.height || round != r.round {
		r.height, r.round, r.first = height, round, r.latest
	}
}

// arriving reports whether a part of that round's block has come within so long.
func (r *lateRelay) arriving(height int64, round int32, within time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return height == r.height && round == r.round && time.Since(r.latest) < within
}

// lastPart returns when a part that consensus wanted last came.
func (r *lateRelay) lastPart() time.Time {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.latest
}

func (r *lateRelay) holds(part *cmtcons.BlockPart) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if part.Height != r.height || part.Round != r.round {
		return false
	}
	waited, stillArriving := time.Since(r.first), time.Since(r.latest) < r.wait/2
	return waited < r.wait || stillArriving && waited < maxRelayWaits*r.wait
}

func (r *lateRelay) InitPeer(peer p2p.Peer) p2p.Peer {
	r.Reactor.InitPeer(&latePeer{Peer: peer, relay: r})
	return peer
}

func (r *lateRelay) AddPeer(peer p2p.Peer) { r.Reactor.AddPeer(&latePeer{Peer: peer, relay: r}) }

type latePeer struct {
	p2p.Peer
	relay *lateRelay
	// The old block that the peer lacks, and since when. One goroutine sends it parts.
	lacks int64
	since time.Time
}

// fetching reports whether the peer is far enough behind to fetch blocks, and is getting on.
func (p *latePeer) fetching(height int64) bool {
	if height >= p.relay.store.Height() {
		return false
	}
	if height != p.lacks {
		p.lacks, p.since = height, time.Now()
	}
	return time.Since(p.since) < p.relay.fetch
}

// IsRunning is asked only by gossip, before each look.
func (p *latePeer) IsRunning() bool {
	p.relay.lull.wait(p.Quit())
	return p.Peer.IsRunning()
}

func (p *latePeer) Send(e p2p.Envelope) bool {
	defer p.relay.lull.stir()
	part, isPart := e.Message.(*cmtcons.BlockPart)
	if isPart && (p.relay.holds(part) || p.fetching(part.Height)) || !p.Peer.Send(e) {
		time.Sleep(relayRetry)
		return false
	}
	return true
}
