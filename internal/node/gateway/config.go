package gateway

import (
	"errors"
	"fmt"
	"time"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

// A gateway has nothing else to do with its memory, so its clients get more than another role's.
const (
	defaultConnections = 131_072
	defaultClientMiB   = 1024
)

// Config is a gateway's node.toml.
type Config struct {
	serve.Config
	Name       string      `toml:"name"`
	Sequencers []Sequencer `toml:"sequencers" comment:"Every sequencer. Each must list the public half of this node.key under gateway_keys."`

	extraFresh time.Duration // tests add it to freshFor, so that a pause of their process loses no leader
}

// Sequencer is how a gateway reaches one.
type Sequencer struct {
	Name    string          `toml:"name"`
	Address string          `toml:"address" comment:"Where this node dials its peer_listen."`
	API     string          `toml:"api" comment:"Its client address, from which provisional feeds are passed on."`
	Key     genesis.Address `toml:"key" comment:"The public half of its node.key."`
}

func (c *Config) validate() error {
	if c.Listen == "" || c.Name == "" || len(c.Sequencers) == 0 {
		return errors.New("listen, name and sequencers must all be set")
	}
	names := map[string]bool{c.Name: true}
	for _, s := range c.Sequencers {
		switch {
		case s.Name == "" || s.Address == "" || s.API == "" || s.Key == genesis.Address{}:
			return fmt.Errorf("sequencer %q needs a name, an address, an api and a key", s.Name)
		case names[s.Name]:
			return fmt.Errorf("two nodes are called %q", s.Name)
		}
		names[s.Name] = true
	}
	return nil
}
