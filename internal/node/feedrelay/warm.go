package feedrelay

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tidewell/quayside/api"
)

// A relay that starts fetches up to warmBlocks from before that, for up to warmTime. Otherwise
// each reader that comes back to a restarted relay would cost a verifier a call for each channel.
const warmBlocks, warmTime = 64, 5 * time.Second

func (h *hub) warm(ctx context.Context) {
	defer close(h.warmed)
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(h.cfg.patience, warmTime))
	defer cancel()
	verifiers := h.cfg.Verifiers
	for height, wanted := h.posted.keepEarlier(nil); wanted && len(verifiers) > 0; {
		var earlier *block
		request := &api.WatchBlocksRequest{AfterHeight: new(height - 1), UntilHeight: height}
		_ = h.receiveBlocks(ctx, verifiers[0], request, func(n *news) error { // a reader that needs the block is told why not
			if n.height == height {
				earlier = new(n.block)
			}
			return errEnded
		})
		if earlier == nil {
			verifiers = verifiers[1:]
		}
		height, wanted = h.posted.keepEarlier(earlier)
	}
}

// keepEarlier puts a block, unless it is nil, before those that are kept. It returns the next to fetch.
func (p *posted) keepEarlier(b *block) (height uint64, wanted bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if b != nil && b.height == p.forgotten() {
		p.kept = slices.Insert(p.kept, 0, b)
		p.bytes += b.bytes
	}
	return p.forgotten(), p.forgotten() > 0 && len(p.kept) < warmBlocks && p.bytes < keptBytes/2
}

// forgotten returns the last block that is not kept.
func (p *posted) forgotten() uint64 { return p.height - uint64(len(p.kept)) }
