// Package peer links the sequencers to each other over mutual TLS.
//
// There is no certificate authority. Each side shows a self-signed certificate
// for its node key, TLS 1.3 proves that it holds the key, and the other side
// compares the key with its configuration. Addresses prove nothing.
//
// A guest, such as a gateway, is no member: it dials and is never dialled, and only for some protocols.
//
// One port carries several protocols, chosen by ALPN. Their names include a
// version and the chain's id, so nodes of different chains never talk. After a restore
// that loses blocks they include the signing id instead, so neither do nodes of different histories.
package peer

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/tidewell/quayside/internal/sys/net/budget"
	"github.com/tidewell/quayside/internal/sys/net/tcp"
)

const (
	handshakeTimeout = 2 * time.Second
	acceptRetry      = 50 * time.Millisecond
)

// Member is one sequencer.
type Member struct {
	Name    string
	Address string
	Key     [32]byte
}

// Protocol names one use of the port.
type Protocol string

// News is the one protocol that crosses a restore, since gateways learn of that by it.
const News Protocol = "news"

// Network is one node's links to the other members.
type Network struct {
	// SigningID is the chain's id unless it is changed, which must be before any other use.
	SigningID string

	self     string
	members  []Member
	chain    string
	identity tls.Certificate
	handlers map[string]func(context.Context, net.Conn)

	guests    map[[32]byte]bool
	forGuests map[string]bool // protocols
}

// New returns the network of the member called self, who holds key.
func New(self string, key ed25519.PrivateKey, members []Member, chain string) (*Network, error) {
	template := &x509.Certificate{}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, fmt.Errorf("make a certificate for the node key: %w", err)
	}
	return &Network{
		SigningID: chain, self: self, members: members, chain: chain,
		identity: tls.Certificate{Certificate: [][]byte{certificate}, PrivateKey: key},
		handlers: map[string]func(context.Context, net.Conn){},
		guests:   map[[32]byte]bool{}, forGuests: map[string]bool{},
	}, nil
}

// Self returns this node's name.
func (n *Network) Self() string { return n.self }

// Others returns the names of the other members.
func (n *Network) Others() []string {
	var names []string
	for _, member := range n.members {
		if member.Name != n.self {
			names = append(names, member.Name)
		}
	}
	return names
}

// Handle sets who serves a protocol. Call it before Serve. The connection is
// closed when handler returns, or when the network stops.
func (n *Network) Handle(protocol Protocol, handler func(context.Context, net.Conn)) {
	n.handlers[n.wireName(protocol)] = handler
}

// AdmitGuest lets the holder of key dial the protocols that are for guests, and no other. Call it before Serve.
func (n *Network) AdmitGuest(key [32]byte) { n.guests[key] = true }

// HandleGuests is Handle for a protocol that guests may use too.
func (n *Network) HandleGuests(protocol Protocol, handler func(context.Context, net.Conn)) {
	n.Handle(protocol, handler)
	n.forGuests[n.wireName(protocol)] = true
}

func (n *Network) wireName(protocol Protocol) string {
	id := n.SigningID
	if protocol == News {
		id = n.chain
	}
	return fmt.Sprintf("quayside/1/%s/%s", id, protocol)
}

// tlsConfig admits only guests, and members for whom allowed is true.
func (n *Network) tlsConfig(allowed func(Member) bool, guests map[[32]byte]bool, protocols ...string) *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{n.identity},
		NextProtos:             protocols,
		ClientAuth:             tls.RequireAnyClientCert,
		InsecureSkipVerify:     true, // VerifyConnection pins the key instead
		SessionTicketsDisabled: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			shown, _ := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
			for _, member := range n.members {
				if allowed(member) && shown.Equal(ed25519.PublicKey(member.Key[:])) {
					return nil
				}
			}
			if len(shown) == ed25519.PublicKeySize && guests[[32]byte(shown)] && n.forGuests[state.NegotiatedProtocol] {
				return nil
			}
			return fmt.Errorf("key %x is not the one configured for this peer", []byte(shown))
		},
	}
}

// Dial connects to a protocol of the member called name.
func (n *Network) Dial(ctx context.Context, name string, protocol Protocol) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	for _, member := range n.members {
		if member.Name == name {
			config := n.tlsConfig(func(m Member) bool { return m == member }, nil, n.wireName(protocol))
			dialer := tls.Dialer{NetDialer: tcp.Dialer(0), Config: config}
			conn, err := dialer.DialContext(ctx, "tcp", member.Address)
			if err != nil {
				return nil, err
			}
			return link{conn.(*tls.Conn)}, nil
		}
	}
	return nil, fmt.Errorf("no peer is called %q", name)
}

// NameOf returns the member at the other end of a connection from Dial or to a handler for members.
func (n *Network) NameOf(conn net.Conn) string {
	return n.members[slices.IndexFunc(n.members, func(m Member) bool { return m.Key == KeyOf(conn) })].Name
}

// KeyOf returns the key of the member or guest at the other end of a connection.
func KeyOf(conn net.Conn) [32]byte {
	return [32]byte(conn.(link).ConnectionState().PeerCertificates[0].PublicKey.(ed25519.PublicKey))
}

// link closes at once, where TLS would first try to write to a peer that may be frozen.
type link struct{ *tls.Conn }

func (l link) Close() error { return l.NetConn().Close() }

// Serve takes members' connections until ctx ends, and closes listener.
func (n *Network) Serve(ctx context.Context, listener net.Listener) {
	var protocols []string
	for name := range n.handlers {
		protocols = append(protocols, name)
	}
	config := n.tlsConfig(func(m Member) bool { return m.Name != n.self }, n.guests, protocols...)
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	var running sync.WaitGroup
	defer running.Wait()
	var lobby budget.Lobby
	for {
		raw, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil { // out of file descriptors, which passes
			time.Sleep(acceptRetry)
			continue
		}
		lobby.Enter(raw)
		running.Go(func() {
			defer raw.Close()
			defer context.AfterFunc(ctx, func() { _ = raw.Close() })()
			conn := tls.Server(raw, config)
			limited, cancel := context.WithTimeout(ctx, handshakeTimeout)
			err := conn.HandshakeContext(limited)
			cancel()
			lobby.Leave(raw.RemoteAddr())
			if handler := n.handlers[conn.ConnectionState().NegotiatedProtocol]; err == nil && handler != nil {
				handler(ctx, link{conn})
			}
		})
	}
}
