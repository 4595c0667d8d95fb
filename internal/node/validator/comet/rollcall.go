package comet

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	gogotypes "github.com/cosmos/gogoproto/types"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/ledgerclient/signed"
	"github.com/tidewell/quayside/internal/sys/clock"
)

const (
	reportChannel  = 0x70
	maxReportBytes = 64 << 10
	// maxSilence is how long a link may carry no report before it is cut and dialled
	// again. Until then a peer that has lost power would find its place taken.
	maxSilence = 6 * time.Second
	// settleBlocks is time enough for a node that has caught up to see a block decided.
	settleBlocks = 2
)

// A report is what validators tell each other several times a second.
type report struct {
	Height int64
	Commit []byte // proves Height
	// Ahead is the commit of a later block, which the sender lacks. See [Engine.settle].
	Ahead []byte `json:",omitempty"`
	// SignsFrom is the lowest height at which the sender's guard lets it sign.
	SignsFrom int64
	// InDoubt is set from the sender's start until it has passed its fence.
	InDoubt bool `json:"Blank,omitempty"`
	// Kept says that the sender has its record of votes, and knows of no gap in it.
	Kept bool `json:",omitempty"`
	// Stuck says that the sender is behind and not getting on, so that nobody need wait for it.
	Stuck bool `json:",omitempty"`
	// Clock is the sender's uptime, and Echo the last Clock that it got from the
	// receiver. So a node that wakes from a pause knows which reports are old.
	Clock, Echo time.Duration
	// Date is the sender's time of day, in milliseconds since 1970. Earlier releases send none.
	Date int64 `json:",omitempty"`
	// Memory is sent while the receiver is not known to vote.
	Memory *memory `json:",omitempty"`
}

func (r report) voting() bool { return r.SignsFrom > 0 && r.SignsFrom <= r.Height+1 }

// memory is what a node has seen of one validator at the height that it is deciding.
type memory struct {
	Height int64
	Round  int32
	Vote   []byte // that validator's latest, if any
	Lock   []byte `json:",omitempty"` // its latest precommit for a block, if any
}

// rollCall is the reactor that exchanges reports. From them a node learns whether
// it is behind, whether there is a quorum, and what its key may have signed.
type rollCall struct {
	p2p.BaseReactor
	validators *signed.Validators
	timing     Timing
	store      *blockStore
	signer     *signer
	freshness  *freshness
	consensus  *consensus.State
	fail       func(error)
	log        *slog.Logger
	started    time.Time
	quorum     int
	turns      int         // how many validators take them
	receiving  func() bool // whether a block or its chunks are coming in
	held       func() bool // see [Config.Held]
	now        func() time.Time
	// stayers were heard at the end of the era before. They count as there until their first reports are due.
	stayers []p2p.ID

	mu    sync.Mutex
	links map[p2p.ID]*link
	tip   *types.Commit // the highest that came without its block
	lag   lag

	tipRose clock.Signal
}

// link is what has come over one connection.
type link struct {
	peer    p2p.Peer
	heardAt time.Time
	last    report
	memory  *memory
	// settled is when a peer that was catching up can be counted on again. It times the next block from when
	// it fetched the last, so it would propose late, and it has yet to fetch the chunks that wait.
	settled time.Time
	progress
}

func (r *rollCall) GetChannels() []*p2p.ChannelDescriptor {
	return []*p2p.ChannelDescriptor{{
		ID: reportChannel, Priority: 10, SendQueueCapacity: 2,
		RecvMessageCapacity: maxReportBytes, MessageType: &gogotypes.BytesValue{},
	}}
}

func (r *rollCall) AddPeer(peer p2p.Peer) {
	l := &link{peer: peer, heardAt: time.Now()}
	r.mu.Lock()
	r.links[peer.ID()] = l
	r.mu.Unlock()
	r.log.Info("validator connected", "peer", r.nameOf(peer.ID()))
	go r.keep(l)
}

// nameOf goes by a validator's key, and not by what it calls itself.
func (r *rollCall) nameOf(peer p2p.ID) string {
	for _, v := range r.validators.Set().Validators {
		if p2p.PubKeyToID(v.PubKey) == peer {
			return genesis.Address(v.PubKey.Bytes()).Short()
		}
	}
	return string(peer)
}

// keep sends reports on a link for as long as it lives.
func (r *rollCall) keep(l *link) {
	defer func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.links[l.peer.ID()] == l {
			delete(r.links, l.peer.ID())
		}
	}()
	for {
		r.mu.Lock()
		last, silence := l.last, time.Since(l.heardAt)
		r.mu.Unlock()
		if silence > maxSilence {
			r.Switch.StopPeerForError(l.peer, fmt.Errorf("silent for %v", silence.Round(time.Second)))
			return
		}
		l.peer.TrySend(p2p.Envelope{ChannelID: reportChannel, Message: &gogotypes.BytesValue{Value: r.compose(l.peer.ID(), last)}})
		select {
		case <-time.After(untilMultiple(r.timing.beat)):
		case <-l.peer.Quit():
			return
		}
	}
}

