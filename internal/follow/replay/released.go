package replay

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// Releases before 0.3.0 kept these side by side, each in version 1 or 2:
//
//	N-K.part   frames and journals together
//	N.batch    a checkpoint, and perhaps N.base beside it
//	N.roots    a survey
//	snapshot   every cell at the end of one batch. Without it the directory counted as empty
var releasedSnapshotFormat = disk.Format{Name: "replay-state", Version: 1}

func (d folder) releasedSnapshotPath() string { return filepath.Join(d.Dir, "snapshot") }

// readReleased reads a file in version 2, or else in version 1.
func readReleased(f file, decode func(version uint32, body []byte) bool) (err error) {
	for _, f.format.Version = range []uint32{2, 1} {
		if err = f.read(nil, func(body []byte) bool { return decode(f.format.Version, body) }); !errors.Is(err, disk.ErrVersion) {
			break
		}
	}
	return err
}

// convertReleased rewrites a directory of an earlier release. It runs no frame and needs no ledger. The old
// files stay whole until the new ones are. If one is damaged, the directory ends with the batch before.
func (d folder) convertReleased() error {
	if _, err := os.Stat(d.releasedSnapshotPath()); err != nil {
		return unlessMissing(err)
	}
	d.Log.Info("converting the replay files of an earlier release", "dir", d.Dir)
	imaged, store, err := d.readReleasedSnapshot()
	if err != nil {
		return err
	}
	first, last, err := d.releasedRange(imaged)
	if err != nil {
		return err
	}
	var blobs blobWriter
	for n := first; n <= last; n++ {
		if err := d.convertBatch(n, n > first, &blobs); errors.Is(err, disk.ErrDamaged) && n > imaged {
			d.Log.Warn("a file is damaged", "error", err)
			break
		} else if err != nil {
			return err
		}
	}
	if err := d.imageFile(imaged).writeWith(store.Image().Drain); err != nil {
		return err
	}
	if err := d.writeFirst(first); err != nil {
		return err
	}
	return cmp.Or(disk.Remove(d.releasedSnapshotPath()), disk.SyncDir(d.Dir))
}

func (d folder) readReleasedSnapshot() (batch uint64, store *state.Store, err error) {
	err = releasedSnapshotFormat.Read(d.releasedSnapshotPath(), func(r *bufio.Reader) error {
		head, _ := io.ReadAll(io.LimitReader(r, int64(labelBytes))) // what is cut short fails next
		l, _, err := cutLabel(head, d.Chain)
		if err == nil {
			batch = l.Batch
			store, err = state.ReadSnapshot(r)
		}
		return err
	})
	return batch, store, err
}

// releasedRange returns the batches that lead to the final state and to the latest, given that of the snapshot.
func (d folder) releasedRange(imaged uint64) (first, last uint64, _ error) {
	found, err := listKind(d.Dir, ".batch")
	for _, checkpoint := range slices.Backward(found) {
		var b releasedBatch
		if b, err = d.readReleasedBatch(checkpoint.batch); !errors.Is(err, disk.ErrDamaged) {
			return min(b.Final, imaged), max(checkpoint.batch, imaged), err
		}
	}
	return 0, 0, cmp.Or(err, fmt.Errorf("%s: %w: it has no checkpoint", d.Dir, disk.ErrDamaged))
}

type releasedBatch struct {
	record
	parts []releasedPart
	blob  storedBlob
}

type releasedPart struct{ Frames, Bytes uint32 }

// readReleasedBatch sets Lean if the batch lacks some frames.
func (d folder) readReleasedBatch(number uint64) (b releasedBatch, _ error) {
	err := readReleased(d.file(batchFormat, d.Dir, number, ".batch"), func(version uint32, body []byte) bool {
		if !take(&body, &b.Height, &b.Final, &b.Root, &b.Parts) || int(b.Parts) > len(body) {
			return false
		}
		b.parts, b.blob = make([]releasedPart, b.Parts), storedBlob{noBase, body}
		return take(&b.blob.bytes, b.parts) && (version == 1 || take(&b.blob.bytes, &b.Lean, &b.blob.base))
	})
	for _, p := range b.parts {
		b.Frames += p.Frames
	}
	return b, err
}

// readReleasedSurvey returns the root before each stretch, or fewer if it cannot. Version 1 has one before each frame.
func (d folder) readReleasedSurvey(number uint64, frames uint32) (roots []merkle.Hash) {
	_ = readReleased(d.file(disk.Format{Name: "replay-roots"}, d.Dir, number, ".roots"), func(version uint32, body []byte) bool {
		count := frames + 1
		if version > 1 && !take(&body, &count) || int(count) > len(body) {
			return false
		}
		places, known := make([]uint32, count), make([]merkle.Hash, count)
		for i := range count {
			places[i] = i
		}
		if version > 1 && !take(&body, places) || !take(&body, known) {
			return false
		}
		for i, place := range places {
			if place == uint32(len(roots))*d.stretch() {
				roots = append(roots, known[i])
			}
		}
		return true
	})
	return roots
}

// convertBatch writes a batch's checkpoint, and if whole its other files.
func (d folder) convertBatch(number uint64, whole bool, blobs *blobWriter) error {
	old, err := d.readReleasedBatch(number)
	if err != nil {
		return err
	}
	blob, err := old.blob.whole(d.file(baseFormat, d.Dir, old.blob.base, ".base"))
	if err != nil {
		return err
	}
	f := &filing{number: number, disk: d, write: file.write, dropsFrames: old.Lean, roots: d.readReleasedSurvey(number, old.Frames)}
	f.record = record{Height: old.Height, Final: old.Final, Root: old.Root, Lean: old.Lean || uint32(len(f.roots))*d.stretch() < old.Frames}
	for part := uint32(0); whole && part < old.Parts; part++ {
		waves, err := d.readReleasedPart(number, part, old.parts[part])
		for i := 0; i < len(waves) && err == nil; i++ {
			waves[i].hashFrames()
			err = f.add(waves[i])
		}
		if err != nil {
			return err
		}
	}
	if err := f.end(); err != nil {
		return err
	}
	return d.writeCheckpoint(number, f.record, blob, blobs)
}
