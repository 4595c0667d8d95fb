package sequencer

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
)

const (
	maxStreams = 1 << 14 // of submissions and of posted marks
	maxFeeds   = 1 << 10
	// readerPatience is how long a client may leave one write unread.
	readerPatience = 10 * time.Second
)

// enter counts a long call, unless there are too many.
func enter(count *atomic.Int64, limit int64, what string) (leave func(), err error) {
	if count.Add(1) > limit {
		count.Add(-1)
		return nil, connect.NewError(connect.CodeResourceExhausted, fmt.Errorf("this node has %d %s open, which is its limit; try another node", limit, what))
	}
	return func() { count.Add(-1) }, nil
}

// dropStalledReaders ends a call whose client has stopped reading, which would
// otherwise keep its place and its answers for ever.
func dropStalledReaders(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		next.ServeHTTP(&watchedWriter{ResponseWriter: w}, r)
	})
}

// watchedWriter sets a deadline only once a write is late. Setting one on every
// write would cost each a message to the connection's goroutine.
type watchedWriter struct {
	http.ResponseWriter
	timer   *time.Timer
	expired chan struct{}
}

func (w *watchedWriter) watch() {
	if w.timer != nil {
		w.timer.Reset(readerPatience)
		return
	}
	w.expired = make(chan struct{}, 1)
	w.timer = time.AfterFunc(readerPatience, func() {
		_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Unix(1, 0)) // both HTTP versions support it
		w.expired <- struct{}{}
	})
}

// unwatch waits for a timer that has fired, since the writer may not be used after its call ends.
func (w *watchedWriter) unwatch() {
	if !w.timer.Stop() {
		<-w.expired
	}
}

func (w *watchedWriter) Write(p []byte) (int, error) {
	w.watch()
	defer w.unwatch()
	return w.ResponseWriter.Write(p)
}

func (w *watchedWriter) Flush() {
	w.watch()
	defer w.unwatch()
	_ = http.NewResponseController(w.ResponseWriter).Flush() // the next write reports the failure
}

func (w *watchedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
