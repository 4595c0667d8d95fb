package segmentlog

import (
	"errors"
)

// termsEdition counts the changes to what an [Indexer] gives. Releases before 0.3.0 wrote 0.
const termsEdition = 1

// A segment's second index has another name, since views still read the first.
const firstIndex, secondIndex = ".index", ".terms"

func (s *segment) isOutdated() bool { return s.sealed != nil && s.sealed.edition != termsEdition }

// Reindex gives the newest segment that has an earlier release's terms the present ones, and reports whether there was one.
// It holds up neither the writer nor readers. One goroutine at a time may call it, and its error may be one for [Log.Mend].
func (l *Log) Reindex() (bool, error) {
	l.filling.Lock()
	defer l.filling.Unlock()
	outdated := l.View().Outdated()
	if outdated == nil || l.closed.Load() {
		return false, nil
	}
	s := *outdated.parts[len(outdated.parts)-1].segment
	fresh := segment{size: logHeaderBytes}
	var failed error
	err := s.scan(Everything, func(r *Record) bool {
		failed = l.writer.note(&fresh, r)
		return failed == nil
	})
	if errors.Is(err, ErrDropped) {
		return true, nil
	} else if err != nil {
		return true, errors.Join(failed, err)
	}
	if s.sealed, err = writeIndex(s.path, secondIndex, fresh.growing.sorted()); err != nil {
		return true, err
	}
	l.writing.Lock()
	defer l.writing.Unlock()
	if s.gone.Load() {
		return true, removeIfThere(s.path + secondIndex)
	}
	if err := s.writeMeta(); err != nil {
		return true, err
	}
	l.put(s)
	return true, nil
}
