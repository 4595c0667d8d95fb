package verifier

import (
	"errors"
	"net/http"

	"github.com/tidewell/quayside/internal/serve"
)

// defaultHistoryMiB holds about an hour at 40,000 transactions a second.
const defaultHistoryMiB = 16 << 10

// Config is a verifier's node.toml.
//
// A verifier whose home holds node.key is a challenger: it stakes that key's
// ledger balance. With no node.key it only watches.
type Config struct {
	serve.Config

	Ledger     []string `toml:"ledger" comment:"Client addresses of ledger nodes. List all that you can reach."`
	Stake      uint64   `toml:"stake,omitempty" comment:"Most to lock as one stake, in the bond asset's smallest unit. By default, all of the key's balance."`
	Snapshot   []string `toml:"snapshot,omitempty" comment:"Verifiers to fetch a snapshot from when the disk is empty. They need not be trusted. With none, replay starts at genesis."`
	HistoryMiB uint64   `toml:"history_mib,omitempty" comment:"Disk for transaction history. The oldest is dropped past it. 16384 by default."`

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

func (c *Config) historyBytes() int64 {
	if c.HistoryMiB == 0 {
		return defaultHistoryMiB << 20
	}
	return int64(min(c.HistoryMiB, 1<<40)) << 20
}
