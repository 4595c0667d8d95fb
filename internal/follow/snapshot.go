package follow

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/follow/replay"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/sys/net/call"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

// A snapshot is a line of JSON with the sender's vouchers, and then its
// engine's export: the ledger's state when the batch was sealed, and the cells.
const (
	// SnapshotPieceBytes is the most that one message of a snapshot holds.
	SnapshotPieceBytes = 1 << 20
	// snapshotSilence is how long a source may take over a piece, and the ledger take over a block.
	snapshotSilence = 30 * time.Second
	// firstDeadline is what a source has for a whole snapshot, since a false one shows only at its end.
	// It doubles each time that it runs out, so that a large one on a thin link arrives in the end.
	firstDeadline = 3 * time.Minute
)

var (
	errNotFinal = errors.New("the ledger does not vouch for the snapshot")
	errTooSlow  = errors.New("the source is too slow")
)

// Voucher shows that a root was the last final one after a block.
type Voucher struct {
	Height uint64            `json:"height"`
	Proof  ledger.FinalProof `json:"proof"`
}

// Verifiers returns the verifiers at addresses as sources. Nothing that they send is trusted.
func Verifiers(g *genesis.Genesis, up *ledgerclient.Client, addresses []string) (sources []Source) {
	for _, address := range addresses {
		sources = append(sources, &verifier{genesis: g, chain: up, up: up, address: address, deadline: firstDeadline})
	}
	return sources
}

// Chain is what a snapshot is checked against, as a [ledgerclient.Client] has it.
type Chain interface {
	Block(ctx context.Context, height uint64) (ledgerclient.Block, error)
	CheckState(context.Context, *ledger.State) error
}

type verifier struct {
	genesis  *genesis.Genesis
	chain    Chain
	up       *ledgerclient.Client
	address  string
	deadline time.Duration
	// vouch, if set, asks for a recent state, and checks its root.
	vouch func(context.Context, replay.Checkpoint) error
	// copyTo, if set, gets the snapshot's bytes, and its cells are not kept.
	copyTo io.Writer
}

func (v *verifier) String() string { return v.address }

func (v *verifier) Snapshot(ctx context.Context, after uint64) (Start, error) {
	return v.inTime(ctx, after, v.download)
}

// inTime runs a download, which must call heard now and then.
func (v *verifier) inTime(ctx context.Context, after uint64, download func(_ context.Context, after uint64, heard func()) (Start, error)) (Start, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, v.deadline, errTooSlow)
	defer cancel()
	silence := time.AfterFunc(snapshotSilence, cancel)
	defer silence.Stop()
	start, err := download(ctx, after, func() { silence.Reset(snapshotSilence) })
	if err != nil && errors.Is(context.Cause(ctx), errTooSlow) {
		err = fmt.Errorf("%w: it did not finish within %v", errTooSlow, v.deadline)
		v.deadline *= 2
	}
	return start, err
}

func (v *verifier) download(ctx context.Context, after uint64, heard func()) (Start, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connections := serve.NewClient()
	defer connections.CloseIdleConnections()

	client, err := dialVerifier(v.up, connections, v.address)
	if err != nil {
		return Start{}, err
	}
	stream, err := client.DownloadSnapshot(ctx, &api.DownloadSnapshotRequest{Recent: v.vouch != nil})
	if err != nil {
		return Start{}, err
	}
	defer func() {
		cancel() // or closing would first read the rest of a snapshot that was refused
		_ = stream.Close()
	}()
	return v.read(ctx, &snapshotReader{stream: stream}, after, math.MaxUint64, heard)
}

// dialVerifier refuses one that has missed a restore, which would speak of the lost history.
func dialVerifier(up *ledgerclient.Client, through *http.Client, address string) (apiconnect.VerifierServiceClient, error) {
	newest := up.Eras.List().Newest()
	pin := &call.SigningPin{Chain: newest.Chain}
	_, err := pin.Take(newest.SigningID[:])
	return apiconnect.NewVerifierServiceClient(pin.Hold(up.Identified(through)), serve.URL(address), connect.WithReadMaxBytes(2*SnapshotPieceBytes)), err
}

