package archive

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidewell/quayside/internal/sys/net/retry"
)

const (
	// A node asks again only briefly, since a client may be waiting, and its chores come round again. A command has no later chance.
	nodePersistence, commandPersistence = 500 * time.Millisecond, 30 * time.Second
	defaultUnreadableAfter              = 30 * time.Second
	// maxFailing bounds the files whose failures are timed.
	maxFailing = 1024
	// absentKey is no file's. A store that is well says so.
	absentKey = "absent"
)

// errInternal is S3's "try again", and also all that a store says of an object that it has lost with a disk.
var errInternal = fmt.Errorf("%w", ErrPassing)

// ForCommand makes the archive ride out a store's longer failures. Call it before any other method.
func (a *Archive) ForCommand() { a.Persistence = commandPersistence }

// persist repeats a call that fails in a way that may pass.
func persist[T any](ctx context.Context, a *Archive, try func() (T, error)) (T, error) {
	var end time.Time
	for wait := (retry.Backoff{Longest: a.Persistence / 10}); ; {
		result, err := try()
		if end.IsZero() {
			end = time.Now().Add(a.Persistence)
		}
		// A folder that hangs keeps a thread for each try.
		timedOut := a.remote && errors.Is(err, ErrSlow) && a.Persistence > a.Patience
		if !errors.Is(err, ErrPassing) && !timedOut || !time.Now().Before(end) {
			return result, err
		}
		pause, cancel := context.WithDeadline(ctx, end)
		advised := !wait.After(pause, err) && retry.Advised(err) > 0
		if cancel(); ctx.Err() != nil {
			return result, ctx.Err()
		} else if advised { // the last try would come too soon
			return result, err
		}
	}
}

// judge takes a file for damaged once the store has long failed to read it, and answers for another key all the same.
func (a *Archive) judge(ctx context.Context, key string, err error, again func() error) error {
	if !errors.Is(err, errInternal) {
		if a.remote && ctx.Err() == nil {
			a.failing.Remove(key)
		}
		return err
	}
	since, known, _ := a.failing.PeekOrAdd(key, time.Now())
	if !known || a.UnreadableAfter == 0 || time.Since(since) < a.UnreadableAfter {
		return err
	}
	if _, other := a.getOnce(ctx, absentKey, 0, 1); !errors.Is(other, ErrMissing) {
		return err
	}
	if err = again(); err == nil { // the store has come back this moment
		return fault(ErrPassing, key, "the store has failed to read it")
	} else if errors.Is(err, errInternal) {
		return fault(ErrDamaged, key, fmt.Sprint("the store answers for other files, but has failed to read this one for ", a.UnreadableAfter))
	}
	return err
}

// passing is a store's failure of a kind that may pass.
type passing struct {
	cause    error
	internal bool
}

func (p passing) Error() string { return p.cause.Error() }

// fault keeps the store's advice, and nothing else of the cause but its words.
func (p passing) fault(key string) error {
	kind := ErrPassing
	if p.internal {
		kind = errInternal
	}
	if told, ok := errors.AsType[busy](p.cause); ok {
		told.error = fault(kind, key, p.Error())
		return told
	}
	return fault(kind, key, p.Error())
}

// busy is a refusal with a Retry-After.
type busy struct {
	error
	after time.Duration
}

func (b busy) RetryAfter() time.Duration { return b.after }
func (b busy) Unwrap() error             { return b.error }
