package segmentlog

import (
	"bufio"
	"cmp"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/tidewell/quayside/internal/sys/disk"
)

// markBytes is the spacing of marks, and so the most that a seek reads in vain.
const markBytes = 64 << 10

// A log file starts with a record whose position is the segment's start and
// whose payload is logMagic. The version there covers the records' payloads too.
const (
	logMagic       = "quayside reel 2\n"
	releasedMagic  = "quayside reel 1\n" // which has fewer kinds of record
	logHeaderBytes = recordHeaderBytes + int64(len(logMagic))
)

var metaFormat = disk.Format{Name: "reel meta", Version: 1}

// segment is a value: the writer extends a copy, and its slices only grow, so
// the copy in a view stays as it was.
type segment struct {
	*files
	number     uint64
	log        disk.File // for writing, and nil once it is sealed
	start, end Position
	size       int64
	marks      []mark
	growing    growingIndex
	sealed     *sealedIndex // replaces growing
}

// mark is a record's offset and its first transaction.
type mark struct {
	Offset int64
	First  uint64
}

type meta struct {
	End     Position
	Size    int64
	Marks   []mark
	Entries int
	Fences  []fence
	// Index is the extension of the index, and Terms its edition. Releases before 0.3.0 wrote neither.
	Index string
	Terms int
}

func segmentPath(dir string, number uint64) string {
	return filepath.Join(dir, fmt.Sprintf("%08d", number))
}

func create(dir string, number uint64, start Position) (segment, error) {
	s := segment{number: number, files: &files{path: segmentPath(dir, number)}, start: start, end: start, size: logHeaderBytes}
	header := Record{Height: start.Height, First: start.Transactions, Payload: []byte(logMagic)}
	err := disk.ReplaceBytes(s.path+".log", 0o644, header.append(nil))
	if err == nil {
		s.log, _, err = openLog(s.path)
	}
	return s, err
}

func openLog(path string) (disk.File, Position, error) {
	file, err := disk.OpenFile(path+".log", os.O_RDWR, 0)
	if err != nil {
		return nil, Position{}, err
	}
	var header Record
	if _, err = (&reader{file: openFile{File: file}, limit: logHeaderBytes}).read(0, &header); err == nil && string(header.Payload) != logMagic && string(header.Payload) != releasedMagic {
		err = fmt.Errorf("%s: %w: it starts with %q, and this release reads %q", file.Name(), disk.ErrVersion, header.Payload, logMagic)
	}
	if err != nil {
		return nil, Position{}, errors.Join(err, file.Close())
	}
	return file, Position{Height: header.Height, Transactions: header.First}, nil
}

func (l *Log) open(number uint64) (s segment, err error) {
	s = segment{number: number, files: &files{path: segmentPath(l.dir, number)}, size: logHeaderBytes}
	if s.log, s.start, err = openLog(s.path); err != nil {
		return s, err
	}
	s.end = s.start
	if s.readMeta() {
		if s.sealed.extension != firstIndex {
			err = removeIfThere(s.path + firstIndex)
		}
		return s, errors.Join(err, s.close())
	}
	if err := errors.Join(unseal(s.path), l.rescan(&s)); err != nil {
		return s, errors.Join(err, s.log.Close())
	}
	return s, nil
}

// readMeta reports whether the segment is sealed, and its files are all there.
func (s *segment) readMeta() bool {
	var m meta
	if metaFormat.Read(s.path+".meta", func(r *bufio.Reader) error { return gob.NewDecoder(r).Decode(&m) }) != nil {
		return false
	}
	if info, err := s.log.Stat(); err != nil || info.Size() < m.Size {
		return false
	}
	m.Index = cmp.Or(m.Index, firstIndex)
	if _, err := os.Stat(s.path + m.Index); err != nil {
		return false
	}
	s.end, s.size, s.marks = m.End, m.Size, m.Marks
	s.sealed = &sealedIndex{extension: m.Index, edition: m.Terms, entries: m.Entries, fences: m.Fences}
	return true
}

func (s *segment) span() Span { return Span{s.start, s.end} }

func (s *segment) isEmpty() bool { return s.start == s.end }

// rescan rebuilds an unsealed segment's index, and cuts it after its last whole block.
func (l *Log) rescan(s *segment) error {
	info, err := s.log.Stat()
	if err != nil {
		return err
	}
	r := reader{file: openFile{s.log, s.files}, limit: info.Size()}
	for partial := *s; partial.size < r.limit; {
		var record Record
		_, err := r.read(partial.size, &record)
		if errors.Is(err, disk.ErrDamaged) {
			break
		} else if err != nil {
			return err
		}
		if err := l.writer.note(&partial, &record); err != nil {
			return err
		}
		if record.Kind == BlockEnd {
			*s = partial
		}
	}
	return s.log.Truncate(s.size)
}

// seal moves the index to disk. The meta file comes last, and says that the others are whole.
func (s *segment) seal() error {
	if err := disk.SyncGently(s.log, s.size); err != nil {
		return err
	}
	sealed := *s
	var err error
	if sealed.sealed, err = writeIndex(s.path, firstIndex, s.growing.sorted()); err != nil {
		return err
	}
	if err := sealed.writeMeta(); err != nil {
		return err
	}
	s.growing, s.sealed = growingIndex{}, sealed.sealed
	return s.close()
}

func (s *segment) writeMeta() error {
	x := s.sealed
	m := meta{End: s.end, Size: s.size, Marks: s.marks, Entries: x.entries, Fences: x.fences, Index: x.extension, Terms: x.edition}
	return metaFormat.Write(s.path+".meta", func(w io.Writer) error { return gob.NewEncoder(w).Encode(m) })
}

// bytes is the disk that the segment takes, or will once it is sealed.
func (s *segment) bytes() int64 {
	if s.sealed != nil {
		return s.size + int64(s.sealed.entries)*entryBytes
	}
	return s.size + int64(s.growing.entries)*entryBytes
}

// close ends the writing of a segment.
func (s *segment) close() error {
	log := s.log
	if s.log = nil; log == nil {
		return nil
	}
	return log.Close()
}
