package verifier

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/follow"
	"github.com/tidewell/quayside/internal/follow/replay"
	"github.com/tidewell/quayside/internal/node/verifier/disputelog"
	"github.com/tidewell/quayside/internal/node/verifier/history"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// A full disk would stop a defender, so history leaves this much of it free:
// room for a few batches' journals, and for two more images, which grow with the state.
const reserveBytes = 1 << 30

// historyChainFormat is a file among history's that says whose it is. History outlives the state.
var historyChainFormat = disk.Format{Name: "history of", Version: 1}

func (n *node) diskReserve() int64 { return reserveBytes + 2*int64(n.engine.CopyBytes()) }

func (n *node) engineConfig(ctx context.Context) replay.Config {
	return replay.Config{
		Dir: filepath.Join(n.data, "replay"), Chain: n.id, Watcher: n.key == nil, Held: n.startHeld,
		Refetch: follow.Refetcher(ctx, n.genesis, n.up), Spare: n.spareMemory, Log: n.log,
	}
}

func (n *node) historyDir() string { return filepath.Join(n.data, "history") }

func (n *node) historyChainPath() string { return filepath.Join(n.historyDir(), "chain") }

func isDamage(err error) bool {
	return errors.Is(err, disk.ErrDamaged) || errors.Is(err, ledger.ErrDamaged) || errors.Is(err, replay.ErrWrongRoot)
}

// Resume implements [follow.Machine]. If the node's files are damaged, it goes back to what is left of them.
func (f *follower) Resume(ctx context.Context) (*ledger.State, error) {
	if f.rebuild == nil {
		engine, err := replay.Open(f.engineConfig(ctx))
		if errors.Is(err, replay.ErrEmpty) {
			return nil, follow.ErrEmpty
		} else if err == nil {
			var base *ledger.State
			if base, err = f.open(engine); err == nil {
				return base, nil
			}
		}
		if !isDamage(err) {
			return nil, err
		}
		f.log.Warn("a file is damaged; going back to the last final state", "error", err)
		f.rebuild = &rebuild{start: f.salvaged(replay.Salvage(f.engineConfig(ctx)))}
	}
	start := f.rebuild.start
	f.rebuild = nil
	if start == nil {
		return nil, follow.ErrEmpty
	}
	return start.Ledger, f.Adopt(ctx, *start)
}

// salvaged returns nil if there is nothing left to start from.
func (n *node) salvaged(cells *state.Store, at replay.Checkpoint, err error) *follow.Start {
	var base *ledger.State
	if err == nil {
		base, err = ledger.Unmarshal(n.genesis, at.Blob)
	}
	if err != nil {
		n.log.Warn("no final state is left on this disk; starting from a snapshot or from genesis", "error", err)
		return nil
	}
	return &follow.Start{Ledger: base, Cells: cells, Batch: at.Batch, Root: at.Root}
}

// Adopt implements [follow.Machine].
func (f *follower) Adopt(ctx context.Context, start follow.Start) error {
	if f.engine != nil {
		return &rebuild{start: &start}
	}
	if chain, err := historyChainFormat.ReadBytes(f.historyChainPath()); err == nil && string(chain) != string(f.id[:]) {
		return fmt.Errorf("%s is of another chain: delete it", f.historyDir())
	}
	if err := replay.Remove(f.engineConfig(ctx)); err != nil {
		return err
	}
	trustedBefore, unknown := f.readTrust()
	if start.Source != "" { // or it is the node's own, salvaged
		if err := f.trustThrough(start.Batch); err != nil {
			return err
		}
	}
	if err := f.writeFirstCheckpoint(start); err != nil {
		return err
	}
	at := replay.Checkpoint{Batch: start.Batch, Height: start.Ledger.Height(), Root: start.Root, Blob: start.Ledger.Marshal()}
	engine, err := replay.Create(f.engineConfig(ctx), start.Cells, at)
	if err == nil {
		_, err = f.open(engine)
	}
	if err != nil {
		return err
	}
	switch seen, _ := f.history.HasDispute(start.Batch); {
	case seen && start.Source != "" && unknown == nil: // an earlier life saw that batch decided; in doubt, it is checked again
		return f.trustThrough(min(trustedBefore, start.Batch))
	case !seen && f.history.View().Start().Height < at.Height: // no gap will bring its story, but the check does
		return f.trustThrough(max(f.trusted.Load(), start.Batch))
	}
	return nil
}

// open brings the rest of the node to the engine's checkpoint, publishes that and
// starts the later stages. It returns the ledger's state there, or closes the engine.
func (f *follower) open(engine *replay.Engine) (*ledger.State, error) {
	saved, base, err := f.load(engine)
	if err != nil {
		return nil, errors.Join(err, engine.Close())
	}
	f.engine = engine
	f.history.LeaveFree(f.diskReserve())
	recorded := f.history.View()
	f.contact.raiseFloor(recorded.End().Height)
	f.lookout.Reached(max(recorded.End().Height, base.Height()), base.SigningID())
	f.engine.Finalize(base.Final().Batch)

	f.recorded.set(&recorded)
	view := &ledgerView{facts: factsOf(base), outlines: f.chronicle.Outlines(), floor: f.chronicle.Floor, vouchers: vouch(nil, base)}
	if f.key != nil {
		f.defender = newDefender(f.node, base)
		view.resumed = new(f.defender.Status(base))
	}
	f.ledger.set(view)
	f.setHead(&head{facts: factsOf(base), truth: saved.Truth, agreed: f.agreedThrough(saved.Agreed)})
	f.log.Info("replaying", "from_block", base.Height()+1, "batch", saved.Batch, "challenger", f.key != nil)
	if f.key != nil {
		f.checkDiskForDisputes(base.Terms())
	}
	f.opened()
	return base, nil
}

func (n *node) load(engine *replay.Engine) (*checkpoint, *ledger.State, error) {
	saved, err := n.readCheckpoint(engine.Resumed())
	if err != nil {
		return nil, nil, err
	}
	base, err := ledger.Unmarshal(n.genesis, saved.Chain)
	if err != nil {
		return nil, nil, err
	}
	if n.chronicle, err = disputelog.Unmarshal(saved.Chronicle, saved.Records); err != nil {
		return nil, nil, err
	}
	if n.key != nil {
		n.chronicle.Own = new(game.Key(n.key.Public().(ed25519.PublicKey)))
	}
	if err := n.recallDivergence(saved, base, engine); err != nil {
		return nil, nil, err
	}
	if n.history, err = history.Open(n.historyDir(), n.id, n.cfg.historyBytes(), factsOf(base).Position); err != nil {
		return nil, nil, err
	}
	if err := n.recallTrust(base.Final().Batch); err != nil {
		return nil, nil, err
	}
	_ = historyChainFormat.WriteBytes(n.historyChainPath(), n.id[:]) // if that fails, so does history, which says so
	return saved, base, nil
}
