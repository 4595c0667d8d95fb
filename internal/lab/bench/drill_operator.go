package bench

import (
	"context"
	"crypto/ed25519"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/data"
	"github.com/tidewell/quayside/internal/lab/hostile"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/sys/clock"
)

const (
	// The operator cuts a block's caps into this many chunks at most, and keeps so many blocks of them ready.
	drillChunks, drillAhead = 32, 3
	// referenceBytes is more than a block is charged for naming a chunk.
	referenceBytes = 2 << 10
)

// drillOperator takes the sequencers' place, and fills every block with hostile frames.
type drillOperator struct {
	*hostile.Operator
	key     ed25519.PrivateKey
	next    atomic.Pointer[nextBlock]
	changed clock.Signal
}

// nextBlock is what the ledger would take now.
type nextBlock struct {
	height, lastChunk uint64
	caps              ledger.Load
	bytes, chunkBytes int
}

// observe takes the state after a block, and the bytes of its other lanes. Data may have all that they leave.
func (o *drillOperator) observe(s *ledger.State, others int) {
	next := &nextBlock{height: s.Height() + 1, chunkBytes: s.Limits().LargestChunk()}
	next.lastChunk, _ = s.LastChunk()
	next.caps, next.bytes = s.NextCaps()
	next.bytes = min(next.bytes, s.Limits().BlockBytes-others)
	o.next.Store(next)
	o.changed.Notify()
}

// run posts from a block on, until ctx ends.
func (o *drillOperator) run(ctx context.Context, up *ledgerclient.Client, blockTime time.Duration, from uint64) {
	up.Identify(o.key)
	feeder := data.NewFeeder(up, blockTime, data.Nearest(0, 1))
	var feeding sync.WaitGroup
	defer feeding.Wait()
	feeding.Go(func() { feeder.Run(ctx) })

	var waiting []data.Posting
	var last ledger.Summary
	for ctx.Err() == nil {
		changed, next := o.changed.Next(), o.next.Load()
		if next != nil {
			for len(waiting) > 0 && waiting[0].Data.Number <= next.lastChunk {
				waiting = waiting[1:]
			}
			if next.height+1 >= from { // the block before has been proposed by now, or nearly
				feeder.Post(waiting)
			}
		}
		if next == nil || next.blocksOf(waiting) >= drillAhead {
			select {
			case <-changed:
			case <-ctx.Done():
			}
			continue
		}
		chunk := &ledger.Chunk{Number: last.Number + 1, Prev: last.Hash}
		for _, f := range o.Next(next.chunk()) {
			chunk.Frames = append(chunk.Frames, f.Bytes)
		}
		made := chunk.Data()
		last, waiting = made.Summary, append(waiting, data.Posting{Label: made.Sign(o.key, o.Chain), Data: made, Since: time.Now()})
	}
}

// chunk returns the size of one. With small caps there are fewer to a block, since the last transaction that does not fit is a waste.
func (n *nextBlock) chunk() (ledger.Load, int) {
	const leastTxs = 16
	parts := max(min(drillChunks, int(n.caps.Work/(leastTxs*frame.TxWork))), 4)
	load := ledger.Load{Frames: n.caps.Frames / parts, Signatures: n.caps.Signatures / parts, Work: n.caps.Work / uint64(parts)}
	return load, min(n.bytes/parts, n.chunkBytes) - referenceBytes
}

func (n *nextBlock) blocksOf(chunks []data.Posting) float64 {
	var load ledger.Load
	var bytes int
	for _, chunk := range chunks {
		load, bytes = load.Plus(chunk.Data.Load), bytes+chunk.Data.Bytes
	}
	return max(float64(load.Work)/float64(n.caps.Work), float64(load.Signatures)/float64(n.caps.Signatures), float64(bytes)/float64(n.bytes))
}
