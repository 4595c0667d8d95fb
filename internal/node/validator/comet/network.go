package comet

import (
	"bytes"
	"context"
	stded25519 "crypto/ed25519"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	"github.com/cosmos/gogoproto/proto"
	gogotypes "github.com/cosmos/gogoproto/types"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/frame"
)

const (
	// A message of any era but the first goes on its channel's twin, as bytes that begin with the era's tag.
	twinChannel = 0x08
	tagBytes    = 16
	// tagRoom is what that adds to a message, at most.
	tagRoom = tagBytes + 16
	// seatKey is where a link keeps its [seat].
	seatKey = "Quayside.seat"
)

// Network is a node's links to the other validators. It outlasts the engine of any one era, so that a change of
// validators needs no new connection: a stranger can crowd the peer port, but cannot touch a link that is up.
//
// Peers pass from era to era at different moments, and after an act two eras can have the same heights.
// So an engine hears only what was sent in its era, and takes a peer for silent until that has got there too.
type Network struct {
	p2p.BaseReactor
	links *links

	mu      sync.Mutex // held while a seat is made
	session atomic.Pointer[session]
}

// session is one era's use of the links.
type session struct {
	life      context.Context
	tag       []byte // nil in the first era, whose messages are as CometBFT's
	members   map[p2p.ID]bool
	rollCall  p2p.Reactor
	reactors  []p2p.Reactor // all, in the order in which they start
	byChannel map[byte]p2p.Reactor
}

// Listen opens the peer port of a chain's node. It takes connections once an [Engine] runs on it, and logs until ctx ends.
func Listen(ctx context.Context, chain frame.ChainID, key stded25519.PrivateKey, address string, log *slog.Logger) (_ *Network, err error) {
	n := new(Network)
	n.BaseReactor = *p2p.NewBaseReactor("Eras", n)
	admits := func(peer p2p.ID) bool { return n.session.Load().members[peer] }
	n.links, err = openLinks(admits, chain.String(), ed25519.PrivKey(key), address, n,
		logger{life: ctx, log: spare(log), fail: func(error) {}, diskFailed: func(error) bool { return false }})
	return n, err
}

// Close ends every link.
func (n *Network) Close() { n.links.close() }

func (n *Network) newSession(life context.Context, e era.Era, takesPart bool, rollCall p2p.Reactor, others ...p2p.Reactor) *session {
	s := &session{life: life, members: map[p2p.ID]bool{}, rollCall: rollCall, reactors: append(others, rollCall), byChannel: map[byte]p2p.Reactor{}}
	if e.Kind != era.Founding {
		s.tag = e.ID[:tagBytes]
	}
	for _, key := range e.Validators {
		s.members[peerID(key)] = takesPart
	}
	for _, reactor := range s.reactors {
		reactor.SetSwitch(sessionSwitch{n.links.Switch, s})
		for _, channel := range reactor.GetChannels() {
			s.byChannel[channel.ID] = reactor
		}
	}
	return s
}

// open hands the links to a session whose reactors have started.
func (n *Network) open(s *session) error {
	if n.session.Swap(s) == nil {
		return n.links.Start()
	}
	for _, peer := range n.links.Peers().Copy() {
		n.AddPeer(peer)
	}
	return nil
}

// GetChannels implements [p2p.Reactor].
func (n *Network) GetChannels() []*p2p.ChannelDescriptor {
	channels := slices.Concat(new(consensus.Reactor).GetChannels(), new(rollCall).GetChannels(), new(sideReactor).GetChannels())
	for _, channel := range channels {
		twin := *channel
		twin.ID, twin.RecvMessageCapacity, twin.MessageType = twin.ID^twinChannel, twin.RecvMessageCapacity+tagRoom, &gogotypes.BytesValue{}
		channels = append(channels, &twin)
	}
	return channels
}

// InitPeer implements [p2p.Reactor].
func (n *Network) InitPeer(peer p2p.Peer) p2p.Peer {
	n.seatOf(peer)
	return peer
}

// AddPeer implements [p2p.Reactor]. The roll call repeats itself, so it can begin before the peer listens.
// Consensus says where it stands only once.
func (n *Network) AddPeer(peer p2p.Peer) {
	s := n.seatOf(peer)
	if !s.members[peer.ID()] {
		n.links.StopPeerGracefully(peer)
		return
	}
	s.greeted.Do(func() { s.rollCall.AddPeer(s) })
	if s.tag == nil {
		s.join()
	}
}

