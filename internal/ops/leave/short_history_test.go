package leave

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/sys/net/call"
)

// shortHistory has nothing of an account, on a chain with three final withdrawals of five.
type shortHistory struct {
	apiconnect.UnimplementedVerifierServiceHandler
	oldestWithdrawal uint64
}

func (shortHistory) GetEscrow(context.Context, *api.GetEscrowRequest) (*api.GetEscrowResponse, error) {
	return &api.GetEscrowResponse{Withdrawals: 5, WithdrawalsFinal: 3}, nil
}

func (shortHistory) GetStatement(context.Context, *api.GetStatementRequest) (*api.GetStatementResponse, error) {
	return &api.GetStatementResponse{Partial: true}, nil
}

func (h shortHistory) GetWithdrawal(_ context.Context, r *api.GetWithdrawalRequest) (*api.GetWithdrawalResponse, error) {
	return &api.GetWithdrawalResponse{Partial: r.Number < h.oldestWithdrawal}, nil
}

func serveVerifier(t *testing.T, g *client.Genesis, verifier apiconnect.VerifierServiceHandler) (address string) {
	_, handler := apiconnect.NewVerifierServiceHandler(verifier)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(call.ChainHeader, g.ID().String())
		handler.ServeHTTP(w, r)
	}))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(func() { _ = server.Config.Close() })
	return server.URL
}

func clientOf(t *testing.T, verifier apiconnect.VerifierServiceHandler) *client.Client {
	g := devnet.Sample(time.Second)
	only := []string{serveVerifier(t, g, verifier)}
	c, err := client.New(&client.Network{Genesis: g, Ledger: only, Sequencers: only, Verifiers: only})
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return c
}

func TestAWithdrawalThatHistoryHasDroppedIsNotTakenForFinal(t *testing.T) {
	for oldest, want := range map[uint64]uint64{3: 3, 4: 5} {
		c := clientOf(t, shortHistory{oldestWithdrawal: oldest})
		count, err := (&run{client: c}).withdrawalsThroughLast(t.Context(), 0)
		require.NoError(t, err)
		require.Equal(t, want, count)
	}
}

func TestARootIsNotCalledUnbackedWhenTheWithdrawalsRecordIsGone(t *testing.T) {
	c := clientOf(t, shortHistory{oldestWithdrawal: 5})
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	other := serveVerifier(t, c.Genesis(), shortHistory{})
	ledger, err := ledgerclient.New(c.Genesis(), []string{other})
	require.NoError(t, err)
	defer ledger.Close()
	var told string
	r := &run{client: c, ledger: ledger, verifier: apiconnect.NewVerifierServiceClient(call.NewClient(), other)}
	r.Network, r.Tell = &client.Network{Genesis: c.Genesis()}, func(format string, _ ...any) {
		told = format
		stop()
	}
	require.ErrorIs(t, r.awaitPayout(ctx, 0), context.Canceled)
	require.Contains(t, told, "dropped its record")
}
