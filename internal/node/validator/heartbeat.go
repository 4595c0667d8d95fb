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

const (
	// Heartbeats are kept of so many keys, and so many shares of each. To crowd one out only makes a verifier brake sooner.
	maxBeatingKeys, maxBeatingShares = 4096, 32
	maxShareBytes                    = len("65536/65536")
)

// heartbeats holds the newest of each key and share, in memory only.
type heartbeats struct {
	mu     sync.Mutex
	newest map[ledger.Address]map[string]ledgerclient.Heartbeat
}

// swap keeps a heartbeat if it is the newest, and returns the one that is.
func (h *heartbeats) swap(beat ledgerclient.Heartbeat) ledgerclient.Heartbeat {
	h.mu.Lock()
	defer h.mu.Unlock()
	if known := h.newest[beat.Key][beat.Share]; known.Height >= beat.Height {
		return known
	}
	// A table that is full starts afresh. Those that are alive come again within a few blocks.
	if h.newest == nil || len(h.newest) >= maxBeatingKeys {
		h.newest = map[ledger.Address]map[string]ledgerclient.Heartbeat{}
	}
	if shares := h.newest[beat.Key]; shares == nil || len(shares) >= maxBeatingShares {
		h.newest[beat.Key] = map[string]ledgerclient.Heartbeat{}
	}
	h.newest[beat.Key][beat.Share] = beat
	return beat
}

func (s *service) SwapHeartbeat(_ context.Context, r *api.LedgerSwapHeartbeatRequest) (*api.LedgerSwapHeartbeatResponse, error) {
	if len(r.Key) != len(ledger.Address{}) || len(r.Share) > maxShareBytes {
		return nil, connect.NewError(connect.CodeInvalidArgument,
			fmt.Errorf("a heartbeat has a key of 32 bytes and a share of at most %d, not %d and %d", maxShareBytes, len(r.Key), len(r.Share)))
	}
	beat := ledgerclient.Heartbeat{Chain: s.id, Key: ledger.Address(r.Key), Share: r.Share, Height: r.Height, Signature: r.Signature}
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
