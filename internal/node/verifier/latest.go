package verifier

import (
	"context"
	"sync/atomic"
	"time"
)

// latest is a value that one goroutine replaces and any may read or wait for.
// A value that has been set is never changed.
type latest[T any] struct {
	version atomic.Pointer[version[T]]
}

type version[T any] struct {
	value    *T
	replaced chan struct{}
}

func newLatest[T any]() *latest[T] {
	l := new(latest[T])
	l.version.Store(&version[T]{replaced: make(chan struct{})})
	return l
}

// get returns the value, which is nil at first.
func (l *latest[T]) get() *T { return l.version.Load().value }

func (l *latest[T]) set(value *T) {
	close(l.version.Swap(&version[T]{value: value, replaced: make(chan struct{})}).replaced)
}

// await returns the first value that it sees and that is good, or nil if ctx ends first.
func (l *latest[T]) await(ctx context.Context, good func(*T) bool) *T {
	for {
		v := l.version.Load()
		if v.value != nil && good(v.value) {
			return v.value
		}
		select {
		case <-v.replaced:
		case <-ctx.Done():
			return nil
		}
	}
}

// awaitUntil is await with a deadline.
func (l *latest[T]) awaitUntil(ctx context.Context, deadline time.Time, good func(*T) bool) *T {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	return l.await(ctx, good)
}