// Receive implements [p2p.Reactor].
func (n *Network) Receive(e p2p.Envelope) {
	s := n.seatOf(e.Src)
	if s.life.Err() != nil || !s.members[e.Src.ID()] {
		return
	}
	e, ours, err := s.unpack(e)
	if err != nil {
		n.links.StopPeerForError(e.Src, err)
	} else if ours {
		s.join()
		e.Src = s
		s.byChannel[e.ChannelID].Receive(e)
	}
}

func (n *Network) seatOf(peer p2p.Peer) *seat {
	n.mu.Lock()
	defer n.mu.Unlock()
	current := n.session.Load()
	s, _ := peer.Get(seatKey).(*seat)
	if s == nil || s.session != current {
		s = &seat{Peer: peer, session: current, quit: make(chan struct{})}
		for _, reactor := range current.reactors {
			reactor.InitPeer(s)
		}
		peer.Set(seatKey, s)
	}
	return s
}

func (s *session) pack(e p2p.Envelope) p2p.Envelope {
	if s.tag == nil {
		return e
	}
	if wrapper, ok := e.Message.(p2p.Wrapper); ok {
		e.Message = wrapper.Wrap()
	}
	encoded, _ := proto.Marshal(e.Message) // the peer refuses what did not encode
	return p2p.Envelope{ChannelID: e.ChannelID ^ twinChannel, Message: &gogotypes.BytesValue{Value: slices.Concat(s.tag, encoded)}}
}

// unpack returns the message as it was sent, and whether that was in this era.
func (s *session) unpack(e p2p.Envelope) (_ p2p.Envelope, ours bool, err error) {
	if plain := s.byChannel[e.ChannelID] != nil; plain || s.tag == nil {
		return e, plain && s.tag == nil, nil
	}
	encoded, ours := bytes.CutPrefix(e.Message.(*gogotypes.BytesValue).Value, s.tag)
	if !ours {
		return e, false, nil
	}
	e.ChannelID ^= twinChannel
	if e.ChannelID == reportChannel || e.ChannelID == sideChannel {
		e.Message = new(gogotypes.BytesValue)
		return e, true, proto.Unmarshal(encoded, e.Message)
	}
	var wrapped cmtcons.Message
	if wrapped.Unmarshal(encoded) != nil {
		return e, true, errors.New("a message of consensus does not decode")
	}
	e.Message, err = wrapped.Unwrap()
	return e, true, err
}

// seat is a link as one era's reactors see it. For them it closes when their era ends.
type seat struct {
	p2p.Peer
	*session
	quit                     chan struct{}
	greeted, joined, watched sync.Once
}

func (s *seat) Quit() <-chan struct{} {
	s.watched.Do(func() {
		go func() {
			defer close(s.quit)
			select {
			case <-s.Peer.Quit():
			case <-s.life.Done():
			}
		}()
	})
	return s.quit
}

// join shows the peer to every reactor, once it is known to be in this era.
func (s *seat) join() {
	s.joined.Do(func() {
		for _, reactor := range s.reactors {
			if reactor != s.rollCall {
				reactor.AddPeer(s)
			}
		}
	})
}

func (s *seat) IsRunning() bool             { return s.life.Err() == nil && s.Peer.IsRunning() }
func (s *seat) Send(e p2p.Envelope) bool    { return s.Peer.Send(s.pack(e)) }
func (s *seat) TrySend(e p2p.Envelope) bool { return s.Peer.TrySend(s.pack(e)) }

// sessionSwitch is the links as one era's reactors see them.
type sessionSwitch struct {
	p2p.Switcher
	session *session
}

func (s sessionSwitch) BroadcastAsync(e p2p.Envelope) { s.Switcher.BroadcastAsync(s.session.pack(e)) }
func (s sessionSwitch) TryBroadcast(e p2p.Envelope)   { s.Switcher.TryBroadcast(s.session.pack(e)) }

func (s sessionSwitch) StopPeerForError(peer p2p.Peer, reason any) {
	if s.session.life.Err() == nil {
		s.Switcher.StopPeerForError(peer, reason)
	}
}
