package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/tidewell/quayside/internal/frame"
	"github.com/tidewell/quayside/internal/merkle"
	"github.com/tidewell/quayside/internal/rules"
)

const (
	// partBytes is about how much of a batch goes in one file, and so how much
	// of one is in memory when it is written or read.
	partBytes = 16 << 20
	// maxQueuedParts may wait for the disk, 256 MiB, before Apply does.
	maxQueuedParts = 16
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
	// Watcher says that the caller will not duel. The engine then saves a copy of
	// the state, and some time, by not working out frame roots before they are asked for.
	Watcher bool

	// Tests set these to reach every path with little data.
	partBytes       int
	snapshotBatches uint64
	held            bool // from the start
}

// Checkpoint is the end of a batch. Batch 0 is the opening state.
type Checkpoint struct {
	Batch  uint64
	Height uint64 // of the last ledger block applied before the batch was sealed
	Root   merkle.Hash
	Blob   []byte // the caller's own state at that point
}

// Engine replays the posted order, and can answer for any frame of any
// undecided batch. One goroutine calls Apply and Seal; the rest are safe from any.
//
// A failed write or a damaged file stops the engine for good. Done is then
// closed, and every method that can fail returns the cause.
type Engine struct {
	head    *executor
	mirror  mirror
	disk    disk
	resumed Checkpoint
	// unapplied is the latest block given to Prepare, until it is applied. While it is nil, replay is idle.
	unapplied atomic.Pointer[Block]
	pace      pace

	// These belong to the goroutine that calls Apply and Seal.
	open          *batch
	part          *part
	rebasing      sync.WaitGroup
	snapshotAt    uint64
	sinceSnapshot int // bytes of parts

	writes    chan func() error
	snapshots chan *snapshot
	wake      chan struct{} // tells the archivist that there may be work
	stopped   context.Context
	stop      context.CancelCauseFunc
	workers   sync.WaitGroup

	checkpointing sync.Mutex

	mu            sync.Mutex
	batches       map[uint64]*batch // the sealed ones still on disk
	saved         *batch            // the latest checkpoint
	decided       uint64            // the latest batch given to Finalize
	onDisk        uint64            // the batch of the snapshot on disk
	snapshotBytes int               // its size
	snapshot      *snapshot         // one that is taken and not yet written
	inquiries     []*inquiry

	final finalState
}

// Resumed returns the checkpoint at which the engine started. The first block
// to apply is the one after its Height.
func (e *Engine) Resumed() Checkpoint { return e.resumed }

// Prepare starts checking the signatures of one ledger block's frames, and
// returns at once. A caller that is behind should prepare a block or two ahead
// of the one that it applies. The frames must not change afterwards.
func (e *Engine) Prepare(height uint64, frames []frame.Placed) *Block {
	b := &Block{Height: height, Frames: frames, verdicts: make([]verdict, len(frames))}
	e.pace.behind.Store(e.unapplied.Swap(b) != nil)
	e.head.authenticator.cores.confine(e.pace.cores())
	e.head.authenticator.start(b)
	return b
}

// Apply waits for the block's signatures, runs its frames and adds them to the
// open batch. It appends what happened to recorder. It calls publish just before
// readers can see the block, while none is reading. Either may be nil.
func (e *Engine) Apply(b *Block, recorder *rules.Recorder, publish func()) error {
	if err := e.Err(); err != nil {
		return err
	}
	var full []*part // queued only afterwards, since a slow disk must not keep the block from readers
	e.head.apply(b, recorder, func(f *frame.Placed) {
		if e.part.add(f); e.part.size() >= cmp.Or(e.disk.partBytes, partBytes) {
			full = append(full, e.cutPart())
		}
	})
	e.advance(b.Height, publish)
	for _, p := range full {
		e.queuePart(p)
	}
	if e.unapplied.CompareAndSwap(b, nil) {
		e.wakeArchivist()
	}
	return e.Err()
}

func (e *Engine) cutPart() *part {
	done := e.part
	e.part = newPart(len(done.journal))
	e.head.store.Record(&e.part.journal)
	return done
}

func (e *Engine) queuePart(p *part) {
	batch, number := e.open.Batch, len(e.open.parts)
	e.open.parts = append(e.open.parts, partInfo{Frames: uint32(len(p.frames)), Bytes: uint32(p.size())})
	e.sinceSnapshot += p.size()
	e.queue(func() error {
		defer p.recycle()
		return e.disk.writePart(batch, number, p)
	})
}

func (e *Engine) queue(write func() error) {
	select {
	case e.writes <- write:
	case <-e.Done():
	}
}

// Seal ends the open batch, whose number is given, and returns its root.
func (e *Engine) Seal(number uint64) (merkle.Hash, error) {
	b := e.open
	if number != b.Batch {
		return merkle.Hash{}, fmt.Errorf("cannot seal batch %d: the open batch is %d", number, b.Batch)
	}
	if len(e.part.frames) > 0 {
		e.queuePart(e.cutPart())
	}
	b.Height, b.Root = e.mirror.height, e.head.store.Root()
	e.queue(func() error {
		close(b.written)
		e.wakeArchivist()
		return nil
	})
	e.takeSnapshotIfDue(b)
	e.open = newBatch(number + 1)
	e.mu.Lock()
	defer e.mu.Unlock()
	e.batches[number] = b
	return b.Root, e.Err()
}

// Checkpoint returns once a restart would resume from the end of the sealed
// batch, with blob. It must be called for every batch, in order, and does not
// hold up Apply if another goroutine calls it.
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
	if err := e.disk.writeBatch(b, blob); err != nil {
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

func (e *Engine) wakeArchivist() {
	select {
	case e.wake <- struct{}{}:
	default:
	}
}
