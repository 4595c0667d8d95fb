package verifier

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/frame"
)

// allLevels returns the lots of each market, side and price.
func (p *peer) allLevels() map[[3]uint64]uint64 {
	ctx, all := p.w.t.Context(), map[[3]uint64]uint64{}
	for market := range uint32(len(p.w.g.Markets)) {
		book := must(p.GetBook(ctx, &api.GetBookRequest{Market: market, Depth: 10_000}))
		for side, levels := range [][]*api.Level{nil, book.Bids, book.Asks} {
			for _, level := range levels {
				all[[3]uint64{uint64(market), uint64(side), level.Price}] = level.Lots
			}
		}
	}
	return all
}

func TestASnapshotIsOfOneBlockThoughReplayGoesOnBetweenItsPages(t *testing.T) { // LV101
	t.Parallel()
	w := newWorld(t, setup{})
	p, ctx := w.watcher(), patiently(t)
	paused, resume := make(chan struct{}), make(chan struct{})
	p.adjust = func(n *node) {
		n.service.StateItems = 3
		n.Hold = func(stage string, _ uint64) {
			if stage == "page of books" {
				select {
				case paused <- struct{}{}:
					<-resume
				case <-resume:
				}
			}
		}
	}
	p.start()
	w.trade(2)
	p.reach(w.post(w.frameOf(2, bid(901, 1, 2, 0)), w.frameOf(maker, bid(901, 1, 5, 0), bid(902, 2, 5, 0), endAll)))
	want, got := p.allLevels(), make(chan map[[3]uint64]uint64, 1)
	go func() {
		levels := map[[3]uint64]uint64{}
		feed, err := p.WatchBlocks(ctx, &api.WatchBlocksRequest{})
		for more := err == nil; more && feed.Receive(); more = feed.Msg().More {
			for _, book := range feed.Msg().Books {
				for _, c := range book.Changes {
					levels[[3]uint64{uint64(book.Market), uint64(c.Side), c.Price}] += c.Lots // so a repeat shows
				}
			}
		}
		got <- levels
	}()
	func() {
		defer close(resume)
		for range 3 {
			select {
			case <-paused:
			case <-got:
				t.Fatal("the snapshot came in too few pages")
			}
			w.trade(1)
			p.reach(w.post(w.frameOf(maker, frame.Op{Kind: frame.CancelAll, Market: frame.AllMarkets})))
			resume <- struct{}{}
		}
	}()
	require.NotEqual(t, want, p.allLevels())
	require.Equal(t, want, <-got)
}
