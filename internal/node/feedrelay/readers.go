package feedrelay

import (
	"context"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/gorilla/websocket"
	"golang.org/x/time/rate"

	"github.com/tidewell/quayside/internal/sys/net/budget"
)

const (
	// socketBytes bounds what the kernel holds for a reader, where the relay cannot see it wait.
	socketBytes = 256 << 10
	// partingTime is how long a connection that is refused, or whose relay is stopping, has to read why.
	partingTime = 2 * time.Second
)

var upgrader = websocket.Upgrader{
	ReadBufferSize: 512, WriteBufferPool: new(sync.Pool),
	CheckOrigin: func(*http.Request) bool { return true }, // all feeds are public, and nothing rests on cookies
	Error: func(w http.ResponseWriter, _ *http.Request, status int, reason error) {
		http.Error(w, reason.Error(), status)
	},
}

// admit upgrades even a connection that it refuses, since a browser hides any other answer from its page.
func (n *node) admit(w http.ResponseWriter, request *http.Request) {
	r, err := n.upgrade(w, request)
	if err != nil {
		return // it has been answered
	}
	r.holding = budget.NewHolding(r.life)
	go n.hub.Load().serve(r) // so that the call's buffers and deep stack are freed
}

func (n *node) upgrade(w http.ResponseWriter, request *http.Request) (r *reader, err error) {
	r = &reader{socket: new(corked), client: budget.ClientAt(request.RemoteAddr), metrics: n.metrics, writers: &n.writers,
		topics: map[channel]*topic{}, holding: new(budget.Holding),
		allowance: rate.NewLimiter(channelsPerSecond, maxRequestBytes/3)} // the most that a request can name
	r.life, r.end = context.WithCancel(context.WithoutCancel(request.Context()))
	r.ws, err = upgrader.Upgrade(corking{w, r.socket}, request, w.Header())
	return r, err
}

// serve returns when the connection has ended.
func (h *hub) serve(r *reader) {
	defer r.end()
	defer r.socket.Close()
	if why := h.greet(r); why != nil {
		r.drop(why)
		r.hangUpIn(partingTime)
	} else {
		defer h.readers.leave(r)
	}
	h.answer(r)
	for c := range r.topics {
		h.unsubscribe(r, c)
	}
}

func (h *hub) greet(r *reader) *refused {
	h.posted.mu.Lock()
	defer h.posted.mu.Unlock()
	if !h.posted.started {
		return refusal(unavailable, "this relay is starting: %s; try another", h.health.get().posted)
	}
	if why := h.readers.enter(r, h.maxReaders); why != nil {
		return why
	}
	budget.Upgrade(r.life, r.adopt)
	hello := newDraft("hello", "").text("chainId", h.chain.String()).text("signingId", h.pin.Seen().String())
	r.send(h.posted.told.add(hello.long("height", h.posted.height)).done())
	return nil
}

// adopt returns what is to write to the reader's socket.
func (r *reader) adopt(accepted net.Conn) io.Writer {
	socket, ok := accepted.(*net.TCPConn)
	if !ok {
		return accepted
	}
	out, err := newOutlet(r, socket)
	if err != nil || socket.SetWriteBuffer(socketBytes) != nil {
		return accepted // which is closed already
	}
	r.setFlowing(true)
	return out
}

// readers is all of a hub's.
type readers struct {
	mu sync.Mutex
	crowd
	ofClient  map[string]int
	entered   uint64
	dismissed bool
	present   sync.WaitGroup
}

// enter refuses a reader when the relay is full, unless another address holds far more of it.
func (all *readers) enter(r *reader, limit int) *refused {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.dismissed {
		return refusal(unavailable, "this relay is stopping; try another")
	}
	if len(all.list) >= limit {
		victim := all.greedy(all.ofClient[r.client])
		if victim == nil {
			return refusal(full, "this relay has %d readers, which is its limit; try another", limit)
		}
		victim.drop(refusal(full, "this relay is full, and your address has %d of its connections; try another", all.ofClient[victim.client]))
		victim.hangUpIn(partingTime)
		all.remove(victim)
	}
	r.cohort = uint8(all.entered / cohortRun % cohorts)
	all.entered++
	all.join(r)
	all.ofClient[r.client]++
	all.present.Add(1)
	return nil
}

// greedy looks among a few readers for one whose address has over twice as many as one that has some, and one more.
func (all *readers) greedy(some int) *reader {
	const sample = 32
	for range min(sample, len(all.list)) {
		if r := all.list[rand.N(len(all.list))]; all.ofClient[r.client] > 2*(some+1) {
			return r
		}
	}
	return nil
}

func (all *readers) remove(r *reader) {
	if !all.crowd.leave(r) {
		return
	}
	all.ofClient[r.client]--
	if all.ofClient[r.client] == 0 {
		delete(all.ofClient, r.client)
	}
}

func (all *readers) leave(r *reader) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.remove(r)
	all.present.Done()
}

func (all *readers) count() int {
	all.mu.Lock()
	defer all.mu.Unlock()
	return len(all.list)
}

func (all *readers) each(do func(some []*reader)) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.crowd.each(do)
}

// dismiss tells every reader why it must go, and waits until all have.
func (all *readers) dismiss(why *refused) {
	all.mu.Lock()
	all.dismissed = true
	all.mu.Unlock()
	all.each(func(some []*reader) {
		for _, r := range some {
			r.drop(why)
			r.hangUpIn(partingTime)
		}
	})
	all.present.Wait()
}
