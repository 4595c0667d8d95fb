// Package storytest stands in for a ledger node whose validators do what no honest ones would, or do it at a test's word.
package storytest

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/cometbft/cometbft/types"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/era/eratest"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/ledgerclient/signed"
	"github.com/tidewell/quayside/internal/sys/clock"
)

// Node is a ledger node whose blocks a test signs, with any keys and in any era.
type Node struct {
	apiconnect.UnimplementedLedgerServiceHandler
	Genesis *genesis.Genesis
	Address string
	// AppHash is what its next blocks state. For [Node.GetFinalRoot] it must be that of a new ledger.
	AppHash merkle.Hash

	mu        sync.Mutex
	Era       era.Era
	keys      []ed25519.PrivateKey // of era
	opening   []era.Act            // of era, until it has a block
	blocks    []*signed.Record
	Handovers []era.Handover
	shown     [][]byte
	weigh     func() error
}

// Keys are those of every story. The first four found it.
var Keys = eratest.Keys(12)

// New starts a node with no block, for a chain whose validators are the first four [Keys].
func New(t *testing.T, g *genesis.Genesis) *Node {
	s := &Node{Genesis: g, Era: era.First(g), keys: Keys[:4]}
	s.Address = s.Listen(t)
	return s
}

// Listen serves the story at one more address, as another node would.
func (s *Node) Listen(t *testing.T) string {
	mux := http.NewServeMux()
	mux.Handle(apiconnect.NewLedgerServiceHandler(s))
	mux.HandleFunc("GET /v1/blocks/{height}", s.serveBlock)
	return listen(t, s.Genesis, mux)
}

func (s *Node) record(height uint64) *signed.Record {
	s.mu.Lock()
	defer s.mu.Unlock()
	if height > uint64(len(s.blocks)) {
		return nil
	}
	return s.blocks[height-1]
}

func (s *Node) serveBlock(w http.ResponseWriter, r *http.Request) {
	height, _ := strconv.ParseUint(r.PathValue("height"), 10, 64)
	for ; r.Context().Err() == nil; clock.Sleep(r.Context(), time.Millisecond) {
		if record := s.record(height); record != nil {
			encoded := signed.EncodeRecord(record.Commit, record.Parts())
			w.Header().Set("Content-Length", fmt.Sprint(len(encoded)))
			_, _ = w.Write(encoded)
			return
		}
	}
}

// GetStatus implements the API. The node must have a block.
func (s *Node) GetStatus(context.Context, *api.LedgerGetStatusRequest) (*api.LedgerGetStatusResponse, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	last, chain := s.blocks[len(s.blocks)-1], s.Era.Chain
	return &api.LedgerGetStatusResponse{
		ChainId: chain[:], Height: uint64(len(s.blocks)), Commit: signed.EncodeCommit(last.Commit), Era: s.Era.Number, Voting: true,
	}, nil
}

// GetFinalRoot gives the opening root, under the last block's header.
func (s *Node) GetFinalRoot(context.Context, *api.LedgerGetFinalRootRequest) (*api.LedgerGetFinalRootResponse, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	last, proof := s.blocks[len(s.blocks)-1], must(ledger.New(s.Genesis)).ProveFinal()
	told := &api.LedgerGetFinalRootResponse{Root: proof.Root[:], SignedHeader: signed.EncodeHeader(&last.Block.Header, last.Commit)}
	for _, sibling := range proof.Path {
		told.Path = append(told.Path, sibling[:])
	}
	return told, nil
}

// GetCursors gives the height alone.
func (s *Node) GetCursors(context.Context, *api.LedgerGetCursorsRequest) (*api.LedgerGetCursorsResponse, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return &api.LedgerGetCursorsResponse{Height: uint64(len(s.blocks))}, nil
}

