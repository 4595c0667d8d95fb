package comet

import (
	"bytes"
	"crypto/rand"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/libs/bits"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/mock"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/cosmos/gogoproto/proto"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/ledgerclient/signed"
)

// A node that restarts without the start of its log has forgotten its lock, and the ledger can fork.
func TestTheConsensusLogDeletesNothingByItself(t *testing.T) {
	e := newCluster(t, 2).honest[0].engine
	require.Zero(t, walOf(e.consensus).(*consensus.BaseWAL).Group().TotalSizeLimit())
	require.NotZero(t, must(os.Stat(e.trimmer.path)).Size(), "consensus writes to it")
}

func TestAFloodStaysOutOfTheConsensusLog(t *testing.T) {
	noise := func(size int) []byte {
		junk := make([]byte, size)
		must(rand.Read(junk))
		return junk
	}
	forged := func(own offer, l *liar, change func(*cmtproto.Vote)) proto.Message {
		vote := l.vote(cmtproto.PrecommitType, 2, own.BlockID).ToProto()
		vote.Signature = noise(64)
		change(vote)
		return &cmtcons.Vote{Vote: vote}
	}
	var again proto.Message
	for name, c := range map[string]struct {
		channel byte
		count   int
		make    func(l *liar, own offer, i int) proto.Message
	}{
		"votes with extensions": {consensus.VoteChannel, 100, func(l *liar, own offer, _ int) proto.Message {
			return forged(own, l, func(v *cmtproto.Vote) { v.Extension, v.ExtensionSignature = noise(partBytes), noise(64) })
		}},
		"votes of all heights": {consensus.VoteChannel, 3000, func(l *liar, own offer, i int) proto.Message {
			return forged(own, l, func(v *cmtproto.Vote) { v.Height = int64(1 + i%100) })
		}},
		"signed votes of all rounds": {consensus.VoteChannel, 3000, func(l *liar, _ offer, i int) proto.Message {
			return &cmtcons.Vote{Vote: signVote(l.cluster.validators, l.key, cmtproto.PrevoteType, 2, int32(i), types.BlockID{}).ToProto()}
		}},
		"one vote again and again": {consensus.VoteChannel, 3000, func(l *liar, own offer, i int) proto.Message {
			if i == 0 {
				again = &cmtcons.Vote{Vote: l.vote(cmtproto.PrevoteType, 2, own.BlockID).ToProto()}
			}
			return again
		}},
		"signed proposals": {consensus.DataChannel, 3000, func(l *liar, own offer, _ int) proto.Message { return l.proposal(own) }},
		"junk parts": {consensus.DataChannel, 100, func(_ *liar, _ offer, i int) proto.Message {
			return partMessage(int64(1+i%2), 0, signed.PartsOf(noise(partBytes), noise(1)).GetPart(0))
		}},
		"one true part again and again": {consensus.DataChannel, 100, func(l *liar, own offer, _ int) proto.Message { return l.parts(own)[0] }},
	} {
		t.Run(name, func(t *testing.T) {
			w := newCluster(t, 2)
			own, m := plainly(w.liar.block(make([]byte, partBytes))), w.honest[0]
			w.liar.send(m, consensus.DataChannel, w.liar.proposal(own))
			flood := make([]proto.Message, c.count)
			for i := range flood {
				flood[i] = c.make(w.liar, own, i)
			}
			w.liar.send(m, c.channel, flood...)
			w.liarAway.Store(true)
			w.decided(2)
			m.stop()
			var size int64
			for _, file := range must(filepath.Glob(filepath.Join(m.dir, "wal*"))) {
				size += must(os.Stat(file)).Size()
			}
			require.Less(t, size, int64(400<<10))
		})
	}
}

func TestRepeatsAndStaleVotesDoNotUseUpAnHonestPeersRation(t *testing.T) {
	const share = 4
	height, round := int64(9), int32(5)
	r := &ration{share: share, round: func() (int64, int32) { return height, round }}
	takes := func(peer p2p.ID, height int64, round int32, signature byte) bool {
		return r.take(shareKey{peer: peer, height: height, round: round}, bytes.Repeat([]byte{signature}, 64))
	}
	for i := range byte(100) {
		takes("a", 7, 5, i)
		takes("a", 9, 4, i)
		takes("a", 9, 5, 0)
		takes("b", 9, 5, i)
	}
	for i := range byte(share - 1) {
		require.True(t, takes("a", 9, 5, 1+i))
	}
	require.False(t, takes("a", 9, 5, 0), "it has had its repeats")
	round++
	require.True(t, takes("a", 9, 5, 0), "consensus may want in the next round what it did not in this")
}

// deafPeer has greeted with no channels, so that each send fails at once.
type deafPeer struct{ p2p.Peer }

func (deafPeer) Send(p2p.Envelope) bool { return false }

func TestAPeerCannotMakeGossipSpin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		require.False(t, (&latePeer{Peer: deafPeer{}, relay: new(lateRelay)}).Send(p2p.Envelope{Message: new(cmtcons.Proposal)}))
		require.Equal(t, relayRetry, time.Since(began))
	})
	for size, want := range map[int]bool{1: false, 5: true, 6: false} {
		ticked := &cmtcons.ProposalPOL{Height: 1, ProposalPol: *bits.NewBitArray(size).ToProto()}
		require.Equal(t, want, wellFormed(p2p.Envelope{ChannelID: consensus.DataChannel, Message: ticked}, 5), "a list of %d votes", size)
	}
}

func TestAPeerThatKeepsConnectingCannotFillTheLog(t *testing.T) {
	w := newCluster(t, 1)
	m, began := w.honest[0], time.Now()
	for range 3 * warningsAtOnce {
		peer := mock.NewPeer(nil)
		m.engine.rollCall.AddPeer(peer)
		require.NoError(t, peer.Stop())
	}
	require.LessOrEqual(t, strings.Count(m.logged(), "validator connected"), warningsAtOnce+1+int(time.Since(began).Seconds())+len(w.honest))
}
