package verifier

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/follow"
	"github.com/tidewell/quayside/internal/follow/replay"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/verifier/disputelog"
	"github.com/tidewell/quayside/internal/node/verifier/history"
	"github.com/tidewell/quayside/internal/sys/disk"
	"github.com/tidewell/quayside/internal/sys/home"
	"github.com/tidewell/quayside/internal/sys/keyfile"
	"github.com/tidewell/quayside/internal/sys/memory"
)

// node is a running verifier.
type node struct {
	cfg     Config
	data    string // the directory that it writes
	log     *slog.Logger
	genesis *genesis.Genesis
	id      frame.ChainID
	key     ed25519.PrivateKey // nil for a watcher
	up      *ledgerclient.Client
	lookout *follow.Lookout // from the start of its run
	contact *contact
	metrics *metrics
	// stop ends the node, which then returns the first cause given.
	stop context.CancelCauseFunc

	// What each stage has published.
	ledger   *latest[ledgerView]
	head     *latest[head]
	recorded *latest[history.View]
	pressure *latest[pressure] // nil until the challenger has had a move to make
	// The last blocks with a checkpoint that history has recorded, and has synced.
	unsynced, synced *latest[uint64]

	publishing sync.Mutex                     // orders what is published as recorded
	recording  atomic.Pointer[time.Time]      // when history began the block that it is on
	refilled   atomic.Pointer[refillProgress] // nil unless a refill has begun

	// base is the first stage's ledger state, which it changes while it holds applying.
	base     atomic.Pointer[ledger.State]
	applying sync.Mutex
	// rebuild, if set, says to use none of the replay files.
	rebuild *rebuild

	// These are set before anything is published.
	engine  *replay.Engine
	history *history.Store

	chronicleMu sync.RWMutex
	chronicle   *disputelog.Chronicle
	// storedBatch is the last final batch that the chronicle need not keep.
	storedBatch atomic.Uint64
	// pages are those of the last checkpoint. They belong to the last stage.
	pages []uint64
	// stateReads counts reads of the head since the last block came to replay.
	stateReads atomic.Uint64
	braking    atomic.Bool
	alarm      alarm
	// trusted is the last batch whose root the node has taken on trust, or 0.
	trusted atomic.Uint64

	toReplay    chan *block
	toRecord    chan *block
	toSave      chan *checkpoint
	frameRoom   *semaphore.Weighted
	replayRoom  *semaphore.Weighted
	recorders   recorders
	historyRoom *semaphore.Weighted
	// The sizes of two of those.
	frameRoomBytes, historyRoomBytes int64

	spareMemory  func() (uint64, error)
	pacePatience time.Duration // the least
	feedLevels   int           // the most in a book feed's message
	startHeld    bool          // tests keep the engine from its background work
	// hold, if set, is called before each stage takes a block. Tests stall a stage with it.
	hold func(stage string, height uint64)
}

// rebuild ends a node whose state is of no more use, and says where its successor starts.
type rebuild struct {
	start *follow.Start // nil to look for one
}

func (*rebuild) Error() string { return "the node is starting afresh" }

// Run runs a verifier in home until ctx ends, and then returns nil. It returns
// early only if it cannot go on: the disk is full or fails, or the chain needs a
// guest image that this build lacks.
func Run(ctx context.Context, home string, cfg Config, log *slog.Logger) error {
	return runNodes(ctx, func() (*node, error) { return newNode(home, cfg, log) })
}

// runNodes replaces a node by a new one each time that its state must be rebuilt.
func runNodes(ctx context.Context, next func() (*node, error)) error {
	n, err := next()
	if err != nil {
		return err
	}
	unlock, err := disk.LockDir(n.data)
	if err != nil {
		n.up.Close()
		return err
	}
	defer unlock()
	for {
		err := n.run(ctx)
		if errors.Is(err, follow.ErrRestored) {
			err = cmp.Or(n.lookout.SetAside(), errReopen)
		}
		again, ok := errors.AsType[*rebuild](err)
		if !ok && isDamage(err) && n.engine != nil {
			n.log.Warn("a file is damaged; going back to the last final state", "error", err)
			again = &rebuild{start: n.salvaged(n.engine.Salvage())}
		} else if !ok && !errors.Is(err, errReopen) {
			return n.advise(err)
		}
		if n, err = next(); err != nil {
			return err
		}
		n.rebuild = again
	}
}

