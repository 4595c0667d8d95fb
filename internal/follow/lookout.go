package follow

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/sys/clock"
)

const (
	// A lookout saves its header no oftener than lookInterval. It shows it that often while no block has come for idleBlocks.
	lookInterval = time.Second
	idleBlocks   = 2
)

// ErrRestored means that a restore has lost blocks which a node's data rests on. The node then calls [Lookout.SetAside], and starts again.
var ErrRestored = errors.New("the ledger was restored, and has lost blocks that this node's data rests on")

var errDisowned = errors.New("the ledger has another block in place of one that this node has seen")

// Lookout is the [Data] of a node that keeps what it has read. It guards against the ledger going back.
//
// It saves the last signed header, and shows it to the validators at each start and whenever blocks stop. If they
// have lost that block, the header stops them until they declare the loss in an act. Such an act has a new signing id,
// and the lookout then tells whether the node's data is of the lost history.
type Lookout struct {
	*ledgerclient.Client
	LookoutConfig
	blockTime time.Duration

	mu sync.Mutex
	memory
	// seen is memory's header, decoded.
	seen     era.Header
	seenIn   frame.ChainID // the signing id of its era
	advanced time.Time     // when that came
	// placed is set once reached covers all of the node's data.
	placed   bool
	disowned bool

	aside atomic.Pointer[[]string] // the folders of lost histories
}

// LookoutConfig is what a lookout is made of.
type LookoutConfig struct {
	Home string // the node's; the lookout keeps one file in its data folder
	// Signs says that the node keeps signed transactions which are not posted yet. Any restore voids those.
	Signs bool
	Log   *slog.Logger
}

// SigningID returns the signing id of the history that the node's data belongs to.
func (l *Lookout) SigningID() frame.ChainID {
	l.mu.Lock()
	defer l.mu.Unlock()
	_ = l.settle() // data that is lost keeps its id
	return l.signingID
}

// Reached tells the lookout of data that it may not have seen come: the node has blocks up to height, and a state under that signing id.
func (l *Lookout) Reached(height uint64, signingID frame.ChainID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.reached = max(l.reached, height)
	if signingID.Follows(l.signingID, l.Eras.List().Newest().Chain) {
		l.signingID = signingID
	}
}

// settle moves the data on to the newest signing id, or returns [ErrRestored]. It needs the lock.
func (l *Lookout) settle() error {
	eras := l.Eras.List()
	newest := eras.Newest()
	switch {
	case l.disowned && l.header != nil && newest.SigningID.Follows(l.seenIn, newest.Chain): // the restore has kept other blocks in place of the node's
		return ErrRestored
	case !newest.SigningID.Follows(l.signingID, newest.Chain):
	case l.Signs || eras.At(l.reached).SigningID.Follows(l.signingID, newest.Chain):
		return ErrRestored
	case l.placed:
		l.signingID = newest.SigningID
	}
	return nil
}

// Check returns [ErrRestored] if the eras that are known now have left the node's data behind.
func (l *Lookout) Check() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.settle()
}

// Follow implements [Data]. It passes on no block of another history than the node's. It waits instead, until an act ends the node.
func (l *Lookout) Follow(ctx context.Context, from uint64, fn func(ledgerclient.Block) error) error {
	err := l.begin(from)
	if err == nil {
		err = l.Client.Follow(ctx, from, func(b ledgerclient.Block) error {
			if err := l.admit(b); err != nil {
				return err
			}
			err := fn(b)
			if !errors.Is(err, ledgerclient.ErrRetired) && !errors.Is(err, ledgerclient.ErrStateMismatch) {
				l.note(b)
			}
			return err
		})
	}
	if errors.Is(err, ledgerclient.ErrStateMismatch) && l.lacksSeen(ctx) {
		err = errDisowned
	}
	if !errors.Is(err, errDisowned) && !errors.Is(err, ledgerclient.ErrRolledBack) {
		return err
	}
	l.mu.Lock()
	l.disowned = true
	l.mu.Unlock()
	if err := l.Check(); err != nil {
		return err
	}
	l.Log.Error(l.Trouble())
	<-ctx.Done()
	return ctx.Err()
}

func (l *Lookout) begin(from uint64) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.reached, l.placed = max(l.reached, from-1), true
	return l.settle()
}

// admit counts a block as reached before the node has it, so that no act can slip between the two.
func (l *Lookout) admit(b ledgerclient.Block) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := l.settle(); err != nil {
		return err
	}
	if !b.Place().In(l.Eras.List()) { // an act has come since it was checked
		return ledgerclient.ErrRetired
	}
	if l.contradicts(b) {
		return errDisowned
	}
	l.reached = max(l.reached, b.Height)
	return nil
}

// contradicts needs the lock. An era's first block names no block before it.
func (l *Lookout) contradicts(b ledgerclient.Block) bool {
	named := b.Record.Commit.BlockID.Hash
	if b.Height == l.seen.Height+1 {
		named = b.Record.Block.LastBlockID.Hash
	} else if b.Height != l.seen.Height {
		return false
	}
	return l.header != nil && len(named) > 0 && string(named) != string(l.seen.Hash[:])
}

func (l *Lookout) note(b ledgerclient.Block) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.advanced = time.Now()
	if b.Height > l.seen.Height {
		l.header, l.seen.Height, l.seenIn = b.SignedHeader(), b.Height, l.Eras.List().At(b.Height).SigningID
		copy(l.seen.Hash[:], b.Record.Commit.BlockID.Hash)
	}
}

// lacksSeen tells a ledger that has gone back from one whose rules differ from this release's. If it is now shorter, that takes until ctx ends.
func (l *Lookout) lacksSeen(ctx context.Context) bool {
	l.mu.Lock()
	height := l.seen.Height
	l.mu.Unlock()
	if height == 0 {
		return false
	}
	b, err := l.Block(ctx, height)
	l.mu.Lock()
	defer l.mu.Unlock()
	return ctx.Err() != nil || err == nil && l.contradicts(b)
}

// Trouble says why the node has stopped following, or returns "".
func (l *Lookout) Trouble() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.disowned {
		return ""
	}
	return fmt.Sprintf("the ledger has gone back, and no longer has block %d as this node saw it. %s", l.seen.Height, DeclareLoss)
}

// DeclareLoss says how to go on from a ledger that has lost blocks.
const DeclareLoss = "If the ledger nodes were restored from a backup, they must declare that with `quayside act`; this node then rebuilds by itself"

// Run keeps watch until ctx ends, or returns [ErrRestored].
func (l *Lookout) Run(ctx context.Context) error {
	ctx, stop := context.WithCancel(ctx)
	var chores sync.WaitGroup
	defer chores.Wait()
	defer stop()
	chores.Go(func() { l.keepSaved(ctx) })
	chores.Go(func() { l.keepShown(ctx) })
	for {
		changed := l.Eras.Changed()
		if err := l.Check(); err != nil {
			return err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// keepShown also asks for news of an act, which a node that follows nothing would not hear of.
func (l *Lookout) keepShown(ctx context.Context) {
	for ; ctx.Err() == nil; clock.Sleep(ctx, lookInterval) {
		l.mu.Lock()
		header, idle := l.header, time.Since(l.advanced) > max(lookInterval, idleBlocks*l.blockTime)
		l.mu.Unlock()
		if idle {
			asking, cancel := context.WithTimeout(ctx, 2*lookInterval)
			l.Show(asking, header)
			cancel()
		}
	}
}
