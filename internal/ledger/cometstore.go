package ledger

import (
	"fmt"

	"github.com/cometbft/cometbft/types"

	"github.com/tidewell/quayside/internal/ledger/signed"
)

// This is the block store as CometBFT sees it: only the blocks in memory.

// SaveBlock has no way to fail but to panic, which stops the node.
func (s *blockStore) SaveBlock(block *types.Block, parts *types.PartSet, commit *types.Commit) {
	record := signed.EncodeRecord(commit, parts)
	if err := s.write(block.Height, record); err != nil {
		panic(fmt.Errorf("save block %d: %w", block.Height, err))
	}
	s.publish(block, parts, commit, record)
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
	return 0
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
