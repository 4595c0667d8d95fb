package client

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAForcedCancelIsSentAgainIfAnOrderWaitsBehindTheFirst(t *testing.T) {
	all, cancel := CancelAll(AllMarkets), Cancel(0, 1)
	waits := func(op Op) Waiting { return Waiting{Sent: new(Sent), Ops: []Op{op}} }
	require.Nil(t, repeated([]Waiting{waits(all)}, all), "another key's order may wait behind it")
	first, order, last := waits(cancel), waits(Place(Order{Price: 1, Lots: 1})), waits(cancel)
	require.Nil(t, repeated(nil, cancel))
	require.Nil(t, repeated([]Waiting{first, order}, cancel))
	require.Same(t, last.Sent, repeated([]Waiting{first, order, last}, cancel))
}

func TestAForcedCancelIsRepeatedOnlyForTheOrdersThatItCovers(t *testing.T) {
	for cancel, covers := range map[Op]bool{
		CancelAll(AllMarkets): true, CancelAll(2): true, Cancel(2, 7): true,
		CancelAll(1): false, Cancel(1, 7): false, Cancel(2, 8): false,
	} {
		require.Equal(t, covers, removes(cancel, 2, 7), "%+v", cancel)
	}
}
