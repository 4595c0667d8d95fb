package cli

import (
	"context"

	"github.com/tidewell/quayside/internal/lab/rogue"
)

type rogueCmd struct{ nodeFlags }

func (c rogueCmd) Run(ctx context.Context, out *Output) error {
	return runNode(ctx, out, c.nodeFlags, rogue.Run)
}
