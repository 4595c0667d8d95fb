// Package disktest is a disk that forgets, for tests of what survives a power loss.
//
// The real files play the page cache: they show every write at once. Beside
// them the disk keeps what has been synced, and puts that back after a crash.
//
//	d := disktest.Mount(t, dir)
//	log.Append(entry)
//	d.PowerOff() // every change now fails, so nothing more can be confirmed
//	log.Close()
//	d.PowerOn(nil) // the entry is gone, since nobody synced it
//
// It is as harsh as POSIX allows. A file's sync does not save its name, and
// unsynced changes can survive in part and out of order. It does not see
// changes that bypass package disk, and takes those for synced.
package disktest

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/tidewell/quayside/internal/sys/disk"
)

// ErrOff is the error of every change while the power is off.
var ErrOff = fmt.Errorf("the power is off: %w", syscall.EIO)

// Disk is a [disk.FS] that can lose its power. It is safe for concurrent use.
type Disk struct {
	t testing.TB

	mu          sync.Mutex
	boot        int               // files that were opened in an earlier boot are dead
	changesLeft int               // until the power fails
	failSyncIn  string            // a folder, or empty
	cached      map[string]*inode // nil for a path that is known to be absent
	synced      map[string]*inode
	unsynced    []links
}

// links is one atomic change to a folder.
type links struct {
	dir    string
	inodes map[string]*inode
}

// Mount puts a disk under dir until the test ends. What is there counts as synced.
func Mount(t testing.TB, dir string) *Disk {
	d := &Disk{t: t, changesLeft: math.MaxInt, cached: map[string]*inode{}, synced: map[string]*inode{}}
	t.Cleanup(disk.Mount(dir, d))
	return d
}

// PowerOff makes every change fail from now on. Stop whatever uses the disk before [Disk.PowerOn].
func (d *Disk) PowerOff() { d.PowerOffAfter(0) }

// PowerOffAfter lets so many more changes and syncs through, and fails the rest.
func (d *Disk) PowerOffAfter(changes int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.changesLeft = changes
}

// FailNextSync makes the next sync of a file under dir fail as Linux's can: the writes
// can still be read, but no later sync will save them.
func (d *Disk) FailNextSync(dir string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.failSyncIn = filepath.Clean(dir) + string(filepath.Separator)
}

// PowerOn leaves the files as a machine finds them after a power loss. Luck chooses
// which unsynced changes reached the disk. If it is nil, none did.
func (d *Disk) PowerOn(luck *rand.Rand) {
	d.t.Helper()
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, change := range d.unsynced {
		if luck != nil && luck.IntN(2) == 0 {
			maps.Copy(d.synced, change.inodes)
		}
	}
	for _, path := range slices.Sorted(maps.Keys(d.synced)) { // folders come before what they hold
		if err := d.synced[path].restore(path, luck); err != nil && !errors.Is(err, fs.ErrNotExist) {
			d.t.Fatal(err)
		}
	}
	d.boot, d.changesLeft, d.failSyncIn, d.unsynced = d.boot+1, math.MaxInt, "", nil
	clear(d.cached)
	clear(d.synced)
}

// change runs one change under the lock, if there is power for it.
func (d *Disk) change(do func() error) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.changesLeft == 0 {
		return ErrOff
	}
	d.changesLeft--
	return do()
}

// find returns what is at path. What the disk has not seen before was there when it started.
func (d *Disk) find(path string) *inode {
	path = filepath.Clean(path)
	if found := d.cached[path]; found != nil {
		return found
	}
	found := readInode(path)
	if _, known := d.cached[path]; !known || found != nil {
		d.cached[path], d.synced[path] = found, found
	}
	return found
}

func (d *Disk) link(inodes map[string]*inode) {
	change := links{inodes: map[string]*inode{}}
	for path, to := range inodes {
		change.dir, change.inodes[filepath.Clean(path)] = filepath.Dir(path), to
	}
	maps.Copy(d.cached, change.inodes)
	d.unsynced = append(d.unsynced, change)
}

func (d *Disk) syncDir(dir string) {
	d.unsynced = slices.DeleteFunc(d.unsynced, func(change links) bool {
		if change.dir == dir {
			maps.Copy(d.synced, change.inodes)
		}
		return change.dir == dir
	})
}

// relink makes a change to a folder, which leaves path holding to.
func (d *Disk) relink(path string, to *inode, do func(string) error) error {
	return d.change(func() error {
		d.find(path)
		if err := do(path); err != nil {
			return err
		}
		d.link(map[string]*inode{path: to})
		return nil
	})
}

// Mkdir implements [disk.FS].
func (d *Disk) Mkdir(path string) error {
	return d.relink(path, &inode{mode: fs.ModeDir | 0o755}, func(path string) error { return os.Mkdir(path, 0o755) })
}

// Link implements [disk.FS].
func (d *Disk) Link(from, to string) error {
	return d.change(func() error {
		linked := d.find(from)
		d.find(to)
		if err := os.Link(from, to); err != nil {
			return err
		}
		d.link(map[string]*inode{to: linked})
		return nil
	})
}

// Remove implements [disk.FS].
func (d *Disk) Remove(path string) error { return d.relink(path, nil, os.Remove) }

// Rename implements [disk.FS].
func (d *Disk) Rename(from, to string) error {
	return d.change(func() error {
		moved := d.find(from)
		if filepath.Dir(from) != filepath.Dir(to) || moved != nil && moved.mode.IsDir() {
			return fmt.Errorf("renaming %s to %s: only a file within one folder can be", from, to)
		}
		d.find(to)
		if err := os.Rename(from, to); err != nil {
			return err
		}
		d.link(map[string]*inode{from: nil, to: moved})
		return nil
	})
}

// OpenFile implements [disk.FS].
func (d *Disk) OpenFile(path string, flag int, mode fs.FileMode) (disk.File, error) {
	f := &file{disk: d}
	err := d.change(func() (err error) {
		f.boot, f.inode = d.boot, d.find(path)
		if f.cache, err = os.OpenFile(path, flag, mode); err != nil {
			return err
		}
		if f.inode == nil {
			f.inode = &inode{mode: mode}
			d.link(map[string]*inode{path: f.inode})
		} else if flag&os.O_TRUNC != 0 {
			f.inode.unsynced = append(f.inode.unsynced, write{truncates: true})
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return f, nil
}
