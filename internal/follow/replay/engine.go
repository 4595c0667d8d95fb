package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/state"
)

const (
	// partBytes is about how much of a batch goes in one file, and so how much
	// of one is in memory when it is written or read.
	partBytes = 16 << 20
)

var (
	// ErrClosed means that the engine has been closed.
	ErrClosed = errors.New("replay engine is closed")
	// ErrNotHeld means that a batch is not yet sealed here, or is final already.
	ErrNotHeld = errors.New("batch is not among the undecided")
)

// Config says where an engine keeps its files, and for which chain.
type Config struct {
	Dir   string // the engine's alone
	Chain frame.ChainID
	// Watcher says that the caller will not duel. The engine then saves
	// time by not working out the roots within a batch before they are asked for.
	Watcher bool
	// Held is as if [Engine.Hold] were called before all else.
	Held bool

	// Tests set these to reach every path with little data.
	partBytes       int
	maxWholeBytes   int
	watcherBytes    int
	stretchFrames   int
	snapshotBatches uint64
	finalRest       time.Duration // the least, while it is held
}

// Checkpoint is the end of a batch. Batch 0 is the opening state.
type Checkpoint struct {
	Batch  uint64
	Height uint64 // of the last ledger block applied before the batch was sealed
	Root   merkle.Hash
	Blob   []byte // the caller's own state at that point
}

// Engine replays the posted order, and can answer for any frame of any
// undecided batch. One goroutine calls Run, and one Publish and Seal; the rest are safe from any.
//
// A failed write or a damaged file stops the engine for good. Done is then
// closed, and every method that can fail returns the cause. [Engine.Salvage] gives what is left.
type Engine struct {
	head    *executor
	mirror  mirror
	disk    folder
	resumed Checkpoint
	// unapplied is the latest block given to Prepare, until it is published and surveyed. While it is nil, replay is idle.
	unapplied atomic.Pointer[Block]
	pace      pace
	cores     *cores
	offering  atomic.Bool // a cursor is being made for the archivist

	unsurveyedThrough atomic.Uint64 // see [Engine.SkipSurveysThrough]

	cutter waveCutter // belongs to the goroutine that calls Run

	// These belong to the goroutine that calls Publish and Seal.
	open          *batch
	part          *part
	snapshotAt    uint64
	sinceSnapshot int // bytes of parts

	scribe    *scribe
	snapshots chan *snapshot
	wake      chan struct{} // tells the archivist that there may be work
	stopped   context.Context
	stop      context.CancelCauseFunc
	workers   sync.WaitGroup

	checkpointing sync.Mutex
	blobs         blobWriter

	mu            sync.Mutex
	batches       map[uint64]*batch // the sealed ones still on disk
	saved         *batch            // the latest checkpoint
	decided       uint64            // the latest batch given to Finalize
	onDisk        uint64            // the batch of the snapshot on disk
	snapshotBytes int               // its size
	snapshot      *snapshot         // one that is taken and not yet written
	inquiries     []*inquiry
	hasCursor     bool // the archivist has one, or one is offered
	offered       cursor

	final finalState
}

// Resumed returns the checkpoint at which the engine started. The first block
// to apply is the one after its Height.
func (e *Engine) Resumed() Checkpoint { return e.resumed }

