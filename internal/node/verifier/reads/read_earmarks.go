package reads

import (
	"context"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/node/verifier/history"
)

// Limits of one ListEarmarks.
const (
	usualEarmarks, maxEarmarks = 100, 1000
	earmarksPassed             = 8192 // listed or not
)

var hasRole = map[string]func(e *exchange.Earmark, account uint64) bool{
	"":        func(*exchange.Earmark, uint64) bool { return true },
	"payer":   func(e *exchange.Earmark, account uint64) bool { return e.Payer == account },
	"payee":   func(e *exchange.Earmark, account uint64) bool { return e.Payee == account },
	"arbiter": func(e *exchange.Earmark, account uint64) bool { return e.Arbiter == account },
}

// describeEarmark is for a call from [replica.Replica.ReadHead], with its view. It says how one stands for the next block, unless it is nil.
func (s *Service) describeEarmark(v exchange.View, e *exchange.Earmark) *api.Earmark {
	if e == nil {
		return nil
	}
	return history.DescribeEarmark(e, v.HasRunOut(e.LastBlock, s.Head.Get().Height+1))
}

// GetEarmark implements the API.
func (s *Service) GetEarmark(ctx context.Context, r *api.GetEarmarkRequest) (*api.GetEarmarkResponse, error) {
	if r.Reference == "" {
		return nil, malformed("an earmark is named by its payer and its reference, and the reference is missing")
	}
	if _, err := s.awaitHead(ctx, r.AtLeast); err != nil {
		return nil, err
	}
	out := new(api.GetEarmarkResponse)
	h := s.ReadHead(func(v exchange.View) {
		out.Earmark = s.describeEarmark(v, v.Earmark(r.Payer, frame.NewReference(r.Reference)))
	})
	if out.Earmark == nil {
		return nil, s.notFound(h.Height, "account %d has no earmark under the reference %q as of block %d", r.Payer, frame.NewReference(r.Reference), h.Height)
	}
	out.Position, out.Freshness = s.stamp(h.Position)
	return out, nil
}

// ListEarmarks implements the API.
func (s *Service) ListEarmarks(ctx context.Context, r *api.ListEarmarksRequest) (*api.ListEarmarksResponse, error) {
	if hasRole[r.Role] == nil {
		return nil, malformed("the role must be payer, payee or arbiter, or be left out")
	}
	limit, err := limitOf(r.Limit, usualEarmarks, maxEarmarks)
	if err != nil {
		return nil, err
	}
	if _, err := s.awaitHead(ctx, r.AtLeast); err != nil {
		return nil, err
	}
	out := new(api.ListEarmarksResponse)
	err = s.heavy(ctx, func() error {
		var exists bool
		h := s.ReadHead(func(v exchange.View) {
			exists = v.HasAccount(r.Account)
			out.Earmarks, out.Next = s.earmarksPage(v, r, limit)
		})
		if !exists {
			return s.noAccount(r.Account, h.Position)
		}
		out.Position, out.Freshness = s.stamp(h.Position)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return out, nil
}

func (s *Service) earmarksPage(v exchange.View, r *api.ListEarmarksRequest, limit int) (page []*api.Earmark, next uint64) {
	passed := 0
	for number, e := range v.Earmarks(r.Account, r.From) {
		if passed++; passed > earmarksPassed || len(page) == limit {
			return page, 1 + number
		}
		if e != nil && hasRole[r.Role](e, r.Account) && (e.Remaining > 0 || !r.Open) {
			page = append(page, s.describeEarmark(v, e))
		}
	}
	return page, 0
}
