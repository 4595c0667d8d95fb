package cli

import (
	"context"
	"crypto/ed25519"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/sys/catalog"
	"github.com/tidewell/quayside/internal/user/network"
)

// listingVerifier knows of a market 9, in which each account has an order.
type listingVerifier struct {
	apiconnect.UnimplementedVerifierServiceHandler
}

func (listingVerifier) GetChain(context.Context, *api.GetChainRequest) (*api.GetChainResponse, error) {
	n, err := network.Load("cluster")
	if err != nil {
		return nil, err
	}
	chain := &api.GetChainResponse{CatalogRevision: 1, Assets: catalog.Assets(n.Genesis.Catalog(), 0, frame.MaxAssets)}
	listed := uint32(len(chain.Assets))
	chain.Assets = append(chain.Assets, &api.Asset{Id: listed, Symbol: "MAR27", Supply: 1000})
	for id, name := range strings.Fields("A B C D E F G H I MAR27-USD") {
		chain.Markets = append(chain.Markets, &api.Market{Id: uint32(id), Name: name, Base: listed, Lot: 1, Tick: 1})
	}
	return chain, nil
}

func (listingVerifier) ListOrders(context.Context, *api.ListOrdersRequest) (*api.ListOrdersResponse, error) {
	return &api.ListOrdersResponse{Position: &api.Position{}, Orders: []*api.Order{{Id: 7, Market: 9, Lots: 5}}}, nil
}

func TestACancelFindsAListedMarketWithoutTheLedger(t *testing.T) { // CL153
	foundWithVerifier(t, listingVerifier{}, 0)
	order := func(line string) []string { return strings.Fields("order " + line + " --network cluster --account 0") }
	require.Regexp(t, "5 MAR27 at .* in MAR27-USD", succeed(t, order("list")...))
	refuse(t, "absent.key", order("cancel MAR27-USD 7 --key absent.key")...) // which it reads once it has the market
	refuse(t, "more may be listed", order("place sell 5 MAR27-USD --price 1 --key absent.key")...)
}

func TestAProgramFindsAListedMarketWithoutTheLedgerOnlyToCancel(t *testing.T) { // CL300
	foundWithVerifier(t, listingVerifier{}, 0)
	n, err := network.Load("cluster")
	require.NoError(t, err)
	c, err := client.New(n)
	require.NoError(t, err)
	defer c.Close()
	market, err := c.Market("MAR27-USD")
	require.NoError(t, err)
	require.EqualValues(t, 9, market)

	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	_, err = c.Force(t.Context(), key, key, new(api.Key), client.Place(client.Order{Market: market, ID: 1, Price: 1, Lots: 1}))
	require.ErrorIs(t, err, client.ErrNotTaken)
	require.ErrorContains(t, err, "only a verifier says that market 9 is MAR27-USD")
}
