package reads

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/node/verifier/history"
	"github.com/tidewell/quayside/internal/node/verifier/replica"
)

// stateOf returns how far a batch, which may still be open, has come, and the fewest blocks until it can be final.
func (s *Service) stateOf(batch uint64) (api.PostedState, uint64) {
	judge, h, view := s.Judge()
	switch outline := view.Outline(batch); {
	case h.Final.Batch < batch && batch <= min(view.Floor, max(h.Agreed, s.trusted.Load())): // the node has started early
		return api.PostedState_POSTED_STATE_POSTED, s.blocksToFinal(batch, view)
	case batch <= h.Agreed:
		return api.PostedState_POSTED_STATE_FINAL, 0
	case batch <= h.Final.Batch:
		return api.PostedState_POSTED_STATE_POSTED, 0
	case outline != nil:
		// Final waits for replay to reach the deciding block, so that no read tells of it before another can.
		return min(judge.State(outline), api.PostedState_POSTED_STATE_CLAIMED), judge.BlocksToFinal(outline)
	case batch <= view.Sealed: // it became final between the two loads
		return s.stateOf(batch)
	}
	return api.PostedState_POSTED_STATE_POSTED, judge.Of(batch).BlocksFromEnd(max(s.Genesis.Limits.BatchBlocks, view.Params.Long.Period))
}

// GetTransaction implements the API.
func (s *Service) GetTransaction(ctx context.Context, r *api.GetTransactionRequest) (*api.GetTransactionResponse, error) {
	var find func(history.View) (*api.Transaction, error)
	var h *replica.Head // which history has reached
	switch by := r.By.(type) {
	case *api.GetTransactionRequest_Id:
		var id merkle.Hash
		if err := id.UnmarshalText([]byte(by.Id)); err != nil {
			return nil, malformed("a transaction's id is 64 hex digits")
		}
		find = func(v history.View) (*api.Transaction, error) { return s.byID(v, id, r.AfterHeight) }
	case *api.GetTransactionRequest_KeySequence:
		find = func(v history.View) (*api.Transaction, error) { return s.bySequence(v, by.KeySequence) }
	case *api.GetTransactionRequest_Number:
		find = func(v history.View) (*api.Transaction, error) { return v.ByNumber(by.Number) }
	case *api.GetTransactionRequest_Deposit:
		if by.Deposit == 0 {
			return nil, malformed("the inbox's items are numbered from 1")
		}
		find = func(v history.View) (*api.Transaction, error) { return deposit(v, by.Deposit, h) }
	default:
		return nil, malformed("give one of id, key_sequence, number and deposit")
	}
	h, err := s.awaitHead(ctx, r.AtLeast)
	if err == nil && isBySavedNumber(r) {
		err = s.checkNumber(r.SigningId)
	}
	if err != nil {
		return nil, err
	}
	view, err := s.awaitRecorded(ctx, h)
	if err != nil {
		return nil, err
	}
	out := new(api.GetTransactionResponse)
	return out, s.withHistory(ctx, view, func(view history.View) (err error) {
		if out.Transaction, err = find(view); errors.Is(err, history.ErrNotFound) {
			return s.notFound(view.End().Height, "no such transaction is posted as of block %d", view.End().Height)
		} else if err != nil {
			return err
		}
		out.State, out.BlocksToFinal = s.stateOf(out.Transaction.Batch)
		out.Position, out.Freshness = s.stamp(view.End())
		return nil
	})
}

