package serve

import (
	"net"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"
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
	line []chan struct{}
}

func newPacer(cores int) *pacer {
	return &pacer{limit: int64(runnablePerCore * cores), runnable: func() int64 {
		sample := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
		metrics.Read(sample)
		return int64(sample[0].Value.Uint64())
	}}
}

func (p *pacer) wait() {
	if !p.crowded.Load() && p.credit.Add(-1) >= 0 {
		return
	}
	turn := make(chan struct{})
	p.mu.Lock()
	p.line = append(p.line, turn)
	first := !p.crowded.Swap(true)
	p.mu.Unlock()
	if first {
		go p.usher()
	}
	<-turn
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
		called := p.line[:min(int(room), len(p.line))]
		p.line = p.line[len(called):]
		more = len(p.line) > 0
		p.credit.Store(room - int64(len(called)))
		p.crowded.Store(more)
		p.mu.Unlock()
		for _, turn := range called {
			close(turn)
		}
	}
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

func (c pacedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 {
		c.pacer.wait()
	}
	return n, err
}
