package verifier

import (
	"context"
	"encoding/hex"
	"errors"
	"math"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/history"
	"github.com/tidewell/quayside/internal/merkle"
	"github.com/tidewell/quayside/internal/rules"
)

// stateOf returns how far a batch, which may still be open, has come, and the fewest blocks until it can be final.
func (s *service) stateOf(batch uint64) (api.PostedState, uint64) {
	judge, h, view := s.judge()
	switch outline := view.outline(batch); {
	case batch <= h.agreed:
		return api.PostedState_POSTED_STATE_FINAL, 0
	case batch <= h.final.Batch:
		return api.PostedState_POSTED_STATE_POSTED, 0
	case outline != nil:
		// Final waits for replay to reach the deciding block, so that no read tells of it before another can.
		return min(judge.State(outline), api.PostedState_POSTED_STATE_CLAIMED), judge.BlocksToFinal(outline)
	case batch <= view.sealed: // it became final between the two loads
		return s.stateOf(batch)
	}
	every := s.genesis.Limits.BatchBlocks
	return api.PostedState_POSTED_STATE_POSTED, every - view.Height%every + s.genesis.Game.Window + 1
}

// GetTransaction implements the API.
func (s *service) GetTransaction(ctx context.Context, r *api.GetTransactionRequest) (*api.GetTransactionResponse, error) {
	var find func(history.View) (*api.Transaction, error)
	switch by := r.By.(type) {
	case *api.GetTransactionRequest_Id:
		var id merkle.Hash
		if err := id.UnmarshalText([]byte(by.Id)); err != nil {
			return nil, refuse(connect.CodeInvalidArgument, "a transaction's id is 64 hex digits")
		}
		find = func(v history.View) (*api.Transaction, error) { return v.ByID(id) }
	case *api.GetTransactionRequest_KeySequence:
		find = func(v history.View) (*api.Transaction, error) { return s.bySequence(v, by.KeySequence) }
	case *api.GetTransactionRequest_Number:
		find = func(v history.View) (*api.Transaction, error) { return v.ByNumber(by.Number) }
	default:
		return nil, refuse(connect.CodeInvalidArgument, "give one of id, key_sequence and number")
	}
	view, err := s.awaitHistory(ctx, r.AtLeast)
	if err != nil {
		return nil, err
	}
	out := new(api.GetTransactionResponse)
	return out, s.heavy(ctx, func() (err error) {
		if out.Transaction, err = find(*view); errors.Is(err, history.ErrNotFound) {
			return s.notFound(view.End().Height, "no such transaction is in blocks %d to %d, which is what this node keeps; it may not be posted yet",
				view.Start().Height+1, view.End().Height)
		} else if err != nil {
			return err
		}
		out.State, out.BlocksToFinal = s.stateOf(out.Transaction.Batch)
		out.Position, out.Freshness = s.stamp(view.End())
		return nil
	})
}

// bySequence never says "not found" of a number that was used before history
// starts: a client might take that as leave to send the payment again.
func (s *service) bySequence(view history.View, by *api.KeySequence) (*api.Transaction, error) {
	tx, err := view.BySequence(by.GetKey(), by.GetSequence(), by.GetForced())
	if !errors.Is(err, history.ErrNotFound) || view.Start().Transactions == 0 {
		return tx, err
	}
	var key rules.Key
	h := s.readHead(func(v rules.View) { key, _ = v.Key(by.GetKey()) })
	if by.GetForced() {
		key.NextSequence = key.NextForced
	}
	if by.GetSequence() >= key.NextSequence {
		return nil, history.ErrNotFound
	} else if h.Transactions > view.End().Transactions {
		return nil, refuse(connect.CodeUnavailable, "that sequence number is used, and this node has not yet recorded by what; retry")
	}
	return nil, history.ErrDropped
}

