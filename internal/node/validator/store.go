package validator

import (
	"bufio"
	"bytes"
	"cmp"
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
	"sync/atomic"

	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/ledgerclient/signed"
	"github.com/tidewell/quayside/internal/node/validator/comet"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/disk"
)

const (
	// The newest blocks stay in memory, for readers at the tip:
	// at most cacheBlocks and cacheBytes, but always the last.
	cacheBlocks = 32
	cacheBytes  = 96 << 20
	// blocksPerDir keeps directories small.
	blocksPerDir = 10_000
)

var (
	le          = binary.LittleEndian
	blockFormat = disk.Format{Name: "ledgerblock", Version: 1}
	errPruned   = errors.New("this node has pruned the block")
)

// blockStore keeps each recent block in a file of its own, as the very bytes that readers are sent.
type blockStore struct {
	dir string
	// keepsAll is set if it never prunes. It may then hold blocks below oldest, from before a gap.
	keepsAll bool
	// due is the block below which all are released to the archive.
	due     atomic.Int64
	folders sync.Mutex     // held until a new folder is synced
	writers [64]sync.Mutex // a path has one writer at a time

	mu     sync.RWMutex
	oldest int64          // it has every block from this one on
	recent []*storedBlock // consecutive, and empty only before block 1
	grew   clock.Signal
}

type storedBlock struct {
	comet.Block
	labels []ledger.Label // of the chunks that it names
}

func newBlockStore(dir string, oldest int64, keepsAll bool) *blockStore {
	return &blockStore{dir: dir, oldest: oldest, keepsAll: keepsAll}
}

func (s *blockStore) path(height int64) string {
	return filepath.Join(s.dir, strconv.FormatInt(height/blocksPerDir, 10), strconv.FormatInt(height, 10))
}

func (s *blockStore) write(b comet.Block) error {
	height := b.Height
	s.folders.Lock()
	err := disk.MkdirAll(filepath.Dir(s.path(height)))
	s.folders.Unlock()
	if err != nil {
		return err
	}
	writer := &s.writers[height%int64(len(s.writers))]
	writer.Lock()
	defer writer.Unlock()
	return blockFormat.Write(s.path(height), blockBody(b))
}

// blockBody writes a record, after its length. If it names chunks, a length of 0 and the
// list of their labels come first, so that it can be served without being decoded.
func blockBody(b comet.Block) func(io.Writer) error {
	record, labels := b.Record, ledger.References(b.Txs)
	return func(w io.Writer) error {
		var head []byte
		if len(labels) > 0 {
			head = le.AppendUint32(le.AppendUint32(head, 0), uint32(len(labels)))
		}
		for _, label := range labels {
			head = label.Append(head)
		}
		if _, err := w.Write(le.AppendUint32(head, uint32(len(record)))); err != nil {
			return err
		}
		_, err := w.Write(record)
		return err
	}
}

// read checks a block's file, and passes its record to use.
func (s *blockStore) read(height int64, use func(storedRecord) error) error {
	return blockFormat.Read(s.path(height), func(r *bufio.Reader) error {
		record, err := readStored(r)
		if err != nil {
			return err
		}
		return use(record)
	})
}

// readStored reads the body of a block's file as far as its record.
func readStored(r io.Reader) (storedRecord, error) {
	var size uint32
	var labels []ledger.Label
	err := binary.Read(r, le, &size)
	if err == nil && size == 0 {
		labels, err = readLabels(r)
		err = cmp.Or(err, binary.Read(r, le, &size))
	}
	return storedRecord{r, int(size), labels}, err
}

// storedRecord is a block's record on its way out of the store.
type storedRecord struct {
	io.Reader
	size   int
	labels []ledger.Label
}

func readLabels(r io.Reader) (labels []ledger.Label, err error) {
	var count uint32
	for err = binary.Read(r, le, &count); err == nil && count > 0; count-- {
		var label [ledger.LabelSize]byte
		_, err = io.ReadFull(r, label[:])
		labels = append(labels, ledger.ReadLabel(label))
	}
	return labels, err
}

// load reads a block from disk.
func (s *blockStore) load(height int64) (record *signed.Record, err error) {
	err = s.read(height, func(r storedRecord) error {
		record, err = r.decode(height)
		return err
	})
	return record, err
}

// decode reads the record, which must be of that height.
func (r storedRecord) decode(height int64) (*signed.Record, error) {
	encoded := make([]byte, r.size)
	if _, err := io.ReadFull(r, encoded); err != nil {
		return nil, err
	}
	record, err := signed.DecodeRecord(encoded)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", disk.ErrDamaged, err)
	}
	if record.Block.Height != height {
		return nil, fmt.Errorf("%w: it holds block %d", disk.ErrDamaged, record.Block.Height)
	}
	return record, nil
}

// stream passes a block's record to use, from memory or else from its file.
func (s *blockStore) stream(height int64, use func(storedRecord) error) error {
	if b := s.cached(height); b != nil {
		return use(storedRecord{bytes.NewReader(b.Record), len(b.Record), b.labels})
	}
	if s.pruned(height) {
		return errPruned
	}
	explain := s.explainer(height)
	return explain(s.read(height, use))
}

