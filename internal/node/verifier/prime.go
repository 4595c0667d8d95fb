package verifier

import (
	"context"
	"fmt"
	"log/slog"

	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/follow"
	"github.com/tidewell/quayside/internal/follow/replay"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// Prime saves a chain's opening state in the home of a verifier that has never run, and takes the cells over.
// It is for the drill's chain, which opens with more than an opening file can hold.
func Prime(ctx context.Context, home string, cfg Config, cells *state.Store) error {
	n, err := newNode(home, cfg, slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	defer n.up.Close()
	start := follow.Start{Cells: cells, Root: cells.Root()}
	if want := n.genesis.Opening.Root; start.Root != want {
		return fmt.Errorf("the chain opens with the root %s, and these cells have %s", want, start.Root)
	}
	if start.Ledger, err = ledger.New(n.genesis); err != nil {
		return err
	}
	if err := disk.MkdirAll(n.data); err != nil {
		return err
	}
	if err := n.writeFirstCheckpoint(start); err != nil {
		return err
	}
	engine, err := replay.Create(n.engineConfig(ctx), cells, replay.Checkpoint{Root: start.Root, Blob: start.Ledger.Marshal()})
	if err != nil {
		return err
	}
	return engine.Close()
}
