package disk

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
)

// Replace puts what write produces at path, with no header, and returns once
// both the file and its directory entry are on disk. One writer at a time may
// replace a path; a crash leaves at most path+".tmp", which the next reuses.
func Replace(path string, mode os.FileMode, write func(io.Writer) error) error {
	return (*Patience)(nil).replace(path, mode, write)
}

func (p *Patience) replace(path string, mode os.FileMode, write func(io.Writer) error) error {
	temp := path + ".tmp"
	var file File
	err := p.Do(func() (err error) {
		file, err = OpenFile(temp, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, mode)
		return err
	})
	if err != nil {
		return err
	}
	if err = write(&steadyWriter{file: file, patience: p}); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		_ = Remove(temp) // frees a full disk; the first error is the one to report
		return fmt.Errorf("writing %s: %w", path, err)
	}
	if err := Rename(temp, path); err != nil {
		return err
	}
	return SyncDir(filepath.Dir(path))
}

// syncEvery bounds the unsynced bytes of a large file. One sync of hundreds of
// megabytes holds up every other on the disk, such as that of a sequencer's log.
const syncEvery = 8 << 20

type steadyWriter struct {
	file     File
	patience *Patience
	unsynced int
}

func (w *steadyWriter) Write(p []byte) (n int, err error) {
	err = w.patience.Do(func() error {
		wrote, err := w.file.Write(p[n:])
		n += wrote
		return err
	})
	w.unsynced += n
	if err == nil && w.unsynced >= syncEvery {
		w.unsynced, err = 0, w.file.Sync()
	}
	return n, err
}

// ReplaceBytes is [Replace] for content that is already in memory.
func ReplaceBytes(path string, mode os.FileMode, content []byte) error {
	return Replace(path, mode, writing(content))
}

func writing(content []byte) func(io.Writer) error {
	return func(w io.Writer) error {
		_, err := w.Write(content)
		return err
	}
}

// Full reports whether a write failed for want of room: on the disk, in a quota or under a limit on file size.
func Full(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EFBIG)
}
