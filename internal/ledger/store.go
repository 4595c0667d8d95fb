package ledger

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"github.com/tidewell/quayside/internal/durable"
	"github.com/tidewell/quayside/internal/ledger/signed"
	"github.com/tidewell/quayside/internal/wake"
)

const (
	// The newest blocks stay in memory, for readers at the tip and for peers that
	// are just behind: at most cacheBlocks and cacheBytes, but always the last.
	cacheBlocks = 32
	cacheBytes  = 96 << 20
	// blocksPerDir keeps directories small.
	blocksPerDir = 10_000
)

var (
	blockFormat = durable.Format{Name: "ledgerblock", Version: 1}
	errPruned   = errors.New("this node has pruned the block")
)

// blockStore keeps each block in a file of its own, as the very bytes that
// readers are sent. Nothing is compacted, and pruning frees space at once.
//
// To CometBFT it shows only the blocks in memory, so gossip never waits for the
// disk. A peer that is further behind fetches over the client port.
type blockStore struct {
	sm.BlockStore // nil: CometBFT calls nothing but the methods in cometstore.go, with vote extensions off

	dir    string
	mu     sync.RWMutex
	oldest int64
	recent []*storedBlock // consecutive, and empty only before block 1
	grew   wake.Signal
}

type storedBlock struct {
	meta   *types.BlockMeta
	commit *types.Commit
	parts  *types.PartSet
	record []byte
}

func newBlockStore(dir string, oldest int64) *blockStore {
	return &blockStore{dir: dir, oldest: oldest}
}

func (s *blockStore) path(height int64) string {
	return filepath.Join(s.dir, strconv.FormatInt(height/blocksPerDir, 10), strconv.FormatInt(height, 10))
}

// write puts a record on disk, after its length.
func (s *blockStore) write(height int64, record []byte) error {
	if err := durable.MkdirAll(filepath.Dir(s.path(height))); err != nil {
		return err
	}
	return blockFormat.Write(s.path(height), func(w io.Writer) error {
		if err := binary.Write(w, binary.LittleEndian, uint32(len(record))); err != nil {
			return err
		}
		_, err := w.Write(record)
		return err
	})
}

// read checks a block's file, and passes its record to use.
func (s *blockStore) read(height int64, use func(size int, record io.Reader) error) error {
	return blockFormat.Read(s.path(height), func(r *bufio.Reader) error {
		var size uint32
		if err := binary.Read(r, binary.LittleEndian, &size); err != nil {
			return err
		}
		return use(int(size), r)
	})
}

// load reads a block from disk.
func (s *blockStore) load(height int64) (record *signed.Record, err error) {
	err = s.read(height, func(size int, r io.Reader) error {
		encoded := make([]byte, size)
		if _, err := io.ReadFull(r, encoded); err != nil {
			return err
		}
		if record, err = signed.DecodeRecord(encoded); err != nil {
			return fmt.Errorf("%w: %w", durable.ErrDamaged, err)
		}
		if record.Block.Height != height {
			return fmt.Errorf("%w: it holds block %d", durable.ErrDamaged, record.Block.Height)
		}
		return nil
	})
	return record, err
}

// stream passes a block's record to use, from memory or else from its file.
func (s *blockStore) stream(height int64, use func(size int, record io.Reader) error) error {
	if b := s.cached(height); b != nil {
		return use(len(b.record), bytes.NewReader(b.record))
	}
	if height < s.oldestHeight() {
		return errPruned
	}
	return s.explain(height, s.read(height, use))
}

// signedHeader returns a block's header and commit, encoded.
func (s *blockStore) signedHeader(height int64) ([]byte, error) {
	if b := s.cached(height); b != nil {
		return signed.EncodeHeader(&b.meta.Header, b.commit), nil
	}
	if height < s.oldestHeight() {
		return nil, errPruned
	}
	record, err := s.load(height)
	if err != nil {
		return nil, s.explain(height, err)
	}
	return signed.EncodeHeader(&record.Block.Header, record.Commit), nil
}

// explain tells a block that was pruned while it was being opened from one that is lost.
func (s *blockStore) explain(height int64, err error) error {
	switch {
	case !errors.Is(err, os.ErrNotExist):
		return err
	case height < s.oldestHeight():
		return errPruned
	}
	return fmt.Errorf("%w: block %d is missing: %w", durable.ErrDamaged, height, err)
}

// publish makes the next block visible, and wakes those who wait for it.
func (s *blockStore) publish(block *types.Block, parts *types.PartSet, commit *types.Commit, record []byte) {
	b := &storedBlock{meta: types.NewBlockMeta(block, parts), commit: commit, parts: parts, record: record}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.recent = append(s.recent, b)
	size := 0
	for _, b := range s.recent {
		size += len(b.record)
	}
	for len(s.recent) > cacheBlocks || len(s.recent) > 1 && size > cacheBytes {
		size -= len(s.recent[0].record)
		s.recent = slices.Delete(s.recent, 0, 1)
	}
	s.grew.Notify()
}

// await returns once the store has reached height.
func (s *blockStore) await(ctx context.Context, height int64) error {
	for {
		grew := s.grew.Next()
		if s.Height() >= height {
			return nil
		}
		select {
		case <-grew:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (s *blockStore) oldestHeight() int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.oldest
}

// prune removes every block below oldest, also those that a crash left over.
func (s *blockStore) prune(oldest int64) error {
	s.mu.Lock()
	s.oldest = max(s.oldest, oldest)
	s.mu.Unlock()
	if err := removeNumbered(s.dir, oldest/blocksPerDir); err != nil {
		return err
	}
	return removeNumbered(filepath.Dir(s.path(oldest)), oldest)
}

func removeNumbered(dir string, below int64) error {
	entries, err := os.ReadDir(dir)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		if n, notNumber := strconv.ParseInt(entry.Name(), 10, 64); notNumber == nil && n < below {
			err = errors.Join(err, os.RemoveAll(filepath.Join(dir, entry.Name())))
		}
	}
	return err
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

// last returns the newest block, or nil before block 1.
func (s *blockStore) last() *storedBlock {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if len(s.recent) == 0 {
		return nil
	}
	return s.recent[len(s.recent)-1]
}