// byID says "not found" only if it has searched every block after a height that holds a transaction.
func (s *Service) byID(view history.View, id merkle.Hash, after uint64) (*api.Transaction, error) {
	tx, err := view.Between(after, math.MaxUint64).ByID(id)
	switch {
	case !view.LacksTransactions() || view.Start().Height <= after:
		return tx, err
	case errors.Is(err, history.ErrNotFound):
		return nil, history.ErrDropped
	case err != nil || tx.Effect == api.Effect_EFFECT_APPLIED:
		return tx, err
	}
	// This copy changed nothing, but one from before history starts may have.
	_, err = s.bySequence(view, &api.KeySequence{Key: tx.Key, Sequence: tx.Sequence, Forced: tx.Route == api.Route_ROUTE_FORCED})
	if err != nil && !errors.Is(err, history.ErrNotFound) {
		return nil, err
	}
	return tx, nil
}

// deposit says "not found" only of one that the ledger has not placed. Even a whole history may
// not find the others, since earlier releases recorded neither a deposit's number nor a block's count.
func deposit(view history.View, inboxNumber uint64, h *replica.Head) (*api.Transaction, error) {
	if inboxNumber > h.InboxPlaced { // so waiting for one never needs the archive
		view = view.Between(max(h.Height, 1)-1, math.MaxUint64)
	}
	tx, err := view.Deposit(inboxNumber)
	if !errors.Is(err, history.ErrNotFound) {
		return tx, err
	}
	last, err := view.Blocks(view.End().Height, view.End().Height)
	switch {
	case err != nil:
		return nil, err
	case len(last) > 0 && inboxNumber > max(h.InboxPlaced, last[0].InboxPlaced):
		return nil, history.ErrNotFound
	case len(last) == 0 || view.LacksTransactions():
		return nil, history.ErrDropped
	}
	return nil, refuse(connect.CodeOutOfRange, "item %d of the inbox is posted, but it is no deposit, or an earlier release recorded it without its number; "+
		"look in the account's statement", inboxNumber)
}

// mend repairs or cuts out the damage that a read met, and returns that read's answer.
func (s *Service) mend(damage error) error {
	s.Log.Warn("history is damaged, and is being mended", "error", damage)
	if err := s.History.Mend(damage); err != nil {
		return refuse(connect.CodeUnavailable, "this node found damage in its history, and cannot mend it for now; ask another verifier")
	}
	s.publishHistory()
	return refuse(connect.CodeUnavailable, "this node found damage in its history, and has mended it; retry, or ask another verifier")
}

// outOfRange refuses a read whose answer may lie before history starts.
func (s *Service) outOfRange() error {
	view := s.Recorded.Get()
	kept := &api.HistoryRange{Refilling: s.IsRefilling()}
	kept.From, _ = s.stamp(view.Start())
	kept.To, _ = s.stamp(view.End())
	refusal := connect.NewError(connect.CodeOutOfRange, fmt.Errorf(
		"this node cannot tell: it has no history before block %d (transaction %d); ask a verifier that keeps more",
		kept.From.Height+1, kept.From.Transactions))
	if detail, err := connect.NewErrorDetail(kept); err == nil {
		refusal.AddDetail(detail)
	}
	return refusal
}

// allowPartial refuses an answer that is short of history, unless the request allows one.
func allowPartial(short, allowed bool) error {
	if short && !allowed {
		return history.ErrDropped
	}
	return nil
}

// bySequence never says "not found" of a number that was used before history
// starts: a client might take that as leave to send the payment again.
func (s *Service) bySequence(view history.View, by *api.KeySequence) (*api.Transaction, error) {
	var unused bool
	h := s.ReadHead(func(v exchange.View) { unused = isUnused(v, by) })
	if unused { // so waiting for one never needs the archive
		view = view.Between(h.Height, math.MaxUint64)
	}
	tx, err := view.BySequence(by.GetKey(), by.GetSequence(), by.GetForced())
	if !errors.Is(err, history.ErrNotFound) || !view.LacksTransactions() {
		return tx, err
	}
	if unused {
		return nil, history.ErrNotFound
	} else if h.Transactions > view.End().Transactions {
		return nil, refuse(connect.CodeUnavailable, "that sequence number is used, and this node has not yet recorded by what; retry")
	}
	return nil, history.ErrDropped
}

