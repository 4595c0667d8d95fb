package deploy

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tidewell/quayside/internal/core/genesis"
)

// SetParameter sets a number in a genesis, or in terms, by its path in genesis.json, such as "game.window".
func SetParameter[T genesis.Genesis | genesis.Terms](g *T, path string, value uint64) error {
	names := strings.Split(path, ".")
	if path != "reference_room" && (len(names) < 2 || !slices.Contains([]string{"limits", "game", "fees", "room"}, names[0])) {
		return fmt.Errorf("parameter %q must start with limits., game., fees. or room., or be reference_room; docs/operators/parameters.md lists them", path)
	}
	var patch any = json.Number(strconv.FormatUint(value, 10))
	for _, name := range slices.Backward(names) {
		patch = map[string]any{name: patch}
	}
	text, err := json.Marshal(patch)
	if err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(g); err != nil {
		return fmt.Errorf("parameter %s cannot be %d (%w); docs/operators/parameters.md lists the parameters", path, value, err)
	}
	return nil
}
