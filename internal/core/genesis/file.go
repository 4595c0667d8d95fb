package genesis

import (
	"bytes"
	"encoding/json"
	"encoding/json/jsontext"
	jsonv2 "encoding/json/v2"
	"fmt"
)

// FileName is the genesis file's name in a node's home.
const FileName = "genesis.json"

// DecodeFile reads a JSON file that a person may have edited. It refuses all that a reader of the file could
// take for part of its content and that would be passed over: a field that is unknown, repeated or in another case, and text after the end.
func DecodeFile(text []byte, value any) error {
	return jsonv2.Unmarshal(bytes.TrimPrefix(text, []byte("\ufeff")), value, json.DefaultOptionsV1(),
		jsonv2.RejectUnknownMembers(true), jsontext.AllowDuplicateNames(false), jsonv2.MatchCaseInsensitiveNames(false))
}

// Parse decodes and validates a genesis file's content.
func Parse(text []byte) (*Genesis, error) {
	text = bytes.TrimPrefix(text, []byte("\ufeff"))

	// The version comes first, since a newer file may have fields unknown here.
	var head struct{ Version int }
	if json.Unmarshal(text, &head) == nil && head.Version > Version {
		return nil, errNewer(head.Version)
	}

	var g Genesis
	if err := DecodeFile(text, &g); err != nil {
		return nil, fmt.Errorf("the genesis is not valid JSON of its format: %w", err)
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
