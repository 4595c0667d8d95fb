package verifier

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/chain"
	"github.com/tidewell/quayside/internal/replay"
	"github.com/tidewell/quayside/internal/serve"
)

// A snapshot is a line of JSON with the sender's vouchers, and then the
// engine's export: the ledger's state when the batch was sealed, and the cells.
const (
	// maxVouchers covers the batches by which the engine's final state can trail the ledger's.
	maxVouchers        = 64
	snapshotPieceBytes = 1 << 20
	// maxSnapshotReaders may download at once. Each can keep a whole old state in memory.
	maxSnapshotReaders = 2
	// snapshotSilence is how long a source may take over snapshotPieceBytes, and the ledger take over a block.
	snapshotSilence = 30 * time.Second
)

// voucher shows that a root was the last final one after a block.
type voucher struct {
	Height uint64           `json:"height"`
	Proof  chain.FinalProof `json:"proof"`
}

func vouch(vouchers []voucher, ledger *chain.State) []voucher {
	kept := vouchers[max(0, len(vouchers)+1-maxVouchers):]
	return append(slices.Clip(kept), voucher{Height: ledger.Height(), Proof: ledger.ProveFinal()})
}

// DownloadSnapshot implements the API.
func (s *service) DownloadSnapshot(ctx context.Context, _ *api.DownloadSnapshotRequest, stream *connect.ServerStream[api.DownloadSnapshotResponse]) error {
	if _, err := s.awaitHead(ctx, nil); err != nil {
		return err
	}
	if !s.snapshotReaders.TryAcquire(1) {
		return refuse(connect.CodeResourceExhausted, "%d snapshots are being downloaded already; retry later or ask another verifier", maxSnapshotReaders)
	}
	defer s.snapshotReaders.Release(1)
	w := snapshotWriter{ctx, stream}
	if err := json.NewEncoder(w).Encode(s.ledger.get().vouchers); err != nil {
		return err
	}
	return s.engine.Export(w)
}

type snapshotWriter struct {
	ctx    context.Context
	stream *connect.ServerStream[api.DownloadSnapshotResponse]
}

func (w snapshotWriter) Write(data []byte) (int, error) {
	for piece := range slices.Chunk(data, snapshotPieceBytes) {
		if err := sendWithin(w.ctx, w.stream, &api.DownloadSnapshotResponse{Data: piece}); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

type snapshotReader struct {
	stream *connect.ServerStreamForClient[api.DownloadSnapshotResponse]
	rest   []byte
	// heard is called for each snapshotPieceBytes, so that a trickle cannot hold the node for ever.
	heard   func()
	unheard int
}

func (r *snapshotReader) Read(dst []byte) (int, error) {
	for len(r.rest) == 0 {
		if !r.stream.Receive() {
			if err := r.stream.Err(); err != nil {
				return 0, err
			}
			return 0, io.EOF
		}
		r.rest = r.stream.Msg().Data
	}
	n := copy(dst, r.rest)
	if r.unheard += n; r.unheard >= snapshotPieceBytes {
		r.unheard = 0
		r.heard()
	}
	r.rest = r.rest[n:]
	return n, nil
}

// importSnapshot makes the engine from another verifier's snapshot, of which it trusts nothing.
func (n *node) importSnapshot(ctx context.Context, source string) (*replay.Engine, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(snapshotSilence, cancel)
	defer silence.Stop()
	http := serve.NewClient()
	defer http.CloseIdleConnections()

	client := apiconnect.NewVerifierServiceClient(http, serve.URL(source), connect.WithReadMaxBytes(2*snapshotPieceBytes))
	stream, err := client.DownloadSnapshot(ctx, &api.DownloadSnapshotRequest{})
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	r := bufio.NewReaderSize(&snapshotReader{stream: stream, heard: func() { silence.Reset(snapshotSilence) }}, snapshotPieceBytes)
	var vouchers []voucher
	line, err := r.ReadSlice('\n')
	if err == nil {
		err = json.Unmarshal(line, &vouchers)
	}
	if err != nil {
		return nil, fmt.Errorf("reading the snapshot: %w", err)
	}
	engine, err := replay.Import(n.engineConfig(), r, func(at replay.Checkpoint) error {
		if err := n.checkSnapshot(ctx, at, vouchers); err != nil {
			return err
		}
		return n.writeFirstCheckpoint(at)
	})
	if err == nil {
		n.log.Info("started from a snapshot that matches a final root", "source", source, "batch", engine.Resumed().Batch)
	}
	return engine, err
}

var errNotFinal = errors.New("the ledger does not vouch for the snapshot")

// checkSnapshot checks, against blocks that the validators signed, that a
// checkpoint's root is final and that its blob is the ledger's state at the seal.
func (n *node) checkSnapshot(ctx context.Context, at replay.Checkpoint, vouchers []voucher) error {
	i := slices.IndexFunc(vouchers, func(v voucher) bool {
		return v.Proof.Batch == at.Batch && v.Proof.Root == at.Root && v.Proof.SealedAt == at.Height
	})
	if i < 0 {
		return fmt.Errorf("%w: it comes with no proof that %s is the final root of batch %d", errNotFinal, at.Root, at.Batch)
	}
	decided, err := n.up.Block(ctx, vouchers[i].Height+1)
	if err != nil {
		return err
	} else if !vouchers[i].Proof.Verify(decided.PriorState) {
		return fmt.Errorf("%w: its proof of the final root of batch %d is false", errNotFinal, at.Batch)
	}
	ledger, err := chain.Unmarshal(n.genesis, at.Blob)
	if err != nil {
		return err
	}
	if ledger.Height() != at.Height {
		return fmt.Errorf("%w: its ledger state is of block %d, and the batch was sealed in block %d", errNotFinal, ledger.Height(), at.Height)
	}
	return n.up.CheckState(ctx, ledger)
}
