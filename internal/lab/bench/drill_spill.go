package bench

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/tidewell/quayside/internal/ops/devnet"
)

// unpackedLife is far longer than any reader keeps a file open.
const unpackedLife = 15 * time.Second

// spill lets a drill run on a disk that cannot hold its window, and makes it no easier.
//
// The verifier writes each file to the disk as usual. The spill then moves it to a folder in memory, and leaves
// a link. Whoever opens it is held by the kernel until as many bytes have been read from the disk, past the page cache.
//
// It moves all frames, and packs them, since the drill's operator repeats its points. So it does with the ledger's
// chunks, which cost no read of the disk. It moves the newest journals while the rest are over the limit.
type spill struct {
	files, dir string
	ledgers    []string
	limit      int64
	gate       *openGate
	readCold   func(path string, bytes int64) (int64, error)

	tending sync.Mutex
	count   int
	buffer  []byte
	bytes   atomic.Int64 // of the verifier's files that it has

	held    sync.Map                 // each *spilled, by its name
	onDisk  atomic.Pointer[[]string] // journals
	failure atomic.Pointer[error]
}

type spilled struct {
	link     string
	diskCost int64
	postedBy uint64 // for a chunk, a block

	mu     sync.Mutex
	packed []byte    // nil if its file is always whole
	opened time.Time // zero while its file is empty
}

func newSpill(files, dir string, limit int64) (*spill, error) {
	gate, err := newOpenGate()
	if err != nil {
		return nil, fmt.Errorf("--disk-gb needs Linux, and root: %w", err)
	}
	return &spill{files: files, dir: dir, limit: limit, gate: gate, readCold: readCold}, nil
}

// start does nothing on a nil spill, and neither does tend.
func (s *spill) start(ledgers []*devnet.Node) error {
	if s == nil {
		return nil
	}
	for _, node := range ledgers {
		s.ledgers = append(s.ledgers, node.DataDir())
	}
	if err := os.Mkdir(s.dir, 0o700); err != nil {
		return err
	}
	return s.gate.guard(s.dir, func(path string, file *os.File) {
		if err := s.open(path, file); err != nil {
			s.failure.Store(&err)
		}
	})
}

func (s *spill) close() { s.gate.close() }

var spillBuffers = sync.Pool{New: func() any { return new([]byte) }}

// open readies a file for someone who is opening it.
func (s *spill) open(path string, file *os.File) error {
	found, ok := s.held.Load(filepath.Base(path))
	if !ok { // it is being written
		return nil
	}
	f := found.(*spilled)
	for left := f.diskCost; left > 0; {
		journals := *s.onDisk.Load()
		read, err := s.readCold(journals[rand.IntN(len(journals))], left)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		left -= read
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	empty := f.opened.IsZero()
	if f.opened = time.Now(); f.packed == nil || !empty {
		return nil
	}
	buffer := spillBuffers.Get().(*[]byte)
	defer spillBuffers.Put(buffer)
	whole, err := s2.Decode((*buffer)[:cap(*buffer)], f.packed)
	if err == nil {
		*buffer = whole
		_, err = file.WriteAt(whole, 0)
	}
	return err
}

// tend moves new files, and forgets deleted ones. It deletes the chunks from before the block that is needed.
// It returns how many of the verifier's bytes are off the disk.
func (s *spill) tend(needed, now uint64) (int64, error) {
	if s == nil {
		return 0, nil
	}
	if !s.tending.TryLock() {
		return s.bytes.Load(), nil
	}
	defer s.tending.Unlock()
	err := errors.Join(s.moveVerifiers(), s.moveChunks(now), s.tidy(needed))
	if failure := s.failure.Load(); failure != nil {
		err = errors.Join(err, *failure)
	}
	return s.bytes.Load(), err
}

type sizedFile struct {
	path  string
	bytes int64
}

// regularFiles lists those under a folder that may be changing, by their extensions.
func regularFiles(dir string) (files map[string][]sizedFile, bytes int64) {
	files = map[string][]sizedFile{}
	_ = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return nil
		}
		if info, err := entry.Info(); err == nil {
			files[filepath.Ext(path)] = append(files[filepath.Ext(path)], sizedFile{path, info.Size()})
			bytes += info.Size()
		}
		return nil
	})
	return files, bytes
}

func (s *spill) moveVerifiers() (err error) {
	files, bytes := regularFiles(s.files)
	for _, f := range files[".frames"] {
		bytes -= f.bytes
	}
	var staying []string
	var leaving []sizedFile
	for n, f := range slices.Backward(files[".journal"]) {
		if bytes > s.limit && n > 0 {
			leaving, bytes = append(leaving, f), bytes-f.bytes
		} else {
			staying = append(staying, f.path)
		}
	}
	if staying == nil {
		return nil
	}
	s.onDisk.Store(&staying)
	for _, f := range files[".frames"] {
		err = errors.Join(err, s.move(&spilled{link: f.path, diskCost: f.bytes}, s.files, true))
	}
	for _, f := range leaving {
		err = errors.Join(err, s.move(&spilled{link: f.path, diskCost: f.bytes}, s.files, false))
	}
	return err
}

func (s *spill) moveChunks(now uint64) (err error) {
	for _, dir := range s.ledgers {
		files, _ := regularFiles(filepath.Join(dir, "blocks", "chunks"))
		for _, f := range files[""] {
			err = errors.Join(err, s.move(&spilled{link: f.path, postedBy: now + 4*drillAhead}, dir, true))
		}
	}
	return err
}

// move makes its link in a folder of the file's own file system. It lets be a file that has just been deleted.
func (s *spill) move(f *spilled, beside string, pack bool) error {
	file, err := os.Open(f.link)
	if err != nil {
		return unlessGone(err)
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	s.buffer = slices.Grow(s.buffer[:0], int(info.Size()))[:info.Size()]
	if _, err := file.ReadAt(s.buffer, 0); err != nil {
		return err
	}
	s.count++
	name, kept := strconv.Itoa(s.count), s.buffer
	if pack {
		room := spillBuffers.Get().(*[]byte)
		defer spillBuffers.Put(room)
		*room = s2.Encode((*room)[:cap(*room)], s.buffer)
		f.packed, kept = slices.Clone(*room), nil
	}
	to, link := filepath.Join(s.dir, name), filepath.Join(beside, "spilling")
	if err := errors.Join(os.WriteFile(to, kept, 0o600), os.Symlink(to, link)); err != nil {
		return err
	}
	s.held.Store(name, f)
	s.bytes.Add(f.diskCost)
	return errors.Join(unlessGone(swap(link, f.link)), os.Remove(link))
}

func unlessGone(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (s *spill) tidy(needed uint64) (err error) {
	for name, found := range s.held.Range {
		f, path := found.(*spilled), filepath.Join(s.dir, name.(string))
		f.mu.Lock()
		if to, _ := os.Readlink(f.link); to != path || f.postedBy != 0 && f.postedBy < needed {
			s.held.Delete(name)
			s.bytes.Add(-f.diskCost)
			err = errors.Join(err, os.Remove(path))
		} else if f.packed != nil && !f.opened.IsZero() && time.Since(f.opened) > unpackedLife {
			f.opened = time.Time{}
			err = errors.Join(err, os.Truncate(path, 0))
		}
		f.mu.Unlock()
	}
	return err
}
