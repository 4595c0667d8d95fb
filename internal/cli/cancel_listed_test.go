package cli

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/sys/knownbug"
	"github.com/tidewell/quayside/internal/user/network"
)

type listingVerifier struct{ quietAccount }

func (listingVerifier) GetChain(context.Context, *api.GetChainRequest) (*api.GetChainResponse, error) {
	return &api.GetChainResponse{Markets: []*api.Market{{Id: 9, Name: "MAR27-USD"}}}, nil
}

func TestACancelFindsAListedMarketWithoutTheLedger(t *testing.T) {
	knownbug.Expect(t, knownbug.Bug{ID: "CL153", Symptom: "more may be listed"}, func(t *testing.T) {
		foundWithVerifier(t, listingVerifier{}, 0)
		n, err := network.Load("cluster")
		require.NoError(t, err)
		c, err := client.New(n)
		require.NoError(t, err)
		defer c.Close()
		market, err := c.Market("MAR27-USD")
		require.NoError(t, err)
		require.EqualValues(t, 9, market)
	})
}
