package replay

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/tidewell/quayside/internal/sys/disk"
)

// The directory holds these files, each written whole or not at all:
//
//	first                 names a final batch, whose end is the oldest state that is kept
//	images/N.image        the whole state at the end of batch N
//	answers/N-F.roots     the root before each frame of the stretch that starts at frame F
//	answers/N-F.changes   what each of those changed, if they had to be run again
//	answers/N-F.witness   the witness of frame F
//	S/N-K.frames          the frames of part K of batch N, and their verdicts
//	S/N-K.journal         what they changed
//	S/N.survey            where each stretch of the batch is, and the root before it
//	S/N.batch             the batch's checkpoint, written after those three
//	S/N.base              its blob, if that is large and later checkpoints hold deltas from it
//	S/index               the records in the shelf's checkpoints, so that a restart need not read each
//
// S is a shelf, named for the first of its batches. Without first, the directory counts as empty.
var (
	firstFormat   = disk.Format{Name: "replay-first", Version: 1}
	imageFormat   = disk.Format{Name: "replay-image", Version: 1}
	rootsFormat   = disk.Format{Name: "replay-split", Version: 1}
	changesFormat = disk.Format{Name: "replay-chang", Version: 1}
	witnessFormat = disk.Format{Name: "replay-witns", Version: 1}
	framesFormat  = disk.Format{Name: "replay-frame", Version: 1}
	journalFormat = disk.Format{Name: "replay-journ", Version: 1}
	surveyFormat  = disk.Format{Name: "replay-survy", Version: 1}
	batchFormat   = disk.Format{Name: "replay-batch", Version: 3}
	baseFormat    = disk.Format{Name: "replay-base", Version: 1}
	indexFormat   = disk.Format{Name: "replay-index", Version: 1}
)

// shelfBatches share a directory, so that none grows with the window.
const shelfBatches = 1024

type folder Config

func (d folder) firstPath() string  { return filepath.Join(d.Dir, "first") }
func (d folder) imagesDir() string  { return filepath.Join(d.Dir, "images") }
func (d folder) answersDir() string { return filepath.Join(d.Dir, "answers") }

func (d folder) shelfSize() uint64 {
	if d.shelfBatches > 0 {
		return d.shelfBatches
	}
	return shelfBatches
}

func (d folder) shelfOf(batch uint64) uint64 { return batch - batch%d.shelfSize() }

func (d folder) shelfDir(batch uint64) string {
	return filepath.Join(d.Dir, numbered(d.shelfOf(batch), ""))
}

func (d folder) indexPath(batch uint64) string { return filepath.Join(d.shelfDir(batch), "index") }

const numberDigits = 10

func numbered(batch uint64, rest string) string {
	return fmt.Sprintf("%0*d%s", numberDigits, batch, rest)
}

func (d folder) file(format disk.Format, dir string, batch uint64, kind string) file {
	return file{format, filepath.Join(dir, numbered(batch, kind)), label{Chain: d.Chain, Batch: batch}, d.Patience}
}

func (d folder) partFile(format disk.Format, dir string, batch uint64, part uint32, kind string) file {
	f := d.file(format, dir, batch, fmt.Sprintf("-%d%s", part, kind))
	f.Part = uint64(part)
	return f
}

func (d folder) framesFile(batch uint64, part uint32) file {
	return d.partFile(framesFormat, d.shelfDir(batch), batch, part, ".frames")
}

func (d folder) journalFile(batch uint64, part uint32) file {
	return d.partFile(journalFormat, d.shelfDir(batch), batch, part, ".journal")
}

func (d folder) surveyFile(n uint64) file { return d.file(surveyFormat, d.shelfDir(n), n, ".survey") }
func (d folder) batchFile(n uint64) file  { return d.file(batchFormat, d.shelfDir(n), n, ".batch") }
func (d folder) baseFile(n uint64) file   { return d.file(baseFormat, d.shelfDir(n), n, ".base") }
func (d folder) imageFile(n uint64) file  { return d.file(imageFormat, d.imagesDir(), n, ".image") }

// entry is a file or a shelf, whole or half written, whose name starts with a batch.
type entry struct {
	batch      uint64
	path, kind string // a shelf has no kind
}

// list returns a directory's entries, rising. One that does not exist has none.
func list(dir string) (entries []entry, _ error) {
	found, err := os.ReadDir(dir)
	for _, f := range found {
		name := f.Name()
		if batch, err := strconv.ParseUint(name[:min(len(name), numberDigits)], 10, 64); err == nil {
			entries = append(entries, entry{batch, filepath.Join(dir, name), filepath.Ext(name)})
		}
	}
	return entries, unlessMissing(err)
}

func listKind(dir, kind string) ([]entry, error) {
	entries, err := list(dir)
	return slices.DeleteFunc(entries, func(e entry) bool { return e.kind != kind }), err
}

func unlessMissing(err error) error {
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return err
}

// lastCheckpoint returns the highest batch that has one.
func (d folder) lastCheckpoint() (uint64, error) {
	shelves, err := listKind(d.Dir, "")
	for _, shelf := range slices.Backward(shelves) {
		if found, err := listKind(shelf.path, ".batch"); err != nil {
			return 0, err
		} else if len(found) > 0 {
			return found[len(found)-1].batch, nil
		}
	}
	return 0, err
}

// removeIf deletes some of a directory's entries.
func removeIf(dir string, goes func(entry) bool) error {
	entries, err := list(dir)
	for _, e := range entries {
		if goes(e) {
			err = errors.Join(err, unlessMissing(disk.RemoveAll(e.path)))
		}
	}
	return err
}

// removeBefore deletes the files that the end of a batch, and all that follows, do not need.
func (d folder) removeBefore(first uint64) error {
	bases, err := listKind(d.shelfDir(first), ".base")
	var base entry // the last that its checkpoint can refer to
	for _, b := range bases {
		if b.batch <= first {
			base = b
		}
	}
	earlier := func(e entry) bool { return e.batch < first && e != base || e.batch == first && e.kind == ".journal" }
	if err != nil {
		return err
	}
	return errors.Join(removeIf(d.imagesDir(), earlier), removeIf(d.shelfDir(first), earlier),
		removeIf(d.Dir, func(e entry) bool { return e.batch < d.shelfOf(first) || e.kind != "" })) // earlier releases had no shelves
}

// removeAfter deletes the files of the batches after one, and those beside them that are half written.
func (d folder) removeAfter(last uint64) (err error) {
	for _, dir := range []string{d.Dir, d.shelfDir(last), d.imagesDir()} {
		err = errors.Join(err, removeIf(dir, func(e entry) bool { return e.batch > last || e.kind == ".tmp" }))
	}
	return err
}
