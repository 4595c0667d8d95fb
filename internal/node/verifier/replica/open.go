package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"path/filepath"

	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/follow"
	"github.com/tidewell/quayside/internal/follow/replay"
	"github.com/tidewell/quayside/internal/node/verifier/disputelog"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// ReserveBytes of the disk are left free by history, since a full one would stop a defender:
// room for a few batches' journals, and for two more images, which grow with the state.
const ReserveBytes = 1 << 30

// ReserveFor returns the disk that an engine needs to have free.
func ReserveFor(e *replay.Engine) int64 { return ReserveBytes + 2*int64(e.CopyBytes()) }

// DiskReserve returns that of the replica's.
func (r *Replica) DiskReserve() int64 { return ReserveFor(r.Engine) }

// EngineConfig spares a node with no stake the store that duels need.
func (r *Replica) EngineConfig(ctx context.Context) replay.Config {
	return replay.Config{
		Dir: filepath.Join(r.Data, "replay"), Chain: r.ID, Watcher: r.Player == nil, Held: r.StartHeld,
		Refetch: follow.Refetcher(ctx, r.Genesis, r.Up), Spare: r.SpareMemory, Log: r.Log, Patience: r.patience,
	}
}

// IsDamage reports whether an error means that a file cannot be used.
func IsDamage(err error) bool {
	return errors.Is(err, disk.ErrDamaged) || errors.Is(err, ledger.ErrDamaged) || errors.Is(err, replay.ErrWrongRoot)
}

// Resume implements [follow.Machine]. If the node's files are damaged, it goes back to what is left of them.
func (f *follower) Resume(ctx context.Context) (*ledger.State, error) {
	if f.rebuild == nil {
		base, err := f.reopen(ctx)
		if errors.Is(err, replay.ErrEmpty) {
			return nil, follow.ErrEmpty
		} else if !IsDamage(err) {
			return base, err
		}
		f.Log.Warn("a file is damaged; going back to the last final state", "error", err)
		f.rebuild = &rebuild{start: f.salvaged(replay.Salvage(f.EngineConfig(ctx)))}
	}
	start := f.rebuild.start
	f.rebuild = nil
	if start == nil {
		return nil, follow.ErrEmpty
	}
	return start.Ledger, f.Adopt(ctx, *start)
}

// reopen starts from the last checkpoint, or else from the last waypoint that will do.
func (f *follower) reopen(ctx context.Context) (*ledger.State, error) {
	base, err := f.openSaved(ctx)
	if errors.Is(err, replay.ErrEmpty) {
		if found, failure := f.inherit(ctx); failure != nil {
			f.Log.Warn("cannot use the files from before the restore", "error", failure)
		} else if found {
			base, err = f.openSaved(ctx)
		}
	}
	for tried := uint64(math.MaxUint64); IsDamage(err); base, err = f.openSaved(ctx) {
		var failure error
		tried, failure = f.rewind(ctx, tried)
		if tried == 0 || failure != nil {
			return nil, cmp.Or(failure, err)
		}
		f.Log.Warn("a file is damaged; going back to an earlier checkpoint", "batch", tried, "error", err)
	}
	return base, err
}

func (f *follower) openSaved(ctx context.Context) (*ledger.State, error) {
	engine, err := replay.OpenWhile(f.EngineConfig(ctx), func(engine *replay.Engine) {
		if f.Player == nil {
			return
		}
		if saved, err := f.ReadCheckpoint(engine.Resumed()); err == nil { // or else open meets the same failure
			f.Player.Forestall(ctx, engine, saved)
			f.Pause("load", saved.Batch)
		}
	})
	if err != nil {
		return nil, err
	}
	return f.open(engine)
}

// salvaged returns nil if there is nothing left to start from.
func (r *Replica) salvaged(cells *state.Store, at replay.Checkpoint, err error) *follow.Start {
	var base *ledger.State
	if err == nil {
		base, err = ledger.Unmarshal(r.Genesis, at.Blob)
	}
	if err != nil {
		r.Log.Warn("no final state is left on this disk; starting from a snapshot or from genesis", "error", err)
		return nil
	}
	return &follow.Start{Ledger: base, Cells: cells, Batch: at.Batch, Root: at.Root}
}

