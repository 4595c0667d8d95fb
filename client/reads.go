package client

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
)

type verifier = apiconnect.VerifierServiceClient

type answer interface {
	GetPosition() *api.Position
	GetFreshness() *api.Freshness
}

var errStale = errors.New("its answer is stale")

// read asks verifiers until one answers. It looks for one that is current, and
// returns a stale answer, marked so, only after as many tries as there are nodes.
func read[Request any, Response answer](ctx context.Context, c *Client, method func(verifier, context.Context, Request) (Response, error), request Request) (Response, error) {
	var response Response
	tries := 0
	err := c.verifiers.try(ctx, func(v verifier) (err error) {
		ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
		defer cancel()
		tries++
		if response, err = method(v, ctx, request); err == nil && response.GetFreshness().GetStale() && tries < len(c.verifiers.nodes) {
			return errStale
		}
		return err
	})
	if err != nil {
		var none Response
		return none, err
	}
	c.saw(response.GetPosition().GetHeight())
	return response, nil
}

// IsNotFound reports whether a read failed because the thing does not exist, or not yet.
func IsNotFound(err error) bool { return connect.CodeOf(err) == connect.CodeNotFound }

// Account returns an account's balances and keys.
func (c *Client) Account(ctx context.Context, account uint64) (*api.GetAccountResponse, error) {
	return read(ctx, c, verifier.GetAccount, &api.GetAccountRequest{Account: account, AtLeast: c.atLeast()})
}

// Key returns one entry of the key table.
func (c *Client) Key(ctx context.Context, index uint64) (*api.GetKeyResponse, error) {
	return read(ctx, c, verifier.GetKey, &api.GetKeyRequest{Index: index, AtLeast: c.atLeast()})
}

// Orders returns all of an account's open orders.
func (c *Client) Orders(ctx context.Context, account uint64) (*api.ListOrdersResponse, error) {
	const all = 100_000
	return read(ctx, c, verifier.ListOrders, &api.ListOrdersRequest{Account: account, Limit: all, AtLeast: c.atLeast()})
}

// Book returns the best depth price levels on each side of a market.
func (c *Client) Book(ctx context.Context, market uint8, depth uint32) (*api.GetBookResponse, error) {
	return read(ctx, c, verifier.GetBook, &api.GetBookRequest{Market: uint32(market), Depth: depth, AtLeast: c.atLeast()})
}

// Transaction returns the posted transaction with this id, in hex.
func (c *Client) Transaction(ctx context.Context, id string) (*api.GetTransactionResponse, error) {
	return read(ctx, c, verifier.GetTransaction, &api.GetTransactionRequest{By: &api.GetTransactionRequest_Id{Id: id}, AtLeast: c.atLeast()})
}

// TransactionAt returns the posted transaction that used up a key's sequence number.
func (c *Client) TransactionAt(ctx context.Context, place *api.KeySequence) (*api.GetTransactionResponse, error) {
	return read(ctx, c, verifier.GetTransaction, &api.GetTransactionRequest{By: &api.GetTransactionRequest_KeySequence{KeySequence: place}, AtLeast: c.atLeast()})
}

// Withdrawal returns the state of the withdrawal with this number.
func (c *Client) Withdrawal(ctx context.Context, number uint64) (*api.GetWithdrawalResponse, error) {
	return read(ctx, c, verifier.GetWithdrawal, &api.GetWithdrawalRequest{Number: number, AtLeast: c.atLeast()})
}

// Batches returns up to limit batches with their roots, from the one numbered from, or the latest if that is 0.
func (c *Client) Batches(ctx context.Context, from uint64, limit uint32) (*api.ListBatchesResponse, error) {
	return read(ctx, c, verifier.ListBatches, &api.ListBatchesRequest{From: from, Limit: limit, AtLeast: c.atLeast()})
}

// Dispute returns a batch's rivals and their duels.
func (c *Client) Dispute(ctx context.Context, batch uint64) (*api.GetDisputeResponse, error) {
	return read(ctx, c, verifier.GetDispute, &api.GetDisputeRequest{Batch: batch, AtLeast: c.atLeast()})
}

// Escrow returns each asset's escrow, deposits and payouts.
func (c *Client) Escrow(ctx context.Context) (*api.GetEscrowResponse, error) {
	return read(ctx, c, verifier.GetEscrow, &api.GetEscrowRequest{AtLeast: c.atLeast()})
}

// WaitPaid waits until the ledger has paid a withdrawal. It passes each state that it sees to progress, if not nil.
func (c *Client) WaitPaid(ctx context.Context, number uint64, progress func(*api.GetWithdrawalResponse)) error {
	for {
		state, err := c.Withdrawal(ctx, number)
		if err != nil || state.Paid {
			return err
		}
		if progress != nil {
			progress(state)
		}
		if err := sleep(ctx, c.genesis.BlockTime()); err != nil {
			return err
		}
	}
}
