package lending

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/node/verifier/history"
	"github.com/tidewell/quayside/internal/node/verifier/history/segmentlog"
	"github.com/tidewell/quayside/internal/node/verifier/history/volumes"
	"github.com/tidewell/quayside/internal/sys/archive"
	"github.com/tidewell/quayside/internal/sys/net/budget"
)

const (
	maxFileBytes = 4 << 20
	// A stream of blocks has messages of chunkBytes, and ends once it has passed streamBytes.
	chunkBytes, streamBytes = 256 << 10, 64 << 20
	maxStreams              = 2
)

// Node is the verifier that a service lends from.
type Node interface {
	// Store returns its history, or a refusal while that may not be of the ledger's chain.
	Store(context.Context) (*history.Store, error)
	// InTurn runs a read that may wait for the archive.
	InTurn(context.Context, func() error) error
	// GiveWay waits while the node has more urgent work.
	GiveWay(context.Context)
	// Refusal gives the error of a read, which may be nil, its code.
	Refusal(context.Context, error) error
}

// Service implements the HistoryService.
type Service struct {
	node    Node
	streams *budget.Seats
}

// NewService returns a service.
func NewService(node Node) *Service {
	return &Service{node, budget.NewSeats(maxStreams, "downloads of history")}
}

func (s *Service) read(ctx context.Context, read func(*history.Store) error) error {
	store, err := s.node.Store(ctx)
	if err != nil {
		return err
	}
	return s.node.Refusal(ctx, s.node.InTurn(ctx, func() error { return read(store) }))
}

// GetHistoryCatalog implements the API.
func (s *Service) GetHistoryCatalog(ctx context.Context, _ *api.GetHistoryCatalogRequest) (*api.GetHistoryCatalogResponse, error) {
	store, err := s.node.Store(ctx)
	if err != nil {
		return nil, err
	}
	catalog := store.Catalog()
	out := &api.GetHistoryCatalogResponse{Catalog: volumes.EncodeRefs(catalog.Refs)}
	for _, span := range catalog.Held {
		out.Held = append(out.Held, rangeOf(span))
	}
	return out, nil
}

// ReadHistoryFile implements the API.
func (s *Service) ReadHistoryFile(ctx context.Context, r *api.ReadHistoryFileRequest) (*api.ReadHistoryFileResponse, error) {
	file, ok := archive.ParseKey(r.Key)
	if !ok || r.Size > maxFileBytes {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("give a file's key, and at most %d bytes of it", maxFileBytes))
	}
	out := new(api.ReadHistoryFileResponse)
	return out, s.read(ctx, func(store *history.Store) (err error) {
		if out.Data, err = store.ReadFile(ctx, file, r.Offset, r.Size); errors.Is(err, volumes.ErrForeign) {
			return connect.NewError(connect.CodeInvalidArgument, err)
		}
		return err
	})
}

// GetHistoryStory implements the API.
func (s *Service) GetHistoryStory(ctx context.Context, r *api.GetHistoryStoryRequest) (*api.GetHistoryStoryResponse, error) {
	out := new(api.GetHistoryStoryResponse)
	return out, s.read(ctx, func(store *history.Store) (err error) {
		if out.Story, err = store.View().WithArchive(ctx, nil).Dispute(r.Batch); errors.Is(err, history.ErrNotFound) {
			return connect.NewError(connect.CodeNotFound, fmt.Errorf("batch %d is %w", r.Batch, err))
		}
		return err
	})
}

// FindHistoryStory implements the API.
func (s *Service) FindHistoryStory(ctx context.Context, r *api.FindHistoryStoryRequest) (*api.FindHistoryStoryResponse, error) {
	out := new(api.FindHistoryStoryResponse)
	return out, s.read(ctx, func(store *history.Store) (err error) {
		out.Batch, err = store.View().WithArchive(ctx, nil).LowestStory(r.AfterHeight, r.Below)
		return err
	})
}

// ReadHistoryBlocks implements the API.
func (s *Service) ReadHistoryBlocks(ctx context.Context, r *api.ReadHistoryBlocksRequest, stream *connect.ServerStream[api.ReadHistoryBlocksResponse]) error {
	store, err := s.node.Store(ctx)
	if err != nil {
		return err
	}
	leave, err := s.streams.Take(ctx)
	if err != nil {
		return err
	}
	defer leave()
	var chunk []segmentlog.Record
	var size, sent int
	span := spanOf(r.Blocks)
	for record, err := range store.View().WithArchive(ctx, nil).Records(span) {
		if err != nil {
			return s.node.Refusal(ctx, err)
		}
		kept := *record
		kept.Payload = slices.Clone(kept.Payload)
		chunk, size = append(chunk, kept), size+len(kept.Payload)
		last := kept.Kind == segmentlog.BlockEnd && (kept.Height == span.To.Height || size >= streamBytes)
		if !last && size-sent < chunkBytes {
			continue
		}
		s.node.GiveWay(ctx)
		if err := stream.Send(&api.ReadHistoryBlocksResponse{Chunk: volumes.EncodeChunk(chunk)}); err != nil || last {
			return err
		}
		chunk, sent = chunk[:0], size
	}
	return nil
}
