package replica

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/follow"
	"github.com/tidewell/quayside/internal/follow/replay"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/verifier/disputelog"
	"github.com/tidewell/quayside/internal/sys/disk"
	"github.com/tidewell/quayside/internal/sys/home"
	"github.com/tidewell/quayside/internal/sys/memory"
)

// Replica follows the ledger and replays it. Its other parts attach themselves before it runs.
type Replica struct {
	Data    string // the directory that it writes
	Log     *slog.Logger
	Genesis *genesis.Genesis
	ID      frame.ChainID
	Up      *ledgerclient.Client
	Sources []string        // verifiers that have a snapshot
	Lenders []string        // verifiers whose word it takes
	Lookout *follow.Lookout // from the start of its run
	Contact *Contact
	Metrics *Metrics
	// Stop ends the run, which then returns the first cause given.
	Stop context.CancelCauseFunc

	Player   Player // nil if the node has no stake
	Recorder Recorder
	// OnDecision, if set, is given the last batch of each period once that is both decided and replayed. It must not wait.
	OnDecision func(*api.Batch)
	// The tasks to start with the run, and once the state is loaded.
	early, late []Task

	// What each stage has published.
	Ledger   *Latest[LedgerView]
	Head     *Latest[Head]
	Pressure *Latest[Pressure] // nil until the player has had a move to make
	// Engine is set before anything is published.
	Engine *replay.Engine

	// base is the first stage's ledger state, which it changes while it holds applying.
	base     atomic.Pointer[ledger.State]
	applying sync.Mutex
	// rebuild, if set, says to use none of the replay files.
	rebuild *rebuild

	chronicleMu sync.RWMutex
	chronicle   *disputelog.Chronicle
	// stateReads counts reads of the head since the last block came to replay.
	stateReads atomic.Uint64
	alarm      alarm
	ended      rightsLog

	toReplay   chan *Block
	toSave     chan *Checkpoint
	frameRoom  *semaphore.Weighted
	replayRoom *semaphore.Weighted
	saveRoom   *semaphore.Weighted

	rootsRemoved, refetchedBlocks prometheus.Counter

	// Tests change these before the run.
	FrameRoomBytes int64
	SpareMemory    func() (uint64, error)

	patience  *disk.Patience // nil unless it has a player
	StartHeld bool           // keeps the engine from its background work
	// hold, if set, is called before each stage takes a block.
	Hold func(stage string, height uint64)

	// Outbox has the unpaid withdrawals and their room, once a block has been replayed.
	Outbox atomic.Pointer[exchange.Usage]
}

// Task runs until its context ends, or else ends the replica's run.
type Task func(context.Context) error

// New returns the replica of a node's home. Its run closes up.
func New(g *genesis.Genesis, up *ledgerclient.Client, homeDir string, log *slog.Logger) *Replica {
	r := &Replica{
		Data: filepath.Join(homeDir, home.DataDir), Log: log, Genesis: g, ID: g.ID(), Up: up, Contact: newContact(g, up), Metrics: new(Metrics),
		Ledger: NewLatest[LedgerView](), Head: NewLatest[Head](), Pressure: NewLatest[Pressure](),
		toReplay: make(chan *Block, MaxQueuedBlocks), toSave: make(chan *Checkpoint, maxQueuedCheckpoints), saveRoom: semaphore.NewWeighted(saveQueueBytes),
		replayRoom: semaphore.NewWeighted(replayQueueBytes), FrameRoomBytes: FrameQueueBytes, SpareMemory: memory.Spare,
	}
	r.Recorder, r.ended.changed = unrecorded{r}, make(chan struct{}, 1)
	r.rootsRemoved = r.Metrics.Counter("roots_removed_total", "Roots that the ledger threw out.")
	r.refetchedBlocks = r.Metrics.Counter("refetched_blocks_total", "Blocks fetched twice, since replay was too far behind to keep them in memory.")
	return r
}

// FromStart adds tasks that start with the run.
func (r *Replica) FromStart(tasks ...Task) { r.early = append(r.early, tasks...) }

// OnceOpen adds tasks that start once a head is published.
func (r *Replica) OnceOpen(tasks ...Task) { r.late = append(r.late, tasks...) }

// Run returns nil once parent has ended, or else why the replica cannot go on. It may be called once.
func (r *Replica) Run(parent context.Context) (err error) {
	defer r.Up.Close()
	r.Lookout, err = follow.OpenLookout(parent, r.Genesis, r.Up, follow.LookoutConfig{Home: filepath.Dir(r.Data), Log: r.Log})
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancelCause(parent)
	r.Stop, r.frameRoom = stop, semaphore.NewWeighted(r.FrameRoomBytes)
	if r.Player != nil { // it would lose its duels if it stopped for a full disk
		r.patience = disk.NewPatience(ctx, r.Log)
	}
	var running sync.WaitGroup
	start := func(tasks ...Task) {
		for _, task := range tasks {
			running.Go(func() { stop(task(ctx)) })
		}
	}
	start(append(r.early, r.Contact.keep, r.Lookout.Run)...)
	opened := func() { start(append(r.late, r.replay, r.save, r.saveRights, r.makeKeepsakes, r.watchEngine)...) }
	start(func(ctx context.Context) error { return r.follow(ctx, opened) })
	running.Wait()
	if r.Player != nil {
		r.Player.Wait()
	}
	r.Recorder.Close()
	if r.Engine != nil {
		stop(r.Engine.Close())
	}
	cause := context.Cause(ctx)
	if parent.Err() == nil || !errors.Is(cause, context.Cause(parent)) {
		return cause
	}
	return nil
}

// rebuild ends a node whose state is of no more use, and says where its successor starts.
type rebuild struct {
	start *follow.Start // nil to look for one
}

func (*rebuild) Error() string { return "the node is starting afresh" }

// Successor takes the error that ended a run. If a new replica can carry on, it returns what prepares that one.
func (r *Replica) Successor(err error) (func(*Replica), error) {
	if errors.Is(err, follow.ErrRestored) {
		err = cmp.Or(r.Lookout.SetAside(), errReopen)
	}
	again, ok := errors.AsType[*rebuild](err)
	if !ok && IsDamage(err) && r.Engine != nil {
		r.Log.Warn("a file is damaged; going back to the last final state", "error", err)
		again = &rebuild{start: r.salvaged(r.Engine.Salvage())}
	} else if !ok && !errors.Is(err, errReopen) {
		return nil, err
	}
	return func(next *Replica) { next.rebuild = again }, nil
}

// watchEngine stops the node when the engine fails, and the engine when the
// node stops, which wakes every stage that waits for it.
func (r *Replica) watchEngine(ctx context.Context) error {
	select {
	case <-r.Engine.Done():
		return r.Engine.Err()
	case <-ctx.Done():
		return r.Engine.Close()
	}
}

// Pause lets a test stall a stage.
func (r *Replica) Pause(stage string, height uint64) {
	if r.Hold != nil {
		r.Hold(stage, height)
	}
}

// Send queues an item, unless ctx ends first.
func Send[T any](ctx context.Context, queue chan<- T, item T) error {
	select {
	case queue <- item:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Each passes a queue's items to work, until that fails or ctx ends.
func Each[T any](ctx context.Context, queue <-chan T, work func(T) error) error {
	for ctx.Err() == nil {
		select {
		case item := <-queue:
			if err := work(item); err != nil {
				return err
			}
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}
