package budget

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"time"

	"connectrpc.com/connect"
)

const (
	// callBytes covers a call's goroutine, headers and buffers, and messages of a few KiB.
	callBytes = 32 << 10
	// A message is held as its bytes, in a buffer that has grown by doubling, and decoded.
	expansion = 3
	// A modest call holds no more than a request of modestBytes, on a connection with at most modestCalls.
	modestBytes, modestCalls = 128 << 10, 64
	// ReaderPatience is how long a client may take over one message that is sent to it, or each pieceBytes of a long one.
	ReaderPatience = 10 * time.Second
	pieceBytes     = 256 << 10
	// lookahead is how far past a message a body is read, to learn whether more of it is buffered.
	lookahead = 16
)

var errorWriter = connect.NewErrorWriter()

// call is one request in progress. The budget's lock guards the fields up to the blank line.
type call struct {
	conn           *conn
	began          time.Time
	bytes          int64
	received       int64 // the part of bytes that is for requests
	bodyOpen       bool
	starved        bool      // it is waiting for more of its body, and found none buffered
	reading        time.Time // since when a message has been arriving, or zero
	writing        time.Time // since when one has been leaving, or zero
	refusalCounted bool

	http.ResponseWriter
	turn     func() // gives back the one in which its next message is encoded, if any
	rejected bool   // its answer blames the request
	timer    *time.Timer
	expired  chan struct{}
}

type callKey struct{}

// Meter charges each call of next to its client, and refuses those that the budget does not allow.
func Meter(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		k := &call{conn: connOf(r.Context()), began: time.Now(), ResponseWriter: w}
		defer k.end()
		refusal := k.begin(r.ContentLength != 0)
		if refusal == nil && !k.awaitTurn(r.Context()) {
			return // its connection has gone
		}
		if refusal != nil {
			_ = errorWriter.Write(k, r, refusal) // it fails only if the client has gone
		} else {
			metered := r.WithContext(context.WithValue(r.Context(), callKey{}, k))
			metered.Body = &body{Closer: r.Body, from: bufio.NewReaderSize(&source{Reader: r.Body, call: k, emptied: true}, lookahead), ctx: r.Context(), call: k, enveloped: Enveloped(r)}
			next.ServeHTTP(k, metered)
		}
		if r.ProtoMajor > 1 {
			k.Flush() // or a client that never reads would keep the stream, with nothing charged for it
		}
	})
}

func (k *call) locked(do func()) {
	k.conn.budget.mu.Lock()
	defer k.conn.budget.mu.Unlock()
	do()
}

func (k *call) charge(bytes int64) error {
	k.bytes += bytes
	k.conn.charge(bytes)
	pool := k.conn.client.pool
	if bytes <= 0 || pool.allows(k.conn, k.bytes <= callBytes+modestBytes*expansion && len(k.conn.calls) <= modestCalls) {
		return nil
	}
	if !k.refusalCounted {
		k.refusalCounted = true
		pool.usage.Refused++
	}
	return k.conn.shortage()
}

func (c *conn) shortage() error {
	return connect.NewError(connect.CodeResourceExhausted, fmt.Errorf(
		"this node is short of memory for clients, and yours holds %d KiB of %d; make fewer calls at once, and try again shortly",
		c.client.bytes>>10, c.client.pool.limits.Bytes>>10))
}

func (k *call) begin(hasBody bool) (refusal error) {
	k.locked(func() {
		k.conn.calls[k] = struct{}{}
		if hasBody {
			k.bodyOpen = true
			k.conn.openBodies++
		}
		if c := k.conn; !c.gone && c.crowded() && c.budget.waste.slows(c.client.name, time.Now()) {
			c.budget.waste.add(c.client.name, hangUpWaste, time.Now())
			c.client.pool.hangUp(c)
		}
		refusal = k.charge(callBytes)
	})
	return refusal
}

func (k *call) end() {
	k.endTurn()
	k.locked(func() {
		if wasted := k.excess(); wasted > 0 && (k.rejected || !k.reading.IsZero()) {
			k.conn.budget.waste.add(k.conn.client.name, wasted, time.Now())
		}
		k.closeBody()
		k.conn.charge(-k.bytes)
		delete(k.conn.calls, k)
	})
}

func (k *call) endTurn() {
	if k.turn != nil {
		k.turn()
		k.turn = nil
	}
}

func (k *call) closeBody() {
	if k.bodyOpen {
		k.conn.openBodies--
	}
	k.setStarved(false)
	k.bodyOpen, k.reading = false, time.Time{}
	k.conn.forgetFraming()
}

func (k *call) setStarved(starved bool) {
	if starved = starved && k.bodyOpen; starved && !k.starved {
		k.conn.starved++
	} else if !starved && k.starved {
		k.conn.starved--
	}
	k.starved = starved
}

func (k *call) stalledAt(now time.Time) bool {
	late := func(since time.Time) bool { return !since.IsZero() && now.Sub(since) >= stallAfter }
	return late(k.reading) || late(k.writing)
}

