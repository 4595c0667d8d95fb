// Package outfile writes a command's output to a file that the user has named.
//
// Unlike a node's own files, such a name may be anything: a private key, a link,
// a device, or the file that another command is writing too.
package outfile

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/tidewell/quayside/internal/sys/disk"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

// Check refuses a path that [Write] would refuse. Call it before work that cannot be undone.
func Check(path string) error {
	_, err := inspect(path)
	return err
}

// inspect returns what is at path, or nil if nothing is.
func inspect(path string) (fs.FileInfo, error) {
	info, err := os.Stat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		if _, err := os.Lstat(path); err == nil {
			return nil, fmt.Errorf("%s is a link to a file that does not exist", path)
		}
		return nil, nil
	case err != nil:
		return nil, err
	case info.IsDir():
		return nil, fmt.Errorf("%s is a folder", path)
	case !info.Mode().IsRegular():
		return info, nil
	}
	if own, err := os.Stdout.Stat(); err == nil && os.SameFile(info, own) {
		return nil, fmt.Errorf("%s is also standard output, and one would overwrite the other", path)
	}
	isKey, err := keyfile.Holds(path)
	if isKey {
		return nil, fmt.Errorf("%s holds a private key, which is never overwritten; choose another name", path)
	}
	return info, err
}

// Write replaces the file at path, whole or not at all, and returns once it is on disk.
// It follows a link, and keeps the file's mode. A pipe or a device is written to as it is.
func Write(path string, write func(io.Writer) error) error {
	before, err := inspect(path)
	switch {
	case err != nil:
		return err
	case before != nil && !before.Mode().IsRegular():
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		return errors.Join(write(file), file.Close())
	}
	target, mode := path, fs.FileMode(0o644)
	if before != nil {
		mode = before.Mode().Perm()
		if target, err = filepath.EvalSymlinks(path); err != nil {
			return err
		}
	}
	temp := filepath.Join(filepath.Dir(target), ".quayside-"+rand.Text()+".tmp")
	file, err := os.OpenFile(temp, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return fmt.Errorf("writing %s: %w", path, errors.Unwrap(err))
	}
	defer os.Remove(temp) // if it has not been renamed
	if before != nil {
		_ = file.Chmod(mode) // it only undoes the umask, and some disks have no modes
	}
	if err = write(file); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return fmt.Errorf("writing %s: %w", path, err)
	}
	if now, err := inspect(target); err != nil {
		return err
	} else if now != nil && !os.SameFile(before, now) {
		return fmt.Errorf("another program has written %s meanwhile, so it is left as it is", path)
	}
	if err := os.Rename(temp, target); err != nil {
		return err
	}
	return disk.SyncDir(filepath.Dir(target))
}

// WriteBytes is [Write] for content that is already in memory.
func WriteBytes(path string, content []byte) error {
	return Write(path, func(w io.Writer) error {
		_, err := w.Write(content)
		return err
	})
}
