package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/sys/disk"
	"github.com/tidewell/quayside/internal/sys/memory"
)

var (
	// ErrEmpty means that a directory holds no engine yet. Use [Create].
	ErrEmpty = errors.New("replay directory is empty")
	// ErrWrongRoot means that a state does not have the root that it should.
	ErrWrongRoot = errors.New("state has the wrong root")
)

// Create starts an engine in a directory that holds none. It takes over store,
// which is the final state at the given checkpoint and must have its root.
func Create(cfg Config, store *state.Store, at Checkpoint) (*Engine, error) {
	if err := checkRoot(store, at); err != nil {
		return nil, err
	}
	e := newEngine(cfg)
	if err := e.disk.clear(); err != nil {
		return nil, err
	}
	first := record{Height: at.Height, Final: at.Batch, Root: at.Root, Lean: cfg.Watcher}
	e.catalog.add(at.Batch, first, false)
	e.catalog.saved, e.catalog.decided = at.Batch, at.Batch
	store.Throttle(e.spread)
	if err := e.disk.writeCheckpoint(at.Batch, first, at.Blob, &e.blobs); err != nil {
		return nil, err
	}
	if err := e.writeImage(takenImage{at.Batch, store.Image()}); err != nil {
		return nil, err
	}
	if err := e.disk.writeFirst(at.Batch); err != nil {
		return nil, err
	}
	e.final.cursor = &cursor{store: store.Copy(), at: endOf(at.Batch)}
	e.final.arrive(at, nil)
	e.resumed = at
	e.startWriting()
	e.start(store)
	return e, nil
}

// clear makes a directory that counts as empty, and deletes what an earlier engine left in it.
func (d folder) clear() error {
	for _, path := range []string{d.firstPath(), d.releasedSnapshotPath()} {
		if _, err := os.Stat(path); err == nil {
			return fmt.Errorf("%s already holds a replayed state", d.Dir)
		}
	}
	if err := disk.MkdirAll(d.Dir); err != nil {
		return err
	}
	return errors.Join(removeIf(d.Dir, func(entry) bool { return true }), disk.RemoveAll(d.imagesDir()), disk.RemoveAll(d.answersDir()), disk.SyncDir(d.Dir))
}

func (d folder) writeFirst(batch uint64) error {
	return file{firstFormat, d.firstPath(), label{Chain: d.Chain, Batch: batch}, d.Patience}.write()
}

// Remove empties a directory that no engine is using. After a crash it is as before, or counts as empty.
func Remove(cfg Config) error {
	for _, path := range []string{folder(cfg).releasedSnapshotPath(), folder(cfg).firstPath()} { // Create deletes the rest
		if err := unlessMissing(disk.Remove(path)); err != nil {
			return err
		}
	}
	return unlessMissing(disk.SyncDir(cfg.Dir))
}

// Open resumes from the directory's last checkpoint, or returns [ErrEmpty].
func Open(cfg Config) (*Engine, error) { return OpenWhile(cfg, func(*Engine) {}) }

// OpenWhile is [Open]. If duels have left answers in the directory, it gives meanwhile the engine before it loads the
// state, which can take many blocks. Until then the engine serves only [Engine.Resumed] and duels, and what needs a probe waits.
func OpenWhile(cfg Config, meanwhile func(*Engine)) (*Engine, error) {
	e := newEngine(cfg)
	if err := e.disk.convertReleased(); err != nil {
		return nil, err
	}
	at, err := e.recover()
	if err != nil {
		return nil, err
	}
	e.resumed = at
	e.startWriting()
	if e.answers.sizes.Len() > 0 {
		meanwhile(e)
	}
	head := e.newCursor()
	if err := e.stateAfter(head, at.Batch); err != nil {
		e.stop(err)
		return nil, e.Close()
	}
	e.start(head.store)
	return e, nil
}

// recover lists what the directory holds, deletes what a crash left half done, and returns the last checkpoint.
func (e *Engine) recover() (at Checkpoint, _ error) {
	d := e.disk
	first, _, err := d.readLabelled(firstFormat, d.firstPath())
	if errors.Is(err, os.ErrNotExist) {
		return at, fmt.Errorf("%s: %w", d.Dir, ErrEmpty)
	} else if err != nil {
		return at, err
	}
	if err := e.readCatalog(first); err != nil {
		return at, err
	}
	if at, err = d.readCheckpoint(e.catalog.saved); err != nil {
		return at, err
	}
	// A kill may have come between a rename and its sync, and deleting relies on both.
	for _, dir := range []string{d.Dir, d.shelfDir(at.Batch), d.imagesDir()} {
		if err := unlessMissing(disk.SyncDir(dir)); err != nil {
			return at, err
		}
	}
	return at, errors.Join(d.removeAfter(at.Batch), e.answers.recall())
}

// readCatalog lists the batches from first on, and their images. After an error it has those that it could read.
func (e *Engine) readCatalog(first uint64) error {
	c := &e.catalog
	last, err := e.disk.lastCheckpoint()
	if err != nil {
		return err
	}
	unread := e.disk.readRecords(c, first, max(first, last))
	if len(c.batches) == 0 {
		return unread
	}
	latest := c.batches[len(c.batches)-1]
	c.saved, c.decided = latest.number, max(first, latest.Final)
	images, err := listKind(e.disk.imagesDir(), ".image")
	for _, found := range images {
		if info, err := os.Stat(found.path); err == nil && c.find(found.batch) != nil {
			c.images = append(c.images, image{found.batch, info.Size()})
		}
	}
	return cmp.Or(unread, err)
}

func newEngine(cfg Config) *Engine {
	cfg.Log = cmp.Or(cfg.Log, slog.New(slog.DiscardHandler))
	if cfg.Spare == nil {
		cfg.Spare = memory.Spare
	}
	e := &Engine{
		disk: folder(cfg), cores: newCores(), scribe: newScribe(maxUnwrittenBytes),
		images: make(chan takenImage, 1), recheck: make(chan struct{}, 1), loaded: make(chan struct{}),
	}
	e.answers = newAnswers(e.disk, e.Root)
	e.surveys, _ = lru.New[uint64, survey](cachedSurveys) // it fails only for a size below 1
	e.final.wake, e.final.cursor = make(chan struct{}, 1), e.newCursor()
	e.final.leave()
	e.probe.wanted, e.probe.taken = make(chan struct{}, 1), make(chan struct{}, 1)
	e.pace.held.Store(cfg.Held)
	e.stopped, e.stop = context.WithCancelCause(context.Background())
	return e
}

func (e *Engine) startWriting() {
	e.employ(e.scribe)
	e.employ(e.answers.scribe)
	serve(e, e.images, e.writeImage)
}

// start takes the state at the last checkpoint, and begins the rest of the background work.
func (e *Engine) start(store *state.Store) {
	e.open = e.newFiling(e.resumed.Batch + 1)
	e.head = newExecutor(e.disk.Chain, e.cores, store.CopyCells())
	e.mirror.store, e.mirror.height = store, e.resumed.Height
	e.mirror.bytes.Store(int64(store.Bytes()))
	close(e.loaded)
	e.workers.Go(e.keepFinal)
	e.workers.Go(e.tendProbe)
	if !e.disk.Watcher {
		e.workers.Go(e.scrub)
	}
}

func checkRoot(store *state.Store, want Checkpoint) error {
	if root := store.Root(); root != want.Root {
		return fmt.Errorf("%w: at batch %d it is %v, and should be %v", ErrWrongRoot, want.Batch, root, want.Root)
	}
	return nil
}
