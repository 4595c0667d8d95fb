package disktest

import (
	"io/fs"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/tidewell/quayside/internal/sys/disk"
)

// Freezer is a [disk.FS] whose changes can be held up, as fsfreeze holds them. Reads and syncs go on.
type Freezer struct {
	frozen sync.RWMutex
	// Full has each write take only half of its bytes, and fail for want of room.
	Full atomic.Bool
}

// Freezable puts a freezer under dir until the test ends.
func Freezable(t testing.TB, dir string) *Freezer {
	f := new(Freezer)
	t.Cleanup(disk.Mount(dir, f))
	return f
}

// Freeze holds up every change until the first call of thaw.
func (f *Freezer) Freeze() (thaw func()) {
	f.frozen.Lock()
	return sync.OnceFunc(f.frozen.Unlock)
}

func (f *Freezer) change() (done func()) {
	f.frozen.RLock()
	return f.frozen.RUnlock
}

// Mkdir implements [disk.FS].
func (f *Freezer) Mkdir(path string) error {
	defer f.change()()
	return os.Mkdir(path, 0o755)
}

// Rename implements [disk.FS].
func (f *Freezer) Rename(from, to string) error {
	defer f.change()()
	return os.Rename(from, to)
}

// Link implements [disk.FS].
func (f *Freezer) Link(from, to string) error {
	defer f.change()()
	return os.Link(from, to)
}

// Remove implements [disk.FS].
func (f *Freezer) Remove(path string) error {
	defer f.change()()
	return os.Remove(path)
}

// OpenFile implements [disk.FS].
func (f *Freezer) OpenFile(path string, flag int, mode fs.FileMode) (disk.File, error) {
	defer f.change()()
	file, err := os.OpenFile(path, flag, mode)
	if err != nil {
		return nil, err
	}
	return freezableFile{file, f}, nil
}

type freezableFile struct {
	disk.File
	on *Freezer
}

func (f freezableFile) Write(p []byte) (int, error) {
	defer f.on.change()()
	if f.on.Full.Load() {
		n, _ := f.File.Write(p[:len(p)/2])
		return n, syscall.ENOSPC
	}
	return f.File.Write(p)
}

func (f freezableFile) WriteAt(p []byte, at int64) (int, error) {
	defer f.on.change()()
	return f.File.WriteAt(p, at)
}
