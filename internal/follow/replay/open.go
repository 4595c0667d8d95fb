package replay

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/sys/disk"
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
	d := folder(cfg)
	if err := disk.MkdirAll(d.Dir); err != nil {
		return nil, err
	}
	if _, err := os.Stat(d.snapshotPath()); err == nil {
		return nil, fmt.Errorf("%s already holds a replayed state", d.Dir)
	}
	if err := d.keepOnly(0, 0); err != nil {
		return nil, err
	}
	first := newBatch(at.Batch)
	first.Height, first.Root, first.final = at.Height, at.Root, at.Batch
	close(first.written)
	var blobs blobWriter
	if err := d.writeBatch(first, at.Blob, &blobs); err != nil {
		return nil, err
	}
	size, err := d.writeSnapshot(&snapshot{batch: at.Batch, cells: store})
	if err != nil {
		return nil, err
	}
	e := newEngine(d, map[uint64]*batch{at.Batch: first}, at, at.Batch, size)
	store.Throttle(e.spread)
	e.final.store, e.final.at, e.blobs = store.Branch(), at, blobs
	close(e.final.ready)
	e.start(store, cursor{})
	return e, nil
}

// Remove empties a directory that no engine is using. After a crash it is as before, or counts as empty.
func Remove(cfg Config) error {
	err := disk.Remove(folder(cfg).snapshotPath())
	if errors.Is(err, os.ErrNotExist) {
		return nil // and Create deletes the rest
	} else if err != nil {
		return err
	}
	return disk.SyncDir(cfg.Dir)
}

// Open resumes from the directory's last checkpoint, or returns [ErrEmpty].
func Open(cfg Config) (*Engine, error) {
	d := folder(cfg)
	info, err := os.Stat(d.snapshotPath())
	if errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("%s: %w", d.Dir, ErrEmpty)
	} else if err != nil {
		return nil, err
	}
	onDisk, store, err := d.readSnapshot()
	if err != nil {
		return nil, err
	}
	batches, last, err := d.recover(onDisk)
	if err != nil {
		return nil, err
	}
	e := newEngine(d, batches, last, onDisk, int(info.Size()))
	for n := onDisk + 1; n <= last.Batch; n++ {
		e.sinceSnapshot += batches[n].bytes()
	}
	store.Throttle(e.spread)
	head := cursor{store: store, at: startOf(onDisk + 1)}
	if err := e.moveToEnd(&head, last.Batch); err != nil {
		return nil, err
	}
	e.start(store, cursor{store: store.Branch(), at: head.at})
	return e, nil
}

// recover reads the checkpoints that are still needed, and deletes what a crash left half done.
func (d folder) recover(onDisk uint64) (map[uint64]*batch, Checkpoint, error) {
	number, err := d.lastCheckpoint()
	if err != nil {
		return nil, Checkpoint{}, err
	}
	last, blob, err := d.readBatch(max(number, onDisk))
	if err != nil {
		return nil, Checkpoint{}, err
	}
	batches, oldest := map[uint64]*batch{last.Batch: last}, min(last.final, onDisk)
	for n := oldest; n < last.Batch; n++ {
		if batches[n], _, err = d.readBatch(n); err != nil {
			return nil, Checkpoint{}, err
		}
	}
	for n := last.final + 1; n <= last.Batch; n++ {
		if batches[n].lean && !d.Watcher {
			return nil, Checkpoint{}, lean(batches[n])
		}
		d.readSurvey(batches[n])
	}
	at := last.Checkpoint
	if at.Blob, err = d.readBlob(blob); err != nil {
		return nil, Checkpoint{}, err
	}
	// A kill may have come between a rename and its sync, and deleting relies on both.
	if err := disk.SyncDir(d.Dir); err != nil {
		return nil, Checkpoint{}, err
	}
	return batches, at, d.keepOnly(oldest, last.Batch+1)
}

func newEngine(d folder, batches map[uint64]*batch, at Checkpoint, onDisk uint64, snapshotBytes int) *Engine {
	e := &Engine{
		disk: d, resumed: at, cores: newCores(), open: newBatch(at.Batch + 1), part: new(part),
		snapshotAt: onDisk, snapshotBytes: snapshotBytes,
		scribe: newScribe(), snapshots: make(chan *snapshot, 1), wake: make(chan struct{}, 1),
		batches: batches, saved: batches[at.Batch], decided: batches[at.Batch].final, onDisk: onDisk,
	}
	e.final.ready = make(chan struct{})
	e.pace.held.Store(d.Held)
	e.stopped, e.stop = context.WithCancelCause(context.Background())
	return e
}

// start begins the background work. If there is no final state yet, the
// archivist makes it from spare.
func (e *Engine) start(store *state.Store, spare cursor) {
	e.head = newExecutor(e.disk.Chain, e.cores, store.CopyCells())
	e.mirror.store, e.mirror.height = store, e.resumed.Height
	serve(e, e.scribe.more, func(struct{}) error { return e.scribe.work(e.stopped) })
	serve(e, e.snapshots, e.writeSnapshot)
	e.workers.Go(func() { e.stop((&archivist{Engine: e, cursor: spare}).run()) })
}

func checkRoot(store *state.Store, want Checkpoint) error {
	if root := store.Root(); root != want.Root {
		return fmt.Errorf("%w: at batch %d it is %v, and should be %v", ErrWrongRoot, want.Batch, root, want.Root)
	}
	return nil
}
