package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/govern"
)

type decreeRoomCmd struct {
	draftFlags
	At     uint64            `placeholder:"BLOCK" help:"The block in which it takes effect. By default, three windows from now."`
	Set    map[string]uint64 `mapsep:"," placeholder:"NAME=N" help:"Raise a state limit or change a fee, such as room.new_keys=4000000 or fees.open_account=500. Fees are in the smallest unit."`
	Memory uint64            `placeholder:"GB" help:"The memory that every verifier has. Room whose worst state needs more is refused. By default, what the chain has stated so far."`
}

func (decreeRoomCmd) Help() string {
	return "It is for a chain whose room for keys, orders or withdrawals is filling up. See docs/operators/operating.md.\n\n" +
		"Example:\n\n  quayside decree room room.json --set room.new_keys=4000000,fees.open_account=500 --memory 32"
}

func (c decreeRoomCmd) Run(ctx context.Context, out *Output) error {
	for name := range c.Set {
		if name == "reference_room" {
			return usage(errors.New("no decree changes reference_room: paid references would be forgotten, and could be paid again"))
		}
		if !strings.HasPrefix(name, "room.") && !strings.HasPrefix(name, "fees.") {
			return usage(fmt.Errorf("%s is no room or fee; see `quayside decree game` and `quayside decree caps`", name))
		}
	}
	return c.draft(ctx, out, govern.Order{Action: govern.Amend, Height: c.At}, func(state *ledger.State, order *govern.Order) (err error) {
		order.Terms, err = govern.RoomTerms(state, c.edit)
		return err
	})
}

func (c decreeRoomCmd) edit(t *genesis.Terms) error {
	t.MemoryGB = cmp.Or(c.Memory, t.MemoryGB)
	for name, value := range c.Set {
		if err := deploy.SetParameter(t, name, value); err != nil {
			return usage(err)
		}
	}
	return nil
}
