package home

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/machine/retired"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// NewGenesis returns [genesis.Default] with today's date, a fresh nonce and the rules of a new chain.
func NewGenesis() *genesis.Genesis {
	g := genesis.Default()
	g.Created, g.Image = time.Now().UTC().Truncate(time.Second), retired.Images()[exchange.Edition].Hash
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

// LoadHandovers returns what dir's [HandoversFile] proves of g's chain. With no such file there are none.
func LoadHandovers(dir string, g *genesis.Genesis) ([]era.Handover, error) {
	path := filepath.Join(dir, HandoversFile)
	encoded, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	eras, err := era.DecodeList(g, encoded)
	if err != nil {
		return nil, fmt.Errorf("%s is damaged, or of another chain than the genesis beside it: %w", path, err)
	}
	return eras.Handovers(), nil
}

// SaveHandovers writes dir's [HandoversFile], unless the chain has had none.
func SaveHandovers(dir string, eras era.List) error {
	if len(eras.Handovers()) == 0 {
		return nil
	}
	return disk.ReplaceBytes(filepath.Join(dir, HandoversFile), 0o644, eras.Encode())
}
