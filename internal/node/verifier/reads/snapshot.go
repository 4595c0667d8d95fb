package reads

import (
	"context"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/follow"
	"github.com/tidewell/quayside/internal/follow/replay"
	"github.com/tidewell/quayside/internal/node/verifier/replica"
)

const (
	// MaxSnapshotReaders may download at once. Each can keep a whole old state in memory.
	MaxSnapshotReaders = 2
	// ExportBlocks pass between two downloads. Each begins with a copy of the final state, on all
	// cores, and a stranger who asks and hangs up must not take those from a duel.
	ExportBlocks, maxExportInterval = 5, 10 * time.Second
)

func newExportLimiter(blockTime time.Duration) *rate.Limiter {
	return rate.NewLimiter(rate.Every(min(ExportBlocks*blockTime, maxExportInterval)), MaxSnapshotReaders)
}

// DownloadSnapshot implements the API.
func (s *Service) DownloadSnapshot(ctx context.Context, r *api.DownloadSnapshotRequest, stream *connect.ServerStream[api.DownloadSnapshotResponse]) error {
	switch h, err := s.awaitHead(ctx, nil); {
	case err != nil:
		return err
	case h.Diverged(): // whoever started from it would never meet the false root
		return refuse(connect.CodeUnavailable, "%s; replay from genesis", replica.Divergence(h))
	case h.IsEarly() && !r.Recent:
		return connect.NewError(connect.CodeUnavailable, follow.ErrEarly)
	case h.Final.Batch == 0 && (!r.Recent || !h.Params.IsLong()): // before any wait, since a node that starts asks each verifier in turn
		return refuse(connect.CodeFailedPrecondition, "no batch is final yet, so its last final state is of block 0")
	}
	leave, err := s.snapshots.Take(ctx)
	if err != nil {
		return err
	}
	defer leave()
	if err := s.exports.Wait(ctx); err != nil {
		return refuse(connect.CodeResourceExhausted, "this node has no time for another snapshot yet: %v", err)
	}
	s.Pause("export", 0)
	write := s.WriteSnapshot
	if r.Recent && s.Ledger.Get().Params.IsLong() {
		write = s.WriteRecent
	}
	err = write(snapshotWriter{stream, func() { s.readAfterMoves(ctx) }})
	if errors.Is(err, replay.ErrNoMemory) {
		return refuse(connect.CodeResourceExhausted, "%v; ask another verifier", err)
	}
	return err
}

type snapshotWriter struct {
	stream  *connect.ServerStream[api.DownloadSnapshotResponse]
	giveWay func()
}

func (w snapshotWriter) Write(data []byte) (int, error) {
	for piece := range slices.Chunk(data, follow.SnapshotPieceBytes) {
		w.giveWay()
		if err := w.stream.Send(&api.DownloadSnapshotResponse{Data: piece}); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}