func (r *rollCall) isHeld() bool { return r.held != nil && r.held() }

func (r *rollCall) compose(to p2p.ID, theirs report) []byte {
	ours := report{Clock: time.Since(r.started), Echo: theirs.Clock, Date: r.now().UnixMilli(), SignsFrom: r.signer.from.Load()}
	if !theirs.voting() && !r.isHeld() {
		ours.Memory = r.remember(to) // first, so that it is never ahead of the commit
	}
	fence := r.signer.fence.Load() // before the height, or one from while it was in doubt could go out as certain
	ours.Height = r.store.before
	if b := r.store.last(); b != nil {
		ours.Height, ours.Commit = b.commit.Height, signed.EncodeCommit(b.commit)
	}
	if tip := r.tipCommit(); tip != nil && tip.Height > max(ours.Height, theirs.Height) {
		ours.Ahead = signed.EncodeCommit(tip)
	}
	ours.InDoubt, ours.Kept, ours.Stuck = ours.Height < fence, !r.signer.forgot() && !r.isHeld(), r.stuck()
	if r.signer.pausedAt(ours.Height + 1) {
		ours.SignsFrom = math.MaxInt64
	}
	encoded, _ := json.Marshal(ours) // numbers and bytes always encode
	return encoded
}

func (r *rollCall) remember(peer p2p.ID) *memory {
	state := r.consensus.GetRoundState()
	m := &memory{Height: state.Height, Round: state.Round}
	for index, validator := range state.Validators.Validators {
		if p2p.PubKeyToID(validator.PubKey) != peer {
			continue
		}
		for round := state.Round + 1; round >= 0; round-- {
			for _, votes := range []*types.VoteSet{state.Votes.Precommits(round), state.Votes.Prevotes(round)} {
				vote := votes.GetByIndex(int32(index))
				if vote == nil {
					continue
				}
				encoded := signed.Marshal(vote.ToProto())
				if m.Vote == nil {
					m.Vote = encoded
				}
				if isLock(vote.ToProto()) {
					m.Lock = encoded
					return m
				}
			}
		}
	}
	return m
}

func (r *rollCall) Receive(e p2p.Envelope) {
	var theirs report
	err := json.Unmarshal(e.Message.(*gogotypes.BytesValue).Value, &theirs)
	if err == nil {
		err = r.learnTip(theirs)
	}
	if err != nil {
		r.Switch.StopPeerForError(e.Src, fmt.Errorf("bad report: %w", err))
		return
	}
	if err := r.remind(theirs); err != nil {
		r.fail(err)
		return
	}
	r.freshness.hear(e.Src.ID(), theirs)
	r.mu.Lock()
	defer r.mu.Unlock()
	if l := r.links[e.Src.ID()]; l != nil && l.peer == e.Src {
		l.heardAt, l.last = time.Now(), theirs
		r.track(l, r.store.Height())
		if theirs.Memory != nil {
			l.memory = theirs.Memory
		}
	}
}

// remind shows the signer each vote of its key that a report holds.
func (r *rollCall) remind(theirs report) error {
	if theirs.Memory == nil {
		return nil
	}
	votes := [][]byte{theirs.Memory.Vote, theirs.Memory.Lock}
	if commit, err := signed.DecodeCommit(theirs.Commit); err == nil {
		votes = append(votes, r.ownVoteIn(commit))
	}
	return r.remindOf(votes...)
}

// remindFrom looks for a forgotten vote in a block that is about to be saved. A block has the late votes for the one before, which a peer's commit lacks.
func (r *rollCall) remindFrom(block *types.Block, commit *types.Commit) error {
	if r.signer.allowed(block.Height) || r.signer.forgot() { // there is nothing to learn, and each reminder costs a sync
		return nil
	}
	return r.remindOf(r.ownVoteIn(commit), r.ownVoteIn(block.LastCommit))
}

func (r *rollCall) remindOf(votes ...[]byte) (err error) {
	for _, vote := range votes {
		if err == nil && r.namesThisNode(vote) {
			err = r.signer.remind(vote)
		}
	}
	return err
}

func (r *rollCall) ownVoteIn(commit *types.Commit) []byte {
	index, _ := r.validators.Set().GetByAddress(r.signer.key.PubKey().Address())
	if index < 0 || int(index) >= commit.Size() {
		return nil
	}
	return signed.Marshal(commit.GetVote(index).ToProto())
}

// namesThisNode checks the fields of a vote that its signature does not cover.
func (r *rollCall) namesThisNode(encoded []byte) bool {
	var vote cmtproto.Vote
	if encoded == nil || vote.Unmarshal(encoded) != nil || len(vote.Extension)+len(vote.ExtensionSignature) > 0 {
		return false
	}
	self := r.signer.key.PubKey().Address()
	index, _ := r.validators.Set().GetByAddress(self)
	return vote.ValidatorIndex == index && bytes.Equal(vote.ValidatorAddress, self)
}

