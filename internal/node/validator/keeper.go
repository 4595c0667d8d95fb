package validator

import (
	"cmp"
	"context"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/data"
	"github.com/tidewell/quayside/internal/node/validator/oldblocks"
	"github.com/tidewell/quayside/internal/sys/clock"
)

const (
	// marginBlocks stay on the disk from before the last final batch, for the readers whose own checkpoints are that old.
	marginBlocks = 2000
	// maxRetryPause is the longest that a chore waits after it has failed.
	maxRetryPause = time.Minute
)

// catalog is inside the folder of blocks, so that it is set aside with them.
func (d storage) catalog() string { return filepath.Join(d.blocks(), catalogDir) }

const catalogDir = "archived"

// keeper moves a node's old blocks to its archive, and sees that they stay there. It shares
// no lock, seat or connection with consensus, and none of its failures stops the node.
type keeper struct {
	*oldblocks.Store
	loose  *blockStore
	chunks *data.Files
	peers  oldblocks.Source // nil if there are none
	log    *slog.Logger
	pause  time.Duration // after a chore's first failure

	removing                 sync.Mutex // keeps a folder from going while an old block is written to it
	moving, filling, mending chore
	copying, trimming        chore         // the tail
	copied                   atomic.Uint64 // its last block
	health                   archiveHealth
	mended                   atomic.Uint64 // volumes
}

func (s *setup) newKeeper(loose *blockStore, eras func() era.List) (*keeper, error) {
	store, err := oldblocks.Open(oldblocks.Options{
		Archive: s.archive, Dir: s.disk.catalog(), Genesis: s.genesis, Eras: eras, Writer: s.self, Span: cmp.Or(s.hooks.Span, oldblocks.Span),
	})
	if err != nil {
		return nil, err
	}
	return &keeper{Store: store, loose: loose, chunks: data.NewFiles(s.disk.chunks()), log: s.log, pause: s.timing.Block}, nil
}

// idleKeeper is for a home that this process does not run.
func (s *setup) idleKeeper() (*keeper, error) {
	eras, err := s.disk.loadEras(s.genesis)
	if err != nil {
		return nil, err
	}
	return s.newKeeper(newBlockStore(s.disk.blocks(), 1, true), func() era.List { return eras })
}

// meetPeers gives a keeper a client of its own.
func (s *setup) meetPeers(k *keeper) (*peers, error) {
	p, err := s.newPeers()
	if err == nil && p.Client != nil {
		p.teach(k.Eras())
		k.peers = p.Client
	}
	return p, err
}

// neededFrom returns the first block that must not depend on the archive, given a checkpoint of state.
// Every undecided batch, and so every dispute, is after the block that sealed the last final batch.
func neededFrom(state *ledger.State) uint64 {
	sealed := state.Final().SealedAt
	return sealed - min(sealed, marginBlocks, state.Game().Params().Window)
}

// release lets the whole spans below a height move, once the checkpoint that allows it is on the disk.
func (k *keeper) release(height uint64) {
	if due := int64(k.SpanStart(height)); k.loose.keepsAll && due > k.loose.due.Load() {
		k.loose.due.Store(due)
		k.moving.wake.Notify()
	}
}

// chore is work that is done again whenever it is woken, and until it succeeds.
type chore struct {
	wake    clock.Signal
	failure atomic.Pointer[error]
}

func (c *chore) failed() error {
	if err := c.failure.Load(); err != nil {
		return *err
	}
	return nil
}

// repeat does a chore until ctx ends, and also at each tick.
func (k *keeper) repeat(ctx context.Context, c *chore, tick <-chan time.Time, complaint string, do func(context.Context) error) {
	for pause := k.pause; ; {
		woken, due := c.wake.Next(), tick
		err := do(ctx)
		if ctx.Err() != nil {
			return
		}
		if err != nil && c.failed() == nil {
			k.log.Warn(complaint+"; trying again", "archive", k.Archive.String(), "cause", err)
		}
		c.failure.Store(&err)
		if err == nil {
			pause = k.pause
		} else {
			woken, due = nil, time.After(pause)
			pause = min(2*pause, 30*k.pause, maxRetryPause)
		}
		select {
		case <-woken:
		case <-due:
		case <-ctx.Done():
			return
		}
	}
}

// keepOldBlocks runs the keeper's chores, unless the node prunes.
func (n *node) keepOldBlocks(ctx context.Context) error {
	k := n.keeper
	if !n.store.keepsAll {
		return nil
	}
	var chores sync.WaitGroup
	defer chores.Wait()
	peers, err := n.meetPeers(k)
	if err != nil {
		return err
	}
	if peers.Client != nil {
		k.peers = yielding{peers.Client, n}
		chores.Go(func() {
			defer peers.close()
			peers.FindValidators(ctx)
		})
	}
	chores.Go(func() {
		k.repeat(ctx, &k.moving, nil, "old blocks stay on this node's disk", func(ctx context.Context) error {
			defer k.trimming.wake.Notify()
			return k.moveDue(ctx, func() bool { return true })
		})
	})
	chores.Go(func() { n.keepTail(ctx) })
	chores.Go(func() {
		k.repeat(ctx, &k.filling, nil, "this node's history has a gap; keep every other disk, archive and backup", n.fillGap)
	})
	k.repeat(ctx, &k.mending, time.Tick(surveyBlocks*n.timing.Block), "this node cannot serve all its old blocks", k.mend)
	return nil
}
