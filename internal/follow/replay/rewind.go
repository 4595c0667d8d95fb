package replay

import (
	"errors"
	"path/filepath"

	"github.com/tidewell/quayside/internal/sys/disk"
)

// Under a long window the last final state is days old. A node that cannot use its last checkpoint goes back to an earlier one instead.

// Earlier returns the checkpoint of a batch in a directory that no engine is using, and the last batch that one which resumed there would take for final.
func Earlier(cfg Config, batch uint64) (at Checkpoint, final uint64, _ error) {
	d := folder(cfg)
	first, _, err := d.readLabelled(firstFormat, d.firstPath())
	if err != nil {
		return at, 0, err
	} else if batch < first {
		return at, 0, notHeld(batch)
	}
	r, _, unread := d.readBatch(batch)
	at, err = d.readCheckpoint(batch)
	return at, max(first, r.Final), errors.Join(unread, err)
}

// Rewind deletes what follows a batch that [Earlier] has allowed. After a crash, the directory is rewound in part, or damaged until this is done again.
func Rewind(cfg Config, batch uint64) error {
	d := folder(cfg)
	return errors.Join(unlessMissing(disk.Remove(d.indexPath(batch))), d.removeAfter(batch)) // [Open] syncs
}

// Inherit fills an empty directory with hard links to another's files, through a batch that [Earlier] has allowed there.
// No file is ever changed in place, so the other stays as it is. After a crash, the directory is whole or counts as empty.
func Inherit(cfg Config, dir string, batch uint64) error {
	d, from := folder(cfg), folder(cfg)
	from.Dir = dir
	first, _, err := from.readLabelled(firstFormat, from.firstPath())
	if err == nil {
		err = d.clear()
	}
	if err == nil {
		err = linkThrough(batch, from.imagesDir(), d.imagesDir())
	}
	for shelf := d.shelfOf(first); shelf <= batch && err == nil; shelf += d.shelfSize() {
		err = linkThrough(batch, from.shelfDir(shelf), d.shelfDir(shelf))
	}
	if err != nil {
		return err
	}
	return d.writeFirst(first)
}

func linkThrough(batch uint64, from, to string) error {
	entries, err := list(from)
	if err := errors.Join(err, disk.MkdirAll(to)); err != nil {
		return err
	}
	for _, e := range entries {
		if e.batch > batch || e.kind == ".tmp" {
			continue
		}
		if err := disk.Link(e.path, filepath.Join(to, filepath.Base(e.path))); err != nil {
			return err
		}
	}
	return disk.SyncDir(to)
}
