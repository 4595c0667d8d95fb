package replay

import (
	"fmt"
	"io"
	"path/filepath"

	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// Salvage returns the latest state of a final batch that a damaged directory
// still leads to. A new engine can start there, and be given the later blocks again.
func Salvage(cfg Config) (*state.Store, Checkpoint, error) { return folder(cfg).salvage(0) }

// Salvage is like the function [Salvage], for an engine that has been closed. It
// knows more, and needs no file if its final state is whole.
func (e *Engine) Salvage() (*state.Store, Checkpoint, error) {
	e.final.mu.Lock()
	defer e.final.mu.Unlock()
	if e.final.store != nil && checkRoot(e.final.store, e.final.at) == nil {
		return e.final.store.Clone(), e.final.at, nil
	}
	return e.disk.salvage(min(e.decided, e.saved.Batch))
}

// salvage takes the snapshot towards the last batch that is known to be final.
func (d folder) salvage(final uint64) (*state.Store, Checkpoint, error) {
	onDisk, store, err := d.readSnapshot()
	if err != nil {
		return nil, Checkpoint{}, err
	}
	files, err := d.files()
	if err != nil {
		return nil, Checkpoint{}, err
	}
	batches := map[uint64]*batch{}
	for name, number := range files {
		if path := d.finalPath(number); name == filepath.Base(path) && d.read(finalFormat, path, number, 0, readNothing) == nil {
			final = max(final, number)
		}
		if filepath.Ext(name) != ".batch" {
			continue
		}
		if b, _, err := d.readBatch(number); err == nil {
			batches[number], final = b, max(final, b.final)
		}
	}
	target := final
	for n := min(onDisk, final) + 1; n <= max(onDisk, final); n++ {
		if d.isWhole(batches[n]) {
			continue
		} else if n <= onDisk {
			return nil, Checkpoint{}, fmt.Errorf("%s: %w: batch %d cannot be undone", d.Dir, disk.ErrDamaged, n)
		}
		target = n - 1
		break
	}
	at, err := d.readCheckpoint(target)
	for err != nil && target > onDisk {
		target--
		at, err = d.readCheckpoint(target)
	}
	if err != nil {
		return nil, at, err
	}
	e := newEngine(d, batches, at, onDisk, 0)
	defer e.stop(ErrClosed)
	return store, at, e.moveToEnd(&cursor{store: store, at: startOf(onDisk + 1)}, target)
}

func readNothing(io.Reader) error { return nil }

func (d folder) isWhole(b *batch) bool {
	if b == nil {
		return false
	}
	for i := range b.parts {
		p, err := d.readPart(b, i)
		if err != nil {
			return false
		}
		p.recycle()
	}
	return true
}
