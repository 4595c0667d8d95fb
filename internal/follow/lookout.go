package follow

import (
	"bytes"
	"cmp"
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
	"github.com/tidewell/quayside/internal/sys/net/retry"
)

const (
	// A lookout saves its header no oftener than lookInterval. It shows it that often, or backs off from retryInterval while no node answers.
	lookInterval  = time.Second
	retryInterval = 100 * time.Millisecond
	showPatience  = 2 * lookInterval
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
	advanced time.Time // when that came
	// recalled is the header that the node started with, until an honest validator must have judged it.
	// A snapshot can take the node past that block, and then only they can judge it.
	recalled       []byte
	recalledHeight uint64
	told           bool // some node has been shown it
	// placed is set once the node has opened its data.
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

// SigningID returns the signing id of the history that the node's data belongs to. Current is false
// while a later one is known, since the data may yet prove to be of a history that was lost.
func (l *Lookout) SigningID() (id frame.ChainID, current bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.signingID, !l.behindRestore(l.Eras.List())
}

func (l *Lookout) behindRestore(eras era.List) bool {
	return eras.Newest().SigningID.Follows(l.signingID, eras.Newest().Chain)
}

// Reached tells the lookout of data that it may not have seen come: the node has blocks up to height, and a state under that signing id.
func (l *Lookout) Reached(height uint64, signingID frame.ChainID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.reach(height, signingID)
}

// reach needs the lock. Only a state under a new signing id shows that the data leads there, since
// a cut may lie above the node's height, on a branch that the ledger made after going back.
func (l *Lookout) reach(height uint64, signingID frame.ChainID) {
	l.reached, l.placed = max(l.reached, height), true
	if signingID.Follows(l.signingID, l.Eras.List().Newest().Chain) {
		l.signingID = signingID
	}
}

// check returns [ErrRestored] if the eras that are known now have left the node's data behind.
func (l *Lookout) check() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	eras := l.Eras.List()
	pastCut := eras.At(l.reached).SigningID.Follows(l.signingID, eras.Newest().Chain)
	if l.behindRestore(eras) && (l.Signs || l.disowned || pastCut) {
		return ErrRestored
	}
	return nil
}

// Follow implements [Data]. It passes on no block of another history than the node's. It waits instead, until an act ends the node.
func (l *Lookout) Follow(ctx context.Context, from uint64, fn func(ledgerclient.Block) error) error {
	l.Reached(from-1, frame.ChainID{})
	err := l.check()
	if err == nil {
		err = l.Client.Follow(ctx, from, func(b ledgerclient.Block) error { return l.pass(b, fn) })
	}
	_, current := l.SigningID()
	switch {
	case errors.Is(err, errDisowned), errors.Is(err, ledgerclient.ErrRolledBack):
	case errors.Is(err, ledgerclient.ErrStateMismatch) && (!current || l.lacksSeen(ctx)):
	default:
		return err
	}
	l.mu.Lock()
	l.disowned = true
	l.mu.Unlock()
	if err := cmp.Or(ctx.Err(), l.check()); err != nil {
		return err
	}
	l.Log.Error(l.Trouble())
	<-ctx.Done()
	return ctx.Err()
}

// pass gives fn a block that agrees with the header, and notes it unless the node's state refuses it.
func (l *Lookout) pass(b ledgerclient.Block, fn func(ledgerclient.Block) error) error {
	if err := l.check(); err != nil {
		return err
	}
	if l.contradicts(b) {
		return errDisowned
	}
	err := fn(b)
	if errors.Is(err, ledgerclient.ErrRetired) || errors.Is(err, ledgerclient.ErrStateMismatch) {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.advanced = time.Now()
	l.reach(b.Height, b.Era().SigningID)
	if b.Height > l.seen.Height {
		l.header, l.seen.Height = b.SignedHeader(), b.Height
		copy(l.seen.Hash[:], b.Record.Commit.BlockID.Hash)
	}
	return err
}

// contradicts reports whether a block is, or follows, a rival of the header's. An era's first block names no block before it.
func (l *Lookout) contradicts(b ledgerclient.Block) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	named := b.Record.Commit.BlockID.Hash
	if b.Height == l.seen.Height+1 {
		named = b.Record.Block.LastBlockID.Hash
	} else if b.Height != l.seen.Height {
		return false
	}
	return l.header != nil && len(named) > 0 && string(named) != string(l.seen.Hash[:])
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
	return ctx.Err() != nil || err == nil && l.contradicts(b)
}

// Suspects reports whether a ledger that the node has followed up to height may have lost blocks that the node has seen.
// The node must then send it nothing that it signed before. One block short is no sign of that: an outage
// can leave the validators there, and they may need that block's chunks again to decide it.
func (l *Lookout) Suspects(height uint64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.disowned || height+1 < l.recalledHeight || l.recalled != nil && !l.told
}

// Recalled returns the last block that the node is known to have had before it started.
func (l *Lookout) Recalled() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.recalledHeight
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
	chores.Go(func() { l.keepAdverts(ctx) })
	chores.Go(func() { l.FindValidators(ctx) })
	chores.Go(func() { l.keepShown(ctx) })
	for {
		changed := l.Eras.Changed()
		if err := l.check(); err != nil {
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
	inRounds(ctx, func(ctx context.Context) bool {
		var shows sync.WaitGroup
		var answered atomic.Bool
		for _, header := range l.due() {
			shows.Go(func() { l.show(ctx, header, &answered) })
		}
		shows.Wait()
		return answered.Load()
	})
}

// inRounds begins a round each lookInterval, and sooner after one that nobody answered. It does not wait for a round
// that a silent node holds up, since the others may start meanwhile, and wait for a reader only for [era.Hearing].
func inRounds(ctx context.Context, round func(context.Context) (answered bool)) {
	var rounds sync.WaitGroup
	defer rounds.Wait()
	for wait := (retry.Backoff{First: 2 * retryInterval}); ctx.Err() == nil; {
		due, ended := time.Now().Add(lookInterval), make(chan bool, 1)
		rounds.Go(func() { ended <- round(ctx) })
		select {
		case answered := <-ended:
			pause := time.Until(due)
			if answered {
				wait.Reset()
			} else {
				pause = min(pause, wait.Next())
			}
			clock.Sleep(ctx, pause)
		case <-time.After(lookInterval):
		}
	}
}

// due returns the headers that it is time to show. A nil one only asks for news.
func (l *Lookout) due() (headers [][]byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.recalled != nil {
		headers = append(headers, l.recalled)
	}
	if time.Since(l.advanced) > era.Quiet(l.blockTime) && (l.recalled == nil || !bytes.Equal(l.recalled, l.header)) {
		headers = append(headers, l.header)
	}
	return headers
}

func (l *Lookout) show(ctx context.Context, header []byte, answered *atomic.Bool) {
	ctx, cancel := context.WithTimeout(ctx, showPatience)
	defer cancel()
	var judges int
	l.Show(ctx, header, func(judged bool) {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.told = true
		answered.Store(true)
		if judged {
			judges++
		}
		if judges > l.Validators().Faulty() && bytes.Equal(header, l.recalled) {
			l.recalled = nil
		}
	})
}
