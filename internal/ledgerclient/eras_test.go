package ledgerclient_test

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync"
	"testing"
	"time"

	cmted "github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/era/eratest"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/ledgerclient/signed"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/sys/clock"
)

// story is a ledger node whose blocks a test signs, with any keys and in any era.
type story struct {
	apiconnect.UnimplementedLedgerServiceHandler
	genesis *genesis.Genesis
	address string

	mu        sync.Mutex
	era       era.Era
	keys      []ed25519.PrivateKey // of era
	opening   []era.Act            // of era, until it has a block
	blocks    []*signed.Record
	handovers []era.Handover
}

var storyKeys = eratest.Keys(12)

func newStory(t *testing.T, g *genesis.Genesis) *story {
	s := &story{genesis: g, era: era.First(g), keys: storyKeys[:4]}
	mux := http.NewServeMux()
	mux.Handle(apiconnect.NewLedgerServiceHandler(s))
	mux.HandleFunc("GET /v1/blocks/{height}", s.serveBlock)
	server := httptest.NewUnstartedServer(mux)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	s.address = server.URL
	return s
}

func (s *story) record(height uint64) *signed.Record {
	s.mu.Lock()
	defer s.mu.Unlock()
	if height > uint64(len(s.blocks)) {
		return nil
	}
	return s.blocks[height-1]
}

func (s *story) serveBlock(w http.ResponseWriter, r *http.Request) {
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

func (s *story) GetStatus(context.Context, *api.LedgerGetStatusRequest) (*api.LedgerGetStatusResponse, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	last := s.blocks[len(s.blocks)-1]
	return &api.LedgerGetStatusResponse{ChainId: s.era.Chain[:], Height: uint64(len(s.blocks)), Commit: signed.EncodeCommit(last.Commit), Era: s.era.Number}, nil
}

func (s *story) GetOutline(_ context.Context, r *api.LedgerGetOutlineRequest) (*api.LedgerGetOutlineResponse, error) {
	record := s.record(r.Height)
	return &api.LedgerGetOutlineResponse{
		SignedHeader: ledgerclient.NewBlock(record).SignedHeader(), Hashes: [][]byte{record.Block.Txs[0].Hash()}, InboxItems: []uint32{2},
	}, nil
}

// ListHandovers gives one at a time, as if each filled a page.
func (s *story) ListHandovers(_ context.Context, r *api.LedgerListHandoversRequest) (*api.LedgerListHandoversResponse, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, h := range s.handovers {
		if h.Acts[len(h.Acts)-1].Number > r.After {
			return &api.LedgerListHandoversResponse{Handovers: [][]byte{h.Encode()}}, nil
		}
	}
	return new(api.LedgerListHandoversResponse), nil
}

// grow adds blocks, each of which holds one transaction: its era's name.
func (s *story) grow(count int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for range count {
		height := uint64(len(s.blocks)) + 1
		block := types.MakeBlock(int64(height), []types.Tx{[]byte(s.era.Name())}, &types.Commit{}, nil)
		block.Header = *eratest.Header(s.era, height, merkle.Hash{}, block.Txs...)
		block.LastCommitHash, block.EvidenceHash = block.LastCommit.Hash(), block.Evidence.Hash()
		parts := must(block.MakePartSet(types.BlockPartSizeBytes))
		commit := &types.Commit{Height: block.Height, BlockID: types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()}}
		for _, member := range signed.ValidatorsOf(s.genesis, s.era).Set().Validators {
			key := s.keys[s.era.Validators.Index(genesis.Address(member.PubKey.Bytes()))]
			vote := &types.Vote{Type: cmtproto.PrecommitType, Height: block.Height, BlockID: commit.BlockID, Timestamp: block.Time, ValidatorAddress: member.Address}
			vote.Signature = must(cmted.PrivKey(key).Sign(types.VoteSignBytes(s.era.Name(), vote.ToProto())))
			commit.Signatures = append(commit.Signatures, vote.CommitSig())
		}
		s.blocks = append(s.blocks, must(signed.DecodeRecord(signed.EncodeRecord(commit, parts))))
		if s.opening != nil {
			s.handovers, s.opening = append(s.handovers, era.Handover{Acts: s.opening, Header: signed.EncodeHeader(&block.Header, commit)}), nil
		}
	}
}

// act opens an era after the block at cut, and makes no block of it.
func (s *story) act(kind era.Kind, cut uint64, keys ...ed25519.PrivateKey) era.Act {
	s.mu.Lock()
	defer s.mu.Unlock()
	act := era.Act{Kind: kind, Chain: s.era.Chain, Number: s.era.Number + 1, Parent: s.era.ID, Validators: eratest.SetOf(keys...)}
	if kind != era.Change {
		act.Cut.Height, act.Operator = cut, s.genesis.Operator
	}
	voters := s.keys
	for _, key := range keys {
		if !s.era.Validators.Has(eratest.SetOf(key)[0]) {
			voters = append(voters[:len(voters):len(voters)], key)
		}
	}
	act = eratest.Voted(act, voters...)
	s.era, s.keys, s.opening, s.blocks = act.Opens(s.era), keys, []era.Act{act}, s.blocks[:cut]
	s.era.First = cut + 1
	return act
}

// replaceAll replaces the four validators one by one, with two blocks in each era.
func (s *story) replaceAll() {
	for i := range 4 {
		s.act(era.Change, uint64(len(s.blocks)), storyKeys[i+1:i+5]...)
		s.grow(2)
	}
}

