package comet

import (
	"time"

	"github.com/cometbft/cometbft/p2p"
	gogotypes "github.com/cosmos/gogoproto/types"

	"github.com/tidewell/quayside/internal/core/era"
)

const (
	sideChannel = 0x71
	// MaxSideBytes bounds a message of a [SideChannel].
	MaxSideBytes = 32 << 10
)

// SideChannel carries the application's own messages over the links between validators.
// A peer is known by its place in the era's list.
type SideChannel interface {
	// Tell runs for each new link. Send waits for room, and reports whether it found any.
	// Await returns once there is news and it is time to tell that peer, or false if the link has closed.
	// The next to propose is told at once. The others' news gathers, and goes with the next report.
	Tell(send func(message []byte) bool, await func(news <-chan struct{}) bool)
	// Hear takes a peer's message. An error cuts the link.
	Hear(peer uint8, message []byte) error
}

type sideReactor struct {
	p2p.BaseReactor
	side     SideChannel
	places   map[p2p.ID]uint8
	gather   time.Duration
	proposer func() p2p.ID
}

func newSideReactor(members era.Set, side SideChannel, gather time.Duration, proposer func() p2p.ID) *sideReactor {
	r := &sideReactor{side: side, places: map[p2p.ID]uint8{}, gather: gather, proposer: proposer}
	for place, key := range members {
		r.places[peerID(key)] = uint8(place)
	}
	r.BaseReactor = *p2p.NewBaseReactor("Side", r)
	return r
}

func (r *sideReactor) GetChannels() []*p2p.ChannelDescriptor {
	const envelopeBytes = 16
	return []*p2p.ChannelDescriptor{{
		ID: sideChannel, Priority: 5, SendQueueCapacity: 4,
		RecvMessageCapacity: MaxSideBytes + envelopeBytes, MessageType: &gogotypes.BytesValue{},
	}}
}

func (r *sideReactor) AddPeer(peer p2p.Peer) {
	go r.side.Tell(func(message []byte) bool {
		return peer.Send(p2p.Envelope{ChannelID: sideChannel, Message: &gogotypes.BytesValue{Value: message}})
	}, func(news <-chan struct{}) bool { return r.await(peer, news) })
}

func (r *sideReactor) await(peer p2p.Peer, news <-chan struct{}) bool {
	select {
	case <-news:
	case <-peer.Quit():
		return false
	}
	if r.proposer() != peer.ID() {
		time.Sleep(untilMultiple(r.gather))
	}
	return true
}

func (r *sideReactor) Receive(e p2p.Envelope) {
	if err := r.side.Hear(r.places[e.Src.ID()], e.Message.(*gogotypes.BytesValue).Value); err != nil {
		r.Switch.StopPeerForError(e.Src, err)
	}
}
