package validator

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/sys/net/budget"
)

// Heartbeats are kept of so many keys. To crowd one out only makes a verifier brake sooner.
const maxBeatingKeys = 4096

// heartbeats holds the newest of each key, in memory only.
type heartbeats struct {
	mu     sync.Mutex
	newest map[ledger.Address]ledgerclient.Heartbeat
}

// swap keeps a heartbeat if it is the newest, and returns the one that is.
func (h *heartbeats) swap(beat ledgerclient.Heartbeat) ledgerclient.Heartbeat {
	h.mu.Lock()
	defer h.mu.Unlock()
	if known := h.newest[beat.Key]; known.Height >= beat.Height {
		return known
	}
	// A table that is full starts afresh. Those that are alive come again within a few blocks.
	if h.newest == nil || len(h.newest) >= maxBeatingKeys {
		h.newest = map[ledger.Address]ledgerclient.Heartbeat{}
	}
	h.newest[beat.Key] = beat
	return beat
}

func (s *service) SwapHeartbeat(_ context.Context, r *api.LedgerSwapHeartbeatRequest) (*api.LedgerSwapHeartbeatResponse, error) {
	if len(r.Key) != len(ledger.Address{}) {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("a heartbeat has a key of 32 bytes, not %d", len(r.Key)))
	}
	beat := ledgerclient.Heartbeat{Chain: s.id, Key: ledger.Address(r.Key), Height: r.Height, Signature: r.Signature}
	s.app.mu.RLock()
	standing := ledgerclient.StandingOf(s.app.state, beat.Key)
	s.app.mu.RUnlock()
	if standing == budget.Stranger {
		return nil, connect.NewError(connect.CodePermissionDenied, fmt.Errorf("the key %s has no stake, and not the money for one", beat.Key))
	}
	if beat.Height != 0 && !beat.Authentic() {
		return nil, connect.NewError(connect.CodeInvalidArgument, errors.New("the heartbeat's signature is false"))
	}
	newest := s.heartbeats.swap(beat)
	return &api.LedgerSwapHeartbeatResponse{Height: newest.Height, Signature: newest.Signature}, nil
}
