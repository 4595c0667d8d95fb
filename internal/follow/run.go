package follow

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/disk"
	"github.com/tidewell/quayside/internal/sys/stage"
)

const (
	// The pause after a round in which nothing could be had doubles from the first to the last.
	firstPause = 100 * time.Millisecond
	lastPause  = 2 * time.Second
	// quietRounds of such rounds go by for each that is logged.
	quietRounds = 30
)

// ErrEmpty means that a machine has no checkpoint.
var ErrEmpty = errors.New("there is no checkpoint")

// Start is a state that the ledger vouches for: the opening one, or that of a final root. One that is borrowed has no Root, and may be of any block.
type Start struct {
	Ledger *ledger.State // after the block that sealed Batch; later blocks change it
	Cells  *state.Store
	Batch  uint64
	Root   merkle.Hash
	Source string // where it came from; empty for a node's own
}

// Machine is a node's own part: it runs frames, and keeps checkpoints. One goroutine calls it.
type Machine interface {
	// Resume loads the last checkpoint, and returns the ledger's state there. After
	// [ErrEmpty] or [disk.ErrDamaged] the follower finds a state elsewhere.
	Resume(context.Context) (*ledger.State, error)
	// Adopt replaces all that the machine has, also after it has run blocks.
	Adopt(context.Context, Start) error
	// Execute runs the next block's frames, or queues them.
	Execute(context.Context, *Block) error
}

// Data gives signed blocks with their frames, as a [ledgerclient.Client] does.
type Data interface {
	// Follow ends only with fn's error, the context's, [ledgerclient.ErrPruned], or one that says that the ledger has gone back.
	Follow(ctx context.Context, from uint64, fn func(ledgerclient.Block) error) error
	// Pruning says who still has a block.
	Pruning(ctx context.Context, next uint64) ledgerclient.Pruning
	// Opening returns the opening file whose hash the genesis has.
	Opening(context.Context) ([]byte, error)
}

// Source gives snapshots that it has checked.
type Source interface {
	fmt.Stringer
	// Snapshot returns a state from a later block than after.
	Snapshot(ctx context.Context, after uint64) (Start, error)
}

// Config is what a follower is made of.
type Config struct {
	Genesis *genesis.Genesis
	Data    Data
	Sources []Source
	// Anchors, if set, is asked after the sources, and only if the next block is pruned.
	Anchors Source
	// Borrow, if set, returns a fellow node's present state, or nil unless that would save time. It is asked before the sources, and beside a stream.
	Borrow  func(context.Context) *Start
	Machine Machine
	Saves   Saves
	Log     *slog.Logger
	// FollowsHolds is for a machine that keeps to [ledger.State.FollowHolds].
	FollowsHolds bool
	// KeepsHistory is for a machine that defends nothing, and would lose the blocks that it skips. It takes no shortcut while it gains at all.
	KeepsHistory bool
	// Applying, if set, is held while a block changes the ledger's state, so that others can read it.
	Applying sync.Locker
	// Stuck, if set, is told why before each pause. An error from it ends the run.
	Stuck func(why error) error
	// SourcePatience, if set, says how long to go on asking the sources before the opening state will do.
	SourcePatience func(context.Context) time.Duration
	// Sleep is [clock.Sleep] if it is nil.
	Sleep func(context.Context, time.Duration) bool
}

// Run follows the ledger until ctx ends, the machine fails, or the chain needs another build.
func Run(ctx context.Context, cfg Config) error {
	if cfg.Sleep == nil {
		cfg.Sleep = clock.Sleep
	}
	if cfg.Borrow == nil {
		cfg.Borrow = func(context.Context) *Start { return nil }
	}
	if cfg.Applying == nil {
		cfg.Applying = new(sync.Mutex)
	}
	all := cfg.Sources
	if cfg.Anchors != nil {
		all = append(slices.Clip(all), cfg.Anchors)
	}
	core, next := NewCore(len(all), cfg.Saves)
	s := &shell{Config: cfg, core: core, all: all}
	for ctx.Err() == nil {
		var err error
		if next, err = s.perform(ctx, next); err != nil {
			return err
		}
	}
	return ctx.Err()
}

type shell struct {
	Config
	core   *Core
	all    []Source      // the sources, and then any anchors
	why    error         // the last block, or the opening file, could not be had
	rounds int           // pauses since the last block
	waited time.Duration // in all pauses
}

// perform does an action, tells the core, and returns the next.
func (s *shell) perform(ctx context.Context, action Action) (Action, error) {
	switch a := action.(type) {
	case Resume:
		return s.resume(ctx)
	case Download:
		if a.Source == len(s.Sources) && !errors.Is(s.why, ledgerclient.ErrPruned) {
			return s.core.Step(Missed{}), nil
		}
		start, err := s.all[a.Source].Snapshot(ctx, a.After)
		if err == nil {
			return s.adoptSnapshot(ctx, start)
		} else if s.rounds%quietRounds == 0 && ctx.Err() == nil {
			s.Log.Warn("could not start from a snapshot", "source", s.all[a.Source].String(), "error", err)
		}
		return s.core.Step(Missed{}), nil
	case Open:
		if len(s.Sources) > 0 && s.SourcePatience != nil && s.waited < s.SourcePatience(ctx) {
			s.why = errors.New("no verifier listed under `snapshot` has given one yet")
			return s.core.Step(Missed{}), nil
		}
		return s.open(ctx)
	case Fetch:
		return s.stream(ctx, a.Height)
	case Halt:
		return nil, a.Err
	}
	return s.wait(ctx)
}

