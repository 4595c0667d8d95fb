package history

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachRunBeforeAGapHasAViewOfItsOwn(t *testing.T) {
	t.Parallel()
	c := newChain(t, 24)
	k := c.keeper(t, newFolder(t), 0).follow(c.blocks[:10])
	require.NoError(t, k.tend()) // so that the first run is partly in the archive
	k.follow(c.blocks[12:16]).follow(c.blocks[20:])
	view := k.View().WithArchive(t.Context(), nil)

	var runs []Gap
	for run := range view.Older() {
		runs = append(runs, Gap{From: run.Start(), To: run.End()})
	}
	require.Equal(t, []Gap{{From: c.blocks[12].before(), To: c.blocks[16].before()}, {To: c.blocks[10].before()}}, runs)
	for i, b := range c.blocks {
		_, err := view.AroundBlock(b.Summary.Height).Block(b.Summary.Height)
		tx, lookup := view.ByNumber(b.Summary.FirstTransaction)
		if kept := i < 10 || 12 <= i && i < 16 || 20 <= i; !kept {
			require.ErrorIs(t, err, ErrDropped)
			continue
		}
		require.NoError(t, err)
		if b.Summary.Transactions > 0 {
			require.NoError(t, lookup)
			require.Equal(t, b.Summary.Height, tx.Height)
		}
	}
}