func storyGenesis() *genesis.Genesis { return validatortest.Genesis(storyKeys[:4]) }

func reader(t *testing.T, nodes ...*story) *ledgerclient.Client {
	var addresses []string
	for _, s := range nodes {
		addresses = append(addresses, s.address)
	}
	up := must(ledgerclient.New(nodes[0].genesis, addresses))
	t.Cleanup(up.Close)
	return up
}

// erasRead returns the era that each block up to last names.
func erasRead(t *testing.T, up *ledgerclient.Client, last uint64) (names []string) {
	err := up.Follow(t.Context(), 1, func(b ledgerclient.Block) error {
		names = append(names, string(b.Txs[0]))
		if b.Height == last {
			return errDone
		}
		return nil
	})
	require.ErrorIs(t, err, errDone)
	return names
}

func TestAReaderThatKnowsOnlyTheGenesisFollowsEveryChangeOfValidators(t *testing.T) {
	s := newStory(t, storyGenesis())
	s.grow(2)
	s.replaceAll()
	s.act(era.Change, 10, storyKeys[4:9]...)
	s.grow(1)

	block, err := reader(t, s).Block(t.Context(), 11)
	require.NoError(t, err)
	require.Equal(t, s.era.Name(), string(block.Txs[0]))
	require.EqualValues(t, 11, reader(t, s).Client.Tip(t.Context()))

	up := reader(t, s)
	require.Len(t, erasRead(t, up, 11), 11)
	require.Equal(t, eratest.SetOf(storyKeys[4:9]...), up.Validators())
}

func TestAnOutlineIsExactlyItsBlocksTransactions(t *testing.T) {
	s := newStory(t, storyGenesis())
	s.grow(2)
	s.replaceAll()
	eras, told := reader(t, s).Eras, must(s.GetOutline(t.Context(), &api.LedgerGetOutlineRequest{Height: 9}))

	outline, err := eras.Outline(t.Context(), s, told, 9)
	require.NoError(t, err)
	found, before := outline.Find([]byte(s.era.Name()))
	require.True(t, found)
	require.Zero(t, before)
	found, before = outline.Find([]byte("another"))
	require.False(t, found)
	require.EqualValues(t, 2, before)

	_, err = eras.Outline(t.Context(), s, told, 10)
	require.Error(t, err)
	told.Hashes, told.InboxItems = append(told.Hashes, told.Hashes[0]), append(told.InboxItems, 0)
	_, err = eras.Outline(t.Context(), s, told, 9)
	require.Error(t, err)
}

func TestValidatorsThatHaveRetiredCannotMisleadAReaderThatKnowsIt(t *testing.T) {
	g := storyGenesis()
	honest, retired, usurper := newStory(t, g), newStory(t, g), newStory(t, g)
	honest.grow(2)
	honest.replaceAll()
	retired.grow(50)
	usurper.grow(2)
	for range 5 { // so that its number is the highest
		usurper.act(era.Restore, 2, storyKeys[:4]...)
		usurper.grow(50)
	}

	up := reader(t, retired, usurper, honest)
	require.NoError(t, up.Eras.Learn(honest.handovers...))
	up.AskFirst(0)
	require.Equal(t, erasRead(t, reader(t, honest), 10), erasRead(t, up, 10))
	up.Statuses(t.Context())
	require.EqualValues(t, 10, up.Tip().Height)
	require.EqualValues(t, 10, up.Client.Tip(t.Context()))
}

func TestAnActWithoutItsFirstBlockRollsNobodyBack(t *testing.T) {
	g := storyGenesis()
	honest, liar := newStory(t, g), newStory(t, g)
	honest.grow(9)
	liar.grow(9)
	draft := liar.act(era.Restore, 3, storyKeys[:4]...)
	liar.handovers = []era.Handover{eratest.Handover([]era.Act{draft}, 4, storyKeys[0])}

	up := reader(t, liar, honest)
	statuses := up.Statuses(t.Context())
	require.ErrorContains(t, statuses[0].Err, "did not sign block 4")
	require.Zero(t, up.Eras.List().Newest().Number)
	require.Len(t, erasRead(t, up, 9), 9)
}

func TestAnActEndsAFollowerOnlyIfItIsPastTheCut(t *testing.T) {
	for cut, lost := range map[uint64]bool{5: true, 6: false} {
		s := newStory(t, storyGenesis())
		s.grow(6)
		up := reader(t, s)
		err := up.Follow(t.Context(), 1, func(b ledgerclient.Block) error {
			switch b.Height {
			case 6:
				s.act(era.Restore, cut, storyKeys[:4]...)
				s.grow(1)
			case 7:
				return errDone
			}
			return nil
		})
		require.ErrorIs(t, err, map[bool]error{true: ledgerclient.ErrRolledBack, false: errDone}[lost])
		require.Equal(t, cut+1, up.Tip().Height)
	}
}

func TestTheTipFallsToTheRestoredLedgers(t *testing.T) {
	s := newStory(t, storyGenesis())
	s.grow(30)
	up := reader(t, s)
	up.Statuses(t.Context())
	require.EqualValues(t, 30, up.Tip().Height)
	s.act(era.Restore, 4, storyKeys[:4]...)
	s.grow(3)
	up.Statuses(t.Context())
	require.EqualValues(t, 7, up.Tip().Height)
}
