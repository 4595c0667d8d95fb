package feedrelay

import (
	"context"
	"sync"
	"time"

	"github.com/gorilla/websocket"

	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/net/budget"
)

const (
	// A reader is dropped once a message has waited [budget.ReaderPatience] for it, or maxQueued wait.
	// Readers share their messages, so a queue costs 24 bytes for each.
	maxQueued = 16_384
	// ownBytes may wait when the relay makes a message for one reader alone.
	ownBytes = 64 << 10
	// farewellTime is how long a dropped reader has to read why.
	farewellTime = time.Minute
)

// reader is a client's connection. Anyone may send to it, and never waits.
type reader struct {
	ws      *websocket.Conn
	socket  *corked
	client  string
	life    context.Context // ends once it is dropped
	end     context.CancelFunc
	metrics *metrics
	topics  map[channel]*topic // only for the goroutine that reads its requests
	woken   chan struct{}
	drained clock.Signal

	mu           sync.Mutex
	queue        [][]byte
	queuedBytes  int
	queuedSince  time.Time
	writingSince time.Time // when the oldest message that is being written was queued, or zero
	farewell     *refused
}

// add queues a message, which must not change. It may wait there until the next wake.
func (r *reader) add(message []byte, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case r.farewell != nil:
	case len(r.queue) == maxQueued:
		r.dropLocked(refusal(tooSlow, "%d messages were waiting for you; read faster or subscribe to less, and resume", maxQueued))
	case !r.writingSince.IsZero() && now.Sub(r.writingSince) > budget.ReaderPatience:
		r.dropLocked(refusal(tooSlow, "a message waited %s for you; read faster or subscribe to less, and resume", budget.ReaderPatience))
	default:
		if len(r.queue) == 0 {
			r.queuedSince = now
		}
		r.queue = append(r.queue, message)
		r.queuedBytes += len(message)
	}
}

func (r *reader) wake() {
	select {
	case r.woken <- struct{}{}:
	default:
	}
}

func (r *reader) send(message []byte) {
	r.add(message, time.Now())
	r.wake()
}

// awaitRoom keeps a reader from having the relay make more for it than it takes.
func (r *reader) awaitRoom() error {
	for r.life.Err() == nil {
		drained := r.drained.Next()
		r.mu.Lock()
		queued := r.queuedBytes
		r.mu.Unlock()
		if queued <= ownBytes {
			return nil
		}
		select {
		case <-drained:
		case <-r.life.Done():
		}
	}
	return r.life.Err()
}

// drop discards what is queued, says why, and closes the connection. What the reader has got is then a prefix of what it was due.
func (r *reader) drop(why *refused) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.farewell == nil {
		r.dropLocked(why)
	}
}

func (r *reader) dropLocked(why *refused) {
	r.farewell, r.queue = why, [][]byte{why.message("")}
	r.metrics.drops.WithLabelValues(string(why.code)).Inc()
	r.hangUpIn(farewellTime)
	r.end()
	r.wake()
}

func (r *reader) hangUpIn(d time.Duration) {
	_ = r.socket.SetDeadline(time.Now().Add(d)) // it fails only if the socket is closed already
}

// write sends what is queued, with one system call for all that came together, until closed is.
func (r *reader) write(closed <-chan struct{}) error {
	var batch [][]byte
	for {
		select {
		case <-r.woken:
		case <-closed:
			return nil
		}
		r.mu.Lock()
		batch, r.queue = r.queue, batch[:0]
		bytes, since, farewell := r.queuedBytes, r.queuedSince, r.farewell
		r.queuedBytes, r.writingSince, r.queuedSince = 0, since, time.Time{}
		r.mu.Unlock()
		r.drained.Notify()
		if err := r.writeBatch(batch, farewell); err != nil || farewell != nil {
			return err
		}
		r.metrics.wrote(len(batch), bytes, since)
		clear(batch)
		r.mu.Lock()
		r.writingSince = time.Time{}
		r.mu.Unlock()
	}
}

func (r *reader) writeBatch(batch [][]byte, farewell *refused) error {
	if err := r.socket.writeTexts(batch); err != nil || farewell == nil {
		return err
	}
	return r.ws.WriteControl(websocket.CloseMessage, websocket.FormatCloseMessage(closeStatus, string(farewell.code)), time.Time{})
}

// closeStatus is the first that WebSocket leaves to applications.
const closeStatus = 4000
