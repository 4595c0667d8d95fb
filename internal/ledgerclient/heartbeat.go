package ledgerclient

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/ledger"
)

const heartbeatDomain = "quayside/heartbeat/1"

// Heartbeat is a challenger's word that one of its machines keeps up. Validators pass it on to
// the others, which then need not brake. It is signed, so a validator can only withhold it.
type Heartbeat struct {
	Chain     frame.ChainID
	Key       ledger.Address
	Height    uint64
	Signature []byte
}

func (h Heartbeat) message() []byte {
	return slices.Concat([]byte(heartbeatDomain), h.Chain[:], binary.LittleEndian.AppendUint64(nil, h.Height))
}

// Signed returns the heartbeat for a height.
func (h Heartbeat) Signed(key ed25519.PrivateKey, height uint64) Heartbeat {
	h.Height = height
	h.Signature = ed25519.Sign(key, h.message())
	return h
}

// Authentic reports whether its key signed it.
func (h Heartbeat) Authentic() bool { return ed25519.Verify(h.Key[:], h.message(), h.Signature) }

// SwapHeartbeat gives every node a heartbeat, which need not be signed. It returns the height of the newest that they
// have of that key, or 0, and whether most of the honest ones answered. It waits for a silent node until ctx ends.
func (c *Client) SwapHeartbeat(ctx context.Context, own Heartbeat) (newest uint64, reached bool) {
	request := &api.LedgerSwapHeartbeatRequest{Key: own.Key[:], Height: own.Height, Signature: own.Signature}
	nodes := c.panel()
	answers := make([]*api.LedgerSwapHeartbeatResponse, len(nodes))
	var calls sync.WaitGroup
	for i, n := range nodes {
		calls.Go(func() { answers[i], _ = n.api.SwapHeartbeat(ctx, request) }) // a node that is down tells nothing
	}
	calls.Wait()
	answered := 0
	for _, answer := range answers {
		if answer != nil {
			newest, answered = max(newest, own.newer(answer)), answered+1
		}
	}
	return newest, answered > 2*c.faulty()
}

// newer returns the height of an answer that is later than h and authentic, or else h's own.
func (h Heartbeat) newer(answer *api.LedgerSwapHeartbeatResponse) uint64 {
	heard := h
	heard.Height, heard.Signature = answer.GetHeight(), answer.GetSignature()
	if heard.Height > h.Height && heard.Authentic() {
		return heard.Height
	}
	return h.Height
}
