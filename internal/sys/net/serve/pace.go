package serve

import (
	"io"
	"net"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell/quayside/internal/sys/net/budget"
	"github.com/tidewell/quayside/internal/sys/net/tcp"
)

const (
	// runnablePerCore goroutines take a core a few milliseconds to get through.
	runnablePerCore = 64
	paceCheck       = time.Millisecond
)

// pacer keeps clients from filling the Go scheduler's queues, which have no priorities. With
// thousands of requests ready to run, each step of a node's own heartbeat would wait behind them all.
// So while the queues are long, what clients have sent waits in a line of its own, and costs nothing there.
type pacer struct {
	limit    int64
	runnable func() int64

	credit  atomic.Int64 // reads that may pass before the queues are looked at again
	crowded atomic.Bool  // the line is not empty

	mu   sync.Mutex
	line budget.Line[chan struct{}]
}

func newPacer(cores int) *pacer {
	return &pacer{limit: int64(runnablePerCore * cores), runnable: func() int64 {
		sample := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
		metrics.Read(sample)
		return int64(sample[0].Value.Uint64())
	}}
}

// wait reports whether it had to stand in the line. A nil pacer has none.
func (p *pacer) wait() (waited bool) {
	if p == nil || !p.crowded.Load() && p.credit.Add(-1) >= 0 {
		return false
	}
	turn := make(chan struct{})
	p.mu.Lock()
	p.line.Join(turn)
	first := !p.crowded.Swap(true)
	p.mu.Unlock()
	if first {
		go p.usher()
	}
	<-turn
	return true
}

// usher lets in as many at once as there is room for, until the line is empty. If each
// woke the next, the line would move at the speed of one core however many were idle.
func (p *pacer) usher() {
	for more := true; more; {
		room := p.limit - p.runnable()
		if room <= 0 {
			time.Sleep(paceCheck)
			room = 1 // so that the line moves, whatever else keeps the node busy
		}
		p.mu.Lock()
		for ; room > 0 && p.line.Len() > 0; room-- {
			close(p.line.Next())
		}
		more = p.line.Len() > 0
		p.credit.Store(room)
		p.crowded.Store(more)
		p.mu.Unlock()
	}
}

// read is a paced read. What has waited is of no use if its sender has given up since. So a connection
// that has closed ends here, and what else has come is added, since it may be HTTP/2's word that a call is off.
func (p *pacer) read(c net.Conn, buffer []byte) (int, error) {
	n, err := c.Read(buffer)
	if n == 0 || !p.wait() || err != nil {
		return n, err
	}
	socket := socketOf(c)
	if tcp.Gone(socket) {
		return 0, io.EOF
	}
	if n < len(buffer) && tcp.Readable(socket) {
		more, err := c.Read(buffer[n:])
		return n + more, err
	}
	return n, nil
}

type pacedListener struct {
	net.Listener
	pacer *pacer
}

func (l pacedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return pacedConn{conn, l.pacer}, nil
}

type pacedConn struct {
	net.Conn
	pacer *pacer
}

// NetConn returns the connection that is wrapped.
func (c pacedConn) NetConn() net.Conn { return c.Conn }

func (c pacedConn) Read(p []byte) (int, error) { return c.pacer.read(c.Conn, p) }