func newNode(homeDir string, cfg Config, log *slog.Logger) (*node, error) {
	if err := cfg.validate(); err != nil {
		return nil, err
	}
	g, err := home.LoadGenesis(filepath.Join(homeDir, genesis.FileName))
	if err != nil {
		return nil, err
	}
	if _, err := ledger.New(g); err != nil {
		return nil, err
	}
	key := cfg.Key
	if key == nil {
		key, err = keyfile.Read(filepath.Join(homeDir, home.KeyFile))
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	up, err := ledgerclient.New(g, cfg.Ledger)
	if err != nil {
		return nil, err
	}
	if key != nil {
		up.Identify(key)
	}
	return &node{
		cfg: cfg, data: filepath.Join(homeDir, home.DataDir), log: log, genesis: g, id: g.ID(), key: key,
		up: up, contact: newContact(g, up), metrics: newMetrics(),
		ledger: newLatest[ledgerView](), head: newLatest[head](), recorded: newLatest[history.View](), pressure: newLatest[pressure](),
		unsynced: newLatest[uint64](), synced: newLatest[uint64](),
		toReplay: make(chan *block, maxQueuedBlocks), toRecord: make(chan *block, maxQueuedBlocks),
		toSave:     make(chan *checkpoint, maxQueuedCheckpoints),
		replayRoom: semaphore.NewWeighted(replayQueueBytes), historyRoom: semaphore.NewWeighted(historyQueueBytes),
		frameRoom: semaphore.NewWeighted(frameQueueBytes), frameRoomBytes: frameQueueBytes,
		historyRoomBytes: historyQueueBytes, recorders: newRecorders(), spareMemory: memory.Spare, pacePatience: minPacePatience,
		feedLevels: maxLevels,
	}, nil
}

func (n *node) run(parent context.Context) (err error) {
	defer n.up.Close()
	if n.lookout, err = follow.OpenLookout(parent, n.genesis, n.up, follow.LookoutConfig{Home: filepath.Dir(n.data), Log: n.log}); err != nil {
		return err
	}
	ctx, stop := context.WithCancelCause(parent)
	n.stop = stop
	var tasks sync.WaitGroup
	start := func(task func(context.Context) error) {
		tasks.Go(func() { stop(task(ctx)) })
	}
	start(n.serve)
	start(n.contact.keep)
	start(n.lookout.Run)
	if n.key != nil && n.cfg.MayBack == nil {
		start(n.brake)
	}
	opened := func() {
		start(n.replay)
		start(n.record)
		start(n.syncHistory)
		start(n.save)
		start(n.refill)
		start(n.makeKeepsakes)
		start(n.watchEngine)
		start(n.reportAlerts)
		if n.key != nil {
			start(n.pay)
		}
	}
	start(func(ctx context.Context) error { return n.follow(ctx, opened) })
	tasks.Wait()
	if n.history != nil {
		_ = n.history.Close() // the next start recovers it
	}
	if n.engine != nil {
		stop(n.engine.Close())
	}
	if cause := context.Cause(ctx); parent.Err() == nil || !errors.Is(cause, context.Cause(parent)) {
		return cause
	}
	return nil
}

// watchEngine stops the node when the engine fails, and the engine when the
// node stops, which wakes every stage that waits for it.
func (n *node) watchEngine(ctx context.Context) error {
	select {
	case <-n.engine.Done():
		return n.engine.Err()
	case <-ctx.Done():
		return n.engine.Close()
	}
}

// advise adds what the operator can do about the error that stopped the node.
func (n *node) advise(err error) error {
	switch {
	case disk.Full(err):
		return fmt.Errorf("the disk is full: %w; free some space or lower history_mib, and start again; nothing is lost", err)
	case errors.Is(err, ledgerclient.ErrStateMismatch):
		return fmt.Errorf("%w; either this node's release differs from the validators', or the ledger is not the one that it followed. "+
			"Keep %s, which may be the only copy of its history. %s", err, n.data, follow.DeclareLoss)
	}
	return err
}

func (n *node) pause(stage string, height uint64) {
	if n.hold != nil {
		n.hold(stage, height)
	}
}

func send[T any](ctx context.Context, queue chan<- T, item T) error {
	select {
	case queue <- item:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// each passes a queue's items to work, until that fails or ctx ends.
func each[T any](ctx context.Context, queue <-chan T, work func(T) error) error {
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
