// Package lending carries history from one verifier to another, which then need not replay it.
package lending

import (
	"context"
	"errors"
	"iter"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/node/verifier/history"
	"github.com/tidewell/quayside/internal/node/verifier/history/segmentlog"
	"github.com/tidewell/quayside/internal/node/verifier/history/volumes"
	"github.com/tidewell/quayside/internal/sys/archive"
	"github.com/tidewell/quayside/internal/sys/net/call"
)

const (
	// patience is how long a lender may take over one message, of at most maxMessageBytes.
	patience        = 30 * time.Second
	maxMessageBytes = 16 << 20
)

// Lender is the verifier at an address, as a [history.Lender].
type Lender struct {
	address string
	history apiconnect.HistoryServiceClient
}

// NewLender returns a lender. The client must refuse answers of any other history than the caller's.
func NewLender(client connect.HTTPClient, address string) *Lender {
	return &Lender{address, apiconnect.NewHistoryServiceClient(client, call.URL(address), call.Bounded(maxMessageBytes))}
}

func (l *Lender) String() string { return l.address }

// Catalog implements [history.Lender].
func (l *Lender) Catalog(ctx context.Context) (c history.Catalog, _ error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	answer, err := l.history.GetHistoryCatalog(ctx, &api.GetHistoryCatalogRequest{})
	if err != nil {
		return c, err
	}
	for _, held := range answer.Held {
		c.Held = c.Held.With(spanOf(held))
	}
	c.Refs, err = volumes.DecodeRefs(answer.Catalog)
	return c, err
}

// ReadFile implements [volumes.Peer].
func (l *Lender) ReadFile(ctx context.Context, f archive.File, offset, size int64) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	answer, err := l.history.ReadHistoryFile(ctx, &api.ReadHistoryFileRequest{Key: f.Key(), Offset: offset, Size: size})
	return answer.GetData(), err
}

// Story implements [history.Lender].
func (l *Lender) Story(ctx context.Context, batch uint64) (*api.GetDisputeResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	answer, err := l.history.GetHistoryStory(ctx, &api.GetHistoryStoryRequest{Batch: batch})
	if err == nil && answer.GetStory().GetBatch().GetNumber() != batch {
		err = errors.New("it told of another batch")
	}
	return answer.GetStory(), err
}

// LowestStory implements [history.Lender].
func (l *Lender) LowestStory(ctx context.Context, after, below uint64) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	answer, err := l.history.FindHistoryStory(ctx, &api.FindHistoryStoryRequest{AfterHeight: after, Below: below})
	return max(1, min(answer.GetBatch(), below)), err
}

// Blocks implements [history.Lender].
func (l *Lender) Blocks(ctx context.Context, span history.Gap) iter.Seq2[segmentlog.Record, error] {
	return func(yield func(segmentlog.Record, error) bool) {
		if err := l.readBlocks(ctx, span, yield); err != nil {
			yield(segmentlog.Record{}, err)
		}
	}
}

func (l *Lender) readBlocks(ctx context.Context, span history.Gap, yield func(segmentlog.Record, error) bool) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(patience, cancel)
	defer silence.Stop()
	stream, err := l.history.ReadHistoryBlocks(ctx, &api.ReadHistoryBlocksRequest{Blocks: rangeOf(span)})
	if err != nil {
		return err
	}
	defer func() {
		cancel() // or closing would first read the rest
		_ = stream.Close()
	}()
	for ; stream.Receive(); silence.Reset(patience) {
		silence.Stop()
		records, err := volumes.DecodeChunk(stream.Msg().Chunk)
		if err != nil {
			return err
		}
		for _, r := range records {
			if !yield(r, nil) {
				return nil
			}
		}
	}
	return stream.Err()
}

func spanOf(r *api.HistoryRange) history.Gap {
	at := func(p *api.Position) history.Position {
		return history.Position{Height: p.GetHeight(), Transactions: p.GetTransactions()}
	}
	return history.Gap{From: at(r.GetFrom()), To: at(r.GetTo())}
}

func rangeOf(span history.Gap) *api.HistoryRange {
	at := func(p history.Position) *api.Position {
		return &api.Position{Height: p.Height, Transactions: p.Transactions}
	}
	return &api.HistoryRange{From: at(span.From), To: at(span.To)}
}
