package validator

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/data"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/validator/comet"
	"github.com/tidewell/quayside/internal/sys/archive"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

// Config is a ledger node's node.toml.
type Config struct {
	serve.Config
	PeerListen string `toml:"peer_listen" comment:"Address on which the other validators connect."`
	Advertise  string `toml:"advertise,omitempty" comment:"The client port as everyone reaches it. Verifiers learn it once the validators have changed."`
	// Pruning saves the archive's 6.4 GB an hour at 40,000 a second. It is off because only old blocks let
	// anyone check the chain from genesis, or refill a history. Turn it on for a node that has nowhere
	// to put them, and leave two with archives. See journal/ledger-archive.md.
	KeepBlocks uint64         `toml:"keep_blocks,omitempty" comment:"Deletes old blocks in place of archiving them: keep this many from before the last final batch, and at least a window."`
	Verifiers  []string       `toml:"verifiers,omitempty" comment:"Client ports of challengers. After a restore or a stop of every node, the ledger waits until one has replayed."`
	Archive    archive.Config `toml:"archive,omitempty" comment:"Where old blocks go. By default that is the folder archive, in the home."`
	Peers      []Peer         `toml:"peers" comment:"The other validators, and any that are about to join."`
}

// Peer says how this node reaches another validator. Only the key says who it is.
type Peer struct {
	Key     genesis.Address `toml:"key"`
	Address string          `toml:"address" comment:"Its peer_listen, as seen from here."`
	API     string          `toml:"api" comment:"Its client port, from which missed blocks are fetched."`
}

// Hooks lets Go code change how a validator behaves, to show that the system bears it.
// No configuration file reaches them.
type Hooks struct {
	// Censor reports whether this validator leaves a transaction out of the
	// blocks that it proposes. It still votes for others' blocks.
	Censor func(*ledger.Tx) bool
	// Signed is told of each signature: step 0 is a proposal, 1 a prevote and 2 a precommit.
	Signed func(height int64, round int32, step int)
	// Tamper changes each receipt that the validator tells a peer of.
	Tamper func(*data.Note)
	// Hasty reports whether the validator skips the pause after this block.
	Hasty func() bool
	// Links may wrap the reactors that talk to the other validators, and Serve the handler of the client port.
	Links func(*comet.Reactors)
	Serve func(http.Handler) http.Handler
	// WAL may wrap the log of consensus, which CometBFT writes without package disk.
	WAL comet.WALWrapper
	// Machines replaces the guest images of this build, as another release would.
	Machines ledger.Machines
	// Now replaces the clock by which a node that starts judges how long the ledger has stood.
	Now func() time.Time
	// Span makes the archive's volumes shorter, and ArchivePatience replaces its timeout.
	Span            uint64
	ArchivePatience time.Duration
	// ArchiveApart takes its folder to be on another disk.
	ArchiveApart bool
}

func (c Config) validate() error {
	if _, _, err := net.SplitHostPort(c.PeerListen); err != nil {
		return fmt.Errorf("peer_listen must be host:port: %w", err)
	}
	if err := ledgerclient.CheckAdvertised(c.Advertise); err != nil && c.Advertise != "" {
		return fmt.Errorf("advertise: %w", err)
	}
	if c.KeepBlocks != 0 && c.Archive != (archive.Config{}) {
		return errors.New("keep_blocks deletes the old blocks that [archive] is to keep; remove one of the two")
	}
	for _, peer := range c.Peers {
		if _, _, err := net.SplitHostPort(peer.Address); err != nil {
			return fmt.Errorf("the address of peer %s must be host:port: %w", peer.Key.Short(), err)
		}
		if peer.API == "" {
			return fmt.Errorf("peer %s has no api address", peer.Key.Short())
		}
	}
	return nil
}
