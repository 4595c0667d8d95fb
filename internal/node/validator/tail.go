package validator

import (
	"context"
	"io"
	"sync"

	"github.com/tidewell/quayside/internal/ledgerclient/signed"
	"github.com/tidewell/quayside/internal/node/validator/oldblocks"
)

// keepTail puts each block in the archive as soon as it is saved, so that the loss of every disk costs seconds of them.
// A volume comes most of an hour later, and under a long window after a week. An archive on the node's own disk would be lost with it.
func (n *node) keepTail(ctx context.Context) {
	k := n.keeper
	if !n.hooks.ArchiveApart && k.Archive.SharesDiskWith(ctx, string(n.disk)) {
		return
	}
	var trimming sync.WaitGroup
	trimmed := k.Top()
	defer trimming.Wait()
	trimming.Go(func() { // a failure is only logged, since a store that lets nothing be deleted loses no block by that
		k.repeat(ctx, &k.trimming, nil, "the archive keeps a second copy of old blocks, under tail/", func(ctx context.Context) (err error) {
			trimmed, err = k.Trim(ctx, trimmed)
			return err
		})
	})
	tail, found := k.Tail(), false
	k.repeat(ctx, &k.copying, nil, "a restore would lose this node's recent blocks", func(ctx context.Context) error {
		first := func() uint64 { return max(k.Top()+1, uint64(n.store.oldestHeight())) }
		if !found {
			newest, err := tail.Newest(ctx, first(), uint64(n.store.Height()), func(height uint64) (*signed.Record, error) { return n.store.record(int64(height)) })
			if err != nil {
				return err
			}
			k.copied.Store(newest)
			found = true
		}
		for {
			height := int64(max(k.copied.Load()+1, first()))
			if height > n.store.Height() {
				return nil
			}
			if err := k.copyToTail(ctx, tail, height); err != nil && uint64(height) >= first() { // or else it has just been moved
				return err
			}
			k.copied.Store(uint64(height))
		}
	})
}

func (k *keeper) copyToTail(ctx context.Context, tail *oldblocks.Store, height int64) error {
	heights := []int64{height}
	draft, err := k.draft(ctx, heights)
	if err == nil {
		_, err = tail.Put(ctx, draft, func(w io.Writer) error { return k.copyTo(ctx, w, heights) })
	}
	return err
}