// record is load for a block that may be in memory, or gone.
func (s *blockStore) record(height int64) (record *signed.Record, err error) {
	err = s.stream(height, func(r storedRecord) error {
		record, err = r.decode(height)
		return err
	})
	return record, err
}

// signedHeader returns a block's header and commit, encoded.
func (s *blockStore) signedHeader(height int64) ([]byte, error) {
	if b := s.cached(height); b != nil {
		return b.Header, nil
	}
	record, err := s.record(height)
	if err != nil {
		return nil, err
	}
	return headerOf(record), nil
}

// explainer is explain for a read that is about to begin. A block in a gap may be fetched just after the read has missed it.
func (s *blockStore) explainer(height int64) func(error) error {
	inGap := height < s.oldestHeight()
	return func(err error) error {
		if inGap && errors.Is(err, os.ErrNotExist) {
			return errPruned
		}
		return s.explain(height, err)
	}
}

// explain tells a block that was pruned or archived while it was being opened from one that is lost.
func (s *blockStore) explain(height int64, err error) error {
	switch {
	case !errors.Is(err, os.ErrNotExist):
		return err
	case height < max(s.oldestHeight(), s.due.Load()):
		return errPruned
	}
	return fmt.Errorf("%w: block %d is missing: %w", disk.ErrDamaged, height, err)
}

// publish makes the next block visible, and wakes those who wait for it.
func (s *blockStore) publish(block comet.Block) {
	b := &storedBlock{block, ledger.References(block.Txs)}
	b.Txs = nil // the record has them
	s.mu.Lock()
	defer s.mu.Unlock()
	s.recent = append(s.recent, b)
	size := 0
	for _, b := range s.recent {
		size += len(b.Record)
	}
	for len(s.recent) > cacheBlocks || len(s.recent) > 1 && size > cacheBytes {
		size -= len(s.recent[0].Record)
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

func (s *blockStore) pruned(height int64) bool { return !s.keepsAll && height < s.oldestHeight() }

func (s *blockStore) oldestHeight() int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.oldest
}

// lastChunkBelow returns the number of the last chunk that a block below that height names, or 0 if no such block is left.
func (s *blockStore) lastChunkBelow(height int64) (number uint64, _ error) {
	for height--; height > 0 && number == 0; height-- {
		err := s.read(height, func(r storedRecord) error {
			if len(r.labels) > 0 {
				number = r.labels[len(r.labels)-1].Number
			}
			return nil
		})
		if errors.Is(err, os.ErrNotExist) {
			break
		} else if err != nil && !errors.Is(err, disk.ErrDamaged) { // a later pruning takes a damaged one's chunks
			return 0, err
		}
	}
	return number, nil
}

// keepFrom sets the block from which the store has them all. One that prunes stops serving those below.
func (s *blockStore) keepFrom(oldest int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.oldest = oldest
}

// skipPruned moves the start of a store that prunes to its first block, but not past one that is needed.
// A checkpoint that was put back from another node, or from a backup, does not know what this one has pruned.
func (s *blockStore) skipPruned(needed int64) error {
	oldest := s.oldestHeight()
	if _, err := os.Stat(s.path(oldest)); s.keepsAll || !errors.Is(err, os.ErrNotExist) {
		return nil //nolint:nilerr // a read reports any other trouble
	}
	later, err := s.heightsAbove(oldest)
	s.keepFrom(max(oldest, slices.Min(append(later, needed))))
	return err
}

// prune removes every block that is no longer served, also those that a crash left over.
func (s *blockStore) prune() error {
	oldest := s.oldestHeight()
	if err := removeNumbered(s.dir, oldest/blocksPerDir); err != nil {
		return err
	}
	return removeNumbered(filepath.Dir(s.path(oldest)), oldest)
}

func removeNumbered(dir string, below int64) error {
	paths, err := numbered(dir)
	for n, path := range paths {
		if n < below {
			err = errors.Join(err, disk.RemoveAll(path))
		}
	}
	return err
}

// heightsAbove lists the later blocks that are on the disk.
func (s *blockStore) heightsAbove(height int64) (found []int64, _ error) {
	folders, err := numbered(s.dir)
	for n, folder := range folders {
		if n < height/blocksPerDir {
			continue
		}
		files, listErr := numbered(folder)
		err = errors.Join(err, listErr)
		for other := range files {
			if other > height {
				found = append(found, other)
			}
		}
	}
	return found, err
}

// numbered returns the paths in dir whose names are numbers.
func numbered(dir string) (map[int64]string, error) {
	entries, err := os.ReadDir(dir)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	paths := map[int64]string{}
	for _, entry := range entries {
		if n, notNumber := strconv.ParseInt(entry.Name(), 10, 64); notNumber == nil {
			paths[n] = filepath.Join(dir, entry.Name())
		}
	}
	return paths, err
}

func (s *blockStore) cached(height int64) *storedBlock {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if len(s.recent) > 0 {
		if i := height - s.recent[0].Height; i >= 0 && i < int64(len(s.recent)) {
			return s.recent[i]
		}
	}
	return nil
}

// Height returns that of the newest block.
func (s *blockStore) Height() int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if len(s.recent) == 0 {
		return 0
	}
	return s.recent[len(s.recent)-1].Height
}
