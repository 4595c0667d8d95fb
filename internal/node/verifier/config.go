package verifier

import (
	"crypto/ed25519"
	"errors"
	"net/http"

	"github.com/tidewell/quayside/internal/sys/archive"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

// Config is a verifier's node.toml.
//
// A verifier whose home holds node.key is a challenger: it locks a bond from that
// key's ledger balance. With no node.key it only watches.
type Config struct {
	serve.Config

	Ledger []string `toml:"ledger" comment:"Client addresses of ledger nodes. List all that you can reach."`
	// A limit keeps a decree from making the key lock more. It is off because a challenger that may not lock a raised
	// bond cannot stake again. Set it if the key holds money that must not be put at risk. See journal/challenger.md.
	Stake uint64 `toml:"stake,omitempty" comment:"Most to lock as one stake, in the bond asset's smallest unit. By default, one bond."`
	// A source spares a replay from genesis; the time saved was not measured. It is off unless init has
	// named the cluster's verifiers, since a node knows no others. Set it on a long chain, and always on
	// a pruned ledger. See journal/one-follower.md, and journal/bugs/V2-alarm-switched-off.md for the risk.
	Snapshot []string `toml:"snapshot,omitempty" comment:"Verifiers to fetch a snapshot from when the disk is empty or damaged, or the ledger has pruned the next block. They need not be trusted. With none, replay starts at genesis."`
	// A lender gives all history in seconds, where a refill of a year at 40,000 a second takes two months. It is off unless init
	// has named the cluster's verifiers, since a false lender's history is served until that refill would have reached it. Name
	// verifiers of your own. See journal/old-history.md.
	HistoryFrom []string `toml:"history_from,omitempty" comment:"Verifiers to take missing history, and a state, from. They are trusted until this node has replayed it."`
	// With no archive, a limit saves 84 bytes for each transaction that it drops. It is off because old statements go
	// with them. Set it alone only on a node that nobody asks for those. See journal/bugs/H3-history-of-ninety-minutes.md.
	HistoryMiB uint64         `toml:"history_mib,omitempty" comment:"How much history stays in data/; 4096 by default. If you set it and name no archive, the rest is dropped."`
	Archive    archive.Config `toml:"archive,omitempty" comment:"Where old history goes. By default, the folder archive in the node's home."`
	// It keeps every reader from a challenger, and spares it history. It is off unless init, devnet or watch has set it,
	// since the homes of earlier releases have a key and must serve reads. Set it once other verifiers do. See journal/split-verifier.md.
	NoReads bool `toml:"no_reads,omitempty" comment:"Only challenge: keep no history, and answer no read but the status."`

	// Key, if set, is used in place of node.key.
	Key ed25519.PrivateKey `toml:"-"`
	// MayBack, if set, is asked in each block which batches the key may back. Its duels, releases and payouts go on regardless.
	// Such a node guards nobody else's money, and never brakes.
	MayBack func(batch uint64) bool `toml:"-"`
	// Hear, if set, is given the node's verdicts once in each block time. The node goes on while it is busy.
	Hear func(Verdicts) `toml:"-"`
	// Explorer, if set, is served at every path that the API does not use.
	Explorer http.Handler `toml:"-"`
}

func (c *Config) validate() error {
	if c.Listen == "" {
		return errors.New("the verifier's configuration has no `listen` address")
	}
	if len(c.Ledger) == 0 {
		return errors.New("the verifier's configuration lists no `ledger` address")
	}
	return nil
}
