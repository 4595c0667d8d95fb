package rogue

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"io"
	"slices"
	"sync"
	"time"

	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/ledgerclient/signed"
)

const (
	// dateAhead is how far a hurried vote is dated ahead.
	dateAhead = time.Hour
	// One twin in miscutEvery is miscut, at heights where it could win.
	miscutEvery = 6
)

// voter changes the proposals and votes that an honest consensus sends.
//
// A block that a rogue proposes has a twin: the same block with no transactions. Some honest validators are
// deceived: they get the twin, and the rogues' votes for it. With seven validators, the rogues and three others
// can decide the block while two hold its twin. At every other height three are deceived, and the twin can win.
type voter struct {
	p2p.Reactor
	*rogue
	address    types.Address
	validators *signed.Validators

	mu     sync.Mutex
	rounds map[round]*proposal
}

type round struct {
	height int64
	number int32
}

// proposal is a rogue's block, as it is gathered from the messages that pass.
type proposal struct {
	cmtproto.Proposal
	parts *types.PartSet
	own   bool
	// These are set once the parts are whole.
	twin   *types.PartSet
	twinID cmtproto.BlockID
}

func newVoter(r *rogue, honest p2p.Reactor) *voter {
	return &voter{
		Reactor: honest, rogue: r, address: addressOf(r.genesis.Validators[r.place]), validators: signed.NewValidators(r.genesis),
		rounds: map[round]*proposal{},
	}
}

func addressOf(key genesis.Address) types.Address { return cmted25519.PubKey(key[:]).Address() }

func (v *voter) Receive(e p2p.Envelope) {
	v.gather(e)
	if step, ok := e.Message.(*cmtcons.NewRoundStep); ok {
		v.spoil(e.Src, step)
	}
	v.Reactor.Receive(e)
}

// InitPeer is where consensus learns through what to send to a peer.
func (v *voter) InitPeer(peer p2p.Peer) p2p.Peer {
	place := slices.IndexFunc(v.genesis.Validators, func(key genesis.Address) bool {
		return p2p.PubKeyToID(cmted25519.PubKey(key[:])) == peer.ID()
	})
	v.Reactor.InitPeer(&audience{Peer: peer, voter: v, place: place})
	return peer
}

// gather returns a copy of the rogue's proposal that a message belongs to, if it belongs to one.
func (v *voter) gather(e p2p.Envelope) (_ proposal, found bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	var at round
	switch m := e.Message.(type) {
	case *cmtcons.Proposal:
		at = round{m.Proposal.Height, m.Proposal.Round}
		v.begin(at, m.Proposal)
	case *cmtcons.BlockPart:
		at = round{m.Height, m.Round}
		if p := v.rounds[at]; p != nil && p.twin == nil {
			p.add(m.Part)
		}
	case *cmtcons.Vote:
		at = round{m.Vote.Height, m.Vote.Round}
	}
	if p := v.rounds[at]; p != nil {
		return *p, true
	}
	return proposal{}, false
}

func (v *voter) begin(at round, proposed cmtproto.Proposal) {
	if v.rounds[at] != nil || !v.lies[DoubleSigning].on.Load() {
		return
	}
	text := types.ProposalSignBytes(v.chain.String(), &proposed)
	by := slices.IndexFunc(v.genesis.Validators[:Count(v.genesis)], func(key genesis.Address) bool {
		return ed25519.Verify(key[:], text, proposed.Signature)
	})
	header, err := types.PartSetHeaderFromProto(&proposed.BlockID.PartSetHeader)
	if by < 0 || err != nil {
		return
	}
	for old := range v.rounds {
		if old.height < at.height-1 {
			delete(v.rounds, old)
		}
	}
	v.rounds[at] = &proposal{Proposal: proposed, parts: types.NewPartSetFromHeader(*header), own: by == int(v.place)}
}

