package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"time"

	"github.com/tidewell/quayside/internal/sys/disk"
)

var errShort = errors.New("it is cut short")

// confirmFactor times its usual patience is what a store gets to save a file that it has been sent in full. It shows no progress meanwhile.
const confirmFactor = 30

// watchdog ends a call that makes no progress.
type watchdog struct {
	timer    *time.Timer
	patience time.Duration
}

func (w watchdog) progress() { w.timer.Reset(w.patience) }
func (w watchdog) sentAll()  { w.timer.Reset(confirmFactor * w.patience) }

// call uses the store on a goroutine that it can leave behind, since nothing interrupts a hung disk.
func call[T any](outer context.Context, a *Archive, key string, use func(ctx context.Context, dog watchdog) (T, error)) (none T, _ error) {
	ctx, cancel := context.WithCancel(outer)
	defer cancel()
	dog := watchdog{time.AfterFunc(a.Patience, cancel), a.Patience}
	defer dog.timer.Stop()
	var result T
	done := make(chan error, 1)
	select {
	case a.calls <- struct{}{}:
		go func() {
			defer func() { <-a.calls }()
			var err error
			result, err = use(ctx, dog)
			done <- err
		}()
	case <-ctx.Done():
	}
	var err error
	select {
	case err = <-done:
	case <-ctx.Done():
		err = ctx.Err()
	}
	switch mayPass, ok := errors.AsType[passing](err); {
	case err == nil:
		return result, nil
	case outer.Err() != nil:
		return none, outer.Err()
	case ctx.Err() != nil:
		return none, fault(ErrSlow, key, fmt.Sprint("no progress for ", a.Patience))
	case ok:
		return none, mayPass.fault(key)
	case errors.Is(err, fs.ErrNotExist):
		return none, fmt.Errorf("%w: %s", ErrMissing, key)
	case errors.Is(err, errShort), errors.Is(err, disk.ErrDamaged):
		return none, fault(ErrDamaged, key, err.Error())
	}
	return none, fault(ErrDown, key, err.Error())
}

func fault(kind error, key, cause string) error {
	if strings.Contains(cause, key) {
		return fmt.Errorf("%w: %s", kind, cause)
	}
	return fmt.Errorf("%w: %s: %s", kind, key, cause)
}

// watchedReader reports progress for each [pieceBytes], so that a trickle counts as none.
type watchedReader struct {
	r        io.Reader
	progress func()
	read     int
}

func watch(r io.Reader, progress func()) io.Reader { return &watchedReader{r: r, progress: progress} }

func (w *watchedReader) Read(p []byte) (int, error) {
	n, err := w.r.Read(p[:min(len(p), pieceBytes)])
	w.read += n
	if w.read >= pieceBytes {
		w.read = 0
		w.progress()
	}
	return n, err
}

// sending tells a watchdog when the last byte of an upload has been taken.
type sending struct {
	r    io.Reader
	left int64
	dog  watchdog
}

func (s *sending) Read(p []byte) (int, error) {
	n, err := s.r.Read(p)
	s.left -= int64(n)
	if n > 0 && s.left == 0 {
		s.dog.sentAll()
	}
	return n, err
}
