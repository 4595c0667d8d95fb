package validator

import (
	"context"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/sys/catalog"
)

func (s *service) GetCatalog(ctx context.Context, r *api.LedgerGetCatalogRequest) (*api.LedgerGetCatalogResponse, error) {
	if err := s.readable(ctx); err != nil {
		return nil, err
	}
	done, err := s.scans.Take(ctx)
	if err != nil {
		return nil, err
	}
	defer done()
	s.app.mu.RLock()
	state := s.app.state
	listed, height, outstanding := state.Catalog(), state.Height(), state.AllOutstanding()
	fixed, left := state.Edition() < frame.ListingEdition, state.ListingsLeft()
	s.app.mu.RUnlock()

	page := catalog.Page(listed, r)
	page.Height, page.Fixed, page.LeftToday = height, fixed, uint32(left)
	for _, asset := range page.Assets {
		page.Outstanding = append(page.Outstanding, outstanding[asset.Id])
	}
	return page, nil
}
