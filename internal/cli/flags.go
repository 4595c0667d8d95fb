package cli

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"

	"github.com/tidewell/quayside/internal/user/network"
)

// networkFlag says which cluster a command uses.
type networkFlag struct {
	Network string `env:"QUAYSIDE_NETWORK" default:"${devnet}" help:"The cluster's network.toml, or its folder."`
}

func (f networkFlag) load() (*network.Network, error) {
	n, err := network.Load(f.Network)
	if errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("%w; start a cluster with `quayside devnet`, or name one with --network", err)
	}
	return n, err
}

// seedOrDraw returns the seed that was given, or draws one short enough to type again.
func seedOrDraw(given *uint64) uint64 {
	if given != nil {
		return *given
	}
	return uint64(rand.Uint32())
}