// read takes a snapshot from a later block than after, which a block up to through shows to be final.
// It calls heard for each piece, and once the ledger has been asked.
func (v *verifier) read(ctx context.Context, snapshot io.Reader, after, through uint64, heard func()) (Start, error) {
	if v.copyTo != nil {
		snapshot = io.TeeReader(snapshot, v.copyTo)
	}
	r := bufio.NewReaderSize(io.TeeReader(snapshot, &pieceCounter{heard: heard}), SnapshotPieceBytes)
	vouchers, err := readVouchers(r, through)
	if err != nil {
		return Start{}, fmt.Errorf("reading the snapshot: %w", err)
	}
	start := Start{Source: v.address}
	trust := func(at replay.Checkpoint) (err error) {
		if at.Height <= after {
			return fmt.Errorf("its last final state is of block %d, and one after block %d is needed", at.Height, after)
		}
		start.Batch, start.Root = at.Batch, at.Root
		start.Ledger, err = v.check(ctx, at, vouchers)
		heard()
		return err
	}
	if v.copyTo != nil {
		err = replay.CheckExport(r, v.genesis.ID(), trust)
	} else {
		start.Cells, _, err = replay.ReadExport(r, v.genesis.ID(), trust)
	}
	return start, err
}

// readVouchers returns those of a snapshot's that a block up to through can confirm.
func readVouchers(r *bufio.Reader, through uint64) (vouchers []Voucher, _ error) {
	line, err := r.ReadSlice('\n')
	if err == nil {
		err = json.Unmarshal(line, &vouchers)
	}
	return slices.DeleteFunc(vouchers, func(v Voucher) bool { return v.Height >= through }), err
}

// checkFinal makes sure, against a block that the validators signed, that a checkpoint's root is final.
func (v *verifier) checkFinal(ctx context.Context, at replay.Checkpoint, vouchers []Voucher) error {
	i := slices.IndexFunc(vouchers, func(v Voucher) bool {
		return v.Proof.Batch == at.Batch && v.Proof.Root == at.Root && v.Proof.SealedAt == at.Height
	})
	if i < 0 {
		return fmt.Errorf("%w: it comes with no proof that %s is the final root of batch %d", errNotFinal, at.Root, at.Batch)
	}
	decided, err := v.chain.Block(ctx, vouchers[i].Height+1)
	if err == nil && !vouchers[i].Proof.Verify(decided.PriorState) {
		return fmt.Errorf("%w: its proof of the final root of batch %d is false", errNotFinal, at.Batch)
	}
	return err
}

// check makes sure that a checkpoint's root can be used, and that its blob is the ledger's state at the seal. It returns that state.
func (v *verifier) check(ctx context.Context, at replay.Checkpoint, vouchers []Voucher) (*ledger.State, error) {
	unproved := v.checkFinal(ctx, at, vouchers)
	if unproved != nil && v.vouch == nil {
		return nil, unproved
	}
	base, err := ledger.Unmarshal(v.genesis, at.Blob)
	if err != nil {
		return nil, err
	}
	if base.Height() != at.Height {
		return nil, fmt.Errorf("%w: its ledger state is of block %d, and the batch was sealed in block %d", errNotFinal, base.Height(), at.Height)
	}
	if unproved != nil && base.Terms().Game.IsLong() && base.Sealed() == at.Batch && base.OpenFrames() == 0 {
		unproved = v.vouch(ctx, at)
	}
	if unproved != nil {
		return nil, unproved
	}
	return base, v.chain.CheckState(ctx, base)
}

type snapshotReader struct {
	stream *connect.ServerStreamForClient[api.DownloadSnapshotResponse]
	rest   []byte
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
	r.rest = r.rest[n:]
	return n, nil
}

// pieceCounter calls heard for each SnapshotPieceBytes, so that a trickle cannot hold the node for ever.
type pieceCounter struct {
	heard   func()
	unheard int
}

func (c *pieceCounter) Write(data []byte) (int, error) {
	if c.unheard += len(data); c.unheard >= SnapshotPieceBytes {
		c.unheard = 0
		c.heard()
	}
	return len(data), nil
}
