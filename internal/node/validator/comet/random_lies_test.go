package comet

import (
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtbits "github.com/cometbft/cometbft/proto/tendermint/libs/bits"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/cosmos/gogoproto/proto"

	"github.com/tidewell/quayside/internal/ledgerclient/signed"
)

var (
	lieSeed   = flag.Uint64("lie-seed", 1, "the seed of the random lies")
	lieBlocks = flag.Int64("lie-blocks", 12, "for how many blocks they are told")
)

// The rounds time out as they do in a node, and honest validators restart now and then.
func TestRandomLiesStopNoValidatorAndForkNothing(t *testing.T) {
	w := newCluster(t, 2)
	r := &randomLiar{liar: w.liar, Rand: rand.New(rand.NewPCG(*lieSeed, 0)), ids: []types.BlockID{{}}}
	w.grace.Store(0)
	restarted := int64(0)
	for goal := int64(2); goal <= *lieBlocks; goal++ {
		w.await("a block among lies", func() bool {
			w.catchUp()
			r.lie(pick(r, w.honest...))
			return w.honest[0].Progress().Height >= goal
		})
		if height := w.honest[0].Progress().Height; height >= restarted+5 && !slices.ContainsFunc(w.honest, (*member).inDoubt) {
			m := pick(r, w.honest...)
			m.stop()
			m.start(nil)
			restarted = height
		}
	}
	w.liarAway.Store(true)
	last := w.honest[0].Progress().Height + 2
	w.awaitEach(w.honest, "blocks after the lies", func(m *member) bool {
		w.catchUp()
		return m.Progress().Height >= last
	})
	for height := range last {
		w.decided(height + 1)
	}
}

func (m *member) inDoubt() bool { return m.engine.signer.inDoubtAt(m.Progress().Height + 1) }

// catchUp gives a block to each validator that is two behind, as a node would fetch it.
func (c *cluster) catchUp() {
	for _, m := range c.honest {
		next := m.Progress().Height + 1
		if i := slices.IndexFunc(c.honest, func(peer *member) bool { return peer.Progress().Height > next }); i >= 0 {
			_ = m.engine.Ingest(m.life, must(signed.DecodeRecord(c.honest[i].record(next)))) // gossip may have been quicker
		}
	}
}

type randomLiar struct {
	*liar
	*rand.Rand
	ids []types.BlockID // no block, and the last few that it has seen or made
}

func pick[T any](r *randomLiar, values ...T) T { return values[r.IntN(len(values))] }

func (r *randomLiar) know(id types.BlockID) {
	if !slices.ContainsFunc(r.ids, id.Equals) {
		r.ids = append([]types.BlockID{{}, id}, r.ids[1:min(len(r.ids), 3)]...)
	}
}

func (r *randomLiar) date() time.Time {
	now := time.Now().UTC()
	return pick(r, now, now, now, now.Add(time.Hour), time.Time{}, time.Unix(0, 0).UTC(), time.Date(9999, 12, 31, 23, 59, 59, 999_999_999, time.UTC))
}

func (r *randomLiar) bits() *cmtbits.BitArray {
	size := pick[int64](r, 1, 2, 5, 5, 5, 64, -1)
	return &cmtbits.BitArray{Bits: size, Elems: slices.Repeat([]uint64{r.Uint64()}, int(size+63)/64)}
}