func (s *shell) resume(ctx context.Context) (Action, error) {
	base, err := s.Machine.Resume(ctx)
	switch {
	case err == nil:
		return s.start(base), nil
	case errors.Is(err, disk.ErrDamaged), errors.Is(err, ledger.ErrDamaged):
		s.Log.Warn("the checkpoint is damaged, and will be rebuilt", "error", err)
	case !errors.Is(err, ErrEmpty):
		return nil, err
	}
	if start := s.Borrow(ctx); start != nil {
		return s.adoptSnapshot(ctx, *start)
	}
	return s.core.Step(Missed{}), nil
}

func (s *shell) adopt(ctx context.Context, start Start) (Action, error) {
	if err := s.Machine.Adopt(ctx, start); err != nil {
		return nil, err
	}
	return s.start(start.Ledger), nil
}

func (s *shell) start(base *ledger.State) Action {
	if s.FollowsHolds {
		base.FollowHolds()
	}
	return s.core.Step(Started{Ledger: base})
}

func (s *shell) adoptSnapshot(ctx context.Context, start Start) (Action, error) {
	s.Log.Info("started from a snapshot", "source", start.Source, "batch", start.Batch)
	return s.adopt(ctx, start)
}

// open checks the opening balances against all that genesis says of them: escrow was funded on its word.
func (s *shell) open(ctx context.Context) (Action, error) {
	opening, err := s.Data.Opening(ctx)
	if err != nil {
		s.why = fmt.Errorf("no ledger node serves the opening balances: %w", err)
		return s.core.Step(Missed{}), nil
	}
	cells, want := state.New(), s.Genesis.Opening
	got, err := exchange.OpenFrom(cells, s.Genesis.Setup(), bytes.NewReader(opening))
	if err != nil {
		return nil, fmt.Errorf("the opening file: %w", err)
	}
	if root := cells.Root(); got.Accounts != want.Accounts || !slices.Equal(got.Totals, want.Totals) || root != want.Root {
		return nil, fmt.Errorf("the genesis is false: it claims %d opening accounts, totals %v and root %s, and its opening file has %d, %v and %s",
			want.Accounts, want.Totals, want.Root, got.Accounts, got.Totals, root)
	}
	base, err := ledger.New(s.Genesis)
	if err != nil {
		return nil, err
	}
	return s.adopt(ctx, Start{Ledger: base, Cells: cells, Root: want.Root, Source: "the opening file"})
}

var errStreamEnded = errors.New("the core wants something other than the next block")

// stream runs blocks for as long as the core asks for the next, so that they can be fetched ahead.
func (s *shell) stream(ctx context.Context, from uint64) (next Action, _ error) {
	var failed, halted error
	streaming, stop := context.WithCancel(ctx)
	progress := newPace(from, s.core.ledger.Terms)
	var shortcut *Start
	var search sync.WaitGroup
	search.Go(func() {
		shortcut = s.awaitShortcut(streaming, progress)
		stop()
	})
	err := s.Data.Follow(streaming, from, func(signed ledgerclient.Block) error {
		stage.Reached(stage.Fetched, signed.Height)
		defer progress.run(signed.Height)()
		s.Applying.Lock()
		s.rounds, next = 0, s.core.Step(Fetched{Block: signed})
		s.Applying.Unlock()
		if execute, ok := next.(Execute); ok {
			failed = s.Machine.Execute(ctx, execute.Block)
			if failed != nil {
				return failed
			}
			next = s.core.Step(Done{})
		}
		if halt, ok := next.(Halt); ok {
			halted = halt.Err
			return halted // the block's source may know better
		}
		if next != (Fetch{Height: signed.Height + 1}) {
			return errStreamEnded
		}
		return nil
	})
	stop()
	search.Wait()
	switch {
	case failed != nil:
		return nil, failed
	case errors.Is(err, errStreamEnded):
		return next, nil
	case errors.Is(err, ErrRestored), errors.Is(err, halted):
		return nil, err
	case shortcut != nil && shortcut.Ledger.Height() >= progress.next:
		return s.adoptSnapshot(ctx, *shortcut)
	case shortcut != nil: // the blocks got there first
		return s.core.Step(Done{}), nil
	case errors.Is(err, ledgerclient.ErrPruned):
		s.why = fmt.Errorf("%w; waiting for a ledger node that keeps it, or for a verifier listed under `snapshot`", err)
		return s.core.Step(Pruned{}), nil
	}
	return nil, err
}

func (s *shell) wait(ctx context.Context) (Action, error) {
	if s.Stuck != nil {
		if err := s.Stuck(s.why); err != nil {
			return nil, err
		}
	}
	const unremarkable = 3 // nodes that start together are not all up at once
	if s.rounds%quietRounds == unremarkable {
		s.Log.Warn("cannot follow the ledger yet", "error", s.why)
	}
	pause := min(firstPause<<min(s.rounds, 8), lastPause)
	s.Sleep(ctx, pause)
	s.rounds, s.waited = s.rounds+1, s.waited+pause
	return s.core.Step(Done{}), nil
}
