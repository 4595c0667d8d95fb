package chaos

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/tidewell/quayside/internal/sys/clock"
)

const (
	linkPoll = 5 * time.Millisecond
	// A link holds at most pieces × pieceBytes in flight, as a network's buffers would.
	pieces, pieceBytes = 64, 32 << 10
	// TCP hides a lost packet as a stall, and enough of them as a reset.
	retransmit            = 200 * time.Millisecond
	stallShare, dropShare = 0.1, 0.01
)

// harm is what a link does to the bytes that go one way along it.
type harm struct {
	cut   bool // they wait until the link heals, as TCP would send them again
	delay time.Duration
	lossy bool
	// byDialler has it match the node that made a connection and the one that took it, whichever way the bytes go.
	byDialler bool
}

// connection is one that a node has made to another, with the proxy's socket towards each.
type connection struct {
	dialler, listener string
	near, far         net.Conn
}

// rule harms the traffic between the nodes that it matches.
type rule struct {
	harm
	match func(from, to string) bool
}

// links is the network between a devnet's nodes: a proxy for each node that dials another.
type links struct {
	ctx    context.Context
	fail   context.CancelCauseFunc
	copies sync.WaitGroup

	mu    sync.Mutex
	rules map[*rule]bool
	open  map[*connection]bool
}

func newLinks(ctx context.Context) *links {
	l := &links{rules: map[*rule]bool{}, open: map[*connection]bool{}}
	l.ctx, l.fail = context.WithCancelCause(ctx)
	return l
}

func (l *links) close() {
	l.fail(nil)
	l.copies.Wait()
}

// impose harms traffic until heal is called.
func (l *links) impose(h harm, match func(from, to string) bool) (heal func()) {
	r := &rule{h, match}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.rules[r] = true
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		delete(l.rules, r)
	}
}

// vanish loses the open connections that match, as a firewall that has restarted does. Neither end is told, and new ones work.
func (l *links) vanish(match func(dialler, listener string) bool) (lost int, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for c := range l.open {
		if match(c.dialler, c.listener) {
			delete(l.open, c)
			lost, err = lost+1, errors.Join(err, ignorePackets(c.near), ignorePackets(c.far))
		}
	}
	return lost, err
}

// track lists a connection as open, until forget is called.
func (l *links) track(c *connection) (forget func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.open[c] = true
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		delete(l.open, c)
	}
}

func (l *links) harm(c *connection, from, to string) (h harm) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for r := range l.rules {
		if r.byDialler && r.match(c.dialler, c.listener) || !r.byDialler && r.match(from, to) {
			h = harm{cut: h.cut || r.cut, delay: h.delay + r.delay, lossy: h.lossy || r.lossy}
		}
	}
	return h
}

// via starts the proxy by which one node reaches another's port. It fits devnet's Via.
func (l *links) via(from, to, address string) string {
	if bare, secure := strings.CutPrefix(address, "https://"); secure {
		return "https://" + l.via(from, to, bare)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		l.fail(err)
		return address
	}
	context.AfterFunc(l.ctx, func() { _ = listener.Close() })
	l.copies.Go(func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				l.fail(err)
				return
			}
			l.copies.Go(func() { l.connect(near, from, to, address) })
		}
	})
	return listener.Addr().String()
}

func (l *links) connect(near net.Conn, from, to, address string) {
	defer near.Close()
	far, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	defer far.Close()
	c := &connection{from, to, near, far}
	defer l.track(c)()
	ctx, hangUp := context.WithCancel(l.ctx)
	defer hangUp()
	l.copies.Go(func() { l.carry(ctx, hangUp, near, far, func() harm { return l.harm(c, from, to) }) })
	l.copies.Go(func() { l.carry(ctx, hangUp, far, near, func() harm { return l.harm(c, to, from) }) })
	<-ctx.Done()
}

// carry moves bytes one way. The end of the stream crosses the link as they do.
func (l *links) carry(ctx context.Context, hangUp func(), source, sink net.Conn, harmNow func() harm) {
	defer hangUp()
	type piece struct {
		data []byte // nil at the end
		sent time.Time
	}
	flight := make(chan piece, pieces)
	l.copies.Go(func() {
		buffer := make([]byte, pieceBytes)
		for n := 1; n > 0; {
			n, _ = source.Read(buffer) // any error is the end
			select {
			case flight <- piece{append([]byte(nil), buffer[:n]...), time.Now()}:
			case <-ctx.Done():
				return
			}
		}
	})
	for {
		var p piece
		select {
		case p = <-flight:
		case <-ctx.Done():
			return
		}
		h := harmNow()
		for h.cut && clock.Sleep(ctx, linkPoll) {
			h = harmNow()
		}
		if luck := rand.Float64(); h.lossy && luck < dropShare {
			return
		} else if h.lossy && luck < stallShare {
			h.delay += retransmit
		}
		if wait := h.delay - time.Since(p.sent); wait > 0 {
			clock.Sleep(ctx, wait)
		}
		if _, err := sink.Write(p.data); err != nil || p.data == nil {
			return
		}
	}
}
