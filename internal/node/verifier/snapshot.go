package verifier

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/follow"
	"github.com/tidewell/quayside/internal/follow/replay"
)

const (
	// maxVouchers covers the batches by which the engine's final state can trail the ledger's.
	maxVouchers = 64
	// maxSnapshotReaders may download at once. Each can keep a whole old state in memory.
	maxSnapshotReaders = 2
	// Each download begins with a copy of the final state, on all cores. One may begin
	// every exportBlocks, so that a stranger who asks and hangs up cannot take those from a duel.
	exportBlocks, maxExportInterval = 5, 10 * time.Second
)

func newExportLimiter(blockTime time.Duration) *rate.Limiter {
	return rate.NewLimiter(rate.Every(min(exportBlocks*blockTime, maxExportInterval)), maxSnapshotReaders)
}

func vouch(vouchers []follow.Voucher, base *ledger.State) []follow.Voucher {
	kept := vouchers[max(0, len(vouchers)+1-maxVouchers):]
	return append(slices.Clip(kept), follow.Voucher{Height: base.Height(), Proof: base.ProveFinal()})
}

// DownloadSnapshot implements the API.
func (s *service) DownloadSnapshot(ctx context.Context, _ *api.DownloadSnapshotRequest, stream *connect.ServerStream[api.DownloadSnapshotResponse]) error {
	if h, err := s.awaitHead(ctx, nil); err != nil {
		return err
	} else if h.diverged() { // whoever started from it would never meet the false root
		return refuse(connect.CodeUnavailable, "%s; replay from genesis", divergence(h))
	}
	leave, err := s.snapshots.Take(ctx)
	if err != nil {
		return err
	}
	defer leave()
	if err := s.exports.Wait(ctx); err != nil {
		return refuse(connect.CodeResourceExhausted, "this node has no time for another snapshot yet: %v", err)
	}
	s.pause("export", 0)
	err = s.writeSnapshot(snapshotWriter{stream, func() { s.readAfterMoves(ctx) }})
	if errors.Is(err, replay.ErrNoMemory) {
		return refuse(connect.CodeResourceExhausted, "%v; ask another verifier", err)
	}
	return err
}

func (n *node) writeSnapshot(w io.Writer) error {
	export, err := n.engine.CopyFinal()
	if err != nil {
		return err
	}
	if err := json.NewEncoder(w).Encode(n.ledger.get().vouchers); err != nil {
		return err
	}
	return export(w)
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
