package budget

import (
	"net"
	"slices"
	"sync"
)

// LobbySize is how many connections may be waiting to prove a key at a peer port.
const LobbySize = 512

// Lobby holds a peer port's connections until they have proved a key. If newcomers had to wait
// for room, a stranger's idle connections would keep every peer out. So a full lobby closes the oldest
// connection of the address that has the most. The zero value is ready, and it is safe for concurrent use.
type Lobby struct {
	mu      sync.Mutex
	waiting []guest // oldest first
	counts  map[string]int
}

type guest struct {
	conn    net.Conn
	address string
}

// Enter adds a connection that has just been accepted.
func (l *Lobby) Enter(conn net.Conn) {
	if evicted := l.add(guest{conn, ClientAt(conn.RemoteAddr().String())}); evicted != nil {
		_ = evicted.Close() // it may have ended already
	}
}

func (l *Lobby) add(newcomer guest) (evicted net.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.counts == nil {
		l.counts = map[string]int{}
	}
	l.waiting = append(l.waiting, newcomer)
	l.counts[newcomer.address]++
	if len(l.waiting) <= LobbySize {
		return nil
	}
	most := 0
	for _, count := range l.counts {
		most = max(most, count)
	}
	return l.remove(slices.IndexFunc(l.waiting, func(g guest) bool { return l.counts[g.address] == most }))
}

// Leave makes a connection safe, given the very value that its RemoteAddr returns. One that has failed need not leave.
func (l *Lobby) Leave(remote net.Addr) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if at := slices.IndexFunc(l.waiting, func(g guest) bool { return g.conn.RemoteAddr() == remote }); at >= 0 {
		l.remove(at)
	}
}

func (l *Lobby) remove(at int) net.Conn {
	gone := l.waiting[at]
	l.waiting = slices.Delete(l.waiting, at, at+1)
	l.counts[gone.address]--
	if l.counts[gone.address] == 0 {
		delete(l.counts, gone.address)
	}
	return gone.conn
}
