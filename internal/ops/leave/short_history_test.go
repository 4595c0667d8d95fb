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

func TestAWithdrawalThatHistoryHasDroppedIsNotTakenForFinal(t *testing.T) {
	g := devnet.Sample(time.Second)
	for oldest, want := range map[uint64]uint64{3: 3, 4: 5} {
		_, handler := apiconnect.NewVerifierServiceHandler(shortHistory{oldestWithdrawal: oldest})
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set(call.ChainHeader, g.ID().String())
			handler.ServeHTTP(w, r)
		}))
		server.Config.Protocols = new(http.Protocols)
		server.Config.Protocols.SetUnencryptedHTTP2(true)
		server.Start()
		t.Cleanup(func() { _ = server.Config.Close() })
		only := []string{server.URL}
		c, err := client.New(&client.Network{Genesis: g, Ledger: only, Sequencers: only, Verifiers: only})
		require.NoError(t, err)
		t.Cleanup(c.Close)

		count, err := (&run{client: c}).withdrawalsThroughLast(t.Context(), 0)
		require.NoError(t, err)
		require.Equal(t, want, count)
	}
}
