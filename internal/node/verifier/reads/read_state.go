package reads

import (
	"context"
	"encoding/hex"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/follow"
	"github.com/tidewell/quayside/internal/follow/replay"
	"github.com/tidewell/quayside/internal/node/keyindex"
	"github.com/tidewell/quayside/internal/node/orderevents"
	"github.com/tidewell/quayside/internal/node/verifier/history"
	"github.com/tidewell/quayside/internal/node/verifier/replica"
	"github.com/tidewell/quayside/internal/sys/clock"
)

const maxListed = 100_000 // orders, or levels of a side

func (s *Service) noAccount(number uint64, at history.Position) error {
	return s.notFound(at.Height, "there is no account %d as of block %d", number, at.Height)
}

// GetKey implements the API.
func (s *Service) GetKey(ctx context.Context, r *api.GetKeyRequest) (*api.GetKeyResponse, error) {
	if _, err := s.awaitHead(ctx, r.AtLeast); err != nil {
		return nil, err
	}
	var key exchange.Key
	var exists bool
	var grants []exchange.Grant
	var controls exchange.Controls
	h := s.ReadHead(func(v exchange.View) {
		key, exists = v.Key(r.Index)
		grants, controls = v.Grants(r.Index), v.Controls(r.Index)
	})
	if !exists {
		return nil, s.notFound(h.Height, "there is no key %d as of block %d", r.Index, h.Height)
	}
	out := &api.GetKeyResponse{Key: keyindex.Describe(key), LastStep: controls.LastStep()}
	if a, has := controls.Allowance(h.Height + 1); has {
		out.Allowance = &api.Allowance{Asset: uint32(a.Asset), Amount: a.Amount, Spent: a.Spent, Fees: a.Fees, FeesSpent: a.FeesSpent, NextDay: a.NextDay}
	}
	if a, has := controls.Approval(h.Height + 1); has {
		out.Approval = &api.Approval{Sender: a.Sender, StepHash: hex.EncodeToString(a.Hash[:]), LastBlock: a.LastBlock}
	}
	for _, g := range grants {
		out.Grants = append(out.Grants, &api.Grant{
			Market: uint32(g.Market), Price: g.Price, MaxLoss: g.MaxLoss, Lost: g.Lost, Reserved: g.Reserved, MayBuy: g.MayBuy, MaySell: g.MaySell, FeesLeft: g.FeesLeft,
		})
	}
	out.Position, out.Freshness = s.stamp(h.Position)
	return out, nil
}

// FindKeys implements the API.
func (s *Service) FindKeys(ctx context.Context, r *api.FindKeysRequest) (*api.FindKeysResponse, error) {
	asked := r.PublicKeys
	if r.PublicKey != "" || len(asked) == 0 {
		asked = append(asked, r.PublicKey)
	}
	publics, err := keyindex.ParseAll(asked)
	if err != nil {
		return nil, forGood(err)
	}
	if _, err := s.awaitHead(ctx, r.AtLeast); err != nil {
		return nil, err
	}
	out := new(api.FindKeysResponse)
	return out, s.heavy(ctx, func() error {
		var h *replica.Head
		out.Keys, out.More = s.keys.Page(func(read func(exchange.View)) { h = s.ReadHead(read) }, r.FromIndex, publics...)
		out.Position, out.Freshness = s.stamp(h.Position)
		return nil
	})
}

// ListOrders implements the API.
func (s *Service) ListOrders(ctx context.Context, r *api.ListOrdersRequest) (*api.ListOrdersResponse, error) {
	limit, err := limitOf(r.Limit, 1000, maxListed)
	market := uint16(frame.AllMarkets)
	if err == nil && r.Market != nil {
		market, err = uint16(*r.Market), s.checkMarket(*r.Market, r.AtLeast)
	}
	if err == nil {
		_, err = s.awaitHead(ctx, r.AtLeast)
	}
	if err != nil {
		return nil, err
	}
	out := new(api.ListOrdersResponse)
	return out, s.heavy(ctx, func() error {
		var orders []exchange.Order
		var exists bool
		h := s.ReadHead(func(v exchange.View) {
			exists, orders = v.HasAccount(r.Account), s.endedIn(v).LiveOrders(v, r.Account, market, limit+1)
		})
		if !exists {
			return s.noAccount(r.Account, h.Position)
		}
		for _, o := range orders[:min(limit, len(orders))] {
			out.Orders = append(out.Orders, orderevents.Order(o))
		}
		out.More = len(orders) > limit
		out.Position, out.Freshness = s.stamp(h.Position)
		return nil
	})
}

// GetBook implements the API.
func (s *Service) GetBook(ctx context.Context, r *api.GetBookRequest) (*api.GetBookResponse, error) {
	depth, err := limitOf(r.Depth, 50, maxListed)
	if err == nil {
		err = s.checkMarket(r.Market, r.AtLeast)
	}
	if err == nil {
		_, err = s.awaitHead(ctx, r.AtLeast)
	}
	if err != nil {
		return nil, err
	}
	out := new(api.GetBookResponse)
	side := func(levels []exchange.Level) (told []*api.Level) {
		for _, level := range levels[:min(depth, len(levels))] {
			told = append(told, &api.Level{Price: level.Price, Lots: level.Lots})
		}
		out.More = out.More || len(levels) > depth
		return told
	}
	return out, s.heavy(ctx, func() error {
		var bids, asks []exchange.Level
		h := s.ReadHead(func(v exchange.View) {
			ended, market := s.endedIn(v), uint16(r.Market)
			out.Status = api.MarketStatus(v.MarketStatus(uint16(r.Market)))
			bids, asks = ended.LiveDepth(v, market, frame.Buy, depth+1), ended.LiveDepth(v, market, frame.Sell, depth+1)
		})
		out.Bids, out.Asks = side(bids), side(asks)
		out.Position, out.Freshness = s.stamp(h.Position)
		return nil
	})
}

