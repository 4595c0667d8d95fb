package genesis

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
)

// FileName is the genesis file's name in a node's home.
const FileName = "genesis.json"

// Parse decodes and validates a genesis file's content.
func Parse(text []byte) (*Genesis, error) {
	text = bytes.TrimPrefix(text, []byte("\ufeff"))

	// The version comes first, since a newer file may have fields unknown here.
	var head struct{ Version int }
	if json.Unmarshal(text, &head) == nil && head.Version > Version {
		return nil, errNewer(head.Version)
	}

	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	var g Genesis
	if err := decoder.Decode(&g); err != nil {
		return nil, fmt.Errorf("the genesis is not valid JSON of its format: %w", err)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return nil, errors.New("the genesis has text after its closing brace")
	}
	if err := g.Validate(); err != nil {
		return nil, err
	}
	return &g, nil
}

func errNewer(version int) error {
	return fmt.Errorf("the genesis has version %d, and this build reads up to %d: upgrade quayside", version, Version)
}

// Marshal validates g and returns the content of its file.
func (g *Genesis) Marshal() ([]byte, error) {
	if err := g.Validate(); err != nil {
		return nil, err
	}
	text, err := json.MarshalIndent(g, "", "  ")
	if err != nil {
		return nil, fmt.Errorf("encode the genesis: %w", err)
	}
	return append(text, '\n'), nil
}