// isUnused is false in doubt, as of the operator's key, which has no cell.
func isUnused(v exchange.View, by *api.KeySequence) bool {
	key, _ := v.Key(by.GetKey())
	switch {
	case by.GetKey() == frame.OperatorKey:
		return false
	case !by.GetForced():
		return by.GetSequence() >= key.NextSequence
	case by.GetSequence() < frame.Dated:
		return by.GetSequence() >= key.NextForced
	}
	return by.GetSequence() >= v.NextDated(by.GetKey())
}

// GetWithdrawal implements the API.
func (s *Service) GetWithdrawal(ctx context.Context, r *api.GetWithdrawalRequest) (*api.GetWithdrawalResponse, error) {
	out := &api.GetWithdrawalResponse{Withdrawal: &api.Payout{Number: r.Number}, State: api.PostedState_POSTED_STATE_POSTED}
	var count, final uint64
	var inState bool
	h, err := s.outbox(ctx, r.AtLeast, func(v exchange.View, finalCount uint64) {
		_, count = v.Outbox()
		final = finalCount
		if r.Number >= count {
			return
		}
		if w, ok := v.Withdrawal(r.Number); ok {
			inState = true
			out.Withdrawal = describePayout(r.Number, w.Withdrawal)
		}
	})
	if err = cmp.Or(err, s.checkNumber(r.SigningId)); err != nil {
		return nil, err
	} else if r.Number >= count {
		return nil, s.noWithdrawal(r.Number, count, h)
	}
	view, err := s.awaitRecorded(ctx, h)
	if err != nil {
		return nil, err
	}
	return out, s.withHistory(ctx, view, func(view history.View) error {
		payout, tx, err := view.Withdrawal(r.Number)
		if err == nil {
			out.Withdrawal, out.Transaction = payout, &tx.Number
		} else if !errors.Is(err, history.ErrNotFound) && !errors.Is(err, history.ErrDropped) {
			return err
		}
		if r.Number < final {
			out.State, out.Paid = api.PostedState_POSTED_STATE_FINAL, r.Number < h.Paid
		} else if err == nil {
			out.Batch = tx.Batch
			out.State, out.BlocksToFinal = s.stateOf(tx.Batch)
			out.State = min(out.State, api.PostedState_POSTED_STATE_CLAIMED)
		}
		if r.Number >= final {
			base := s.Ledger.Get()
			out.Overtime, out.BackingFrom = base.Overtime.Tell(base.Height, s.Genesis.BlockTime()), base.BackingFrom
		}
		if err := s.tellWhoIsPaid(out, h, view); err != nil {
			return err
		}
		out.Position, out.Freshness = s.stamp(h.Position)
		out.Partial = err != nil && (!inState || r.Number >= final)
		return allowPartial(out.Partial, r.Partial)
	})
}

