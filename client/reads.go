package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
)

type verifier = apiconnect.VerifierServiceClient

type answer interface {
	GetPosition() *api.Position
	GetFreshness() *api.Freshness
}

// read asks verifiers until one answers. It looks for one that is current and has the whole
// answer, and returns a stale or a partial one, marked so, only once it has tried them all.
func read[Request any, Response answer](ctx context.Context, c *Client, method func(verifier, context.Context, Request) (Response, error), request Request) (Response, error) {
	floor := c.newDoubt()
	response, err := ask(ctx, &c.verifiers, func(ctx context.Context, v verifier) (_ Response, stale bool, _ error) {
		response, err := method(v, ctx, nextTry(floor, request))
		if IsNotFound(err) { // a node that is cut off would say so for ever
			return response, saysStale(err), err
		}
		short, _ := any(response).(interface{ GetPartial() bool })
		return response, response.GetFreshness().GetStale() || short != nil && short.GetPartial(), err
	})
	if err == nil {
		floor.answered(response.GetPosition())
	}
	return response, err
}

// saysStale reports whether a verifier marked its error as stale.
func saysStale(err error) bool {
	failed, _ := errors.AsType[*connect.Error](err)
	for _, detail := range failed.Details() {
		if detail == nil { // a null in the JSON, so another node may know better
			return true
		}
		value, _ := detail.Value() // one that does not decode is no Freshness
		if fresh, ok := value.(*api.Freshness); ok {
			return fresh.Stale
		}
	}
	return false
}

// IsNotFound reports whether a read failed because the thing does not exist, or not yet.
func IsNotFound(err error) bool { return connect.CodeOf(err) == connect.CodeNotFound }

// Position returns how far the posted order has got. A feed can start from its Transactions.
func (c *Client) Position(ctx context.Context) (*api.Position, error) {
	escrow, err := c.Escrow(ctx) // the smallest read that every chain can answer
	return escrow.GetPosition(), err
}

// Window returns the blocks for which a root is open to challenge. A decree may have changed the genesis's.
func (c *Client) Window(ctx context.Context) (uint64, error) {
	chain, err := c.chainNow(ctx)
	return chain.GetWindowBlocks(), err
}

// IsDropped reports whether a read failed because no verifier's history reaches back far enough to know.
func IsDropped(err error) bool { return connect.CodeOf(err) == connect.CodeOutOfRange }

// Account returns an account's balances, with those of listed assets among them, and its newest keys.
// Calls that overlap share a request, so let all of a program's goroutines use one Client.
func (c *Client) Account(ctx context.Context, account uint64) (*api.GetAccountResponse, error) {
	out, err := c.readAccount(ctx, account)
	if err != nil {
		return nil, err
	}
	out.Balances, out.ListedBalances = append(out.Balances, out.ListedBalances...), nil
	return out, nil
}

// AccountWithAllKeys is [Client.Account] with the older keys too, which may still work.
// Those are as of the answer's position or later.
func (c *Client) AccountWithAllKeys(ctx context.Context, account uint64) (*api.GetAccountResponse, error) {
	out, err := c.Account(ctx, account)
	if err != nil {
		return nil, err
	}
	pages := [][]*api.Key{out.Keys}
	for page := out; page.MoreKeys && len(page.Keys) > 0; {
		oldest := page.Keys[0].Index
		page, err = read(ctx, c, verifier.GetAccount, &api.GetAccountRequest{Account: account, KeysBefore: &oldest, AtLeast: c.atLeast()})
		if err != nil {
			return nil, err
		} else if len(page.Keys) == 0 || page.Keys[0].Index >= oldest {
			return nil, fmt.Errorf("the verifier does not list account %d's keys before key %d; it may need an upgrade", account, oldest)
		}
		pages = append(pages, page.Keys)
	}
	slices.Reverse(pages)
	out.Keys, out.MoreKeys = slices.Concat(pages...), false
	return out, nil
}

// Key returns one entry of the key table.
func (c *Client) Key(ctx context.Context, index uint64) (*api.GetKeyResponse, error) {
	return read(ctx, c, verifier.GetKey, &api.GetKeyRequest{Index: index, AtLeast: c.atLeast()})
}

// maxPayees is the most that a verifier picks references by.
const maxPayees = 256

// Remembered returns the payments and earmarks under an account's references that the rules remember, to some payees or, with none, to all.
// It needs no history.
func (c *Client) Remembered(ctx context.Context, account uint64, payees map[uint64]bool) iter.Seq2[*api.RememberedReference, error] {
	return func(yield func(*api.RememberedReference, error) bool) {
		var only []uint64
		if len(payees) <= maxPayees {
			only = slices.Collect(maps.Keys(payees))
		}
		for from := uint64(0); ; {
			page, err := read(ctx, c, verifier.ListReferences, &api.ListReferencesRequest{Account: account, From: from, Payees: only, AtLeast: c.atLeast()})
			if connect.CodeOf(err) == connect.CodeUnimplemented {
				err = fmt.Errorf("a verifier is too old to list an account's references, and needs an upgrade: %w", err)
			}
			if err != nil {
				yield(nil, err)
				return
			}
			for _, used := range page.References {
				if (len(payees) == 0 || payees[used.To]) && !yield(used, nil) {
					return
				}
			}
			if from = page.Next; from == 0 {
				return
			}
		}
	}
}

