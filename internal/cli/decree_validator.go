package cli

import (
	"context"
	"errors"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/ops/govern"
)

type decreeValidatorCmd struct {
	draftFlags
	Add    genesis.Address `placeholder:"KEY" help:"The newcomer's public key, as quayside key show prints it. Its node must be running, and votes too."`
	Remove genesis.Address `placeholder:"KEY" help:"The public key of the validator that leaves. With --add, it is replaced in one step."`
}

func (decreeValidatorCmd) Help() string {
	return "The ledger takes one such decree in 300 blocks. See docs/operating.md.\n\nExample:\n\n" +
		"  quayside decree validator change.json --add $(quayside key show cluster/ledger5/node.key) --remove $(quayside key show cluster/ledger2/node.key)"
}

func (c decreeValidatorCmd) Run(ctx context.Context, out *Output) error {
	if c.Add == (genesis.Address{}) && c.Remove == (genesis.Address{}) {
		return usage(errors.New("give --add, --remove or both"))
	}
	return c.draft(ctx, out, govern.Order{Action: govern.ChangeValidators, Add: c.Add, Remove: c.Remove}, nil)
}