// AwaitRoom returns once it is worth preparing another block, which may take another goroutine's calls of Run.
func (e *Engine) AwaitRoom(ctx context.Context) error {
	for a := e.head.authenticator; !a.hasRoom(); {
		select {
		case <-a.begun:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// Prepare starts checking the signatures of one ledger block's frames, and
// returns at once. A caller that is behind should prepare blocks ahead
// of the one that it runs. The frames must not change afterwards.
func (e *Engine) Prepare(height uint64, frames []frame.Placed) *Block {
	b := newBlock(height, frames)
	e.pace.behind.Store(e.unapplied.Swap(b) != nil)
	e.cores.confine(e.pace.cores())
	e.head.authenticator.start(b)
	return b
}

// Run takes the head through a block of the given batch, as its signatures are checked. It appends
// what happened to recorder, which may be nil. Blocks must be run in order, but that may be on
// another goroutine than Publish and Seal, and ahead of them. Other cores pack each wave while the next runs.
func (e *Engine) Run(b *Block, batch uint64, recorder *exchange.Recorder) {
	if batch != e.cutter.batch {
		e.cutter = waveCutter{batch: batch}
	}
	b.batch, b.first = batch, e.cutter.frames
	cut := func(frames []frame.Placed) []int { return e.cutter.nextStretch(frames, e.disk.stretch()) }
	e.head.apply(b, recorder, cut, func(waves []*wave, pieces [][]*state.Wave) {
		b.waves = append(b.waves, waves...)
		b.packing.Go(func() {
			e.cores.await(now)
			defer e.cores.release()
			for i, w := range waves {
				if w.pack(pieces[i]); !e.disk.Watcher {
					w.hashFrames()
				}
			}
		})
	})
}

// Publish adds the next block that has been run to the open batch. It calls
// publish, which may be nil, just before readers can see the block, while none is reading.
func (e *Engine) Publish(b *Block, publish func()) error {
	if err := e.Err(); err != nil {
		return err
	}
	if b.batch != e.open.Batch {
		return fmt.Errorf("cannot publish block %d: it was run in batch %d, and the open batch is %d", b.Height, b.batch, e.open.Batch)
	}
	b.unfinished.Add(1)
	b.packing.Wait()
	waves := b.waves
	b.waves = nil
	if err := e.advance(b, waves, publish); err != nil {
		e.stop(err)
		return err
	}
	drops := len(waves) > 0 && e.dropsFrames()
	e.open.lean = e.open.lean || drops
	for _, w := range waves { // only now, since a slow disk must not keep the block from readers
		if drops {
			w.dropFrames()
		}
		e.open.leaves = append(e.open.leaves, w.leaves...)
		if e.part.add(w); int(e.part.info.Bytes) >= cmp.Or(e.disk.partBytes, partBytes) {
			e.queuePart()
		}
	}
	e.finishWith(b)
	return e.Err()
}

// finishWith is called once a block is published, and once more if it is being surveyed. Only
// after that is replay idle, since the archivist's work would take the survey's cores.
func (e *Engine) finishWith(b *Block) {
	if b.unfinished.Add(-1) == 0 && e.unapplied.CompareAndSwap(b, nil) {
		e.wakeArchivist()
	}
}

// Apply is [Engine.Run] and then [Engine.Publish], for a caller that has one goroutine for both.
func (e *Engine) Apply(b *Block, recorder *exchange.Recorder, publish func()) error {
	if err := e.Err(); err != nil {
		return err
	}
	e.Run(b, e.open.Batch, recorder)
	return e.Publish(b, publish)
}

func (e *Engine) queuePart() {
	p, batch, number := e.part, e.open.Batch, len(e.open.parts)
	e.part, e.open.parts = new(part), append(e.open.parts, p.info)
	e.sinceSnapshot += int(p.info.Bytes)
	e.scribe.queuePart(e.stopped, partKey{batch, number}, p, func() error { return e.disk.writePart(batch, number, p, e.spread) })
}

// Seal ends the open batch, whose number is given, and returns its root.
func (e *Engine) Seal(number uint64) (merkle.Hash, error) {
	b := e.open
	if number != b.Batch {
		return merkle.Hash{}, fmt.Errorf("cannot seal batch %d: the open batch is %d", number, b.Batch)
	}
	if len(e.part.waves) > 0 {
		e.queuePart()
	}
	e.mirror.following.Wait()
	b.Height, b.Root = e.mirror.height, e.mirror.store.Root()
	e.learnRoot(b, b.frames(), b.Root)
	if len(b.gaps) == 0 && !e.disk.Watcher {
		e.saveSurvey(b)
	}
	e.scribe.queue(func() error {
		close(b.written)
		return nil
	})
	e.takeSnapshotIfDue(b)
	e.offerCursor(b)
	e.open = newBatch(number + 1)
	e.mu.Lock()
	defer e.mu.Unlock()
	e.batches[number] = b
	e.wakeArchivist()
	return b.Root, e.Err()
}

// Checkpoint returns once a restart would resume from the end of the sealed
// batch, with blob. It must be called for every batch, in order, and does not
// hold up Publish if another goroutine calls it.
func (e *Engine) Checkpoint(number uint64, blob []byte) error {
	e.checkpointing.Lock()
	defer e.checkpointing.Unlock()
	e.mu.Lock()
	b, last, decided := e.batches[number], e.saved.Batch, e.decided
	e.mu.Unlock()
	if b == nil || number != last+1 {
		return fmt.Errorf("cannot save batch %d: it must be sealed, and follow batch %d", number, last)
	}
	select {
	case <-b.written:
	case <-e.Done():
	}
	if err := e.Err(); err != nil {
		return err
	}
	b.final = min(decided, number)
	if err := e.disk.writeBatch(b, blob, &e.blobs); err != nil {
		e.stop(err)
		return err
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.saved = b; e.snapshot != nil && e.snapshot.batch == number {
		e.snapshots <- e.snapshot // there is one at a time, so there is room
	}
	e.wakeArchivist()
	return nil
}

// Finalize says that the ledger has made every batch up to number final, and
// returns at once. The final state follows as far as there are checkpoints.
func (e *Engine) Finalize(number uint64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if number > e.decided {
		e.decided = number
		e.wakeArchivist()
	}
}

// Root returns the true root of a sealed batch that is undecided, or the last final one.
func (e *Engine) Root(number uint64) (root merkle.Hash, ok bool) {
	if b := e.batch(number); b != nil {
		return b.Root, true
	}
	return root, false
}

func (e *Engine) batch(number uint64) *batch {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.batches[number]
}

// Done is closed when the engine has failed or been closed.
func (e *Engine) Done() <-chan struct{} { return e.stopped.Done() }

// Err returns why Done is closed, or nil while it is not.
func (e *Engine) Err() error { return context.Cause(e.stopped) }

// Close stops the engine, and returns the failure that stopped it earlier, if
// any. What came after the last Checkpoint is dropped, as in a crash.
func (e *Engine) Close() error {
	e.stop(ErrClosed)
	e.workers.Wait()
	e.checkpointing.Lock()
	defer e.checkpointing.Unlock()
	if err := e.Err(); !errors.Is(err, ErrClosed) {
		return err
	}
	return nil
}

// serve does the work from one queue until the engine stops.
func serve[T any](e *Engine, queue <-chan T, work func(T) error) {
	e.workers.Go(func() {
		for e.Err() == nil {
			select {
			case item := <-queue:
				if err := work(item); err != nil {
					e.stop(err)
				}
			case <-e.Done():
			}
		}
	})
}

func (e *Engine) wakeArchivist() { signal(e.wake) }

// signal is for a channel with room for one, whose receiver looks at what has changed.
func signal(to chan<- struct{}) {
	select {
	case to <- struct{}{}:
	default:
	}
}
