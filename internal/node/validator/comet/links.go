package comet

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"reflect"
	"time"

	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/pex"
	"github.com/cometbft/cometbft/version"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/net/budget"
	"github.com/tidewell/quayside/internal/sys/net/tcp"
)

const (
	// CometBFT's defaults allow a link 5 MB/s, in packets of 1 KiB.
	linkBytesPerSecond = 1 << 30
	packetBytes        = 64 << 10
	flushDelay         = 2 * time.Millisecond
	// maxInbound is never reached, since the lobby closes connections first. At it, all newcomers would wait.
	maxInbound = 2 * budget.LobbySize
	// redial is the pause between tries. CometBFT's own dialer waits seconds.
	redial = 100 * time.Millisecond
)

func peerID(key genesis.Address) p2p.ID { return p2p.PubKeyToID(ed25519.PubKey(key[:])) }

// links are the authenticated, encrypted connections between validators. A node
// proves itself with its validator key, and only those of the era are let in.
type links struct {
	*p2p.Switch
	transport *p2p.MultiplexTransport
	self      p2p.ID
}

// openLinks listens at address. Start the switch to take connections.
func openLinks(admits func(p2p.ID) bool, chainName string, key crypto.PrivKey, address string, reactor p2p.Reactor, log logger) (*links, error) {
	nodeKey := p2p.NodeKey{PrivKey: key}
	listen, err := p2p.NewNetAddressString(p2p.IDAddressString(nodeKey.ID(), anyHost(address)))
	if err != nil {
		return nil, fmt.Errorf("peer_listen %q: %w", address, err)
	}
	info := p2p.DefaultNodeInfo{
		ProtocolVersion: p2p.NewProtocolVersion(version.P2PProtocol, version.BlockProtocol, 0),
		DefaultNodeID:   nodeKey.ID(),
		ListenAddr:      listen.DialString(),
		Network:         chainName,
		Moniker:         genesis.Address(key.PubKey().Bytes()).Short(),
	}
	for _, channel := range reactor.GetChannels() {
		info.Channels = append(info.Channels, channel.ID)
	}

	cfg := config.DefaultP2PConfig()
	cfg.AllowDuplicateIP, cfg.MaxNumInboundPeers = true, genesis.MaxValidators
	cfg.SendRate, cfg.RecvRate = linkBytesPerSecond, linkBytesPerSecond
	cfg.MaxPacketMsgPayloadSize, cfg.FlushThrottleTimeout = packetBytes, flushDelay
	transport := p2p.NewMultiplexTransport(info, nodeKey, p2p.MConnConfig(cfg))
	p2p.MultiplexTransportMaxIncomingConnections(maxInbound)(transport)
	lobby := new(budget.Lobby)
	p2p.MultiplexTransportConnFilters(adopt(lobby))(transport)

	sw := p2p.NewSwitch(cfg, transport, p2p.SwitchPeerFilters(onlyValidators(admits, lobby)))
	sw.SetLogger(log)
	sw.SetNodeInfo(info)
	sw.SetNodeKey(&nodeKey)
	// The switch needs a book when it meets its own key. This one is never started or saved.
	sw.SetAddrBook(pex.NewAddrBook("", false))
	sw.AddReactor("ALL", reactor)
	if err := transport.Listen(*listen); err != nil {
		return nil, fmt.Errorf("peer port %s: %w", address, err)
	}
	return &links{Switch: sw, transport: transport, self: nodeKey.ID()}, nil
}

// adopt sets up a socket that CometBFT has dialled or accepted. A filter is its
// only hook, and an accepted connection comes wrapped in a type that is not exported.
func adopt(lobby *budget.Lobby) p2p.ConnFilterFunc {
	return func(_ p2p.ConnSet, conn net.Conn, _ []net.IP) error {
		socket, dialled := conn.(*net.TCPConn)
		if !dialled {
			lobby.Enter(conn)
			socket = reflect.ValueOf(conn).Elem().FieldByName("Conn").Interface().(*net.TCPConn)
		}
		return tcp.Adopt(socket)
	}
}

// anyHost spells out the host in ":port", which CometBFT does not accept.
func anyHost(address string) string {
	if address != "" && address[0] == ':' {
		return "0.0.0.0" + address
	}
	return address
}

func onlyValidators(admits func(p2p.ID) bool, lobby *budget.Lobby) p2p.PeerFilterFunc {
	return func(_ p2p.IPeerSet, peer p2p.Peer) error {
		if !admits(peer.ID()) {
			return errors.New("not a validator of this chain")
		}
		lobby.Leave(peer.RemoteAddr())
		return nil
	}
}

// dial keeps a connection to a peer. Both ends dial, so one open direction is
// enough. One of them is slower, since two dials that cross both fail.
func (l *links) dial(ctx context.Context, id p2p.ID, at string) {
	pause := redial
	if id < l.self {
		pause *= 5
	}
	for wait := pause - redial; clock.Sleep(ctx, wait); wait = pause + rand.N(pause/2) {
		if l.Peers().Has(id) {
			continue
		}
		// The name is looked up anew each time, since a replaced machine may have moved.
		if address, err := p2p.NewNetAddressString(p2p.IDAddressString(id, at)); err == nil {
			_ = l.DialPeerWithAddress(address) // status and metrics show who is missing
		}
	}
}

func (l *links) close() {
	_ = l.transport.Close() // nothing is left to do about an error
	_ = l.Stop()
}
