package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
)

func TestARootWithOnlyLateBackersMustWaitForANewWindow(t *testing.T) {
	valid, invalid := game.Entry{Batch: 1, Root: merkle.Hash{1}}, game.Entry{Batch: 1, Root: merkle.Hash{2}}
	for decided, want := range map[uint64]Verdict{459: Broken, 758: Broken, 759: Held} {
		j := &judge{Report: newReport(), game: newDisputes(genesis.Default())}
		j.game.batches = append(j.game.batches, &batch{root: valid.Root})
		blocks := map[uint64][]game.Event{
			10:  {game.Backed{Entry: invalid, Stake: 1, At: 10}},
			300: {game.Backed{Entry: valid, Stake: 2, At: 300}},
			459: {game.Out{Stake: game.Stake{ID: 1}}},
		}
		blocks[decided] = append(blocks[decided], game.Finalized{Entry: valid})
		for height := range decided + 1 {
			j.checkGame(Block{Effects: &ledger.Effects{Height: height, Game: blocks[height]}})
		}
		require.Equal(t, want, j.Of(NoFalseFinal).Verdict, "decided in block %d", decided)
		require.NotEqual(t, Broken, j.Of(DisputesEnd).Verdict)
	}
}
