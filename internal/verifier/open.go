package verifier

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/tidewell/quayside/internal/chain"
	"github.com/tidewell/quayside/internal/durable"
	"github.com/tidewell/quayside/internal/history"
	"github.com/tidewell/quayside/internal/replay"
	"github.com/tidewell/quayside/internal/rules"
	"github.com/tidewell/quayside/internal/state"
	"github.com/tidewell/quayside/internal/verifier/chronicle"
	"github.com/tidewell/quayside/internal/wake"
)

const (
	// openingRetry is the pause between tries for the opening file.
	openingRetry = 250 * time.Millisecond

	// A full disk would stop a defender, so history leaves this much of it free:
	// room for a few batches' journals, and for a snapshot beside the one that it replaces.
	reserveBytes, reserveBytesPerAccount = 1 << 30, 100
)

func (n *node) engineConfig() replay.Config {
	return replay.Config{Dir: filepath.Join(n.data, "replay"), Chain: n.id, Watcher: n.key == nil}
}

func (n *node) historyDir() string { return filepath.Join(n.data, "history") }

// open brings the node to its last checkpoint, making a first one if the disk
// is empty, and publishes that. It returns the ledger's state there.
func (n *node) open(ctx context.Context) (*chain.State, error) {
	var err error
	if n.engine, err = replay.Open(n.engineConfig()); errors.Is(err, replay.ErrEmpty) {
		n.engine, err = n.found(ctx)
	}
	if err != nil {
		return nil, err
	}
	saved, err := n.readCheckpoint(n.engine.Resumed().Batch)
	if err != nil {
		return nil, err
	}
	ledger, err := chain.Unmarshal(n.genesis, saved.Chain)
	if err != nil {
		return nil, err
	}
	if n.chronicle, err = chronicle.Unmarshal(saved.Chronicle); err != nil {
		return nil, err
	}
	at := history.Position{Height: ledger.Height(), Transactions: ledger.Posted()}
	dir := n.historyDir()
	if n.history, err = history.Open(dir, n.id, n.cfg.historyBytes(), at); err != nil {
		return nil, err
	}
	n.history.LeaveFree(reserveBytes + reserveBytesPerAccount*int64(n.genesis.Opening.Accounts))
	recorded := n.history.View()
	if end := recorded.End().Height; end < at.Height {
		return nil, fmt.Errorf("%s: %w: it ends at block %d, and was synced through block %d", dir, durable.ErrDamaged, end, at.Height)
	}
	n.contact.raiseFloor(recorded.End().Height)
	n.engine.Finalize(ledger.Final().Batch)

	n.recorded.set(&recorded)
	n.ledger.set(&ledgerView{facts: factsOf(ledger), outlines: n.chronicle.Outlines(), floor: n.chronicle.Floor, vouchers: vouch(nil, ledger)})
	n.head.set(&head{facts: factsOf(ledger), truth: saved.Truth, agreed: saved.Agreed})
	n.log.Info("replaying", "from_block", at.Height+1, "batch", saved.Batch, "challenger", n.key != nil)
	return ledger, nil
}

// found starts an empty disk from the first snapshot that the ledger vouches for, or else from genesis.
func (n *node) found(ctx context.Context) (*replay.Engine, error) {
	for _, source := range n.cfg.Snapshot {
		engine, err := n.importSnapshot(ctx, source)
		if err == nil || ctx.Err() != nil {
			return engine, err
		}
		n.log.Warn("could not start from a snapshot", "source", source, "error", err)
	}
	store, err := n.openingState(ctx)
	if err != nil {
		return nil, err
	}
	ledger, err := chain.New(n.genesis)
	if err != nil {
		return nil, err
	}
	at := replay.Checkpoint{Root: n.genesis.Opening.Root, Blob: ledger.Marshal()}
	if err := n.writeFirstCheckpoint(at); err != nil {
		return nil, err
	}
	return replay.Create(n.engineConfig(), store, at)
}

// openingState fetches the opening balances, and checks them against all that
// genesis says of them: escrow was funded on its word.
func (n *node) openingState(ctx context.Context) (*state.Store, error) {
	opening, err := n.up.Opening(ctx)
	for tries := 0; err != nil; tries++ {
		if tries%40 == 4 {
			n.log.Warn("waiting for a ledger node to serve the opening balances", "error", err)
		}
		if !wake.Sleep(ctx, openingRetry) {
			return nil, ctx.Err()
		}
		opening, err = n.up.Opening(ctx)
	}
	store, want := state.New(), n.genesis.Opening
	got, err := rules.OpenFrom(store, n.genesis.Setup(), bytes.NewReader(opening))
	if err != nil {
		return nil, err
	}
	if root := store.Root(); got.Accounts != want.Accounts || !slices.Equal(got.Totals, want.Totals) || root != want.Root {
		return nil, fmt.Errorf("the genesis is false: it claims %d opening accounts, totals %v and root %s, and its opening file has %d, %v and %s",
			want.Accounts, want.Totals, want.Root, got.Accounts, got.Totals, root)
	}
	return store, nil
}