func (r *rollCall) learnTip(theirs report) error {
	if theirs.Height > r.knownTip() {
		if err := r.learnCommit(theirs.Commit); err != nil {
			return err
		}
		if theirs.Height > r.knownTip() {
			return errors.New("its commit is for another height")
		}
	}
	if theirs.Ahead == nil {
		return nil
	}
	return r.learnCommit(theirs.Ahead)
}

func (r *rollCall) learnCommit(encoded []byte) error {
	commit, err := signed.DecodeCommit(encoded)
	if err != nil || commit.Height <= r.knownTip() {
		return err
	}
	if err := r.validators.CheckCommit(commit); err != nil {
		return err
	}
	r.raiseTip(commit)
	return nil
}

func (r *rollCall) raiseTip(commit *types.Commit) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.tip == nil || commit.Height > r.tip.Height {
		r.tip = commit
		r.tipRose.Notify()
	}
}

func (r *rollCall) tipCommit() *types.Commit {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.tip
}

// knownTip returns the highest block that this node has, or has seen proof of.
func (r *rollCall) knownTip() int64 {
	if tip := r.tipCommit(); tip != nil {
		return max(tip.Height, r.store.Height())
	}
	return r.store.Height()
}

// expected reports whether a peer that has yet to answer in this era was there in the last, a moment ago. The lock is held.
func (r *rollCall) expected(peer p2p.ID) bool {
	l := r.links[peer]
	return slices.Contains(r.stayers, peer) && (l == nil || l.last.Echo == 0) && time.Since(r.started) < r.timing.Fresh
}

// heardPeers returns those whose last report is fresh.
func (r *rollCall) heardPeers() (heard []p2p.ID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for id, l := range r.links {
		if r.fresh(l) {
			heard = append(heard, id)
		}
	}
	return heard
}

func (r *rollCall) fresh(l *link) bool { return r.freshWithin(l, r.timing.Fresh) }

func (r *rollCall) freshWithin(l *link, age time.Duration) bool {
	return l.last.Echo > 0 && time.Since(r.started)-l.last.Echo < age
}

// attendance counts the peers.
type attendance struct {
	heard    int   // whose last report is fresh
	voting   int   // of those, who vote
	sound    int   // of those, who vote or have kept their records
	behind   int   // of those, who lack the block before the height asked for
	answered int   // who have told their memory on the present connection
	inDoubt  int   // of those and this node, who may have forgotten something
	round    int32 // the highest round in those memories, at the height asked for
}

func (r *rollCall) count(height int64) attendance {
	r.mu.Lock()
	defer r.mu.Unlock()
	var a attendance
	if r.signer.inDoubtAt(height) {
		a.inDoubt++
	}
	for _, id := range r.stayers {
		if r.expected(id) {
			a.heard++
		}
	}
	for _, l := range r.links {
		if r.fresh(l) {
			a.heard++
			if l.last.voting() {
				a.voting++
			}
			if l.last.voting() || l.last.Kept {
				a.sound++
			}
			if l.last.Height+1 < height {
				a.behind++
			}
		}
		// Only a report with an echo shows whether its sender is heard, and so can count as voting.
		if l.memory != nil && l.last.Echo > 0 {
			a.answered++
			if l.last.InDoubt {
				a.inDoubt++
			}
			if l.memory.Height == height {
				a.round = max(a.round, l.memory.Round)
			}
		}
	}
	return a
}

// away reports whether a validator is in no position to propose at height: it is silent, is stuck, is not free
// to sign, or is catching up. A node that hears no quorum may itself be at fault, and judges nobody.
// Reports may be late by grace, since they wait on the link behind a large proposal.
func (r *rollCall) away(proposer p2p.ID, height int64, grace time.Duration) bool {
	if proposer == p2p.PubKeyToID(r.signer.key.PubKey()) {
		return !r.signer.signsAt(height)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	hears := func(l *link) bool {
		return l != nil && r.freshWithin(l, r.timing.Fresh+grace) && time.Since(l.heardAt) < r.timing.silence+grace
	}
	heard := 1
	for _, l := range r.links {
		if hears(l) {
			heard++
		}
	}
	l := r.links[proposer]
	return heard >= r.quorum && !r.expected(proposer) &&
		(!hears(l) || l.last.Stuck || l.last.SignsFrom > height || !l.follows && (r.lags(l, height) || time.Now().Before(l.settled)))
}

// lags reports whether a peer is catching up. One block short, it may be fetching that block's chunks, and has until its time is up.
func (r *rollCall) lags(l *link, height int64) bool {
	return l.last.Height+2+int64(r.timing.silence/r.timing.Block) < height
}

// inStep says which of the validators have just reported that they vote and have the last blocks.
func (r *rollCall) inStep(validators []genesis.Address) []bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	found := make([]bool, len(validators))
	for i, key := range validators {
		l := r.links[peerID(key)]
		found[i] = l != nil && time.Since(l.heardAt) < 2*r.timing.beat && l.last.voting() && l.last.Height+1 >= r.store.Height() &&
			!time.Now().Before(l.settled)
	}
	return found
}
