package audit

import (
	"fmt"
	"iter"
	"path/filepath"
	"time"
)

// Annex is a place in a record for the calls of another process on the same machine.
type Annex struct {
	Path  string
	Start time.Time // of the record
}

func annexPath(dir string, number int) string {
	return filepath.Join(dir, fmt.Sprintf("%s.%d", callsFile, number))
}

// Annex returns a new place, which must be filled before the next is asked for.
func (r *Recorder) Annex() Annex {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.annexes++
	return Annex{annexPath(r.dir, r.annexes), time.Now().Add(-r.Now())}
}

// Create returns a recorder on the record's clock. It takes calls, and no load.
func (a Annex) Create() (*Recorder, error) {
	calls, err := createPieces(a.Path)
	now := time.Now()
	return &Recorder{start: now.Add(-now.Sub(a.Start)), calls: calls}, err
}

// interleave merges two runs of calls by when they ended, and stops at the first error.
func interleave(first, second iter.Seq2[Call, error]) iter.Seq2[Call, error] {
	return func(yield func(Call, error) bool) {
		next, stop := iter.Pull2(second)
		defer stop()
		other, otherErr, more := next()
		// through yields the second run's calls that ended by then.
		through := func(ended time.Duration) bool {
			for ; more && (otherErr != nil || other.Ended <= ended); other, otherErr, more = next() {
				if !yield(other, otherErr) || otherErr != nil {
					return false
				}
			}
			return true
		}
		for call, err := range first {
			if !through(call.Ended) || !yield(call, err) || err != nil {
				return
			}
		}
		through(1<<63 - 1)
	}
}
