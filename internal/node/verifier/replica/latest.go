package replica

import (
	"context"
	"sync/atomic"
	"time"
)

// Latest is a value that one goroutine replaces and any may read or wait for.
// A value that has been set is never changed.
type Latest[T any] struct {
	version atomic.Pointer[version[T]]
}

type version[T any] struct {
	value    *T
	replaced chan struct{}
}

// NewLatest returns one with no value.
func NewLatest[T any]() *Latest[T] {
	l := new(Latest[T])
	l.version.Store(&version[T]{replaced: make(chan struct{})})
	return l
}

// Get returns the value, which is nil at first.
func (l *Latest[T]) Get() *T { return l.version.Load().value }

// Set replaces the value.
func (l *Latest[T]) Set(value *T) {
	close(l.version.Swap(&version[T]{value: value, replaced: make(chan struct{})}).replaced)
}

// Await returns the first value that it sees and that is good, or nil if ctx ends first.
func (l *Latest[T]) Await(ctx context.Context, good func(*T) bool) *T {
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

// AwaitUntil is await with a deadline.
func (l *Latest[T]) AwaitUntil(ctx context.Context, deadline time.Time, good func(*T) bool) *T {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	return l.Await(ctx, good)
}
