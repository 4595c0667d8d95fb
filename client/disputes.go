package client

import (
	"context"

	"github.com/tidewell/quayside/api"
)

// DisputedBatches returns the latest batches that had an invalid root, up to limit, oldest first.
func (c *Client) DisputedBatches(ctx context.Context, limit uint32) (*api.ListBatchesResponse, error) {
	return read(ctx, c, verifier.ListBatches, &api.ListBatchesRequest{Disputed: true, Limit: limit, Partial: true, AtLeast: c.atLeast()})
}

// WholeDispute is [Client.Dispute] with as many rivals and duels as a verifier keeps.
// If stake is not nil, it has only that stake's duels.
func (c *Client) WholeDispute(ctx context.Context, batch uint64, stake *uint64) (*api.GetDisputeResponse, error) {
	const all = 4096
	return read(ctx, c, verifier.GetDispute, &api.GetDisputeRequest{Batch: batch, Stake: stake, Limit: all, AtLeast: c.atLeast()})
}
