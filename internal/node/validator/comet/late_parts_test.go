package comet

import (
	"testing"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

// A part can wait in the queue of consensus while a round ends, and so join the block that is gathered anew for a commit.
func TestAPartFromAnEarlierRoundDoesNotKeepItsBlockOut(t *testing.T) {
	w := newCluster(t, 2)
	block := plainly(w.liar.block(make([]byte, 2*partBytes)))
	require.EqualValues(t, 3, block.parts.Total())
	const queueIsRead = -1
	for name, events := range map[string][]int{
		"it is sent again":       {1, queueIsRead, 0, 2},
		"it is not sent again":   {1, queueIsRead, 2},
		"it is read after those": {1, 2, queueIsRead, 2, 2},
	} {
		t.Run(name, func(t *testing.T) {
			var queue []*types.Part
			state := &cstypes.RoundState{Height: 2}
			g := &gate{
				deliver: func(e p2p.Envelope) {
					queue = append(queue, must(types.PartFromProto(&e.Message.(*cmtcons.BlockPart).Part)))
				},
				arrived: func(int64, int32) {}, validators: w.validators, state: func() *cstypes.RoundState { return state }, log: quiet,
			}
			g.decided(1)
			send := func(index int) {
				part := block.parts.GetPart(index)
				g.part(g.open.Load(), p2p.Envelope{Message: partMessage(2, 0, part)}, part)
			}
			read := func() {
				for _, part := range queue {
					require.True(t, must(state.ProposalBlockParts.AddPart(part)), "part %d was let through twice", part.Index)
				}
				queue = nil
			}

			state.ProposalBlockParts = types.NewPartSetFromHeader(block.PartSetHeader)
			send(0)
			state.Round, state.ProposalBlockParts = 1, types.NewPartSetFromHeader(block.PartSetHeader)
			for _, event := range events {
				if event == queueIsRead {
					read()
				} else {
					send(event)
				}
			}
			read()
			require.True(t, state.ProposalBlockParts.IsComplete(), "consensus has only %s", state.ProposalBlockParts.StringShort())
		})
	}
}
