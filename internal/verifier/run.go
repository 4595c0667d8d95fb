package verifier

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/tidewell/quayside/internal/chain"
	"github.com/tidewell/quayside/internal/durable"
	"github.com/tidewell/quayside/internal/frame"
	"github.com/tidewell/quayside/internal/genesis"
	"github.com/tidewell/quayside/internal/history"
	"github.com/tidewell/quayside/internal/keyfile"
	"github.com/tidewell/quayside/internal/nodehome"
	"github.com/tidewell/quayside/internal/replay"
	"github.com/tidewell/quayside/internal/uplink"
	"github.com/tidewell/quayside/internal/verifier/chronicle"
)

// node is a running verifier.
type node struct {
	cfg     Config
	data    string // the directory that it writes
	log     *slog.Logger
	genesis *genesis.Genesis
	id      frame.ChainID
	key     ed25519.PrivateKey // nil for a watcher
	up      *uplink.Client
	contact *contact
	metrics *metrics
	// stop ends the node, which then returns the first cause given.
	stop context.CancelCauseFunc

	// What each stage has published.
	ledger   *latest[ledgerView]
	head     *latest[head]
	recorded *latest[history.View]
	pressure *latest[pressure] // nil until the challenger has had a move to make

	// These are set before anything is published.
	engine  *replay.Engine
	history *history.Store

	chronicleMu sync.RWMutex
	chronicle   *chronicle.Chronicle
	// storedBatch is the last final batch that the chronicle need not keep.
	storedBatch atomic.Uint64
	// stateReads counts reads of the head since the last block came to replay.
	stateReads atomic.Uint64

	toReplay    chan *block
	toRecord    chan *block
	toSave      chan *checkpoint
	replayRoom  *semaphore.Weighted
	historyRoom *semaphore.Weighted
	// historyRoomBytes is the size of historyRoom.
	historyRoomBytes int64

	// hold, if set, is called before each stage takes a block. Tests stall a stage with it.
	hold func(stage string, height uint64)
}

// Run runs a verifier in home until ctx ends, and then returns nil. It returns
// early only if it cannot go on: the disk is full, a file is damaged, or the
// chain needs a guest image that this build lacks.
func Run(ctx context.Context, home string, cfg Config, log *slog.Logger) error {
	n, err := newNode(home, cfg, log)
	if err != nil {
		return err
	}
	return n.run(ctx)
}

func newNode(home string, cfg Config, log *slog.Logger) (*node, error) {
	if err := cfg.validate(); err != nil {
		return nil, err
	}
	g, err := genesis.Load(filepath.Join(home, genesis.FileName))
	if err != nil {
		return nil, err
	}
	if _, err := chain.New(g); err != nil {
		return nil, err
	}
	key, err := keyfile.Read(filepath.Join(home, nodehome.KeyFile))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	up, err := uplink.New(g, cfg.Ledger)
	if err != nil {
		return nil, err
	}
	return &node{
		cfg: cfg, data: filepath.Join(home, nodehome.DataDir), log: log, genesis: g, id: g.ID(), key: key,
		up: up, contact: newContact(g, up), metrics: newMetrics(),
		ledger: newLatest[ledgerView](), head: newLatest[head](), recorded: newLatest[history.View](), pressure: newLatest[pressure](),
		toReplay: make(chan *block, maxQueuedBlocks), toRecord: make(chan *block, maxQueuedBlocks),
		toSave:     make(chan *checkpoint, maxQueuedCheckpoints),
		replayRoom: semaphore.NewWeighted(replayQueueBytes), historyRoom: semaphore.NewWeighted(historyQueueBytes),
		historyRoomBytes: historyQueueBytes,
	}, nil
}

func (n *node) run(parent context.Context) error {
	defer n.up.Close()
	unlock, err := durable.LockDir(n.data)
	if err != nil {
		return err
	}
	defer unlock()

	ctx, stop := context.WithCancelCause(parent)
	n.stop = stop
	var tasks sync.WaitGroup
	start := func(task func(context.Context) error) {
		tasks.Go(func() { stop(task(ctx)) })
	}
	start(n.serve)
	start(n.contact.keep)
	state, err := n.open(ctx)
	if err != nil {
		stop(err)
	} else {
		start(func(ctx context.Context) error { return n.follow(ctx, state) })
		start(n.replay)
		start(n.record)
		start(n.save)
		start(n.watchEngine)
		start(n.reportAlerts)
		if n.key != nil {
			start(n.pay)
		}
	}
	tasks.Wait()
	if n.history != nil {
		stop(n.history.Close())
	}
	if n.engine != nil {
		stop(n.engine.Close())
	}
	if cause := context.Cause(ctx); parent.Err() == nil || !errors.Is(cause, context.Cause(parent)) {
		return n.advise(cause)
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
	case durable.DiskFull(err):
		return fmt.Errorf("the disk is full: %w; free some space or lower history_mib, and start again; nothing is lost", err)
	case errors.Is(err, durable.ErrDamaged) && strings.Contains(err.Error(), n.historyDir()):
		return fmt.Errorf("%w; delete %s and start again: only the history until now is lost", err, n.historyDir())
	case errors.Is(err, durable.ErrDamaged), errors.Is(err, replay.ErrWrongRoot), errors.Is(err, uplink.ErrStateMismatch):
		return fmt.Errorf("%w; delete %s and start again, since a verifier can rebuild all of it", err, n.data)
	case errors.Is(err, uplink.ErrPruned):
		return fmt.Errorf("%w; list a ledger node that keeps it, or delete %s and list another verifier under `snapshot`", err, n.data)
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
