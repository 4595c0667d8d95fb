package history

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/lab/workload"
)

func TestOnlyAWholeHistorySaysThatAWithdrawalWasNeverSold(t *testing.T) {
	store, source := open(t, 1<<30), newSource(100, workload.Exchange)
	w, deed := frame.Withdrawal{To: [32]byte{1}, Asset: 300, Amount: 100}, ledger.Deed{Buyer: ledger.Address{2}, Price: 90, Height: 1}
	b := source.block(1)
	for number := range uint64(deedsPerRecord + 1) {
		b.Deeds = append(b.Deeds, ledger.Bought{Number: 1000 + number, Withdrawal: w, Deed: deed})
	}
	b.Deeds = append(b.Deeds, ledger.Bought{Number: 5000, To: [32]byte{9}, Asset: 300, Amount: 100}) // a stranger's
	add(t, store, b)
	require.Equal(t, &deed, must(store.View().Deed(1000+deedsPerRecord, w)))
	require.Nil(t, must(store.View().Deed(5000, w)))

	source.block(1) // is left out
	add(t, store, source.block(1))
	require.Equal(t, &deed, must(store.View().Deed(1000, w)))
	_, err := store.View().Deed(5000, w)
	require.ErrorIs(t, err, ErrDropped)
}
