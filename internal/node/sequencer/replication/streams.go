package replication

import (
	"context"
	"net"
	"time"

	"github.com/hashicorp/raft"

	"github.com/tidewell/quayside/internal/node/sequencer/peer"
)

// streams is the peer network as Raft wants it. Raft's addresses are names.
type streams struct {
	network *peer.Network
	allows  func(name string) bool
	// vet, which may be nil, says why a peer must be sent nothing. It may have restarted on another release since its last report.
	vet      func(ctx context.Context, name string) error
	incoming chan net.Conn
	open     context.Context
	close    context.CancelFunc
}

type name string

func (name) Network() string { return "peer" }

func (n name) String() string { return string(n) }

func (s *streams) Addr() net.Addr { return name(s.network.Self()) }

func (s *streams) Close() error {
	s.close()
	return nil
}

func (s *streams) Accept() (net.Conn, error) {
	select {
	case conn := <-s.incoming:
		return conn, nil
	case <-s.open.Done():
		return nil, net.ErrClosed
	}
}

func (s *streams) Dial(address raft.ServerAddress, _ time.Duration) (net.Conn, error) {
	if !s.allows(string(address)) {
		return nil, errPledged
	}
	vetted := make(chan error, 1) // meanwhile, so that an election takes no longer
	if s.vet == nil {
		vetted <- nil
	} else {
		go func() { vetted <- s.vet(s.open, string(address)) }()
	}
	conn, err := s.network.Dial(s.open, string(address), raftProtocol)
	refusal := <-vetted
	if err != nil {
		return nil, err
	} else if refusal != nil {
		_ = conn.Close()
		return nil, refusal
	}
	// Otherwise a frozen peer would hold up this node's shutdown.
	release := context.AfterFunc(s.open, func() { _ = conn.Close() })
	return impatientConn{s.watch(conn, func() { release() })}, nil
}

// serve lends a peer's connection to Raft, until Raft closes it.
func (s *streams) serve(ctx context.Context, conn net.Conn) {
	ctx, closed := context.WithCancel(ctx)
	defer closed()
	select {
	case s.incoming <- s.watch(conn, closed):
		<-ctx.Done()
	case <-ctx.Done():
	}
}

func (s *streams) watch(conn net.Conn, closed func()) net.Conn {
	name := s.network.NameOf(conn)
	return watchedConn{conn, func() bool { return s.allows(name) }, closed}
}

// watchedConn carries nothing, either way, that was made after a pledge to another peer.
type watchedConn struct {
	net.Conn
	allowed func() bool
	closed  func()
}

func (c watchedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if !c.allowed() {
		return 0, errPledged
	}
	return n, err
}

func (c watchedConn) Write(p []byte) (int, error) {
	if !c.allowed() {
		return 0, errPledged
	}
	return c.Conn.Write(p)
}

func (c watchedConn) Close() error {
	c.closed()
	return c.Conn.Close()
}

// impatientConn fails once the peer has been silent for rpcTimeout. Raft's own
// deadline grows with a snapshot, to many minutes in which it sends that peer nothing else.
type impatientConn struct{ net.Conn }

func (c impatientConn) Read(p []byte) (int, error) {
	_ = c.SetReadDeadline(time.Now().Add(rpcTimeout)) // the read reports a closed connection
	return c.Conn.Read(p)
}

func (c impatientConn) Write(p []byte) (int, error) {
	_ = c.SetWriteDeadline(time.Now().Add(rpcTimeout))
	return c.Conn.Write(p)
}
