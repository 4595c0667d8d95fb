package comet

import (
	"testing"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	gogotypes "github.com/cosmos/gogoproto/types"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/ledgerclient/signed"
)

// restoredAt gives the era of the genesis's validators that an act begins at a height.
func restoredAt(first uint64) func(*genesis.Genesis) era.Era {
	return func(g *genesis.Genesis) era.Era {
		e := era.First(g)
		e.Number, e.First, e.Kind, e.ID = 7, first, era.Restore, merkle.Hash{7}
		return e
	}
}

// The liar's messages are of era 0, so nobody hears it, and the ledger waits at its turn.
func TestAnEraThatBeginsLateKeepsItsLockOverARestart(t *testing.T) {
	w := newClusterIn(t, restoredAt(100), 100, overTime)
	own, m := plainly(w.liar.block()), w.honest[0]
	proposal := must(types.ProposalFromProto(&w.liar.proposal(own).(*cmtcons.Proposal).Proposal))
	must(0, m.engine.consensus.SetProposalAndBlock(proposal, nil, own.parts, "test"))
	for _, voter := range w.honest[1:] {
		must(m.engine.consensus.AddVote(signVote(w.validators, voter.key, cmtproto.PrevoteType, 100, 0, own.BlockID), "test"))
	}
	locked := func() bool { return m.engine.consensus.GetRoundState().LockedBlock != nil }
	w.await("its precommit", func() bool { return locked() && m.voteOf(m, cmtproto.PrecommitType, 0) != nil })
	m.stop()
	m.start(nil)
	require.True(t, locked())
}

func TestAnEraThatBeginsLateTakesItsFirstBlockFromOutside(t *testing.T) {
	w := newClusterIn(t, restoredAt(100), 100, overTime)
	block, m := w.liar.block(make(types.Tx, 3*types.BlockPartSizeBytes)), w.honest[0]
	own := plainly(block)
	votes := types.NewVoteSet(w.validators.ChainName, 100, 9, cmtproto.PrecommitType, w.validators.Set())
	for _, voter := range w.honest {
		must(votes.AddVote(signVote(w.validators, voter.key, cmtproto.PrecommitType, 100, 9, own.BlockID)))
	}
	record := must(signed.DecodeRecord(signed.EncodeRecord(votes.MakeExtendedCommit(types.ABCIParams{}).ToCommit(), own.parts)))
	require.NoError(t, m.engine.Ingest(t.Context(), record))
	require.Equal(t, own.BlockID, w.decided(100).Commit.BlockID)
	w.decided(101)
}

func sessionOf(tag []byte) *session {
	s := &session{tag: tag, byChannel: map[byte]p2p.Reactor{}}
	for _, channel := range new(Network).GetChannels() {
		if channel.ID&twinChannel == 0 {
			s.byChannel[channel.ID] = idle()
		}
	}
	return s
}

func TestAnEraHearsOnlyItsOwnMessages(t *testing.T) {
	sessions := []*session{sessionOf(nil), sessionOf(make([]byte, tagBytes)), sessionOf([]byte("sixteen letters."))}
	for _, sent := range []p2p.Envelope{
		{ChannelID: consensus.StateChannel, Message: &cmtcons.NewRoundStep{Height: 5}},
		{ChannelID: reportChannel, Message: &gogotypes.BytesValue{Value: []byte("report")}},
	} {
		for _, from := range sessions {
			for _, to := range sessions {
				got, ours, err := to.unpack(from.pack(sent))
				require.NoError(t, err)
				require.Equal(t, from == to, ours)
				require.True(t, !ours || got.ChannelID == sent.ChannelID && got.Message.String() == sent.Message.String())
			}
		}
	}
}

func FuzzUnpack(f *testing.F) {
	s := sessionOf(make([]byte, tagBytes))
	f.Add(s.pack(p2p.Envelope{Message: &cmtcons.NewRoundStep{Height: 5}}).Message.(*gogotypes.BytesValue).Value[tagBytes:])
	f.Fuzz(func(t *testing.T, encoded []byte) {
		for id := range s.byChannel {
			e, _, err := s.unpack(p2p.Envelope{ChannelID: id ^ twinChannel, Message: &gogotypes.BytesValue{Value: append(make([]byte, tagBytes), encoded...)}})
			require.True(t, err != nil || e.Message != nil && e.ChannelID == id)
		}
	})
}
