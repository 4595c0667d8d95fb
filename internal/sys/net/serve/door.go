package serve

import (
	"net"
	"sync"
	"time"

	"github.com/tidewell/quayside/internal/sys/net/budget"
	"github.com/tidewell/quayside/internal/sys/net/tcp"
)

const (
	// insidePerTurn handshakes may be begun for each that can compute, so that one is always ready to.
	insidePerTurn = 8
	// An address has fewPlaces in the first line. Its further connections wait in the second, so that they hold up nobody else's.
	fewPlaces = 2
	// A client has yet to send its request, so one that has waited long will most likely give up first.
	moreNewest = 2
)

// door keeps new connections waiting as bare sockets while handshakes are behind. One that gets as far as
// its hello costs a goroutine, buffers and the collector's time, even if it is then never answered. A crowd that
// gives up each second and connects again would so take all of a node's time, and leave none to get anyone out of it.
type door struct {
	net.Listener
	limit   int
	changed chan struct{}
	failed  chan error
	closed  chan struct{}
	closing sync.Once

	mu     sync.Mutex
	lines  [2]budget.Line[guest]
	places map[string]int // in the first line, by address
	next   int            // the line
	inside int            // handshakes that are only waiting for the node
	// Those whose hello came after they were let in can be any number. So every other handshake lets one in, whatever waits.
	owed int
}

type guest struct {
	net.Conn
	address string // if it is in the first line
}

func newDoor(l net.Listener, turns int) *door {
	d := &door{Listener: l, limit: insidePerTurn * max(1, turns), places: map[string]int{},
		changed: make(chan struct{}, 1), failed: make(chan error), closed: make(chan struct{})}
	d.lines[0].MoreNewest, d.lines[1].MoreNewest = moreNewest, moreNewest
	go d.answer()
	return d
}

// answer empties the kernel's queue, which is first come, first served and knows nothing of addresses.
func (d *door) answer() {
	for {
		conn, err := d.Listener.Accept()
		if err == nil {
			d.join(guest{conn, budget.AddressOf(conn)})
			continue
		}
		select {
		case d.failed <- err:
		case <-d.closed:
			for conn := d.takeLate(-1); conn != nil; conn = d.takeLate(-1) {
				_ = conn.Close()
			}
			return
		}
	}
}

func (d *door) join(g guest) {
	d.update(func() {
		if d.places[g.address] < fewPlaces {
			d.places[g.address]++
			d.lines[0].Join(g)
		} else {
			d.lines[1].Join(guest{Conn: g.Conn})
		}
	})
	for late := d.takeLate(handshakeWait); late != nil; late = d.takeLate(handshakeWait) {
		_ = late.Close() // it may have been dropped already
	}
}

func (d *door) update(change func()) {
	d.mu.Lock()
	change()
	d.mu.Unlock()
	select {
	case d.changed <- struct{}{}:
	default:
	}
}

// takeLate returns one that has waited for longer than that, or nil.
func (d *door) takeLate(wait time.Duration) net.Conn {
	d.mu.Lock()
	defer d.mu.Unlock()
	for i := range d.lines {
		if d.lines[i].Len() > 0 && d.lines[i].Waited() > wait {
			return d.vacate(d.lines[i].First())
		}
	}
	return nil
}

func (d *door) vacate(g guest) net.Conn {
	if d.places[g.address]--; d.places[g.address] <= 0 {
		delete(d.places, g.address)
	}
	return g.Conn
}

func (d *door) waiting() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.lines[0].Len() + d.lines[1].Len()
}

// call returns the next connection if one may come in, or nil.
func (d *door) call() net.Conn {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.lines[0].Len()+d.lines[1].Len() == 0 || d.inside >= d.limit && d.owed < 2 {
		return nil
	}
	if d.lines[1-d.next].Len() > 0 {
		d.next = 1 - d.next
	}
	return d.vacate(d.lines[d.next].Next())
}

// Accept returns a connection that counts as inside. Once the port has closed, it still lets in all who wait.
func (d *door) Accept() (net.Conn, error) {
	for {
		conn := d.call()
		if conn != nil && tcp.Gone(socketOf(conn)) {
			_ = conn.Close()
			continue
		} else if conn != nil {
			d.update(func() { d.inside, d.owed = d.inside+1, 0 })
			return conn, nil
		}
		failed := d.failed
		if d.waiting() > 0 {
			failed = nil
		}
		select {
		case <-d.changed:
		case err := <-failed:
			if d.waiting() == 0 { // or it comes again
				return nil, err
			}
		case <-d.closed:
			return nil, net.ErrClosed
		}
	}
}

func (d *door) Close() error {
	d.closing.Do(func() { close(d.closed) })
	return d.Listener.Close()
}