// GetStatement implements the API.
func (s *Service) GetStatement(ctx context.Context, r *api.GetStatementRequest) (out *api.GetStatementResponse, _ error) {
	limit, err := limitOf(r.Limit, 1000, 50_000)
	err = cmp.Or(err, checkTimes(r.FromTimeMs, r.ToTimeMs))
	if r.Latest && (r.FromTimeMs != 0 || r.ToTimeMs != 0) {
		err = malformed("give `latest` or times, and not both")
	}
	if err == nil {
		_, err = s.awaitHead(ctx, r.AtLeast)
	}
	signingID, _ := s.Lookout.SigningID()
	if err == nil && !r.Latest {
		err = start{r.From, r.SigningId}.check(s.ID, signingID)
	}
	if err != nil {
		return nil, err
	}
	var account exchange.Account
	var exists bool
	h := s.ReadHead(func(v exchange.View) { account, exists = v.Account(r.Account) })
	if !exists {
		return nil, s.noAccount(r.Account, h.Position)
	}
	holdings := history.Holdings{Account: r.Account, At: h.Transactions, Amounts: make([]uint64, len(h.Catalog.Assets))}
	for _, balance := range account.Balances {
		holdings.Amounts[balance.Asset] = balance.Total()
	}
	if !r.Latest && r.GetFrom() > h.Transactions {
		return nil, s.notYetPosted(h, r.GetFrom())
	}
	view, err := s.awaitRecorded(ctx, h)
	if err != nil {
		return nil, err
	}
	err = s.withHistory(ctx, view, func(view history.View) (err error) {
		out, err = orOlder(view, func(v history.View, older bool) (*api.GetStatementResponse, error) {
			if older && v.End().Transactions < holdings.At {
				return s.olderStatement(v, holdings, r, limit)
			}
			return statement(v, holdings, r, limit)
		})
		if err == nil && (r.FromTimeMs != 0 || r.ToTimeMs != 0) {
			if out.TimeMs = h.TimeMs; h.TimeMs == 0 {
				out.TimeMs, err = timeAt(view, h.Position)
			}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	out.SigningId = signingID.String()
	out.Position, out.Freshness = s.stamp(h.Position)
	return out, nil
}

// olderStatement gives a page that ends before the gap after a view. The present holdings cannot anchor it.
func (s *Service) olderStatement(older history.View, now history.Holdings, r *api.GetStatementRequest, limit int) (*api.GetStatementResponse, error) {
	if r.Latest || r.GetFrom() >= older.End().Transactions {
		return nil, history.ErrDropped
	}
	whole, err := reaches(older, r.ToTimeMs)
	if err != nil {
		return nil, err
	} else if !whole && r.Partial { // it starts after the gap instead, so that its later pages can be had
		return nil, history.ErrDropped
	}
	opening := exchange.Summary{Accounts: s.Genesis.Opening.Accounts, Totals: s.Genesis.Opening.Totals}
	then, err := older.HoldingsAtEnd(now.Account, len(now.Amounts), opening)
	if err != nil {
		return nil, err
	}
	out, err := statement(older, then, r, limit)
	if err == nil && !whole && !out.More {
		return nil, history.ErrDropped
	}
	return out, err
}

func statement(view history.View, holdings history.Holdings, r *api.GetStatementRequest, limit int) (*api.GetStatementResponse, error) {
	if !r.Latest {
		from, to, short, err := transactionsBetween(view, r.GetFrom(), r.FromTimeMs, r.ToTimeMs)
		if err := cmp.Or(err, allowPartial(short, r.Partial)); err != nil {
			return nil, err
		}
		out, err := view.StatementUpTo(holdings, from, to, limit)
		out.Partial = short
		return out, err
	}
	from, err := view.StartOfLatest(holdings, limit)
	if err != nil {
		return nil, err
	}
	// The first transaction is taken whole, and must not push the last off the page.
	out, err := view.Statement(holdings, from, math.MaxInt)
	if err != nil {
		return nil, err
	}
	out.Partial = len(out.Lines) < limit && view.LacksTransactions()
	return out, allowPartial(out.Partial, r.Partial)
}

// ListBlocks implements the API.
func (s *Service) ListBlocks(ctx context.Context, r *api.ListBlocksRequest) (*api.ListBlocksResponse, error) {
	limit, err := limitOf(r.Limit, 300, 2000)
	if err != nil {
		return nil, err
	}
	view, err := s.awaitHistory(ctx, r.AtLeast)
	if err != nil {
		return nil, err
	}
	out := new(api.ListBlocksResponse)
	return out, s.withHistory(ctx, view, func(view history.View) (err error) {
		first, last := window(r.From, limit, view.End().Height)
		wanted := cmp.Or(r.From, last)
		run := view.AroundBlock(wanted)
		if wanted != 0 && wanted <= run.Start().Height || last > run.End().Height {
			return history.ErrDropped
		}
		out.Blocks, err = run.Blocks(first, last)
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