// GetWithdrawal implements the API.
func (s *service) GetWithdrawal(ctx context.Context, r *api.GetWithdrawalRequest) (*api.GetWithdrawalResponse, error) {
	out := &api.GetWithdrawalResponse{Withdrawal: &api.Payout{Number: r.Number}, State: api.PostedState_POSTED_STATE_POSTED}
	var count, final uint64
	h, err := s.outbox(ctx, r.AtLeast, func(v rules.View, finalCount uint64) {
		_, count = v.Outbox()
		if final = finalCount; r.Number >= count {
			return
		}
		if w, ok := v.Withdrawal(r.Number); ok {
			out.Withdrawal = &api.Payout{Number: r.Number, To: hex.EncodeToString(w.To[:]), Asset: uint32(w.Asset), Amount: w.Amount}
		}
	})
	if err != nil {
		return nil, err
	} else if r.Number >= count {
		return nil, s.notFound(h.Height, "there is no withdrawal %d: as of block %d there are %d, numbered from 0", r.Number, h.Height, count)
	}
	view, err := s.awaitRecorded(ctx, h)
	if err != nil {
		return nil, err
	}
	return out, s.heavy(ctx, func() error {
		payout, batch, err := view.Withdrawal(r.Number)
		if err == nil {
			out.Withdrawal = payout
		} else if !errors.Is(err, history.ErrNotFound) && !errors.Is(err, history.ErrDropped) {
			return err
		}
		if r.Number < final {
			out.State, out.Paid = api.PostedState_POSTED_STATE_FINAL, r.Number < h.paid
		} else if err == nil {
			out.Batch = batch
			out.State, out.BlocksToFinal = s.stateOf(batch)
			out.State = min(out.State, api.PostedState_POSTED_STATE_CLAIMED)
		}
		out.Position, out.Freshness = s.stamp(h.Position)
		return nil
	})
}

// GetStatement implements the API.
func (s *service) GetStatement(ctx context.Context, r *api.GetStatementRequest) (out *api.GetStatementResponse, _ error) {
	limit, err := limitOf(r.Limit, 1000, 50_000)
	if err == nil {
		_, err = s.awaitHead(ctx, r.AtLeast)
	}
	if err != nil {
		return nil, err
	}
	var account rules.Account
	var exists bool
	h := s.readHead(func(v rules.View) { account, exists = v.Account(r.Account) })
	if !exists {
		return nil, s.noAccount(r.Account, h.Position)
	}
	holdings := history.Holdings{Account: r.Account, At: h.Transactions, Amounts: make([]uint64, len(s.genesis.Assets))}
	for _, balance := range account.Balances {
		holdings.Amounts[balance.Asset] = balance.Total()
	}
	if !r.Latest && r.GetFrom() > h.Transactions {
		return nil, refuse(connect.CodeUnavailable, "this node has %d transactions, short of %d; retry, or ask another verifier", h.Transactions, r.GetFrom())
	}
	view, err := s.awaitRecorded(ctx, h)
	if err != nil {
		return nil, err
	}
	err = s.heavy(ctx, func() (err error) {
		from := view.Start().Transactions
		if r.Latest {
			from, err = view.StartOfLatest(holdings, limit)
			limit = math.MaxInt // the first transaction is taken whole, and must not push the last off the page
		} else if r.From != nil {
			from = *r.From
		}
		if err == nil {
			out, err = view.Statement(holdings, from, limit)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	out.Position, out.Freshness = s.stamp(h.Position)
	return out, nil
}

// ListTrades implements the API.
func (s *service) ListTrades(ctx context.Context, r *api.ListTradesRequest) (*api.ListTradesResponse, error) {
	limit, err := limitOf(r.Limit, 50, 1000)
	if err == nil {
		err = s.checkMarket(r.Market)
	}
	if err != nil {
		return nil, err
	}
	view, err := s.awaitHistory(ctx, r.AtLeast)
	if err != nil {
		return nil, err
	}
	out := new(api.ListTradesResponse)
	return out, s.heavy(ctx, func() (err error) {
		out.Trades, err = view.LatestTrades(uint8(r.Market), limit)
		out.Position, out.Freshness = s.stamp(view.End())
		return err
	})
}

// ListBlocks implements the API.
func (s *service) ListBlocks(ctx context.Context, r *api.ListBlocksRequest) (*api.ListBlocksResponse, error) {
	limit, err := limitOf(r.Limit, 300, 2000)
	if err != nil {
		return nil, err
	}
	view, err := s.awaitHistory(ctx, r.AtLeast)
	if err != nil {
		return nil, err
	}
	out := new(api.ListBlocksResponse)
	return out, s.heavy(ctx, func() (err error) {
		if r.From != 0 && r.From <= view.Start().Height {
			return history.ErrDropped
		}
		out.Blocks, err = view.Blocks(window(r.From, limit, view.End().Height))
		out.Position, out.Freshness = s.stamp(view.End())
		return err
	})
}

// window returns the run of limit numbers that starts at from, or if that is 0, ends at newest.
func window(from uint64, limit int, newest uint64) (first, last uint64) {
	if from == 0 {
		return max(newest, uint64(limit)) - uint64(limit) + 1, newest
	}
	return from, min(newest, min(from, newest)+uint64(limit)-1)
}
