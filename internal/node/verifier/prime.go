package verifier

import (
	"context"
	"log/slog"

	"github.com/tidewell/quayside/internal/core/state"
)

// Prime saves a chain's opening state in the home of a verifier that has never run, and takes the cells over.
// It is for the drill's chain, which opens with more than an opening file can hold.
func Prime(ctx context.Context, home string, cfg Config, cells *state.Store) error {
	n, err := newNode(home, cfg, slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	defer n.Up.Close()
	return n.Prime(ctx, cells)
}
