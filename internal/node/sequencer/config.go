package sequencer

import (
	"errors"
	"fmt"
	"time"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/follow"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/home"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

// Files that only a sequencer's home has.
const (
	// OperatorKeyFile holds the key that signs chunks, the same on every node.
	OperatorKeyFile = "operator.key"
	// NextOperatorKeyFile may hold the key that will replace it. The node signs
	// with whichever of the two the ledger names, and needs no restart.
	NextOperatorKeyFile = "operator.next.key"
)

// Config is a sequencer's node.toml.
type Config struct {
	serve.Config
	Name       string   `toml:"name" comment:"This node's name, which is one of the peers'."`
	PeerListen string   `toml:"peer_listen" comment:"Address of the port for the other sequencers."`
	Ledger     []string `toml:"ledger" comment:"Client addresses of the ledger nodes."`
	Snapshot   []string `toml:"snapshot,omitempty" comment:"Verifiers to fetch a state from when the disk is empty or too old. Under a long window their word is taken for it, so list only your own."`
	Peers      []Peer   `toml:"peers" comment:"Every sequencer, this one included. The names never change."`
	// Gateways take clients off the sequencers: four served 77,200 single requests a second, and one 21,800.
	// There are none by default, since the sequencers carry 40,000 a second alone, and each gateway is one
	// more machine to run. Add them if clients' connections use up the sequencers' cores. See journal/gateways.md.
	GatewayKeys []genesis.Address `toml:"gateway_keys,omitempty" comment:"The public halves of the gateways' node.key."`
	// TrustGateways has no effect. It is here so that a file of release 0.4.0 opens.
	TrustGateways bool `toml:"trust_gateways,omitempty" comment:"No longer used."`
	// Closed gains no speed, and is off since it stops trade. `quayside configure` sets it on a group
	// that is to be replaced, so that nothing accepted is lost with its log. See journal/changing-nodes.md.
	Closed bool `toml:"closed,omitempty" comment:"Accept nothing more, and post the rest."`

	// Tests lower these, to force snapshots and checkpoints.
	keptEntries  uint64
	leastTimeout time.Duration
	saves        follow.Saves
	lendersLead  uint64
	abrupt       bool // it stops as if it were killed
	// clock times a request's limits, the wait for a missing number and the grace of a hold.
	clock clock.Clock
}

// Peer is one member of the sequencers' group.
type Peer struct {
	Name    string          `toml:"name"`
	Address string          `toml:"address" comment:"Where this node dials the peer's peer_listen."`
	Key     genesis.Address `toml:"key" comment:"The public half of the peer's node.key."`
}

func (c *Config) validate(nodeKey [32]byte) error {
	if c.Listen == "" || c.PeerListen == "" || len(c.Ledger) == 0 {
		return errors.New("listen, peer_listen and ledger must all be set")
	}
	names, keys := map[string]bool{}, map[genesis.Address]bool{}
	for _, peer := range c.Peers {
		switch {
		case peer.Name == "" || peer.Name != c.Name && peer.Address == "":
			return fmt.Errorf("peer %q needs a name and an address", peer.Name)
		case names[peer.Name] || keys[peer.Key]:
			return fmt.Errorf("peer %q repeats another peer's name or key", peer.Name)
		case peer.Name == c.Name && peer.Key != nodeKey:
			return fmt.Errorf("%s holds key %x, but peer %q is listed with %s", home.KeyFile, nodeKey, peer.Name, peer.Key)
		}
		names[peer.Name], keys[peer.Key] = true, true
	}
	if !names[c.Name] {
		return fmt.Errorf("name %q is not among the peers", c.Name)
	}
	return nil
}
