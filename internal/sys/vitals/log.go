package vitals

import (
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"github.com/tidewell/quayside/internal/sys/clock"
)

// queueBytes may wait for each log's reader: some thousands of lines.
const queueBytes = 1 << 20

var (
	logs    sync.Map // each open *Log
	dropped atomic.Uint64
)

// DroppedLines counts the writes that the process's logs have lost.
func DroppedLines() uint64 { return dropped.Load() }

// Log is a writer that never waits. What its reader has no room for is dropped whole, and counted.
type Log struct {
	to      io.Writer
	writing stopwatch
	emptied clock.Signal

	mu       sync.Mutex
	queue    [][]byte
	bytes    int
	draining bool
	failure  error // of the latest write
}

// NewLog returns a log in front of to. The caller must Close it.
func NewLog(to io.Writer) *Log {
	l := &Log{to: to}
	logs.Store(l, nil)
	return l
}

// Write never fails.
func (l *Log) Write(line []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.draining && l.bytes+len(line) > queueBytes {
		dropped.Add(1)
		return len(line), nil
	}
	l.queue, l.bytes = append(l.queue, append([]byte(nil), line...)), l.bytes+len(line)
	if !l.draining {
		l.draining = true
		go l.drain()
	}
	return len(line), nil
}

// drain writes each line by itself, so that those of two logs on one pipe do not mix.
func (l *Log) drain() {
	l.mu.Lock()
	defer l.emptied.Notify()
	defer l.mu.Unlock()
	for len(l.queue) > 0 {
		line := l.queue[0]
		l.mu.Unlock()
		err := l.writing.time(func() error {
			_, err := l.to.Write(line)
			return err
		})
		if err != nil {
			dropped.Add(1)
		}
		l.mu.Lock()
		l.queue[0] = nil
		l.queue, l.bytes, l.failure = l.queue[1:], l.bytes-len(line), err
	}
	l.draining = false
}

// Close waits until what is queued has been written, or ctx ends.
func (l *Log) Close(ctx context.Context) {
	defer logs.Delete(l)
	_ = l.Flush(ctx) // there is nobody left to tell
}

// Flush is Close for a log that stays in use. It returns why the last line is not written, if it is not.
func (l *Log) Flush(ctx context.Context) error {
	for emptied := l.emptied.Next(); l.busy(); emptied = l.emptied.Next() {
		select {
		case <-emptied:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.failure
}

func (l *Log) busy() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.draining
}

func (l *Log) trouble() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.failure != nil {
		return fmt.Sprintf("its log cannot be written: %v", l.failure)
	}
	return l.writing.stalled("its log is blocked: nothing has read it for %v")
}

func logTrouble() (trouble string) {
	logs.Range(func(l, _ any) bool {
		trouble = l.(*Log).trouble()
		return trouble == ""
	})
	if trouble == "" {
		return ""
	}
	return fmt.Sprintf("%s; it works on, and has dropped %d lines", trouble, DroppedLines())
}
