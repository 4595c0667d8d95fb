package home

import (
	"crypto/rand"
	"fmt"
	"os"
	"time"

	"github.com/tidewell/quayside/internal/core/genesis"
)

// NewGenesis returns [genesis.Default] with today's date and a fresh nonce.
func NewGenesis() *genesis.Genesis {
	g := genesis.Default()
	g.Created = time.Now().UTC().Truncate(time.Second)
	rand.Read(g.Nonce[:])
	return g
}

// LoadGenesis reads and validates the genesis file at path.
func LoadGenesis(path string) (*genesis.Genesis, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the genesis: %w", err)
	}
	g, err := genesis.Parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return g, nil
}
