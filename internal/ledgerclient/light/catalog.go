package light

import (
	"context"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
)

// Catalog returns a page of the assets and markets. Nodes must agree on it as for [Client.Account].
// One of an earlier release has no such call, and counts as saying that the catalog is the genesis's.
func (c *Client) Catalog(ctx context.Context, r *api.LedgerGetCatalogRequest) (*api.LedgerGetCatalogResponse, error) {
	return agreed(ctx, c, func(ctx context.Context, n node) (*api.LedgerGetCatalogResponse, error) {
		page, err := n.pinned.GetCatalog(ctx, r)
		if connect.CodeOf(err) != connect.CodeUnimplemented {
			return page, err
		}
		at, err := n.pinned.GetCursors(ctx, &api.LedgerGetCursorsRequest{})
		return &api.LedgerGetCatalogResponse{Height: at.GetHeight(), Fixed: true}, err
	})
}
