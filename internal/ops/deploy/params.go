package deploy

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/machine"
)

// SetParameter sets a number in a genesis, or in terms, by its path in genesis.json, such as "game.window".
// A devnet's genesis also takes "edition".
func SetParameter[T genesis.Genesis | genesis.Terms](g *T, path string, value uint64) error {
	if founding, ok := any(g).(*genesis.Genesis); ok && path == "edition" {
		return setEdition(founding, value)
	}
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

func setEdition(g *genesis.Genesis, edition uint64) error {
	if !g.Devnet {
		return errors.New("only a devnet can choose its edition of the rules")
	}
	if edition < exchange.Edition-1 || edition > exchange.Draft { // the one before is for rehearsing an upgrade
		return fmt.Errorf("a new devnet has edition %d or %d of the rules, or the draft of edition %d, and not %d", exchange.Edition-1, exchange.Edition, exchange.Draft, edition)
	}
	g.Image = machine.OfEdition(uint32(edition)).Hash()
	return nil
}
