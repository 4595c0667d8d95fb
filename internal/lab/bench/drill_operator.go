package bench

import (
	"context"
	"crypto/ed25519"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/parallel"
	"github.com/tidewell/quayside/internal/data"
	"github.com/tidewell/quayside/internal/lab/hostile"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/sys/clock"
)

const (
	// A chunk takes at most one of drillParts of any cap. Work comes before signatures, so a block has up to twice as many chunks.
	drillParts = 22
	// drillAhead blocks' chunks are kept ready.
	drillAhead = 2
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
	backlogged        bool // it takes nothing
}

// observe takes the state after a block, and the bytes of its other lanes. Data may have all that they leave.
func (o *drillOperator) observe(s *ledger.State, others int) {
	next := &nextBlock{height: s.Height() + 1, chunkBytes: s.Limits().LargestChunk(), backlogged: s.Backlogged()}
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
	drafted, made := make(chan draftedBlock), make(chan []data.Posting)
	feeding.Go(func() { o.draft(ctx, drafted) })
	feeding.Go(func() { o.sign(ctx, drafted, made) })

	var waiting []data.Posting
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
		more := made
		if next == nil || next.blocksOf(waiting) >= drillAhead {
			more = nil
		}
		select {
		case chunks := <-more:
			waiting = append(waiting, chunks...)
		case <-changed:
		case <-ctx.Done():
		}
	}
}

type draftedBlock struct {
	*nextBlock
	sign func(cores int) [][]byte
}

// draft makes a whole block at a time, so that its working frames lie together. The heaviest stretches are the slowest to dispute.
func (o *drillOperator) draft(ctx context.Context, drafted chan<- draftedBlock) {
	defer close(drafted)
	for ctx.Err() == nil {
		changed, next := o.changed.Next(), o.next.Load()
		if next == nil {
			select {
			case <-changed:
			case <-ctx.Done():
			}
			continue
		}
		drafted <- draftedBlock{next, o.Draft(next.caps, next.bytes-2*drillParts*referenceBytes)}
	}
}

// sign takes a third of the cores, since the workers of the liars' replay wait for one another.
func (o *drillOperator) sign(ctx context.Context, drafted <-chan draftedBlock, made chan<- []data.Posting) {
	var last ledger.Summary
	for block := range drafted {
		var chunks []data.Posting
		for _, frames := range block.cut(block.sign((parallel.Cores() + 2) / 3)) {
			chunk := (&ledger.Chunk{Number: last.Number + 1, Prev: last.Hash, Frames: frames}).Data()
			last = chunk.Summary
			chunks = append(chunks, data.Posting{Label: chunk.Sign(o.key, o.Chain), Data: chunk, Since: time.Now()})
		}
		select {
		case made <- chunks:
		case <-ctx.Done():
		}
	}
}

// cut divides a block's frames into chunks. They are small, since a block loses the room that its next chunk does not fit.
func (n *nextBlock) cut(frames [][]byte) (chunks [][][]byte) {
	most := ledger.Load{Frames: n.caps.Frames / drillParts, Signatures: n.caps.Signatures / drillParts, Work: n.caps.Work / drillParts}
	mostBytes := min(n.bytes/drillParts, n.chunkBytes-referenceBytes)
	var load ledger.Load
	var bytes int
	for _, f := range frames {
		own := ledger.LoadOf(frame.Sequenced, f)
		load, bytes = load.Plus(own), bytes+len(f)
		if len(chunks) == 0 || !load.Within(most) || bytes > mostBytes {
			chunks, load, bytes = append(chunks, nil), own, len(f)
		}
		chunks[len(chunks)-1] = append(chunks[len(chunks)-1], f)
	}
	return chunks
}

func (n *nextBlock) blocksOf(chunks []data.Posting) float64 {
	var load ledger.Load
	var bytes int
	for _, chunk := range chunks {
		load, bytes = load.Plus(chunk.Data.Load), bytes+chunk.Data.Bytes
	}
	return max(float64(load.Work)/float64(n.caps.Work), float64(load.Signatures)/float64(n.caps.Signatures), float64(bytes)/float64(n.bytes))
}
