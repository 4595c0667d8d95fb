package comet

import (
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"github.com/tidewell/quayside/internal/ledgerclient/signed"
)

// wellFormed makes the checks of a peer's message that need no state. It bounds the size of what is kept or logged.
func wellFormed(e p2p.Envelope, validators int) bool {
	switch m := e.Message.(type) {
	case *cmtcons.Vote:
		if v := m.Vote; v == nil || len(v.Signature) != ed25519.SignatureSize || len(v.Extension)+len(v.ExtensionSignature) > 0 {
			return false
		}
	case *cmtcons.Proposal:
		p := m.Proposal
		if e.ChannelID != consensus.DataChannel || len(p.Signature) != ed25519.SignatureSize || p.PolRound >= p.Round {
			return false
		}
	case *cmtcons.BlockPart:
		if e.ChannelID != consensus.DataChannel {
			return false
		}
	case *cmtcons.ProposalPOL: // gossip would send for ever a vote that it has no place to tick off
		return m.ProposalPol.Bits == int64(validators)
	default:
		return true
	}
	_, err := consensus.MsgFromProto(e.Message)
	return err == nil
}

// gate checks a block's parts before consensus sees them.
//
// CometBFT decodes whatever a proposer sends, takes blocks with one hash for one block, and dates its vote
// after even an invalid one. So the last part is let through only when the whole has passed [gate.check].
// No other part can complete a block, whatever consensus holds from before a restart, so the rest go through as they come.
//
// CometBFT also logs each part before it looks at it. So only those go through that it lacks, and each once.
type gate struct {
	deliver    func(p2p.Envelope)
	arrived    func(height int64, round int32) // is told of each part that goes through
	validators *signed.Validators
	founded    time.Time // the date of the era's first block
	state      func() *cstypes.RoundState
	log        *slog.Logger

	open atomic.Pointer[openHeight]
}

// openHeight is the height that is being decided.
type openHeight struct {
	height  int64
	decided chan struct{}

	mu    sync.Mutex // held while passing on, so that a proposal's parts follow it
	block *incomingBlock
}

// incomingBlock is the block that consensus wants in one round.
type incomingBlock struct {
	round  int32
	header types.PartSetHeader
	into   *types.PartSet // where consensus gathers it, once that has read the proposal
	parts  [][]byte       // nil where one is missing
	last   p2p.Envelope   // brought the last part, which has not been judged yet
}

// decided is called before a block is saved, and with the last block at a start.
func (g *gate) decided(height int64) {
	if before := g.open.Swap(&openHeight{height: height + 1, decided: make(chan struct{})}); before != nil {
		close(before.decided)
	}
}

// look returns the state of consensus, or nil if that is at another height. Consensus keeps its
// lock while it waits for a decided block's chunks, and the peer's link must not wait with it.
func (g *gate) look(h *openHeight) *cstypes.RoundState {
	found := make(chan *cstypes.RoundState, 1)
	go func() { found <- g.state() }()
	select {
	case state := <-found:
		if state.Height == h.height {
			return state
		}
	case <-h.decided:
	}
	return nil
}

// receive takes messages that are [wellFormed], and for no height that consensus has yet to reach.
func (g *gate) receive(e p2p.Envelope) {
	h := g.open.Load()
	switch m := e.Message.(type) {
	case *cmtcons.Proposal:
		if p, err := types.ProposalFromProto(&m.Proposal); err == nil && p.Height == h.height {
			g.proposal(h, e, p)
		}
	case *cmtcons.BlockPart:
		if part, err := types.PartFromProto(&m.Part); err == nil && m.Height == h.height {
			e.Src.Get(types.PeerStateKey).(*consensus.PeerState).SetHasProposalBlockPart(m.Height, m.Round, int(part.Index))
			g.part(h, e, part)
		}
	case *cmtcons.Vote:
		if m.Vote.Height < h.height {
			go g.deliver(e) // consensus may be waiting for that block's chunks
		} else {
			g.pass(h, e)
		}
	default:
		g.deliver(e)
	}
}

// pass puts a message in the queue of consensus, and waits for room only until the height is decided.
// Faulty validators can fill that queue, and nothing leaves it while the block's chunks are fetched.
// The [ration] bounds how many messages are left waiting.
func (g *gate) pass(h *openHeight, e p2p.Envelope) {
	queued := make(chan struct{})
	go func() {
		g.deliver(e)
		close(queued)
	}()
	select {
	case <-queued:
	case <-h.decided:
	}
}

