package replay

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// saveSurvey writes: u32 count ‖ that many u32 frames ‖ the root before each ‖ every frame's leaf.
func (e *Engine) saveSurvey(b *batch) {
	e.mu.Lock()
	frames, hashes := slices.Sorted(maps.Keys(b.roots)), make([]byte, 0, (len(b.roots)+len(b.leaves))*len(merkle.Hash{}))
	for _, f := range frames {
		root := b.roots[f]
		hashes = append(hashes, root[:]...)
	}
	e.mu.Unlock()
	for i := range b.leaves {
		hashes = append(hashes, b.leaves[i][:]...)
	}
	e.scribe.queue(func() error {
		return rootsFormat.Write(e.disk.rootsPath(b.Batch), func(w io.Writer) error {
			return put(w, label{Chain: e.disk.Chain, Batch: b.Batch}, uint32(len(frames)), frames, hashes)
		})
	})
}

// readSurvey leaves a batch as it is if its survey is missing or damaged, since it can be made again.
func (d folder) readSurvey(b *batch) {
	if err := d.readSurveyAs(rootsFormat, readRoots, b); errors.Is(err, disk.ErrVersion) {
		_ = d.readSurveyAs(releasedRootsFormat, readReleasedRoots, b)
	}
}

func (d folder) readSurveyAs(format disk.Format, readRoots func(io.Reader, int) (map[uint32]merkle.Hash, error), b *batch) error {
	return d.read(format, d.rootsPath(b.Batch), b.Batch, 0, func(r io.Reader) error {
		roots, err := readRoots(r, b.frames())
		if err != nil {
			return err
		}
		if roots[uint32(b.frames())] != b.Root {
			return fmt.Errorf("%w: it does not end with the batch's root", disk.ErrDamaged)
		}
		leaves, err := readHashes(r, b.frames())
		if err == nil {
			b.roots, b.leaves, b.gaps = roots, leaves, nil
		}
		return err
	})
}

func readRoots(r io.Reader, batchFrames int) (map[uint32]merkle.Hash, error) {
	var count uint32
	if err := get(r, &count); err != nil || int(count) > batchFrames+1 {
		return nil, disk.ErrDamaged
	}
	frames := make([]uint32, count)
	if err := get(r, frames); err != nil {
		return nil, err
	}
	list, err := readHashes(r, len(frames))
	roots := make(map[uint32]merkle.Hash, len(list))
	for i, root := range list {
		roots[frames[i]] = root
	}
	return roots, err
}

func readHashes(r io.Reader, count int) ([]merkle.Hash, error) {
	hashes := make([]merkle.Hash, count)
	for i := range hashes {
		if _, err := io.ReadFull(r, hashes[i][:]); err != nil {
			return nil, fmt.Errorf("%w: %w", disk.ErrDamaged, err)
		}
	}
	return hashes, nil
}
