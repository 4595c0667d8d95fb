package client

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/sys/knownbug"
	"github.com/tidewell/quayside/internal/user/network"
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

func TestAForcedCancelAllWithNoVerifierCoversEveryOrderThatAnAccountCanHave(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, knownbug.Bug{ID: "MK63", Symptom: "orders can be left"}, func(t *testing.T) {
		keys, key := validatortest.Keys(1), validatortest.Key("rich")
		nodes := validatortest.Start(t, validatortest.Genesis(keys), keys, validatortest.Opening)
		nodes.AwaitReady(0)
		unavailable := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }))
		defer unavailable.Close()
		down := []string{unavailable.URL}
		c, err := New(&network.Network{Genesis: nodes.Genesis, Ledger: nodes.Addresses, Sequencers: down, Verifiers: down})
		require.NoError(t, err)
		defer c.Close()
		var forced int
		_, err = c.ForceCancel(t.Context(), key, key, new(api.Key), CancelAll(AllMarkets), func(*Sent) { forced++ })
		require.ErrorIs(t, err, ErrUnconfirmed)
		require.GreaterOrEqual(t, forced*ordersPerCancelAll, maxOpenOrders, "orders can be left")
	})
}
