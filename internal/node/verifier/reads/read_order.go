package reads

import (
	"cmp"
	"context"
	"errors"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/node/orderevents"
	"github.com/tidewell/quayside/internal/node/verifier/history"
	"github.com/tidewell/quayside/internal/node/verifier/replica"
)

// GetOrder implements the API.
func (s *Service) GetOrder(ctx context.Context, r *api.GetOrderRequest) (out *api.GetOrderResponse, _ error) {
	limit, err := limitOf(r.Limit, 1000, 10_000)
	if err == nil {
		err = s.checkMarket(r.Market, r.AtLeast)
	}
	if err == nil {
		_, err = s.awaitHead(ctx, r.AtLeast)
	}
	if err == nil {
		err = s.checkAccount(r.Account)
	}
	if err != nil {
		return nil, err
	}
	name := history.OrderName{Account: r.Account, Market: uint16(r.Market), ID: r.Id}
	var resting exchange.EndedOrder
	var rests bool
	h := s.ReadHead(func(v exchange.View) {
		resting.Order, rests = v.Order(name.Account, name.Market, name.ID)
		if !rests {
			return
		}
		for _, o := range s.endedIn(v).Of(name.Account) {
			if o.Market == name.Market && o.ID == name.ID {
				resting = o
			}
		}
	})
	before := *cmp.Or(r.Before, &h.Transactions)
	if before > h.Transactions {
		return nil, s.notYetPosted(h, before)
	}
	view, err := s.awaitRecorded(ctx, h)
	if err != nil {
		return nil, err
	} else if view.Reindexing() {
		return nil, refuse(connect.CodeUnavailable, "this node is still indexing the orders that an earlier release recorded; retry, or ask another verifier")
	}
	err = s.withHistory(ctx, view, func(view history.View) (err error) {
		out, err = view.AroundTransaction(max(before, 1)-1).Order(name, before, limit, rests || r.Before != nil)
		if errors.Is(err, history.ErrNotFound) {
			return s.notFound(h.Height, "account %d has had no order %d in market %d, as of block %d", r.Account, r.Id, r.Market, h.Height)
		} else if errors.Is(err, history.ErrTooLong) {
			return refuseForGood(connect.CodeFailedPrecondition, "%w; WatchOrders has them all", err)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if rests && before == h.Transactions {
		out.Order = orderevents.Order(resting.Order)
		if resting.Why != exchange.NoReason {
			out.Status, out.Reason, out.Order.Lots = "ended", resting.Why.String(), 0
		}
	}
	out.Position, out.Freshness = s.stamp(h.Position)
	return out, nil
}

func (s *Service) notYetPosted(h *replica.Head, number uint64) error {
	return refuse(connect.CodeUnavailable, "this node has %d transactions, short of %d; retry, or ask another verifier", h.Transactions, number)
}
