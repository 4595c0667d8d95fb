package validator

import (
	"context"
	"encoding/binary"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/frame"
)

// maxListedBytes keeps a list of forced transactions within what clients read.
const maxListedBytes = 512 << 10

func (s *service) ListForced(ctx context.Context, r *api.LedgerListForcedRequest) (*api.LedgerListForcedResponse, error) {
	if err := s.available(); err != nil {
		return nil, err
	}
	done, err := s.scans.Take(ctx)
	if err != nil {
		return nil, err
	}
	defer done()
	s.app.mu.RLock()
	response, waiting := &api.LedgerListForcedResponse{Height: s.app.state.Height()}, s.app.state.InboxWaiting()
	s.app.mu.RUnlock()
	size := 0
	for _, item := range waiting {
		if key, _ := binary.Uvarint(item.Bytes); item.Kind != frame.Forced || key != r.Key {
			continue
		}
		size += len(item.Bytes)
		if size > maxListedBytes {
			break
		}
		response.Transactions = append(response.Transactions, item.Bytes)
	}
	return response, nil
}