// lie sends a validator something that is near enough to its height and round to be looked at.
func (r *randomLiar) lie(to *member) {
	state := to.engine.consensus.GetRoundState()
	if state.Proposal != nil {
		r.know(state.Proposal.BlockID)
	} else if state.Validators.GetProposer().PubKey.Equals(r.key.PubKey()) {
		r.offer(to, state.Round)
	}
	height := max(1, state.Height+pick[int64](r, 0, 0, 0, 0, 0, -1, -1, 1, -2))
	round := pick(r, state.Round, state.Round, state.Round, 0, state.Round+1, state.Round+2, math.MaxInt32)
	kind, id, chain := pick(r, cmtproto.PrevoteType, cmtproto.PrecommitType), pick(r, r.ids...), r.cluster.validators
	send := func(channel byte, message proto.Message) { r.tell(to, channel, message) }
	switch r.IntN(12) {
	case 0:
		send(consensus.StateChannel, &cmtcons.NewRoundStep{Height: height, Round: round, Step: 1 + r.Uint32N(8)})
	case 1:
		parts := r.bits()
		id.PartSetHeader.Total = uint32(parts.Bits)
		send(consensus.StateChannel, &cmtcons.NewValidBlock{
			Height: height, Round: round, BlockPartSetHeader: id.PartSetHeader.ToProto(), BlockParts: parts, IsCommit: r.IntN(2) == 0,
		})
	case 2:
		send(consensus.StateChannel, &cmtcons.HasVote{Height: height, Round: round, Type: kind, Index: r.Int32N(7)})
	case 3:
		send(consensus.StateChannel, &cmtcons.VoteSetMaj23{Height: height, Round: round, Type: kind, BlockID: id.ToProto()})
	case 4:
		send(consensus.VoteSetBitsChannel, &cmtcons.VoteSetBits{Height: height, Round: round, Type: kind, BlockID: id.ToProto(), Votes: *r.bits()})
	case 5:
		send(consensus.DataChannel, &cmtcons.ProposalPOL{Height: height, ProposalPolRound: round, ProposalPol: *r.bits()})
	case 6:
		send(consensus.DataChannel, partMessage(height, round, signed.PartsOf([]byte{byte(r.Uint32())}).GetPart(0)))
	default:
		vote := signVote(chain, r.key, kind, height, round, id).ToProto()
		vote.Timestamp = r.date()
		vote.Signature = must(r.key.Sign(types.VoteSignBytes(chain.ChainName, vote)))
		send(consensus.VoteChannel, &cmtcons.Vote{Vote: vote})
	}
}

// tell does not wait to be heard, or send again: some lies get the link cut.
func (r *randomLiar) tell(to *member, channel byte, message proto.Message) {
	r.connect(to).TrySend(p2p.Envelope{ChannelID: channel, Message: message})
}

// offer proposes a block of its own to one validator: a valid one, or one that is wrong in some way.
func (r *randomLiar) offer(to *member, round int32) {
	state, last := to.engine.consensus.GetState(), to.engine.store.last()
	if last.commit.Height != state.LastBlockHeight {
		return
	}
	txs := types.Txs{make([]byte, pick(r, 1, 1, 1, partBytes))}
	message := must(must(state.MakeBlock(last.commit.Height+1, txs, last.commit.Clone(), nil, r.key.PubKey().Address())).ToProto())
	h, junk := &message.Header, pick(r, nil, []byte{1}, make([]byte, 20), make([]byte, 32))
	switch r.IntN(12) {
	case 0:
		h.Time = r.date()
	case 1:
		h.Height = pick(r, 0, -1, h.Height-1, math.MaxInt64)
	case 2, 3:
		*pick(r, &h.AppHash, &h.ValidatorsHash, &h.DataHash, &h.LastCommitHash, &h.EvidenceHash, &h.ProposerAddress, &h.LastBlockId.Hash) = junk
	case 4:
		message.LastCommit.Round++
	case 5:
		message.LastCommit = pick(r, nil, new(cmtproto.Commit))
	}
	header, _ := types.HeaderFromProto(h) // an invalid one has a hash too
	parts := types.NewPartSetFromData(signed.Marshal(message), types.BlockPartSizeBytes)
	id := types.BlockID{Hash: header.Hash(), PartSetHeader: parts.Header()}
	if !id.IsComplete() {
		id.Hash = id.PartSetHeader.Hash
	}
	r.know(id)
	proposal := types.NewProposal(last.commit.Height+1, round, pick(r, noRound, noRound, round-1), id).ToProto()
	proposal.Signature = must(r.key.Sign(types.ProposalSignBytes(state.ChainID, proposal)))
	r.tell(to, consensus.DataChannel, &cmtcons.Proposal{Proposal: *proposal})
	for _, i := range r.Perm(int(parts.Total())) {
		r.tell(to, consensus.DataChannel, partMessage(proposal.Height, round, parts.GetPart(i)))
	}
}