// readFinal calls read with the engine's final state, which may trail the head's by a moment.
// It does not while that state is moving or lent to a duel, which can last.
func (s *Service) readFinal(read func(replay.Checkpoint, exchange.View)) error {
	if h := s.Head.Get(); h.Diverged() {
		return refuse(connect.CodeUnavailable, "%s; ask another verifier", replica.Divergence(h))
	} else if h.IsEarly() {
		return connect.NewError(connect.CodeUnavailable, follow.ErrEarly)
	}
	s.Engine.TryReadFinal(func(at replay.Checkpoint, store *state.Store) { read(at, exchange.NewView(store)) })
	if s.Engine.Err() != nil {
		return refuse(connect.CodeUnavailable, "this node is stopping; ask another verifier")
	}
	return nil
}

// ProveBalance implements the API.
func (s *Service) ProveBalance(ctx context.Context, r *api.ProveBalanceRequest) (*api.ProveBalanceResponse, error) {
	if err := s.checkAsset(r.Asset, r.AtLeast); err != nil {
		return nil, err
	}
	var out *api.ProveBalanceResponse
	_, err := s.atFinal(ctx, r.AtLeast, func(replay.Checkpoint, exchange.View) {}) // first, so that it keeps no turn from books and feeds while it waits
	if err == nil {
		err = s.heavy(ctx, func() (err error) {
			out, err = s.proveBalance(ctx, r)
			return err
		})
	}
	return out, err
}

func (s *Service) proveBalance(ctx context.Context, r *api.ProveBalanceRequest) (*api.ProveBalanceResponse, error) {
	out, exists := new(api.ProveBalanceResponse), false
	var proof, listed []exchange.ProvedCell
	h, err := s.atFinal(ctx, r.AtLeast, func(at replay.Checkpoint, v exchange.View) {
		var account exchange.Account
		account, exists = v.Account(r.Account)
		out.Batch, out.Root, out.Balance = at.Batch, at.Root.String(), orderevents.Balance(account.Balance(uint16(r.Asset)))
		proof, listed = v.ProveAccount(r.Account), v.ProveListed(r.Account, uint16(r.Asset))
	})
	if err != nil {
		return nil, err
	} else if !exists {
		return nil, s.notFound(h.Height, "there is no account %d at the final root, which is batch %d's; a new account gets there after the window", r.Account, out.Batch)
	}
	out.Cells, out.ListedCells = describeCells(proof), describeCells(listed)
	out.Position, out.Freshness = s.stamp(h.Position)
	return out, nil
}

func describeCells(proof []exchange.ProvedCell) (cells []*api.CellProof) {
	for _, cell := range proof {
		told := &api.CellProof{Index: uint64(cell.Index), Cell: hex.EncodeToString(cell.Cell[:])}
		for _, sibling := range cell.Siblings {
			told.Siblings = append(told.Siblings, sibling.String())
		}
		cells = append(cells, told)
	}
	return cells
}

// atFinal calls read with the state at the head's final root, and returns that head.
func (s *Service) atFinal(ctx context.Context, atLeast *api.Position, read func(replay.Checkpoint, exchange.View)) (*replica.Head, error) {
	const tries, pause = 100, positionPatience / 100
	for range tries {
		h, err := s.awaitHead(ctx, atLeast)
		if err != nil {
			return nil, err
		}
		var done bool
		err = s.readFinal(func(at replay.Checkpoint, v exchange.View) {
			done = at.Batch == h.Final.Batch
			if done {
				read(at, v)
			}
		})
		if done || err != nil {
			return h, err
		} else if !clock.Sleep(ctx, pause) {
			return nil, ctx.Err()
		}
	}
	return nil, refuse(connect.CodeUnavailable, "this node is still bringing its state up to the final root; retry, or ask another verifier")
}

// GetEscrow implements the API.
func (s *Service) GetEscrow(ctx context.Context, r *api.GetEscrowRequest) (*api.GetEscrowResponse, error) {
	out := new(api.GetEscrowResponse)
	h, err := s.outbox(ctx, r.AtLeast, func(v exchange.View, final uint64) {
		_, out.Withdrawals = v.Outbox()
		out.WithdrawalsFinal = final
	})
	if err != nil {
		return nil, err
	}
	for asset, e := range h.Escrows {
		out.Assets = append(out.Assets, &api.Escrow{Asset: uint32(asset), Escrow: e.Held, Deposited: e.Deposited, PaidOut: e.Paid})
	}
	out.WithdrawalsPaid = h.Paid
	out.Position, out.Freshness = s.stamp(h.Position)
	return out, nil
}

// outbox calls read with the head state and the count of withdrawals under its final root.
func (s *Service) outbox(ctx context.Context, atLeast *api.Position, read func(v exchange.View, final uint64)) (*replica.Head, error) {
	for {
		then, final, err := s.finalWithdrawals(ctx, atLeast)
		if err != nil {
			return nil, err
		}
		if now := s.ReadHead(func(v exchange.View) { read(v, final) }); now.Final.Batch == then.Final.Batch {
			return now, nil
		}
	}
}
