package comet

import (
	"encoding/json"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/cosmos/gogoproto/proto"
	gogotypes "github.com/cosmos/gogoproto/types"

	"github.com/tidewell/quayside/internal/ledgerclient/signed"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

// liar is a faulty validator. It has its own key, and links on which it sends whatever a test likes.
// By itself it only answers the roll call, as one that is in step. What the others would tell it, it reads from their memory.
type liar struct {
	p2p.BaseReactor
	cluster *cluster
	key     ed25519.PrivKey
	links   *links
	// change, if set, alters each report to a validator.
	change atomic.Pointer[func(to p2p.ID, r *report)]
	leave  func()
}

func newLiar(c *cluster, key ed25519.PrivKey) *liar {
	l := &liar{cluster: c, key: key}
	l.BaseReactor = *p2p.NewBaseReactor("Liar", l)
	l.links = must(openLinks(membersOf(c.genesis), c.validators.ChainName, key, must(serve.FreeAddress()), l, quietLog()))
	must(0, l.links.Start())
	l.leave = sync.OnceFunc(l.links.close)
	c.t.Cleanup(l.leave)
	return l
}

func (l *liar) id() p2p.ID { return p2p.PubKeyToID(l.key.PubKey()) }

func (l *liar) GetChannels() []*p2p.ChannelDescriptor {
	return slices.Concat(new(consensus.Reactor).GetChannels(), new(rollCall).GetChannels())
}

func (l *liar) Receive(e p2p.Envelope) {
	if e.ChannelID != reportChannel {
		return
	}
	var theirs report
	must(0, json.Unmarshal(e.Message.(*gogotypes.BytesValue).Value, &theirs))
	ours := report{Height: theirs.Height, Commit: theirs.Commit, SignsFrom: 1, Clock: 1, Echo: theirs.Clock, Memory: new(memory)}
	if change := l.change.Load(); change != nil {
		(*change)(e.Src.ID(), &ours)
	}
	e.Src.TrySend(p2p.Envelope{ChannelID: reportChannel, Message: &gogotypes.BytesValue{Value: must(json.Marshal(ours))}})
}

// connect returns its link to a validator.
func (l *liar) connect(to *member) (peer p2p.Peer) {
	l.cluster.await("the liar's link", func() bool {
		if peer = l.links.Peers().Get(to.id()); peer == nil {
			_ = l.links.DialPeerWithAddress(must(p2p.NewNetAddressString(p2p.IDAddressString(to.id(), to.address)))) // it tries again
		}
		return peer != nil && peer.IsRunning() && to.engine.Network.links.Peers().Has(l.id())
	})
	return peer
}

// send returns once the validator has put the messages before its consensus, or dropped them.
func (l *liar) send(to *member, channel byte, messages ...proto.Message) {
	for len(messages) > 0 {
		peer, before, sent := l.connect(to), to.lies.Load(), 0
		for sent < len(messages) && peer.Send(p2p.Envelope{ChannelID: channel, Message: messages[sent]}) {
			sent++
		}
		l.cluster.await("the liar to be heard", func() bool { return int(to.lies.Load()-before) >= sent || !peer.IsRunning() })
		messages = messages[min(int(to.lies.Load()-before), sent):]
	}
}

// block returns a valid block for its turn.
func (l *liar) block(txs ...types.Tx) *types.Block {
	e, commit := l.cluster.honest[0].engine, new(types.Commit)
	if last := e.store.last(); last != nil {
		commit = last.commit.Clone()
	}
	return must(e.consensus.GetState().MakeBlock(l.cluster.turn, txs, commit, nil, l.key.PubKey().Address()))
}

// offer is a block in the parts that the liar has cut it into.
type offer struct {
	types.BlockID
	parts *types.PartSet
}

func offerOf(block *types.Block, parts *types.PartSet) offer {
	return offer{types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()}, parts}
}

func plainly(block *types.Block) offer {
	return offerOf(block, must(block.MakePartSet(types.BlockPartSizeBytes)))
}

func (l *liar) proposal(o offer) proto.Message {
	p := types.NewProposal(l.cluster.turn, 0, noRound, o.BlockID).ToProto()
	p.Signature = must(l.key.Sign(types.ProposalSignBytes(l.cluster.validators.ChainName, p)))
	return &cmtcons.Proposal{Proposal: *p}
}

func partMessage(height int64, round int32, part *types.Part) *cmtcons.BlockPart {
	return &cmtcons.BlockPart{Height: height, Round: round, Part: *must(part.ToProto())}
}

func (l *liar) parts(o offer) (messages []proto.Message) {
	for i := range int(o.parts.Total()) {
		messages = append(messages, partMessage(l.cluster.turn, 0, o.parts.GetPart(i)))
	}
	return messages
}

// propose sends a block in round 0 of its turn.
func (l *liar) propose(o offer, to ...*member) {
	for _, m := range to {
		l.send(m, consensus.DataChannel, append([]proto.Message{l.proposal(o)}, l.parts(o)...)...)
	}
}

func signVote(v *signed.Validators, key ed25519.PrivKey, kind cmtproto.SignedMsgType, height int64, round int32, id types.BlockID) *types.Vote {
	vote := &types.Vote{Type: kind, Height: height, Round: round, BlockID: id, Timestamp: time.Now().UTC(), ValidatorAddress: key.PubKey().Address()}
	vote.ValidatorIndex, _ = v.Set().GetByAddress(vote.ValidatorAddress)
	vote.Signature = must(key.Sign(types.VoteSignBytes(v.ChainName, vote.ToProto())))
	return vote
}

// vote signs a vote in round 0, and sends it to some validators.
func (l *liar) vote(kind cmtproto.SignedMsgType, height int64, id types.BlockID, to ...*member) *types.Vote {
	vote := signVote(l.cluster.validators, l.key, kind, height, 0, id)
	for _, m := range to {
		l.send(m, consensus.VoteChannel, &cmtcons.Vote{Vote: vote.ToProto()})
	}
	return vote
}

// back votes twice for a block of its turn.
func (l *liar) back(o offer, to ...*member) {
	l.vote(cmtproto.PrevoteType, l.cluster.turn, o.BlockID, to...)
	l.vote(cmtproto.PrecommitType, l.cluster.turn, o.BlockID, to...)
}
