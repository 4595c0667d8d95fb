package reads

import (
	"context"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
)

// ListTradingFees implements the API.
func (s *Service) ListTradingFees(ctx context.Context, r *api.ListTradingFeesRequest) (*api.ListTradingFeesResponse, error) {
	if _, err := s.awaitHead(ctx, r.AtLeast); err != nil {
		return nil, err
	}
	out := new(api.ListTradingFeesResponse)
	return out, s.heavy(ctx, func() error {
		h := s.ReadHead(func(v exchange.View) {
			_, markets := v.Counts()
			for market := range uint16(markets) {
				if f := v.MarketFees(market); f != (exchange.MarketFees{}) {
					out.Markets = append(out.Markets, &api.TradingFees{
						Market: uint32(market), MakerRate: uint32(f.Maker), TakerRate: uint32(f.Taker), Account: f.Account, Gathered: f.Gathered,
					})
				}
			}
		})
		out.Position, out.Freshness = s.stamp(h.Position)
		return nil
	})
}