// add takes a part, and makes the twin after the last. A part of some other block is ignored.
func (p *proposal) add(encoded cmtproto.Part) {
	part, err := types.PartFromProto(&encoded)
	if err != nil {
		return
	}
	if _, err := p.parts.AddPart(part); err != nil || !p.parts.IsComplete() {
		return
	}
	whole, _ := io.ReadAll(p.parts.GetReader()) // it reads from memory
	var block cmtproto.Block
	if block.Unmarshal(whole) != nil {
		return
	}
	block.Data.Txs, block.Header.DataHash = nil, new(types.Data).Hash()
	header, err := types.HeaderFromProto(&block.Header)
	if err != nil {
		return
	}
	p.twin = types.NewPartSetFromData(signed.Marshal(&block), types.BlockPartSizeBytes)
	if p.Height%miscutEvery == 1 {
		p.twin = miscut(signed.Marshal(&block))
	}
	p.twinID = (&types.BlockID{Hash: header.Hash(), PartSetHeader: p.twin.Header()}).ToProto()
}

// miscut pads a small block to fill one part, and adds an empty one. CometBFT takes that, and nobody could cut it so again.
func miscut(block []byte) *types.PartSet {
	const unknownField, prefixBytes = 15, 4
	padding := make([]byte, int(types.BlockPartSizeBytes)-len(block)-prefixBytes)
	return signed.PartsOf(protowire.AppendBytes(protowire.AppendTag(block, unknownField, protowire.BytesType), padding), nil)
}

// audience is a peer, as the honest consensus sends to it.
type audience struct {
	p2p.Peer
	*voter
	place int
	shown round // the last whose twin it was sent; only the goroutine that sends blocks uses it
}

func (a *audience) deceived(height int64) bool {
	all, rogues := len(a.genesis.Validators), Count(a.genesis)
	return a.place >= rogues && (a.place+int(height))%(all-rogues) < rogues+int(height%2)
}

func (a *audience) Send(e p2p.Envelope) bool {
	p, ours := a.gather(e)
	if m, isVote := e.Message.(*cmtcons.Vote); isVote {
		return a.withholds(m.Vote) || a.sendVote(e, *m.Vote, p)
	}
	if !ours || !a.deceived(p.Height) {
		return a.Peer.Send(e)
	}
	if at := (round{p.Height, p.Round}); p.own && p.twin != nil && a.shown != at {
		a.shown = at
		a.sendTwin(e.ChannelID, p)
	}
	return true // it never gets the true block from a rogue
}

func (a *audience) sendTwin(channel byte, p proposal) {
	a.lies[DoubleSigning].told.Add(1)
	p.BlockID = p.twinID
	p.Signature = ed25519.Sign(a.key, types.ProposalSignBytes(a.chain.String(), &p.Proposal))
	a.Peer.Send(p2p.Envelope{ChannelID: channel, Message: &cmtcons.Proposal{Proposal: p.Proposal}})
	for i := range int(p.twin.Total()) {
		part, _ := p.twin.GetPart(i).ToProto() // it fails only for no part
		a.Peer.Send(p2p.Envelope{ChannelID: channel, Message: &cmtcons.BlockPart{Height: p.Height, Round: p.Round, Part: *part}})
	}
}

// sendVote gives a deceived peer a rival vote first, so that this is the one that it counts.
func (a *audience) sendVote(e p2p.Envelope, vote cmtproto.Vote, p proposal) bool {
	if !bytes.Equal(vote.ValidatorAddress, a.address) {
		return a.Peer.Send(e)
	}
	if a.tells(HurriedBlocks) {
		vote.Timestamp = vote.Timestamp.Add(dateAhead)
	}
	send := func(vote cmtproto.Vote) bool {
		vote.Signature = ed25519.Sign(a.key, types.VoteSignBytes(a.chain.String(), &vote))
		return a.Peer.Send(p2p.Envelope{ChannelID: e.ChannelID, Message: &cmtcons.Vote{Vote: &vote}})
	}
	if a.deceived(vote.Height) && a.tells(DoubleSigning) {
		rival := vote
		rival.BlockID = rivalOf(vote.BlockID, p)
		send(rival)
	}
	return send(vote)
}

// rivalOf returns the twin if there is one. Otherwise it turns a block into none, and none into a block that nobody has.
func rivalOf(id cmtproto.BlockID, p proposal) cmtproto.BlockID {
	switch nothing := sha256.Sum256(nil); {
	case p.twin != nil:
		return p.twinID
	case len(id.Hash) > 0:
		return cmtproto.BlockID{}
	default:
		return cmtproto.BlockID{Hash: nothing[:], PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: nothing[:]}}
	}
}
