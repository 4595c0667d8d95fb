package data

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/parallel"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// chunksPerDir keeps directories small.
const chunksPerDir = 10_000

// ChunkFormat is that of a chunk's file, which holds its label and its frames.
var ChunkFormat = disk.Format{Name: "ledgerchunk", Version: 1}

// Files keeps each chunk in a file of its own, which is written once and never moved.
// A file is named by number and hash, so rivals for one number are just two files.
type Files struct {
	dir string

	folders sync.Mutex     // held until a new folder is synced
	writers [64]sync.Mutex // a path has one writer at a time
}

// NewFiles returns the chunks under dir. It does no I/O.
func NewFiles(dir string) *Files { return &Files{dir: dir} }

func (f *Files) folder(number uint64) string {
	return filepath.Join(f.dir, strconv.FormatUint(number/chunksPerDir, 10))
}

// Path returns where a chunk is kept.
func (f *Files) Path(number uint64, hash merkle.Hash) string {
	return filepath.Join(f.folder(number), fmt.Sprintf("%d-%s", number, hash))
}

// Write returns once the chunk would survive a power loss.
func (f *Files) Write(label ledger.Label, d *ledger.Data) error {
	f.folders.Lock()
	err := disk.MkdirAll(f.folder(d.Number))
	f.folders.Unlock()
	if err != nil {
		return err
	}
	writer := &f.writers[d.Number%uint64(len(f.writers))]
	writer.Lock()
	defer writer.Unlock()
	return ChunkFormat.Write(f.Path(d.Number, d.Hash), ChunkBody(label, d))
}

// ChunkBody writes what a chunk's file holds.
func ChunkBody(label ledger.Label, d *ledger.Data) func(io.Writer) error {
	return func(w io.Writer) error {
		for _, piece := range append([][]byte{label.Append(nil)}, d.Pieces()...) {
			if _, err := w.Write(piece); err != nil {
				return err
			}
		}
		return nil
	}
}

// Stream checks a chunk's file, and passes its frames to use. A missing one gives [os.ErrNotExist].
func (f *Files) Stream(number uint64, hash merkle.Hash, use func(size int, frames io.Reader) error) error {
	return ChunkFormat.Read(f.Path(number, hash), func(r *bufio.Reader) error {
		var label [ledger.LabelSize]byte
		if _, err := io.ReadFull(r, label[:]); err != nil {
			return fmt.Errorf("%w: it has no label", disk.ErrDamaged)
		}
		return use(ledger.ReadLabel(label).Bytes, r)
	})
}

// Load reads the chunks that a saved block names.
func (f *Files) Load(labels []ledger.Label) ([]*ledger.Data, error) {
	data, errs := make([]*ledger.Data, len(labels)), make([]error, len(labels))
	parallel.For(len(labels), func(i int) {
		path := f.Path(labels[i].Number, labels[i].Hash)
		_, data[i], errs[i] = f.load(path)
		if errors.Is(errs[i], os.ErrNotExist) {
			errs[i] = fmt.Errorf("%s: %w: it is missing", path, disk.ErrDamaged)
		}
	})
	return data, cmp.Or(errs...)
}

func (f *Files) load(path string) (ledger.Label, *ledger.Data, error) {
	body, err := ChunkFormat.ReadBytes(path)
	if err != nil {
		return ledger.Label{}, nil, err
	}
	return f.open(path, body)
}

// CheckCopy checks a copy of the file at path.
func (f *Files) CheckCopy(path string, file io.Reader, size int64) error {
	body, err := ChunkFormat.ReadCopy(file, size)
	if err == nil {
		_, _, err = f.open(path, body)
	}
	return err
}

func (f *Files) open(path string, body []byte) (ledger.Label, *ledger.Data, error) {
	if len(body) < ledger.LabelSize {
		return ledger.Label{}, nil, fmt.Errorf("%s: %w: it has no label", path, disk.ErrDamaged)
	}
	label := ledger.ReadLabel([ledger.LabelSize]byte(body))
	d, err := label.Open(body[ledger.LabelSize:])
	if err != nil || path != f.Path(label.Number, label.Hash) {
		return label, nil, fmt.Errorf("%s: %w: it is not the chunk of that name", path, disk.ErrDamaged)
	}
	return label, d, nil
}

func (f *Files) remove(of ledger.Summary) error { return disk.RemoveAll(f.Path(of.Number, of.Hash)) }

// numbered is a file or a folder whose name starts with a number.
type numbered struct {
	number uint64
	path   string
}

func list(dir string) (found []numbered, _ error) {
	entries, err := os.ReadDir(dir)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		digits, _, _ := strings.Cut(entry.Name(), "-")
		if number, notNumber := strconv.ParseUint(digits, 10, 64); notNumber == nil {
			found = append(found, numbered{number, filepath.Join(dir, entry.Name())})
		}
	}
	slices.SortFunc(found, func(a, b numbered) int { return cmp.Compare(a.number, b.number) })
	return found, err
}

// after lists the files of later chunks, by number, and syncs their names. A process that
// was killed may have left a name that shows, and that a power loss would still take away.
func (f *Files) after(number uint64) (paths []string, _ error) {
	folders, err := list(f.dir)
	if err != nil || len(folders) == 0 {
		return nil, errors.Join(err, disk.MkdirAll(f.dir), disk.SyncDir(filepath.Dir(f.dir)))
	}
	for _, folder := range folders {
		if folder.number < number/chunksPerDir {
			continue
		}
		files, err := list(folder.path)
		if err = errors.Join(err, disk.SyncDir(folder.path)); err != nil {
			return nil, err
		}
		for _, file := range files {
			if file.number > number {
				paths = append(paths, file.path)
			}
		}
	}
	return paths, disk.SyncDir(f.dir)
}

// Remove removes these posted chunks for good, and the folders that they leave empty.
func (f *Files) Remove(labels []ledger.Label) error {
	for i, label := range labels {
		if err := f.remove(label.Summary); err != nil {
			return err
		}
		folder := f.folder(label.Number)
		ended := folder != f.folder(label.Number+1)
		if ended || i == len(labels)-1 {
			if err := disk.SyncDir(folder); err != nil && !errors.Is(err, os.ErrNotExist) {
				return err
			}
		}
		if ended {
			_ = disk.Remove(folder) // if it is empty
		}
	}
	return nil
}

// Prune removes every chunk up to that number, also those that a crash left over.
func (f *Files) Prune(through uint64) error {
	folders, err := list(f.dir)
	for _, folder := range folders {
		if folder.number < through/chunksPerDir {
			err = errors.Join(err, disk.RemoveAll(folder.path))
		}
	}
	files, listErr := list(f.folder(through))
	for _, file := range files {
		if file.number <= through {
			err = errors.Join(err, disk.RemoveAll(file.path))
		}
	}
	return errors.Join(err, listErr)
}
