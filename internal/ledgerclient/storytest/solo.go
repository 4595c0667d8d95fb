package storytest

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/cometbft/cometbft/types"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/ledgerclient/signed"
	"github.com/tidewell/quayside/internal/sys/clock"
)

// Solo is the real ledger and pool, with no consensus and no chunks: it makes a block when a test says so.
// So real nodes can follow a week of blocks in minutes.
type Solo struct {
	apiconnect.UnimplementedLedgerServiceHandler
	Address string
	// Pooled is notified when the pool has taken a transaction.
	Pooled clock.Signal
	// Withheld is the last of the blocks that are not served.
	Withheld atomic.Uint64

	keys []ed25519.PrivateKey
	file *os.File // of the blocks
	made clock.Signal

	mu    sync.Mutex
	state *ledger.State
	pool  *ledger.Pool
	last  *types.Commit
	ends  []int64 // of each block in the file, from block 0
}

// NextImage stands for a later release's, which only a solo ledger has.
var NextImage = merkle.Hash{9}

// NewSolo starts a ledger with one block. The keys are all its validators'.
func NewSolo(t testing.TB, g *genesis.Genesis, keys []ed25519.PrivateKey, opening []byte) *Solo {
	machines := ledger.BuiltIn()
	machines[NextImage] = machines[g.Image]
	s := &Solo{keys: keys, file: must(os.Create(filepath.Join(t.TempDir(), "blocks"))), state: must(machines.New(g)), last: new(types.Commit), ends: []int64{0}}
	t.Cleanup(func() { _ = s.file.Close() })
	s.pool = ledger.NewPool(s.state)
	s.Make()
	mux := http.NewServeMux()
	mux.Handle(apiconnect.NewLedgerServiceHandler(s))
	mux.HandleFunc("GET /v1/blocks/{height}", s.serveBlock)
	mux.HandleFunc("GET /v1/opening", func(w http.ResponseWriter, r *http.Request) { serveBytes(w, r, opening) })
	mux.HandleFunc("GET /v1/checkpoint", s.serveCheckpoint)
	s.Address = listen(t, g, mux)
	return s
}

func serveBytes(w http.ResponseWriter, r *http.Request, data []byte) {
	w.Header().Set("Content-Type", "application/octet-stream")
	http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(data))
}

// Make adds the block that the pool builds. It returns how long the ledger took to build, apply and hash it.
func (s *Solo) Make() (*ledger.Effects, time.Duration) {
	defer s.made.Notify()
	s.mu.Lock()
	defer s.mu.Unlock()
	began, before := time.Now(), s.state.Hash()
	txs := s.pool.Build()
	effects := must(s.state.Apply(txs))
	s.pool.Update()
	took := time.Since(began)

	var record []byte
	_, s.last, record = signBlock(s.state.Genesis(), s.state.Era(), s.keys, s.last.BlockID, effects.Height, before, types.ToTxs(txs))
	s.ends = append(s.ends, s.ends[effects.Height-1]+int64(must(s.file.Write(record))))
	return effects, took
}

// Read calls read with the ledger between two blocks.
func (s *Solo) Read(read func(*ledger.State)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	read(s.state)
}

// record waits for a block, and returns nil if ctx ends first.
func (s *Solo) record(ctx context.Context, height uint64) []byte {
	for ctx.Err() == nil {
		made := s.made.Next()
		s.mu.Lock()
		ends := s.ends
		s.mu.Unlock()
		if height < uint64(len(ends)) {
			record := make([]byte, ends[height]-ends[height-1])
			must(s.file.ReadAt(record, ends[height-1]))
			return record
		}
		select {
		case <-made:
		case <-ctx.Done():
		}
	}
	return nil
}

func (s *Solo) serveBlock(w http.ResponseWriter, r *http.Request) {
	height := must(strconv.ParseUint(r.PathValue("height"), 10, 64))
	if height <= s.Withheld.Load() {
		http.Error(w, "the block is withheld", http.StatusServiceUnavailable)
		return
	}
	serveBytes(w, r, s.record(r.Context(), height))
}

// serveCheckpoint sends the present state, which only the next block proves.
func (s *Solo) serveCheckpoint(w http.ResponseWriter, r *http.Request) {
	var encoded []byte
	s.Read(func(state *ledger.State) { encoded = ledgerclient.Checkpoint{State: state}.Encode() })
	serveBytes(w, r, encoded)
}

// GetHeader implements the API.
func (s *Solo) GetHeader(ctx context.Context, r *api.LedgerGetHeaderRequest) (*api.LedgerGetHeaderResponse, error) {
	record, err := signed.DecodeRecord(s.record(ctx, r.Height))
	if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("the block has not been made"))
	}
	return &api.LedgerGetHeaderResponse{SignedHeader: signed.EncodeHeader(&record.Block.Header, record.Commit)}, nil
}

// GetStatus implements the API.
func (s *Solo) GetStatus(context.Context, *api.LedgerGetStatusRequest) (*api.LedgerGetStatusResponse, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	chain := s.state.ID()
	return &api.LedgerGetStatusResponse{ChainId: chain[:], Height: s.state.Height(), Commit: signed.EncodeCommit(s.last), Voting: true}, nil
}

// Submit implements the API.
func (s *Solo) Submit(_ context.Context, r *api.LedgerSubmitRequest) (*api.LedgerSubmitResponse, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	response := &api.LedgerSubmitResponse{Height: s.state.Height()}
	for i, raw := range r.Transactions {
		tx, err := s.state.Decode(raw)
		if err == nil {
			err = s.pool.Add(tx)
		}
		if err != nil {
			response.Refusals = append(response.Refusals, &api.LedgerRefusal{Index: uint32(i), Code: ledger.Code(err), Message: err.Error()})
		} else {
			s.Pooled.Notify()
		}
	}
	return response, nil
}
