package comet

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/cosmos/gogoproto/proto"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/ledgerclient/signed"
)

// logEntry is a message as consensus logs it. A node's own come from no peer.
func logEntry(from p2p.ID, message proto.Message) *consensus.TimedWALMessage {
	info := &cmtcons.MsgInfo{PeerID: string(from), Msg: *message.(p2p.Wrapper).Wrap().(*cmtcons.Message)}
	return &consensus.TimedWALMessage{Time: time.Now(), Msg: must(consensus.WALFromProto(&cmtcons.WALMessage{Sum: &cmtcons.WALMessage_MsgInfo{MsgInfo: info}}))}
}

// A release with no gate has logged a twin of the block, and the votes at which it then stopped.
func TestALogWithAFalseBlockStopsNoValidator(t *testing.T) {
	for name, twinOf := range map[string]func(*types.Block) offer{"another encoding": withUnknownField, "another round in its commit": withAnotherRound} {
		t.Run(name, func(t *testing.T) {
			w := newCluster(t, 2)
			block, victim, rest := w.liar.block(make([]byte, 2*partBytes)), w.honest[3], w.honest[:3]
			valid, twin := plainly(block), twinOf(block)
			victim.stop()
			w.liar.propose(valid, rest...)
			w.liar.vote(cmtproto.PrevoteType, 2, valid.BlockID, rest...)

			messages := append([]proto.Message{w.liar.proposal(twin)}, w.liar.parts(twin)...)
			for _, kind := range []cmtproto.SignedMsgType{cmtproto.PrevoteType, cmtproto.PrecommitType} {
				for _, key := range []ed25519.PrivKey{w.liar.key, rest[0].key, rest[1].key, rest[2].key} {
					messages = append(messages, &cmtcons.Vote{Vote: signVote(w.validators, key, kind, 2, 0, valid.BlockID).ToProto()})
				}
			}
			log := must(os.OpenFile(filepath.Join(victim.dir, "wal"), os.O_APPEND|os.O_WRONLY|os.O_CREATE, 0o600))
			for _, message := range messages {
				require.NoError(t, consensus.NewWALEncoder(log).Encode(logEntry(w.liar.id(), message)))
			}
			require.NoError(t, log.Close())

			require.NotPanics(t, func() { victim.start(nil) })
			w.liar.vote(cmtproto.PrecommitType, 2, valid.BlockID, rest...)
			require.Equal(t, valid.BlockID, w.decided(2).Commit.BlockID)
		})
	}
}

func TestALogKeepsALastPartOnlyOfAWholeBlockThatIsSoundOrLocked(t *testing.T) {
	g, keys := testGenesis(1)
	for total := 1; total <= 9; total++ {
		body := make([]byte, total*partBytes-1)
		must(rand.NewChaCha8([32]byte{byte(total)}).Read(body))
		set := types.NewPartSetFromData(body, types.BlockPartSizeBytes)
		var parts []*consensus.TimedWALMessage
		for i := range total {
			parts = append(parts, logEntry("peer", partMessage(1, 0, set.GetPart(i))))
		}
		lock := &cmtcons.Vote{Vote: signVote(signed.NewValidators(g), keys[0], cmtproto.PrecommitType, 1, 0, types.BlockID{Hash: set.Hash(), PartSetHeader: set.Header()}).ToProto()}
		dropped := func(verdict error, logged ...*consensus.TimedWALMessage) int {
			return len(logged) - len(withoutFalseBlocks(slices.Clone(logged), func(got [][]byte) error {
				require.Equal(t, body, slices.Concat(got...))
				return verdict
			}))
		}
		refusal := errors.New("a false block")
		require.Zero(t, dropped(nil, parts...), "%d parts", total)
		require.Equal(t, 1, dropped(refusal, parts...))
		require.Equal(t, min(total-1, 1), dropped(nil, parts[1:]...))
		require.Zero(t, dropped(refusal, append(parts, logEntry("", lock))...))
		require.Equal(t, 1, dropped(refusal, append(parts, logEntry("peer", lock))...))
	}
}