// GetOutline implements the API.
func (s *Node) GetOutline(_ context.Context, r *api.LedgerGetOutlineRequest) (*api.LedgerGetOutlineResponse, error) {
	record := s.record(r.Height)
	return &api.LedgerGetOutlineResponse{
		SignedHeader: signed.EncodeHeader(&record.Block.Header, record.Commit), Hashes: [][]byte{record.Block.Txs[0].Hash()}, InboxItems: []uint32{2},
	}, nil
}

// ListHandovers gives one at a time, as if each filled a page.
func (s *Node) ListHandovers(_ context.Context, r *api.LedgerListHandoversRequest) (*api.LedgerListHandoversResponse, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, h := range s.Handovers {
		if h.Acts[len(h.Acts)-1].Number > r.After {
			return &api.LedgerListHandoversResponse{Handovers: [][]byte{h.Encode()}}, nil
		}
	}
	return new(api.LedgerListHandoversResponse), nil
}

// Grow adds blocks, each of which holds one transaction: its era's name.
func (s *Node) Grow(count int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for range count {
		height := uint64(len(s.blocks)) + 1
		var last types.BlockID
		if height > 1 {
			last = s.blocks[height-2].Commit.BlockID
		}
		block, commit, record := signBlock(s.Genesis, s.Era, s.keys, last, height, s.AppHash, types.Txs{[]byte(s.Era.Name())})
		s.blocks = append(s.blocks, must(signed.DecodeRecord(record)))
		if s.opening != nil {
			s.Handovers, s.opening = append(s.Handovers, era.Handover{Acts: s.opening, Header: signed.EncodeHeader(&block.Header, commit)}), nil
		}
	}
}

// Act opens an era after the block at cut, and makes no block of it.
func (s *Node) Act(kind era.Kind, cut uint64, keys ...ed25519.PrivateKey) era.Act {
	s.mu.Lock()
	defer s.mu.Unlock()
	act := era.Act{Kind: kind, Chain: s.Era.Chain, Number: s.Era.Number + 1, Parent: s.Era.ID, Validators: eratest.SetOf(keys...)}
	if kind != era.Change {
		act.Cut.Height, act.Operator = cut, s.Genesis.Operator
	}
	voters := s.keys
	for _, key := range keys {
		if !s.Era.Validators.Has(eratest.SetOf(key)[0]) {
			voters = append(slices.Clip(voters), key)
		}
	}
	act = eratest.Voted(act, voters...)
	s.Era, s.keys, s.opening, s.blocks = act.Opens(s.Era), keys, []era.Act{act}, s.blocks[:cut]
	s.Era.First = cut + 1
	return act
}

// ReplaceAll replaces the four validators one by one, with two blocks in each era.
func (s *Node) ReplaceAll() {
	for i := range 4 {
		s.Act(era.Change, uint64(len(s.blocks)), Keys[i+1:i+5]...)
		s.Grow(2)
	}
}

// RollBack drops the blocks after cut, and declares nothing.
func (s *Node) RollBack(cut uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.blocks = s.blocks[:cut]
}

// Forget goes back to a block of era 0, and loses every handover. Its next act is still numbered above them, as by a clock.
func (s *Node) Forget(cut uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	number := s.Era.Number
	s.Era, s.keys, s.Handovers, s.blocks = era.First(s.Genesis), Keys[:4], nil, s.blocks[:cut]
	s.Era.Number = number
}

// ShowHeader implements the API.
func (s *Node) ShowHeader(_ context.Context, r *api.LedgerShowHeaderRequest) (*api.LedgerShowHeaderResponse, error) {
	s.mu.Lock()
	s.shown = append(s.shown, r.SignedHeader)
	weigh := s.weigh
	s.mu.Unlock()
	if weigh != nil {
		return nil, weigh()
	}
	return new(api.LedgerShowHeaderResponse), nil
}

// FailHeaders makes the node answer each header with an error.
func (s *Node) FailHeaders(with func() error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.weigh = with
}

// Shown returns the signed headers that readers have shown since the last call.
func (s *Node) Shown() (headers [][]byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	headers, s.shown = s.shown, nil
	return headers
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
