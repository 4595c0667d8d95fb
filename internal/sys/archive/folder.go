package archive

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/tidewell/quayside/internal/sys/disk"
)

const (
	tempSuffix     = ".tmp"
	ownLetters     = 8
	abandonedAfter = time.Hour
)

// folder is a store with a file for each key.
type folder struct {
	dir, home string
	noting    sync.Mutex // held to read and write the [mountFile]
}

func (f *folder) path(key string) string { return filepath.Join(f.dir, key) }

// put leaves as much room as it takes, since the disk may be the node's own.
func (f *folder) put(_ context.Context, key string, content io.Reader, size int64, _ []byte) error {
	dir := filepath.Dir(f.path(key))
	if err := disk.MkdirAll(dir); err != nil {
		return err
	}
	if err := f.checkMounted(true); err != nil {
		return err
	}
	sweep(dir)
	free, err := disk.FreeBytes(dir)
	if err != nil {
		return err
	}
	if free < 2*size {
		return fmt.Errorf("the disk of %s is nearly full: %d bytes are free, and the file takes %d", f.dir, free, size)
	}
	own := f.path(key) + "." + rand.Text()[:ownLetters] + tempSuffix // another node may be storing the same key
	if err := disk.Replace(own, 0o644, func(w io.Writer) error {
		_, err := io.CopyBuffer(w, content, make([]byte, pieceBytes))
		return err
	}); err != nil {
		return err
	}
	if err := disk.Rename(own, f.path(key)); err != nil {
		return err
	}
	return f.sync(key)
}

// sweep removes what killed writers have left.
func sweep(dir string) {
	entries, _ := os.ReadDir(dir) // a later put tries again
	for _, entry := range entries {
		if name := entry.Name(); !strings.HasSuffix(name, tempSuffix) || !strings.Contains(name, "."+keySuffix+".") {
			continue
		}
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > abandonedAfter {
			_ = disk.Remove(filepath.Join(dir, entry.Name()))
		}
	}
}

// sync saves the file, and each folder up to the one that holds the archive.
func (f *folder) sync(key string) error {
	for name := key; name != ".."; name = filepath.Join(name, "..") {
		if err := disk.SyncDir(f.path(name)); err != nil {
			return err
		}
	}
	_ = disk.SyncDir(f.path("..")) // the node may have no right to read it
	return nil
}

// get goes round [os.Open], which makes four more system calls to learn that a file cannot be polled. A page of a statement can open thousands.
func (f *folder) get(_ context.Context, key string, offset, size int64) (io.ReadCloser, error) {
	path := f.path(key)
	fd, err := syscall.Open(path, syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
	for errors.Is(err, syscall.EINTR) {
		fd, err = syscall.Open(path, syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
	}
	if errors.Is(err, os.ErrNotExist) {
		err = cmp.Or(f.checkMounted(false), err)
	}
	if err != nil {
		return nil, &os.PathError{Op: "open", Path: path, Err: err}
	}
	file := os.NewFile(uintptr(fd), path)
	return readCloser{io.NewSectionReader(file, offset, size), file}, nil
}

func (f *folder) remove(_ context.Context, key string) error {
	err := disk.RemoveAll(f.path(key))
	_ = disk.Remove(filepath.Dir(f.path(key))) // if it is empty
	return err
}

func (f *folder) list(_ context.Context, dir string, found func(string, int64)) error {
	if err := f.checkMounted(false); err != nil {
		return err
	}
	entries, err := os.ReadDir(f.path(dir))
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		info, err := entry.Info()
		if err == nil {
			found(entry.Name(), info.Size())
		} else if !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return err
}

// Unused reports whether the archive is a home's default folder, and nobody has made that, not even as a mount point.
func (a *Archive) Unused() bool {
	f, isFolder := a.store.(*folder)
	if !isFolder || f.dir != filepath.Join(f.home, DefaultDir) {
		return false
	}
	_, err := os.Lstat(f.dir)
	return errors.Is(err, os.ErrNotExist)
}

// SharesDiskWith reports whether the archive is a folder on dir's file system. One that does not answer is not,
// nor one whose own disk is yet to be mounted.
func (a *Archive) SharesDiskWith(ctx context.Context, dir string) bool {
	f, isFolder := a.store.(*folder)
	if !isFolder {
		return false
	}
	same, _ := call(ctx, a, "", func(context.Context, watchdog) (bool, error) {
		ours, err := deviceOf(f.dir)
		theirs, otherErr := deviceOf(dir)
		return ours == theirs && f.checkMounted(false) == nil, errors.Join(err, otherErr)
	})
	return same
}

// deviceOf returns the device that holds a path, or would.
func deviceOf(path string) (any, error) {
	var stat syscall.Stat_t
	err := syscall.Stat(path, &stat)
	if parent := filepath.Dir(path); errors.Is(err, os.ErrNotExist) && parent != path {
		return deviceOf(parent)
	}
	return stat.Dev, err
}
