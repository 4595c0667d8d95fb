package replay

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/sys/disk"
)

const (
	// maxAnswers is three for each of 8,192 duels.
	maxAnswers = 3 << 13
	// maxAnswerBytes holds the heaviest witness for each of 2,048 duels. Answers also leave
	// all but one in answerShare of the disk's free room to the journals, without which the engine stops.
	maxAnswerBytes, answerShare = 16 << 30, 4
	// maxUnwrittenAnswerBytes may wait for the disk. More are not saved.
	maxUnwrittenAnswerBytes = 512 << 20

	rootsKind, changesKind, witnessKind = ".roots", ".changes", ".witness"
)

var answerFormats = map[string]disk.Format{rootsKind: rootsFormat, changesKind: changesFormat, witnessKind: witnessFormat}

// answers saves what probes have found, so that neither a restart nor a full cache costs a duel
// another visit. It never waits and never fails: what it has lost is found again.
//
// Each file starts with its batch's root. After a restore of the ledger, another batch can have the same number.
type answers struct {
	disk   folder
	rootOf func(batch uint64) (merkle.Hash, bool)
	scribe *scribe

	mu    sync.Mutex
	sizes *simplelru.LRU[answerKey, int64] // of the files
	bytes int64
	roots *simplelru.LRU[answerKey, []merkle.Hash]
}

type answerKey struct {
	batch uint64
	frame uint32
	kind  string
}

func newAnswers(d folder, rootOf func(uint64) (merkle.Hash, bool)) *answers {
	a := &answers{disk: d, rootOf: rootOf, scribe: newScribe(maxUnwrittenAnswerBytes)}
	a.roots, _ = simplelru.NewLRU[answerKey, []merkle.Hash](maxAnswers/3, nil) // it fails only for a size below 1
	a.sizes, _ = simplelru.NewLRU(maxAnswers, func(key answerKey, size int64) {
		a.bytes -= size
		a.scribe.queue(func() error {
			_ = disk.Remove(a.fileOf(key).path) // the next start tries again
			return nil
		})
	})
	return a
}

func (a *answers) fileOf(key answerKey) file {
	return a.disk.partFile(answerFormats[key.kind], a.disk.answersDir(), key.batch, key.frame, key.kind)
}

// recall lists what an earlier engine saved. Its answers in batches that must now be replayed again still hold.
func (a *answers) recall() error {
	entries, err := list(a.disk.answersDir())
	for _, e := range entries {
		key := answerKey{batch: e.batch, kind: e.kind}
		_, _ = fmt.Sscanf(filepath.Base(e.path), numbered(e.batch, "-%d"), &key.frame) // the name is compared next
		if info, failed := os.Stat(e.path); failed == nil && a.fileOf(key).path == e.path {
			a.sizes.Add(key, info.Size())
			a.bytes += info.Size()
		} else {
			err = errors.Join(err, disk.RemoveAll(e.path))
		}
	}
	return err
}

func (a *answers) has(key answerKey) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	_, ok := a.sizes.Get(key)
	return ok
}

func (a *answers) drop(key answerKey) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.sizes.Remove(key)
}

// dropThrough deletes the answers in a batch and all before it.
func (a *answers) dropThrough(batch uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, key := range append(a.sizes.Keys(), a.roots.Keys()...) {
		if key.batch <= batch {
			a.sizes.Remove(key)
			a.roots.Remove(key)
		}
	}
}

// shrink deletes those that were used longest ago, until the rest fit their share of the disk.
func (a *answers) shrink() {
	free, _ := disk.FreeBytes(a.disk.Dir) // or else none
	a.mu.Lock()
	defer a.mu.Unlock()
	for limit := min(maxAnswerBytes, (free+a.bytes)/answerShare); a.bytes > limit; {
		a.sizes.RemoveOldest()
	}
}

func (a *answers) save(key answerKey, pieces ...[]byte) {
	root, _ := a.rootOf(key.batch)
	pieces = append([][]byte{root[:]}, pieces...)
	a.mu.Lock()
	defer a.mu.Unlock()
	f, size := a.fileOf(key), sizeOf(pieces)
	if a.sizes.Contains(key) || !a.scribe.room.TryAcquire(size) {
		return
	}
	a.sizes.Add(key, size)
	a.bytes += size
	a.scribe.hold(f, pieces, size, func() error {
		if a.shrink(); a.has(key) && f.write(pieces...) != nil {
			a.drop(key)
		}
		return nil
	})
}

func (a *answers) read(key answerKey, buffer *[]byte, decode func([]byte) bool) (ok bool) {
	if !a.has(key) {
		return false
	}
	root, _ := a.rootOf(key.batch)
	err := a.scribe.read(a.fileOf(key), buffer, func(body []byte) bool {
		answer, sameBatch := bytes.CutPrefix(body, root[:])
		return sameBatch && decode(answer)
	})
	if err != nil {
		a.drop(key)
	}
	return err == nil
}

// saveRoots takes the root before each frame of the stretch that starts at first.
func (a *answers) saveRoots(batch uint64, first uint32, roots []merkle.Hash) {
	key := answerKey{batch, first, rootsKind}
	a.remember(key, roots)
	a.save(key, encode(roots))
}

func (a *answers) remember(key answerKey, roots []merkle.Hash) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.roots.Add(key, roots)
}

// rootsFrom returns what saveRoots was given, or nil.
func (a *answers) rootsFrom(batch uint64, first uint32) []merkle.Hash {
	key := answerKey{batch, first, rootsKind}
	a.mu.Lock()
	roots, ok := a.roots.Get(key)
	a.sizes.Get(key) // which keeps its file
	a.mu.Unlock()
	if !ok && a.read(key, nil, func(body []byte) bool {
		roots = make([]merkle.Hash, len(body)/len(merkle.Hash{}))
		return take(&body, roots)
	}) {
		a.remember(key, roots)
	}
	return roots
}

// saveWitness writes: frames' root ‖ u32 their count ‖ the path ‖ the frame, as in a part ‖ the state.
func (a *answers) saveWitness(batch uint64, index uint32, w *Witness, cells []byte) {
	head := w.Frame.AppendTag(encode(w.Frames, w.Count, w.Path, false, uint32(len(w.Frame.Bytes))))
	a.save(answerKey{batch, index, witnessKind}, head, w.Frame.Bytes, cells)
}

func (a *answers) witnessOf(batch uint64, index uint32) (w Witness, ok bool) {
	buffer := fileBuffers.Get().(*[]byte)
	defer fileBuffers.Put(buffer)
	ok = a.read(answerKey{batch, index, witnessKind}, buffer, func(body []byte) bool { return w.decode(body, index) })
	return w, ok
}

func (w *Witness) decode(body []byte, index uint32) bool {
	if !take(&body, &w.Frames, &w.Count) {
		return false
	}
	w.Path = make([]merkle.Hash, merkle.PathLen(int(index), int(w.Count)))
	if !take(&body, w.Path) {
		return false
	}
	var lone wave
	rest, ok := lone.decodeFrame(body)
	if !ok {
		return false
	}
	w.Frame = lone.frames[0]
	w.Frame.Bytes = slices.Clone(w.Frame.Bytes)
	var err error
	w.State, err = state.DecodePartial(rest)
	return err == nil
}
