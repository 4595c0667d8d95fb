package disktest

import (
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

// inode is a file or folder, under whatever name.
type inode struct {
	mode     fs.FileMode
	synced   []byte
	unsynced []write
}

// write puts data at an offset, or ends the file there.
type write struct {
	at        int64
	data      []byte
	truncates bool
}

func (w write) onto(content []byte) []byte {
	end := int(w.at) + len(w.data)
	content = append(content, make([]byte, max(0, end-len(content)))...)
	copy(content[w.at:], w.data)
	if w.truncates {
		return content[:end]
	}
	return content
}

func readInode(path string) *inode {
	info, err := os.Stat(path)
	if err != nil {
		return nil
	}
	n := &inode{mode: info.Mode()}
	if n.mode.IsRegular() { // a device may have no end
		n.synced, _ = os.ReadFile(path)
	}
	return n
}

// restore puts at path what survived of n, which may be nil.
func (n *inode) restore(path string, luck *rand.Rand) error {
	if n != nil && n.mode.IsDir() {
		if info, err := os.Stat(path); err == nil && info.IsDir() {
			return nil
		}
	}
	if err := os.RemoveAll(path); err != nil || n == nil {
		return err
	}
	if n.mode.IsDir() {
		return os.Mkdir(path, n.mode.Perm())
	}
	for _, w := range n.unsynced {
		if luck == nil || luck.IntN(3) == 0 {
			continue
		}
		if luck.IntN(2) == 0 {
			w.data = w.data[:luck.IntN(len(w.data)+1)]
		}
		n.synced = w.onto(n.synced)
	}
	n.unsynced = nil
	return os.WriteFile(path, n.synced, n.mode.Perm())
}

type file struct {
	disk  *Disk
	boot  int
	inode *inode
	cache *os.File
}

func (f *file) Name() string                           { return f.cache.Name() }
func (f *file) Close() error                           { return f.cache.Close() }
func (f *file) Stat() (fs.FileInfo, error)             { return f.cache.Stat() }
func (f *file) ReadAt(p []byte, at int64) (int, error) { return f.cache.ReadAt(p, at) }

func (f *file) change(do func() error) error {
	return f.disk.change(func() error {
		if f.boot != f.disk.boot {
			return ErrOff
		}
		return do()
	})
}

func (f *file) Write(p []byte) (n int, _ error) {
	err := f.change(func() (err error) {
		if n, err = f.cache.Write(p); err != nil {
			return err
		}
		end, err := f.cache.Seek(0, io.SeekCurrent)
		f.inode.unsynced = append(f.inode.unsynced, write{at: end - int64(n), data: slices.Clone(p)})
		return err
	})
	return n, err
}

func (f *file) WriteAt(p []byte, at int64) (n int, _ error) {
	err := f.change(func() (err error) {
		n, err = f.cache.WriteAt(p, at)
		f.inode.unsynced = append(f.inode.unsynced, write{at: at, data: slices.Clone(p[:n])})
		return err
	})
	return n, err
}

func (f *file) Truncate(size int64) error {
	return f.change(func() error {
		if err := f.cache.Truncate(size); err != nil {
			return err
		}
		f.inode.unsynced = append(f.inode.unsynced, write{at: size, truncates: true})
		return nil
	})
}

func (f *file) Sync() error {
	return f.change(func() error {
		if _, err := f.cache.Stat(); err != nil { // it is closed
			return err
		}
		if f.inode.mode.IsDir() {
			f.disk.syncDir(filepath.Clean(f.Name()))
			return nil
		}
		writes := f.inode.unsynced
		f.inode.unsynced = nil
		if in := f.disk.failSyncIn; in != "" && strings.HasPrefix(f.Name(), in) {
			f.disk.failSyncIn = ""
			return &fs.PathError{Op: "sync", Path: f.Name(), Err: syscall.EIO}
		}
		for _, w := range writes {
			f.inode.synced = w.onto(f.inode.synced)
		}
		return nil
	})
}
