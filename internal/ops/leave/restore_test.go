package leave

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/sys/net/call"
)

type restorable struct {
	shortHistory
	signingID atomic.Pointer[frame.ChainID]
}

func (v *restorable) GetEscrow(ctx context.Context, r *api.GetEscrowRequest) (*api.GetEscrowResponse, error) {
	info, _ := connect.CallInfoForHandlerContext(ctx)
	info.ResponseHeader().Set(call.SigningHeader, v.signingID.Load().String())
	return v.shortHistory.GetEscrow(ctx, r)
}

func TestARunBeginsAgainAfterARestore(t *testing.T) { // GM204
	g, verifier := devnet.Sample(50*time.Millisecond), new(restorable)
	verifier.signingID.Store(new(g.ID()))
	r, runs := &run{Network: &client.Network{Genesis: g}, Tell: t.Logf}, 0
	address := serveVerifier(t, g, verifier)
	r.Network.Ledger = []string{address}
	require.NoError(t, r.inEachHistory(t.Context(), address, func(ctx context.Context) error {
		runs++
		if _, err := r.client.Escrow(ctx); err != nil || runs > 1 {
			return err
		}
		r.result.Withdrawn = []*api.Payout{{Number: 4}}
		restored := g.ID()
		restored[len(restored)-1]++
		verifier.signingID.Store(&restored)
		<-ctx.Done()
		return ctx.Err()
	}))
	require.Equal(t, 2, runs)
	require.Empty(t, r.result.Withdrawn)
}
