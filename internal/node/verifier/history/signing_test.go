package history

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/lab/workload"
)

func TestATransactionsIDCoversTheSigningIDOfItsOwnBlock(t *testing.T) {
	s, store := newSource(20, workload.Exchange), open(t, 1<<30)
	for _, id := range []frame.ChainID{testChain, testChain.Restored(1, merkle.Hash{}), testChain.Restored(2, merkle.Hash{})} {
		b := s.block(1)
		if id != testChain {
			b.SigningID = &id
		}
		add(t, store, b)
		first := b.Results.Txs[0]
		want := frame.ID(id, frame.DomainSequenced, b.Frames[0].Bytes[first.Start:first.End])
		require.Equal(t, want.String(), must(store.View().ByNumber(b.Summary.FirstTransaction)).Id)
		require.Equal(t, b.Summary.FirstTransaction, must(store.View().ByID(want)).Number)
	}
}