// allOrders is the most that a verifier lists.
const allOrders = 100_000

// Orders returns all of an account's open orders.
func (c *Client) Orders(ctx context.Context, account uint64) (*api.ListOrdersResponse, error) {
	return read(ctx, c, verifier.ListOrders, &api.ListOrdersRequest{Account: account, Limit: allOrders, AtLeast: c.atLeast()})
}

// Book returns the best depth price levels on each side of a market.
func (c *Client) Book(ctx context.Context, market uint16, depth uint32) (*api.GetBookResponse, error) {
	return read(ctx, c, verifier.GetBook, &api.GetBookRequest{Market: uint32(market), Depth: depth, AtLeast: c.atLeast()})
}

// Trades returns up to limit of a market's latest trades, oldest first. Partial is set if no verifier keeps all of them.
func (c *Client) Trades(ctx context.Context, market uint16, limit uint32) (*api.ListTradesResponse, error) {
	return read(ctx, c, verifier.ListTrades, &api.ListTradesRequest{Market: uint32(market), Limit: limit, Partial: true, AtLeast: c.atLeast()})
}

// statementPage is the most lines that a verifier gives at once.
const statementPage = 50_000

// Statement returns the pages of an account's statement, from a transaction number
// up to now. If no verifier keeps that one, it fails: see [IsDropped]. If from is nil,
// it starts as early as any verifier can, and the first page's Partial says whether
// earlier lines may be missing. Tell that to the statement's reader.
// As with a feed, a from that was saved needs its signing id: see [Client.Under].
func (f Feeds) Statement(ctx context.Context, account uint64, from *uint64) iter.Seq2[*api.GetStatementResponse, error] {
	return f.statement(ctx, account, from, Span{})
}

func (f Feeds) statement(ctx context.Context, account uint64, from *uint64, span Span) iter.Seq2[*api.GetStatementResponse, error] {
	return func(yield func(*api.GetStatementResponse, error) bool) {
		for c, next, signingID := f.client, from, f.signingID; ; {
			request := &api.GetStatementRequest{Account: account, From: next, SigningId: signingID, Limit: statementPage, Partial: next == nil, AtLeast: c.atLeast()}
			request.FromTimeMs, request.ToTimeMs = milliseconds(span.Since), milliseconds(span.Before)
			page, err := read(ctx, c, unlessOld(verifier.GetStatement, func(page *api.GetStatementResponse) bool {
				return max(request.FromTimeMs, request.ToTimeMs) > 0 && page.TimeMs == 0
			}), request)
			if connect.CodeOf(err) == connect.CodeFailedPrecondition {
				err = fmt.Errorf("%w: %w", ErrRestored, err)
			}
			if !yield(page, err) || !page.GetMore() {
				return
			}
			next, signingID = &page.Next, c.SinceRead().signingID
		}
	}
}

// LatestStatement returns the last 50,000 lines of an account's statement. Partial is set if no verifier keeps all of them.
func (c *Client) LatestStatement(ctx context.Context, account uint64) (*api.GetStatementResponse, error) {
	request := &api.GetStatementRequest{Account: account, Latest: true, Limit: statementPage, Partial: true, AtLeast: c.atLeast()}
	return read(ctx, c, verifier.GetStatement, request)
}

// Transaction returns the posted transaction with this id, in hex.
func (c *Client) Transaction(ctx context.Context, id string) (*api.GetTransactionResponse, error) {
	return read(ctx, c, verifier.GetTransaction, &api.GetTransactionRequest{By: &api.GetTransactionRequest_Id{Id: id}, AtLeast: c.atLeast()})
}

// TransactionAt returns the posted transaction that used up a key's sequence number.
func (c *Client) TransactionAt(ctx context.Context, place *api.KeySequence) (*api.GetTransactionResponse, error) {
	return read(ctx, c, verifier.GetTransaction, &api.GetTransactionRequest{By: &api.GetTransactionRequest_KeySequence{KeySequence: place}, AtLeast: c.atLeast()})
}

// Batches returns up to limit batches with their roots, from the one numbered from, or the latest if that is 0.
func (c *Client) Batches(ctx context.Context, from uint64, limit uint32) (*api.ListBatchesResponse, error) {
	return read(ctx, c, verifier.ListBatches, &api.ListBatchesRequest{From: from, Limit: limit, Partial: true, AtLeast: c.atLeast()})
}

// Periods is [Client.Batches] for only the last batch of each period, which is the one that has roots.
// Unless the window is long, that is every batch.
func (c *Client) Periods(ctx context.Context, from uint64, limit uint32) (*api.ListBatchesResponse, error) {
	return read(ctx, c, verifier.ListBatches, &api.ListBatchesRequest{From: from, Limit: limit, Periods: true, Partial: true, AtLeast: c.atLeast()})
}

// Dispute returns a batch's rivals and their duels.
func (c *Client) Dispute(ctx context.Context, batch uint64) (*api.GetDisputeResponse, error) {
	return read(ctx, c, verifier.GetDispute, &api.GetDisputeRequest{Batch: batch, AtLeast: c.atLeast()})
}

// Escrow returns each asset's escrow, deposits and payouts.
func (c *Client) Escrow(ctx context.Context) (*api.GetEscrowResponse, error) {
	return read(ctx, c, verifier.GetEscrow, &api.GetEscrowRequest{AtLeast: c.atLeast()})
}
