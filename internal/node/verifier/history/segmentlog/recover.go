package segmentlog

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/tidewell/quayside/internal/sys/disk"
)

// load opens the segments on disk, and mends what a crash or damage can leave:
// a torn block, an unsealed segment, or files of one that was being dropped.
func (l *Log) load(start Position) error {
	found, err := l.openAll()
	slices.SortFunc(found, func(a, b segment) int {
		return cmp.Or(cmp.Compare(a.start.Height, b.start.Height), cmp.Compare(b.end.Height, a.end.Height))
	})
	var kept []segment
	for _, s := range found {
		if err == nil && (s.isEmpty() || len(kept) > 0 && isNeedless(&kept[len(kept)-1], &s, start)) {
			err = errors.Join(s.close(), s.remove())
		} else {
			kept = append(kept, s)
		}
	}
	l.view.Store(newView(kept, l.View().archived))
	if err == nil { // before anything is written, since the disk may be full
		err = l.trim()
		kept = l.View().all
	}
	goesOn := false // in the last segment
	for i := range kept {
		s := &kept[i]
		goesOn = s.sealed == nil && i == len(kept)-1 && s.end.Height >= start.Height
		if err == nil && s.sealed == nil && !goesOn {
			err = s.seal()
		}
	}
	l.view.Store(newView(kept, l.View().archived))
	if err != nil || goesOn {
		return err
	}
	if len(kept) > 0 && l.View().End().Height >= start.Height {
		start = l.View().End()
	}
	return l.begin(start)
}

// isNeedless reports whether s overlaps the segment before it, or follows one
// that a power loss tore after start. The caller will append those blocks again.
func isNeedless(before, s *segment, start Position) bool {
	isTorn := before.sealed == nil && before.end != s.start
	return s.start.Height < before.end.Height || isTorn && before.end.Height >= start.Height
}

func (l *Log) openAll() (segments []segment, _ error) {
	numbers, err := sweep(l.dir)
	if err != nil {
		return nil, err
	}
	for _, number := range numbers {
		l.numbers.Store(number + 1)
		s, err := l.open(number)
		if errors.Is(err, disk.ErrDamaged) { // not even its start is known
			err = s.remove()
		} else if err == nil {
			segments = append(segments, s)
		}
		if err != nil {
			return segments, err
		}
	}
	return segments, nil
}

// sweep removes files that belong to no log, and lists the segments by number.
func sweep(dir string) (numbers []uint64, err error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		var number uint64
		var kind string
		if _, err := fmt.Sscanf(entry.Name(), "%d.%s", &number, &kind); err != nil {
			continue
		}
		if kind == "log" {
			numbers = append(numbers, number)
		} else if _, err := os.Stat(segmentPath(dir, number) + ".log"); errors.Is(err, os.ErrNotExist) || filepath.Ext(kind) == ".tmp" {
			if err := disk.Remove(filepath.Join(dir, entry.Name())); err != nil {
				return nil, err
			}
		}
	}
	slices.Sort(numbers)
	return numbers, nil
}

// Mend repairs the segment in which a read found damage. It makes the index
// anew, and cuts the segment before its first damaged block, which leaves a gap.
// Any goroutine may call it. After an error the log may only be closed.
func (l *Log) Mend(found error) error {
	damage, ok := errors.AsType[*damageError](found)
	l.writing.Lock()
	defer l.writing.Unlock()
	if !ok {
		return nil
	}
	old, ok, err := l.retire(func(s segment) bool { return s.files == damage.of })
	if err != nil || !ok { // another reader may have found it first
		return err
	}
	old.gone.Store(true)
	if err := unseal(old.path); err != nil {
		return err
	}
	s, err := l.open(old.number)
	switch {
	case errors.Is(err, disk.ErrDamaged), errors.Is(err, os.ErrNotExist):
		return l.drop(old)
	case err != nil:
		return err
	case s.isEmpty():
		return errors.Join(s.close(), l.drop(old))
	}
	if err := s.seal(); err != nil {
		return errors.Join(err, s.close())
	}
	l.put(s)
	return nil
}

// retire finds a segment, and makes sure that nothing writes to it any more. The caller holds l.writing.
func (l *Log) retire(wanted func(segment) bool) (_ segment, found bool, _ error) {
	if l.closed.Load() {
		return segment{}, false, nil
	}
	if v := l.View(); wanted(*v.last()) {
		if err := l.roll(v.End()); err != nil {
			return segment{}, false, err
		}
	}
	if err := l.awaitSeal(); err != nil {
		return segment{}, false, err
	}
	all := l.View().all
	if i := slices.IndexFunc(all, wanted); i >= 0 {
		return all[i], true, nil
	}
	return segment{}, false, nil
}

// unseal makes sure that no restart finds a meta file that is of a longer log.
func unseal(path string) error {
	if err := disk.Remove(path + ".meta"); errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return disk.SyncDir(filepath.Dir(path))
}
