package comet

import (
	"fmt"
	"slices"
	"sync"
	"time"

	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"github.com/tidewell/quayside/internal/ledgerclient/signed"
)

// The newest blocks stay in memory for peers that are just behind: at most so many, but always the last.
const gossipBlocks, gossipBytes = 32, 64 << 20

// Block is a signed block, encoded as readers are sent it.
type Block struct {
	Height int64
	Time   time.Time
	Txs    [][]byte
	// Record is the whole of it, Header a tendermint.types.SignedHeader, and Commit a tendermint.types.Commit.
	Record, Header, Commit []byte
}

func encode(block *types.Block, parts *types.PartSet, commit *types.Commit) Block {
	return Block{
		Height: block.Height, Time: block.Time, Txs: block.Txs.ToSliceOfBytes(),
		Record: signed.EncodeRecord(commit, parts), Header: signed.EncodeHeader(&block.Header, commit), Commit: signed.EncodeCommit(commit),
	}
}

// Encode returns the block in a record that consensus has not handled.
func Encode(r *signed.Record) (Block, error) {
	parts := r.Parts()
	if !parts.HasHeader(r.Commit.BlockID.PartSetHeader) {
		return Block{}, fmt.Errorf("block %d is not encoded as it was signed", r.Block.Height)
	}
	return encode(r.Block, parts, r.Commit), nil
}

// blockStore is the store as CometBFT sees it. It shows only the blocks in memory, so gossip
// never waits for the disk. A peer that is further behind fetches over the client port.
type blockStore struct {
	sm.BlockStore // nil: CometBFT calls nothing but the methods below, with vote extensions off

	before int64 // the height of the last block of earlier eras, none of which it holds
	save   func(*types.Block, *types.PartSet, *types.Commit) error
	mu     sync.RWMutex
	recent []*storedBlock // consecutive, and empty only before the era's first block
}

type storedBlock struct {
	meta   *types.BlockMeta
	commit *types.Commit
	parts  *types.PartSet
}

// SaveBlock has no way to fail but to panic, which stops the node.
func (s *blockStore) SaveBlock(block *types.Block, parts *types.PartSet, commit *types.Commit) {
	if err := s.save(block, parts, commit); err != nil {
		panic(fmt.Errorf("save block %d: %w", block.Height, err))
	}
	s.add(block, parts, commit)
}

func (s *blockStore) add(block *types.Block, parts *types.PartSet, commit *types.Commit) {
	b := &storedBlock{meta: types.NewBlockMeta(block, parts), commit: commit, parts: parts}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.recent = append(s.recent, b)
	var size int64
	for _, b := range s.recent {
		size += b.parts.ByteSize()
	}
	for len(s.recent) > gossipBlocks || len(s.recent) > 1 && size > gossipBytes {
		size -= s.recent[0].parts.ByteSize()
		s.recent = slices.Delete(s.recent, 0, 1)
	}
}

func (s *blockStore) cached(height int64) *storedBlock {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if len(s.recent) > 0 {
		if i := height - s.recent[0].commit.Height; i >= 0 && i < int64(len(s.recent)) {
			return s.recent[i]
		}
	}
	return nil
}

// last returns the newest block, or nil before the era's first.
func (s *blockStore) last() *storedBlock {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if len(s.recent) == 0 {
		return nil
	}
	return s.recent[len(s.recent)-1]
}

func (s *blockStore) Base() int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if len(s.recent) == 0 {
		return 0
	}
	return s.recent[0].commit.Height
}

func (s *blockStore) Height() int64 {
	if b := s.last(); b != nil {
		return b.commit.Height
	}
	return s.before
}

func (s *blockStore) LoadBlockMeta(height int64) *types.BlockMeta {
	if b := s.cached(height); b != nil {
		return b.meta
	}
	return nil
}

func (s *blockStore) LoadBlockPart(height int64, index int) *types.Part {
	if b := s.cached(height); b != nil && index < int(b.parts.Total()) {
		return b.parts.GetPart(index)
	}
	return nil
}

func (s *blockStore) LoadSeenCommit(height int64) *types.Commit {
	if b := s.cached(height); b != nil {
		return b.commit.Clone()
	}
	return nil
}

func (s *blockStore) LoadBlockCommit(height int64) *types.Commit { return s.LoadSeenCommit(height) }
