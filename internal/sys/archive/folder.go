package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"github.com/tidewell/quayside/internal/sys/disk"
)

// folder is a store with a file for each key.
type folder string

func (f folder) path(key string) string { return filepath.Join(string(f), key) }

// put leaves as much room as it takes, since the disk may be the node's own.
func (f folder) put(_ context.Context, key string, content io.Reader, size int64) error {
	dir := filepath.Dir(f.path(key))
	if err := disk.MkdirAll(dir); err != nil {
		return err
	}
	free, err := disk.FreeBytes(dir)
	if err != nil {
		return err
	}
	if free < 2*size {
		return fmt.Errorf("the disk of %s is nearly full: %d bytes are free, and the file takes %d", f, free, size)
	}
	return disk.Replace(f.path(key), 0o644, func(w io.Writer) error {
		_, err := io.CopyBuffer(w, content, make([]byte, pieceBytes))
		return err
	})
}

func (f folder) get(_ context.Context, key string, offset, size int64) (io.ReadCloser, error) {
	file, err := os.Open(f.path(key))
	if err != nil {
		return nil, err
	}
	return struct {
		io.Reader
		io.Closer
	}{io.NewSectionReader(file, offset, size), file}, nil
}

func (f folder) list(_ context.Context, dir string, _ func()) (names []string, _ error) {
	entries, err := os.ReadDir(f.path(dir))
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names, err
}

// SharesDiskWith reports whether the archive is a folder on dir's file system. One that does not answer is not.
func (a *Archive) SharesDiskWith(ctx context.Context, dir string) bool {
	f, isFolder := a.store.(folder)
	if !isFolder {
		return false
	}
	same, _ := call(ctx, a, "", func(context.Context, func()) (bool, error) {
		ours, err := deviceOf(string(f))
		theirs, otherErr := deviceOf(dir)
		return ours == theirs, errors.Join(err, otherErr)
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
