package verifier

import (
	"context"
	"errors"
	"log/slog"

	"github.com/tidewell/quayside/internal/follow"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// Plant gives a new home a final state, as if the node had replayed its way there. It is for benchmarks, which cannot wait a year.
func Plant(ctx context.Context, home string, cfg Config, start follow.Start) error {
	n, err := newNode(home, cfg, slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	defer n.Up.Close()
	if err := errors.Join(disk.MkdirAll(n.Data), n.historian.TrustNothing()); err != nil {
		return err
	}
	engine, err := n.CreateEngine(ctx, start)
	if err != nil {
		return err
	}
	return engine.Close()
}
