package history

import (
	"context"

	"github.com/tidewell/quayside/internal/node/verifier/history/segmentlog"
	"github.com/tidewell/quayside/internal/node/verifier/history/volumes"
)

// WriteVolume stores a run of blocks that have never been segments, for a benchmark that cannot wait a year. Any number of goroutines may call it.
func WriteVolume(ctx context.Context, library *volumes.Library, blocks []*Block) (volumes.Ref, error) {
	span := Gap{From: blocks[0].before(), To: positionAfter(blocks[len(blocks)-1].Summary)}
	return library.Write(ctx, span, new(blockEncoder).recordsOf(blocks...))
}

func (e *blockEncoder) recordsOf(blocks ...*Block) segmentlog.Records {
	return func(yield func(*segmentlog.Record, error) bool) {
		for _, b := range blocks {
			records, err := e.encode(b)
			if err != nil {
				yield(nil, err)
				return
			}
			for i := range records {
				if !yield(&records[i], nil) {
					return
				}
			}
		}
	}
}
