package light

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/sys/clock"
)

type farNode struct {
	apiconnect.LedgerServiceClient
	roundTrip time.Duration
}

func (n farNode) Submit(ctx context.Context, _ *api.LedgerSubmitRequest) (*api.LedgerSubmitResponse, error) {
	clock.Sleep(ctx, n.roundTrip)
	return &api.LedgerSubmitResponse{Refusals: []*api.LedgerRefusal{{Code: "used"}}}, ctx.Err()
}

func TestAnOfferHearsDistantNodesAndDoesNotWaitForASilentOne(t *testing.T) { // CL151
	synctest.Test(t, func(t *testing.T) {
		g := genesis.Default()
		g.Validators = []genesis.Address{{1}, {2}, {3}, {4}}
		c := &Client{Eras: NewEras(g)}
		for _, roundTrip := range []time.Duration{time.Second, time.Second, time.Second, time.Hour} {
			c.nodes = append(c.nodes, node{pinned: farNode{roundTrip: roundTrip}})
		}
		began := time.Now()
		require.Equal(t, "used", c.Offer(t.Context(), nil).GetCode())
		require.Equal(t, time.Second+patience, time.Since(began))
	})
}
