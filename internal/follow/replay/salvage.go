package replay

import (
	"errors"
	"fmt"
	"math"

	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// Salvage returns the latest state of a final batch that a damaged directory
// still leads to. A new engine can start there, and be given the later blocks again.
func Salvage(cfg Config) (*state.Store, Checkpoint, error) { return salvage(cfg, 0) }

// Salvage is like the function [Salvage], for an engine that has been closed. It
// knows more, and needs no file if its final state is whole.
func (e *Engine) Salvage() (*state.Store, Checkpoint, error) {
	f := &e.final
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.away.Load() && f.lostBlob == nil {
		return f.store.Copy(), f.checkpoint, nil
	}
	return salvage(Config(e.disk), e.catalog.marks().decided)
}

// salvage goes as near as it can to the last batch that is known to be final. It changes no file.
func salvage(cfg Config, decided uint64) (*state.Store, Checkpoint, error) {
	e := newEngine(cfg)
	defer e.stop(ErrClosed)
	first, err := e.disk.oldestFinal()
	if err != nil {
		return nil, Checkpoint{}, err
	}
	if err := e.readCatalog(first); len(e.catalog.batches) == 0 {
		return nil, Checkpoint{}, err
	}
	c := e.newCursor()
	for target := min(max(decided, e.catalog.decided), e.catalog.saved); ; {
		at, err := e.disk.readCheckpoint(target)
		if err == nil {
			err = e.seek(c, endOf(target), false)
		}
		damage, damaged := errors.AsType[*damageError](err)
		switch {
		case err == nil:
			return c.store, at, checkRoot(c.store, at)
		case !damaged:
			return nil, at, err
		case damage.file.format == imageFormat:
			e.catalog.dropImages(damage.file.Batch, damage.file.Batch+1)
		case damage.file.Batch > target:
			e.catalog.dropImages(damage.file.Batch, math.MaxUint64)
			c.at = position{}
		case damage.file.Batch > first:
			target = damage.file.Batch - 1
		default:
			return nil, at, err
		}
	}
}

// oldestFinal returns the batch that the file first names. If that is damaged, the last checkpoint shows which images are final.
func (d folder) oldestFinal() (uint64, error) {
	first, _, err := d.readLabelled(firstFormat, d.firstPath())
	if !errors.Is(err, disk.ErrDamaged) {
		return first, err
	}
	last, err := d.lastCheckpoint()
	if err != nil {
		return 0, err
	}
	latest, _, err := d.readBatch(last)
	if err != nil {
		return 0, err
	}
	images, err := listKind(d.imagesDir(), ".image")
	if len(images) == 0 {
		return 0, errors.Join(fmt.Errorf("%s: %w: it has no image", d.Dir, disk.ErrDamaged), err)
	}
	return min(images[0].batch, latest.Final), nil
}
