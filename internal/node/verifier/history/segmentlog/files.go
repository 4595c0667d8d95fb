package segmentlog

import (
	"errors"
	"os"
	"sync/atomic"

	"github.com/tidewell/quayside/internal/sys/disk"
)

// files names a segment's files, which each read opens for itself. So the log
// holds open only those that it is writing, however long it grows.
//
// All copies of a segment share one. A segment that is mended gets another.
type files struct {
	path string // without the extension
	// gone is set before the files are changed or deleted, and when the log closes.
	gone atomic.Bool
}

// openFile is one of a segment's files, for the length of a read.
type openFile struct {
	disk.File
	of *files
}

func (f *files) open(extension string) (openFile, error) {
	file, err := os.Open(f.path + extension)
	switch {
	case f.gone.Load():
		if err == nil {
			_ = file.Close() // it was not even read
		}
		return openFile{}, ErrDropped
	case errors.Is(err, os.ErrNotExist):
		return openFile{}, &damageError{of: f, name: f.path + extension, text: "it is missing"}
	case err != nil:
		return openFile{}, err
	}
	return openFile{file, f}, nil
}

// read passes use a reader of the segment's records.
func (s *segment) read(use func(*reader) error) error {
	if s.isEmpty() { // and it may have no file
		return nil
	}
	file, err := s.open(".log")
	if err != nil {
		return err
	}
	defer file.Close()
	return use(&reader{file: file, limit: s.size})
}

// remove deletes the log first, so that a crash leaves only files that the next start sweeps away.
func (f *files) remove() error {
	f.gone.Store(true)
	for _, extension := range []string{".log", ".meta", firstIndex, secondIndex} {
		if err := removeIfThere(f.path + extension); err != nil {
			return err
		}
	}
	return nil
}

func removeIfThere(path string) error {
	if err := disk.Remove(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}
