package feedrelay

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gorilla/websocket"
	"golang.org/x/time/rate"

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
	ws        *websocket.Conn
	socket    *corked
	client    string
	life      context.Context // ends once it is dropped
	end       context.CancelFunc
	metrics   *metrics
	writers   *writers
	cohort    uint8
	topics    map[channel]*topic // only for the goroutine that serves its requests for channels
	allowance *rate.Limiter      // for those
	lined     [lanes]atomic.Bool
	drained   clock.Signal

	mu           sync.Mutex
	queue        [][]byte
	queuedBytes  int
	queuedOwn    int // the memory of the queued messages that no other reader shares
	writingOwn   int // and of those being written
	holding      *budget.Holding
	queuedSince  time.Time
	writingSince time.Time // when the oldest message that is being written was queued, or zero
	farewell     *refused
	spare        [][]byte    // the memory of the last batch
	writing      bool        // it stays set after the last write
	missed       [lanes]bool // a writer has come meanwhile
	flowing      bool        // a write that has to wait will say so, and none does now
	onWriter     bool        // the goroutine that is writing counts as one of the writers
}

// add queues a message, which must not change. It may wait there until the next wake.
func (r *reader) add(message []byte, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.addLocked(message, now)
}

func (r *reader) addLocked(message []byte, now time.Time) {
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

func (r *reader) wake() { r.writers.wake(ordinary, r) }

// send is for a message that was made for this reader alone, and so is charged to its client.
func (r *reader) send(message []byte) { r.sendIn(ordinary, message) }

func (r *reader) sendIn(in lane, message []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.addLocked(message, time.Now()); r.farewell != nil {
		return
	}
	r.queuedOwn += cap(message)
	if r.charge() != nil {
		r.dropLocked(errNoMemory)
	}
	r.writers.wake(in, r)
}

var errNoMemory = refusal(full, "this relay is short of memory for readers, and your address holds over its share; try another")

// charge needs the lock.
func (r *reader) charge() error { return r.holding.Set(r.queuedOwn + r.writingOwn) }

// awaitRoom keeps a reader from having the relay make more for it than it takes.
func (r *reader) awaitRoom() error {
	for r.life.Err() == nil {
		drained := r.drained.Next()
		r.mu.Lock()
		queued := r.queuedBytes + r.writingOwn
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
	r.farewell, r.queue, r.queuedOwn = why, [][]byte{why.message("")}, 0
	_ = r.charge() // it has not grown
	r.metrics.drops.WithLabelValues(string(why.code)).Inc()
	r.hangUpIn(farewellTime)
	r.end()
	r.wake()
}

func (r *reader) hangUpIn(d time.Duration) {
	_ = r.socket.SetDeadline(time.Now().Add(d)) // it fails only if the socket is closed already
}

// flush is for a writer. It reports whether the socket was full, so that another writer has taken that one's place.
func (r *reader) flush(in lane) (replaced bool) {
	r.mu.Lock()
	if r.writing || len(r.queue) == 0 {
		r.missed[in] = r.writing
		r.mu.Unlock()
		return false
	}
	batch, bytes, since, farewell, flowing := r.queue, r.queuedBytes, r.queuedSince, r.farewell, r.flowing
	r.queue, r.spare, r.queuedBytes, r.queuedSince = r.spare, nil, 0, time.Time{}
	r.writing, r.writingSince, r.onWriter = true, since, flowing
	r.writingOwn, r.queuedOwn = r.queuedOwn, 0
	r.mu.Unlock()
	r.drained.Notify()
	if !flowing {
		go r.write(batch, bytes, since, farewell)
		return false
	}
	return !r.write(batch, bytes, since, farewell)
}

// write sends a batch, with one system call for all that came together. It reports whether its goroutine is still a writer.
func (r *reader) write(batch [][]byte, bytes int, since time.Time, farewell *refused) (onWriter bool) {
	err := r.writeBatch(batch, farewell)
	if err != nil {
		r.hangUpIn(0)
		r.end()
	} else if farewell == nil {
		r.metrics.wrote(len(batch), bytes, since)
	}
	clear(batch)
	r.mu.Lock()
	onWriter, missed := r.onWriter, r.missed
	r.writing, r.writingSince, r.spare = err != nil || farewell != nil, time.Time{}, batch[:0]
	r.onWriter, r.missed = false, [lanes]bool{}
	if r.writingOwn > 0 {
		r.writingOwn = 0
		_ = r.charge() // it has not grown
		r.drained.Notify()
	}
	r.mu.Unlock()
	for in := range lanes {
		if missed[in] {
			r.writers.wake(in, r)
		}
	}
	return onWriter
}

// setFlowing is told when any write waits for the socket, even the answer to a ping, since the next would wait for that.
func (r *reader) setFlowing(flowing bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.flowing = flowing
	if !flowing && r.onWriter {
		r.onWriter = false
		go r.writers.work()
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