func (k *call) WriteHeader(status int) {
	k.rejected = status >= http.StatusBadRequest && status < http.StatusInternalServerError
	k.ResponseWriter.WriteHeader(status)
}

func (k *call) Write(p []byte) (n int, err error) {
	k.send(len(p), func() {
		for {
			var wrote int
			wrote, err = k.ResponseWriter.Write(p[n:min(n+pieceBytes, len(p))])
			if n += wrote; err != nil || n == len(p) {
				return
			}
			if !k.timer.Reset(ReaderPatience) { // it has fired, and must not again
				k.timer.Stop()
				err = os.ErrDeadlineExceeded
				return
			}
		}
	})
	return n, err
}

func (k *call) Flush() {
	k.send(0, func() { _ = http.NewResponseController(k.ResponseWriter).Flush() }) // the next write reports a failure
}

func (k *call) Unwrap() http.ResponseWriter { return k.ResponseWriter }

// send charges for an answer while it waits to be taken. It is never refused, since its memory is
// spent already, but it counts against the next request. The deadline is set only once a write is
// late: setting one on every write would cost each a message to the connection's goroutine.
func (k *call) send(bytes int, write func()) {
	k.endTurn()
	cost, now := int64(bytes)*expansion, time.Now()
	k.locked(func() {
		k.writing = now
		k.conn.charge(cost)
	})
	if k.timer == nil {
		k.expired = make(chan struct{}, 1)
		k.timer = time.AfterFunc(ReaderPatience, func() {
			_ = http.NewResponseController(k.ResponseWriter).SetWriteDeadline(time.Unix(1, 0)) // both HTTP versions support it
			k.expired <- struct{}{}
		})
	} else {
		k.timer.Reset(ReaderPatience)
	}
	write()
	if !k.timer.Stop() {
		<-k.expired // the writer may not be used after its call ends
	}
	k.locked(func() {
		k.writing = time.Time{}
		k.conn.charge(-cost)
		k.conn.forgetFraming()
	})
}

// source takes a request's body from the server's buffer. Only a short read shows that this is empty.
type source struct {
	io.Reader
	call    *call
	emptied bool
}

func (s *source) Read(p []byte) (int, error) {
	k := s.call
	if s.emptied {
		k.locked(func() { k.setStarved(true) })
	}
	n, err := s.Reader.Read(p)
	s.emptied = n < len(p)
	k.locked(func() {
		k.conn.setUnread(k.conn.unread - int64(n))
		k.setStarved(s.emptied)
		k.conn.forgetFraming()
		k.setStarved(false)
	})
	return n, err
}

// body counts a request as it arrives, so one that stalls holds only what it has really sent.
type body struct {
	io.Closer
	from      *bufio.Reader
	ctx       context.Context
	call      *call
	slow      bool
	enveloped bool
	envelopes envelopes
}

func (b *body) Read(p []byte) (int, error) {
	if b.slow {
		p = p[:min(len(p), slowRead)]
	}
	if len(p) >= lookahead { // handlers ask for just a message's length, so its last byte must come by a read that asks for more
		p = p[:len(p)-1]
	}
	n, err := b.from.Read(p)
	if b.slow {
		b.call.pause(b.ctx, n)
	}
	k, now := b.call, time.Now()
	begins := b.enveloped && b.envelopes.between()
	if b.enveloped {
		b.envelopes.pass(p[:n])
	}
	k.locked(func() {
		// A stream is done with its earlier requests, unless their answers are held up.
		if begins && n > 0 && k.writing.IsZero() {
			_ = k.charge(-k.received)
			k.received = 0
		}
		if b.enveloped && b.envelopes.between() {
			k.reading = time.Time{}
		} else if k.reading.IsZero() {
			k.reading = now
		}
		k.received += int64(n) * expansion
		refusal := k.charge(int64(n) * expansion)
		b.slow = k.excess() > 0 && !k.reading.IsZero() && k.conn.budget.waste.slows(k.conn.client.name, now)
		if errors.Is(err, io.EOF) {
			k.closeBody()
		} else if refusal != nil {
			err = refusal
		}
	})
	return n, err
}

// Enveloped reports whether a request is a run of messages, each behind a flag and its length.
func Enveloped(r *http.Request) bool {
	kind := r.Header.Get("Content-Type")
	return strings.HasPrefix(kind, "application/grpc") || strings.HasPrefix(kind, "application/connect+")
}

// envelopes follows where a stream's messages end.
type envelopes struct {
	prefix [5]byte
	seen   int // of the prefix
	left   int // of the message
}

func (e *envelopes) between() bool { return e.seen == 0 && e.left == 0 }

func (e *envelopes) pass(data []byte) {
	for len(data) > 0 {
		skipped := min(e.left, len(data))
		e.left -= skipped
		copied := copy(e.prefix[e.seen:], data[skipped:])
		data = data[skipped+copied:]
		e.seen += copied
		if e.seen == len(e.prefix) {
			e.seen, e.left = 0, int(binary.BigEndian.Uint32(e.prefix[1:]))
		}
	}
}