// Adopt implements [follow.Machine].
func (f *follower) Adopt(ctx context.Context, start follow.Start) error {
	if f.Engine != nil {
		return &rebuild{start: &start}
	}
	adopted, err := f.Recorder.Adopting(start)
	if err != nil {
		return err
	}
	engine, err := f.CreateEngine(ctx, start)
	if err == nil {
		_, err = f.open(engine)
	}
	if err != nil {
		return err
	}
	return adopted()
}

// CreateEngine replaces the replica's files by those of a final state.
func (r *Replica) CreateEngine(ctx context.Context, start follow.Start) (*replay.Engine, error) {
	if err := replay.Remove(r.EngineConfig(ctx)); err != nil {
		return nil, err
	}
	if start.Source != "" {
		if err := r.noteStart(start.Batch); err != nil {
			return nil, err
		}
	}
	if err := r.writeFirstCheckpoint(start); err != nil {
		return nil, err
	}
	at := replay.Checkpoint{Batch: start.Batch, Height: start.Ledger.Height(), Root: start.Root, Blob: start.Ledger.Marshal()}
	return replay.Create(r.EngineConfig(ctx), start.Cells, at)
}

// open brings the rest of the node to the engine's checkpoint, publishes that and
// starts the later stages. It returns the ledger's state there, or closes the engine.
func (f *follower) open(engine *replay.Engine) (*ledger.State, error) {
	var recorded uint64
	saved, base, err := f.load(engine)
	if err == nil && f.Player != nil && f.startedAfter(base.Final().Batch) {
		f.Log.Warn("this node has been given a key, and started from a state that is not final yet; starting afresh from one that is")
		err = errors.Join(replay.ErrEmpty, follow.ErrEmpty)
	}
	if err == nil {
		recorded, err = f.Recorder.Open(base, engine)
	}
	if err != nil {
		return nil, errors.Join(err, engine.Close())
	}
	f.Engine = engine
	f.Contact.raiseFloor(recorded)
	f.Lookout.Reached(max(recorded, base.Height()), base.SigningID())
	f.Engine.Finalize(base.Final().Batch)
	if f.Player != nil {
		f.Player.Resume(base)
	}

	f.Ledger.Set(&LedgerView{Facts: factsOf(base), outlines: f.chronicle.Outlines(), outlook: f.outlook(base, saved.Truth), Floor: f.chronicle.Floor, Vouchers: vouch(nil, base)})
	head := &Head{Facts: factsOf(base), Truth: saved.Truth, Agreed: f.agreedThrough(saved.Agreed)}
	f.loadRights(head)
	f.setHead(head)
	f.Log.Info("replaying", "from_block", base.Height()+1, "batch", saved.Batch, "challenger", f.Player != nil)
	f.opened()
	return base, nil
}

func (r *Replica) load(engine *replay.Engine) (*Checkpoint, *ledger.State, error) {
	saved, err := r.ReadCheckpoint(engine.Resumed())
	if err != nil {
		return nil, nil, err
	}
	base, err := ledger.Unmarshal(r.Genesis, saved.Chain)
	if err != nil {
		return nil, nil, err
	}
	if r.chronicle, err = disputelog.Unmarshal(saved.Chronicle, saved.Records); err != nil {
		return nil, nil, err
	}
	return saved, base, r.recallDivergence(saved, base, engine)
}

// Prime saves the opening state of a replica that has never run.
func (r *Replica) Prime(ctx context.Context, cells *state.Store) (err error) {
	start := follow.Start{Cells: cells, Root: cells.Root()}
	if want := r.Genesis.Opening.Root; start.Root != want {
		return fmt.Errorf("the chain opens with the root %s, and these cells have %s", want, start.Root)
	}
	if start.Ledger, err = ledger.New(r.Genesis); err != nil {
		return err
	}
	if err := disk.MkdirAll(r.Data); err != nil {
		return err
	}
	if err := r.writeFirstCheckpoint(start); err != nil {
		return err
	}
	engine, err := replay.Create(r.EngineConfig(ctx), cells, replay.Checkpoint{Root: start.Root, Blob: start.Ledger.Marshal()})
	if err != nil {
		return err
	}
	return engine.Close()
}
