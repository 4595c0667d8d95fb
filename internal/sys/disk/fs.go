package disk

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
)

// FS is all that can change what is stored. Nodes change files only through it,
// so a test can mount one that loses what was not synced. Reads need no such
// care: a running process sees its unsynced writes too.
type FS interface {
	OpenFile(path string, flag int, mode fs.FileMode) (File, error)
	Mkdir(path string) error
	Rename(from, to string) error
	Link(from, to string) error
	Remove(path string) error
}

// File is an open file or folder, with the methods of [os.File].
type File interface {
	io.WriteCloser
	io.ReaderAt
	io.WriterAt
	Name() string
	Stat() (fs.FileInfo, error)
	Sync() error
	Truncate(size int64) error
}

type system struct{}

func (system) Mkdir(path string) error      { return os.Mkdir(path, 0o755) }
func (system) Rename(from, to string) error { return os.Rename(from, to) }
func (system) Link(from, to string) error   { return os.Link(from, to) }
func (system) Remove(path string) error     { return os.Remove(path) }

func (system) OpenFile(path string, flag int, mode fs.FileMode) (File, error) {
	file, err := os.OpenFile(path, flag, mode)
	if err != nil {
		return nil, err
	}
	return file, nil
}

var mounts sync.Map // a folder's path to its FS

// Mount sends all changes under dir to fsys, in place of the operating system.
func Mount(dir string, fsys FS) (unmount func()) {
	mounts.Store(filepath.Clean(dir), fsys)
	return func() { mounts.Delete(filepath.Clean(dir)) }
}

func holder(path string) FS {
	for below, at := "", filepath.Clean(path); at != below; below, at = at, filepath.Dir(at) {
		if fsys, mounted := mounts.Load(at); mounted {
			return fsys.(FS)
		}
	}
	return system{}
}

// OpenFile is [os.OpenFile]. A new file survives a power loss only after [SyncDir].
func OpenFile(path string, flag int, mode fs.FileMode) (File, error) {
	return holder(path).OpenFile(path, flag, mode)
}

// Rename is [os.Rename] for a file within one folder. A power loss can undo it until [SyncDir].
func Rename(from, to string) error { return holder(to).Rename(from, to) }

// Link is [os.Link]. A power loss can undo it until [SyncDir].
func Link(from, to string) error { return holder(to).Link(from, to) }

// Remove is [os.Remove]. A power loss can undo it until [SyncDir].
func Remove(path string) error { return holder(path).Remove(path) }

// RemoveAll removes path and all under it, if it exists. A power loss can undo any part of that until [SyncDir].
func RemoveAll(path string) error {
	info, err := os.Lstat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if info.IsDir() {
		entries, err := os.ReadDir(path)
		for _, entry := range entries {
			err = errors.Join(err, RemoveAll(filepath.Join(path, entry.Name())))
		}
		if err != nil {
			return err
		}
	}
	return Remove(path)
}