// proposal notes a round's first proposal, since its parts may come before consensus has read it.
func (g *gate) proposal(h *openHeight, e p2p.Envelope, p *types.Proposal) {
	h.mu.Lock()
	defer h.mu.Unlock()
	state := g.look(h)
	if state == nil {
		return
	}
	if p.Round == state.Round && h.wanted(state) == nil && p.ValidateBlockSize(int64(g.validators.MaxBlockBytes)) == nil &&
		state.Validators.GetProposer().PubKey.VerifySignature(types.ProposalSignBytes(g.validators.ChainName, p.ToProto()), p.Signature) {
		h.block = expect(state.Round, p.BlockID.PartSetHeader)
	}
	g.pass(h, e)
}

func expect(round int32, header types.PartSetHeader) *incomingBlock {
	return &incomingBlock{round: round, header: header, parts: make([][]byte, header.Total)}
}

// wanted returns the block that consensus is gathering, or is about to.
func (h *openHeight) wanted(state *cstypes.RoundState) *incomingBlock {
	if h.block != nil && h.block.round != state.Round {
		h.block = nil
	}
	held := state.ProposalBlockParts // from a proposal, a quorum's votes, or the log
	if held == nil {
		return h.block
	}
	if b := h.block; b == nil || b.into != held && (b.into != nil || !held.HasHeader(b.header)) {
		h.block = expect(state.Round, held.Header())
	}
	h.block.into = held
	// At any time consensus may gain a part of its own proposal, or one that was let through in an earlier round.
	for i := range h.block.parts {
		if part := held.GetPart(i); part != nil {
			h.block.add(part)
		}
	}
	return h.block
}

func (b *incomingBlock) add(part *types.Part) {
	if b.parts[part.Index] = part.Bytes; part.Bytes == nil {
		b.parts[part.Index] = []byte{}
	}
}

// lacking returns the block that is wanted, if it lacks a part like this one.
func (g *gate) lacking(h *openHeight, part *types.Part) *incomingBlock {
	state := g.look(h)
	if state == nil {
		return nil
	}
	b := h.wanted(state)
	if b == nil || part.Proof.Total != int64(len(b.parts)) || int(part.Index) >= len(b.parts) || b.parts[part.Index] != nil {
		return nil
	}
	return b
}

func (g *gate) part(h *openHeight, e p2p.Envelope, part *types.Part) {
	h.mu.Lock()
	before := g.lacking(h, part)
	g.finish(h) // that look may have found the only part that was missing
	h.mu.Unlock()
	if before == nil || part.Proof.Verify(before.header.Hash, part.Bytes) != nil { // without the lock, so that junk holds up only its sender
		return
	}

	h.mu.Lock()
	defer h.mu.Unlock()
	defer g.finish(h)
	b := g.lacking(h, part)
	if b == nil || !b.header.Equals(before.header) {
		return
	}
	b.add(part)
	g.arrived(h.height, b.round)
	if int(part.Index) == len(b.parts)-1 {
		b.last = e
	} else {
		g.pass(h, e)
	}
}

// finish checks a block that has become whole, once, and lets its last part through if it passes.
func (g *gate) finish(h *openHeight) {
	b := h.block
	if b == nil || b.last.Message == nil || slices.ContainsFunc(b.parts, func(part []byte) bool { return part == nil }) {
		return
	}
	last := b.last
	b.last = p2p.Envelope{}
	if err := g.check(b.parts, h.height); err != nil {
		g.log.Warn("refused a proposed block", "height", h.height, "cause", err)
		return
	}
	g.pass(h, last)
}

// check says why consensus must not see a block, if it must not.
func (g *gate) check(parts [][]byte, height int64) error {
	header, commit, err := g.validators.Proposed(parts, height)
	if err != nil {
		return err
	}
	latest := g.founded
	if commit != nil {
		if latest, err = sm.MedianTime(commit, g.validators.Set()); err != nil {
			return err
		}
	}
	// A vote is dated after the block in hand, and one past the year 9999 cannot be signed without a panic.
	if header.Time.After(latest) {
		return fmt.Errorf("it is dated %v, and may be dated %v at most", header.Time, latest)
	}
	return nil
}
