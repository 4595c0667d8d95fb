package reads

import (
	"errors"

	"github.com/tidewell/quayside/internal/node/verifier/history"
)

// orOlder runs a read on the blocks after the last gap. If those are not enough, it prefers a whole answer from a run before a gap.
// There, read must give [history.ErrDropped] unless it is sure that no later block could change its answer.
func orOlder[T interface{ GetPartial() bool }](view history.View, read func(v history.View, older bool) (T, error)) (T, error) {
	short := func(out T, err error) bool {
		return errors.Is(err, history.ErrDropped) || err == nil && out.GetPartial()
	}
	latest, err := read(view, false)
	if !short(latest, err) {
		return latest, err
	}
	for run := range view.Older() {
		out, failure := read(run, true)
		if !short(out, failure) && (failure == nil || err != nil) {
			return out, failure
		}
	}
	return latest, err
}

// reaches reports whether an older view has every block from before a time, which is 0 for none.
func reaches(older history.View, ms int64) (bool, error) {
	if ms == 0 {
		return false, nil
	}
	last, err := timeAt(older, older.End())
	return err == nil && last >= ms, err
}
