package feedrelay

import (
	"net"
	"sync"
	"syscall"

	"github.com/tidewell/quayside/internal/core/parallel"
)

// busyCores leaves one free. Go notices that a source has sent something only on an idle core, or else every 10 ms.
func busyCores() int { return max(1, parallel.Cores()-1) }

// lane is a line of readers that have something to be written.
type lane uint8

const (
	ordinary lane = iota
	express       // for the instant channels
	lanes
)

// writers are the few goroutines that write to all of a relay's readers. Go's scheduler has no priorities, so with a goroutine
// for each reader, the relay's own work and every instant book would wait behind all the writes of a block. The lanes take turns.
//
// A writer never waits for a socket. If one is full, that goroutine stays with its reader, and another takes its place.
type writers struct {
	most int

	mu      sync.Mutex
	lines   [lanes][]*reader
	last    lane
	working int
}

// wake has what is queued for some readers written.
func (w *writers) wake(in lane, readers ...*reader) {
	fresh := make([]*reader, 0, len(readers))
	for _, r := range readers {
		if !r.lined[in].Swap(true) {
			fresh = append(fresh, r)
		}
	}
	w.mu.Lock()
	w.lines[in] = append(w.lines[in], fresh...)
	more := min(len(fresh), w.most-w.working)
	w.working += more
	w.mu.Unlock()
	for range more {
		go w.work()
	}
}

func (w *writers) work() {
	for r, in := w.next(); r != nil; r, in = w.next() {
		r.lined[in].Store(false)
		if replaced := r.flush(in); replaced {
			return
		}
	}
}

// next returns nil if the lanes are empty, and its caller is then no longer a writer.
func (w *writers) next() (*reader, lane) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for range lanes {
		w.last = (w.last + 1) % lanes
		if line := w.lines[w.last]; len(line) > 0 {
			r := line[0]
			line[0], w.lines[w.last] = nil, line[1:]
			return r, w.last
		}
	}
	w.working--
	return nil, 0
}

// outlet writes to a reader's socket, under any TLS, and tells the reader before it waits. Its callers write one at a time.
type outlet struct {
	reader *reader
	socket *net.TCPConn
	raw    syscall.RawConn

	// These spare each write a closure.
	try     func(fd uintptr) bool
	offered []byte
	taken   int
}

func newOutlet(r *reader, socket *net.TCPConn) (*outlet, error) {
	raw, err := socket.SyscallConn()
	o := &outlet{reader: r, socket: socket, raw: raw}
	o.try = func(fd uintptr) bool {
		o.taken, _ = syscall.Write(int(fd), o.offered) // the write that waits meets any failure again
		return true
	}
	return o, err
}

func (o *outlet) Write(p []byte) (int, error) {
	o.offered, o.taken = p, 0
	err := o.raw.Write(o.try)
	o.offered = nil
	taken := max(0, o.taken)
	if err != nil || taken == len(p) {
		return taken, err
	}
	o.reader.setFlowing(false)
	defer o.reader.setFlowing(true)
	rest, err := o.socket.Write(p[taken:])
	return taken + rest, err
}
