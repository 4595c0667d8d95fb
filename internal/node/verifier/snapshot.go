package verifier

import (
	"context"
	"encoding/json"
	"slices"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/follow"
)

const (
	// maxVouchers covers the batches by which the engine's final state can trail the ledger's.
	maxVouchers = 64
	// maxSnapshotReaders may download at once. Each can keep a whole old state in memory.
	maxSnapshotReaders = 2
)

func vouch(vouchers []follow.Voucher, base *ledger.State) []follow.Voucher {
	kept := vouchers[max(0, len(vouchers)+1-maxVouchers):]
	return append(slices.Clip(kept), follow.Voucher{Height: base.Height(), Proof: base.ProveFinal()})
}

// DownloadSnapshot implements the API.
func (s *service) DownloadSnapshot(ctx context.Context, _ *api.DownloadSnapshotRequest, stream *connect.ServerStream[api.DownloadSnapshotResponse]) error {
	if _, err := s.awaitHead(ctx, nil); err != nil {
		return err
	}
	leave, err := s.snapshots.Take(ctx)
	if err != nil {
		return err
	}
	defer leave()
	w := snapshotWriter{stream}
	if err := json.NewEncoder(w).Encode(s.ledger.get().vouchers); err != nil {
		return err
	}
	return s.engine.Export(w)
}

type snapshotWriter struct {
	stream *connect.ServerStream[api.DownloadSnapshotResponse]
}

func (w snapshotWriter) Write(data []byte) (int, error) {
	for piece := range slices.Chunk(data, follow.SnapshotPieceBytes) {
		if err := w.stream.Send(&api.DownloadSnapshotResponse{Data: piece}); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}
