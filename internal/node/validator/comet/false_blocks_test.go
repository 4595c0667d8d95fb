package comet

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tidewell/quayside/internal/ledgerclient/signed"
)

const partBytes = int(types.BlockPartSizeBytes)

// withField adds a field to a block's encoding.
func withField(block *types.Block, field protowire.Number, value []byte) offer {
	body := protowire.AppendBytes(protowire.AppendTag(signed.Marshal(must(block.ToProto())), field, protowire.BytesType), value)
	return offerOf(block, types.NewPartSetFromData(body, types.BlockPartSizeBytes))
}

func withUnknownField(block *types.Block) offer { return withField(block, 15, []byte{1}) }

// withAnotherRound changes the round of the last commit, which the block's hash leaves out.
func withAnotherRound(block *types.Block) offer {
	message := must(block.ToProto())
	message.LastCommit.Round++
	return plainly(must(types.BlockFromProto(message)))
}

func TestTwoBlocksWithOneHashStopNoValidator(t *testing.T) {
	for name, c := range map[string]struct {
		turn int64
		twin func(*types.Block) offer
	}{
		"another encoding":              {2, withUnknownField},
		"another round in its commit":   {2, withAnotherRound},
		"a last commit in block 1":      {1, withAnotherRound},
		"another encoding of the first": {1, withUnknownField},
	} {
		t.Run(name, func(t *testing.T) {
			w := newCluster(t, c.turn)
			block := w.liar.block()
			valid, twin := plainly(block), c.twin(block)
			require.Equal(t, valid.Hash, twin.Hash)
			w.atOnce(func() {
				w.liar.propose(twin, w.honest[0])
				w.liar.propose(valid, w.honest[1:]...)
				w.liar.back(valid, w.honest...)
			})
			require.Equal(t, valid.BlockID, w.decided(c.turn).Commit.BlockID)
			w.decided(c.turn + 1)
		})
	}
}

// The gate never sees some of the parts, since consensus has them from its log.
func TestNoOrderOfPartsGetsATwinIn(t *testing.T) {
	for name, c := range map[string]struct{ backwards, restart bool }{
		"last first": {true, false}, "last after a restart": {false, true}, "first after a restart": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newCluster(t, 2)
			block, victim := w.liar.block(make([]byte, 3*partBytes)), w.honest[3]
			valid, twin := plainly(block), withAnotherRound(block)
			parts := w.liar.parts(twin)
			if c.backwards {
				slices.Reverse(parts)
			}
			w.atOnce(func() {
				w.liar.send(victim, consensus.DataChannel, w.liar.proposal(twin), parts[0], parts[1], parts[2])
				for _, m := range w.honest[:3] {
					w.liar.send(m, consensus.DataChannel, w.liar.proposal(valid))
				}
			})
			w.await("the twin's parts", func() bool {
				held := victim.engine.consensus.GetRoundState().ProposalBlockParts
				return held != nil && held.GetPart(1) != nil && held.GetPart(2) != nil
			})
			if c.restart {
				victim.stop()
				victim.start(nil)
			}
			w.liar.send(victim, consensus.DataChannel, parts[3], parts[0])
			require.Contains(t, victim.logged(), "refused a proposed block")
			w.liar.propose(valid, w.honest[:3]...)
			w.liar.back(valid, w.honest...)
			require.Equal(t, valid.BlockID, w.decided(2).Commit.BlockID)
		})
	}
}

func TestARestartInTheMiddleOfABlockLosesNoPart(t *testing.T) {
	w := newCluster(t, 2)
	valid, m := plainly(w.liar.block(make([]byte, 3*partBytes))), w.honest[3]
	for _, m := range w.honest {
		m.holdRelay(time.Hour)
	}
	parts := w.liar.parts(valid)
	w.liar.send(m, consensus.DataChannel, w.liar.proposal(valid), parts[0], parts[1])
	w.await("two parts", func() bool {
		held := m.engine.consensus.GetRoundState().ProposalBlockParts
		return held != nil && held.GetPart(1) != nil
	})
	m.stop()
	m.start(nil)
	w.liar.send(m, consensus.DataChannel, parts[3], parts[2])
	w.await("the whole block", func() bool { return m.engine.consensus.GetRoundState().ProposalBlock.HashesTo(valid.Hash) })
}

func TestAFalseBlockCostsOneRound(t *testing.T) {
	dated := func(l *liar) offer {
		message := must(l.block().ToProto())
		message.Header.Time = time.Date(9999, 12, 31, 23, 59, 59, 999_999_999, time.UTC)
		return plainly(must(types.BlockFromProto(message)))
	}
	empties := func(list, entry protowire.Number) func(*liar) offer {
		return func(l *liar) offer {
			return withField(l.block(), list, bytes.Repeat(protowire.AppendBytes(protowire.AppendTag(nil, entry, protowire.BytesType), nil), 100_000))
		}
	}
	for name, c := range map[string]struct {
		turn  int64
		make  func(*liar) offer
		cause string
	}{
		"dated at the end of time":  {2, dated, "it is dated 9999"},
		"the first, dated likewise": {1, dated, "it is dated 9999"},
		"oddly encoded":             {2, func(l *liar) offer { return withUnknownField(l.block()) }, "canonical encoding"},
		"with a false last commit":  {2, func(l *liar) offer { return withAnotherRound(l.block()) }, "did not sign block 1"},
		"of empty transactions":     {2, empties(2, 1), "more transactions"},
		"of empty evidence":         {2, empties(3, 1), "more evidence"},
		"of empty signatures":       {2, empties(4, 4), "more signatures"},
		"with an empty last part": {2, func(l *liar) offer {
			block := l.block(make([]byte, partBytes/2))
			block = l.block(make([]byte, partBytes/2+partBytes-block.Size()))
			return offerOf(block, signed.PartsOf(signed.Marshal(must(block.ToProto())), nil))
		}, "last part is empty"},
	} {
		t.Run(name, func(t *testing.T) {
			w := newCluster(t, c.turn)
			bad := c.make(w.liar)
			w.liar.propose(bad, w.honest...)
			w.liar.vote(cmtproto.PrevoteType, c.turn, bad.BlockID, w.honest...)
			w.liarAway.Store(true)
			require.EqualValues(t, 1, w.decided(c.turn).Commit.Round)
			require.Contains(t, w.honest[0].logged(), c.cause)
		})
	}
}

func TestABlockUnderAnothersNameIsNotTakenForItsOwn(t *testing.T) {
	w := newCluster(t, 2)
	message := must(w.liar.block().ToProto())
	message.Header.ProposerAddress = w.honest[0].key.PubKey().Address()
	named := plainly(must(types.BlockFromProto(message)))
	w.liar.propose(named, w.honest...)
	require.Equal(t, named.BlockID, w.decided(2).Commit.BlockID)
	w.decided(3)
	require.Equal(t, 1, strings.Count(w.honest[0].logged(), "proposed block"))
	require.Contains(t, w.honest[0].logged(), "proposed block 3")
}
