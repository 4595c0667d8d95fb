// Package posted is a sequencer's own view of the ledger and of the exchange
// after the last block. Keys and spent sequence numbers come from here.
//
// Each block is checked against the validators' signatures and run through the
// ledger's state machine, which gives a new [Head]. Then its frames are run,
// with no hashing, and with no second check of signatures that this group of
// sequencers checked itself.
//
// All of it can be recomputed from the ledger. A checkpoint, this node's or a
// peer's, only shortens that.
package posted

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell/quayside/internal/chain"
	"github.com/tidewell/quayside/internal/frame"
	"github.com/tidewell/quayside/internal/genesis"
	"github.com/tidewell/quayside/internal/replay"
	"github.com/tidewell/quayside/internal/rules"
	"github.com/tidewell/quayside/internal/sequencer/backlog"
	"github.com/tidewell/quayside/internal/sequencer/peer"
	"github.com/tidewell/quayside/internal/state"
	"github.com/tidewell/quayside/internal/uplink"
	"github.com/tidewell/quayside/internal/wake"
)

const (
	// keptChunks is far more than the log ever has unposted, so a leader can
	// always find which of its chunks the ledger took, and where.
	keptChunks = 4096
	// keptBlocks is how many blocks' fingerprints wait for the preview.
	keptBlocks = 64
	// pauseNotice is how many blocks before an upgrade acceptance stops, so that
	// what is accepted does not wait out the pause.
	pauseNotice = 4
	// maxTurn is the longest that running frames keeps readers out, give or take a frame.
	maxTurn = 10 * time.Millisecond
)

// Taken is a chunk on the ledger.
type Taken struct {
	backlog.Link
	Height uint64
}

// Head is the ledger after one block. It is never changed.
type Head struct {
	Height      uint64
	Seen        time.Time // when this node got it
	Chunk       backlog.Link
	Taken       []Taken // the last chunks, through Chunk
	Operator    genesis.Address
	Rotations   uint64 // of the operator's key
	Pausing     bool   // an upgrade has stopped data, or is about to
	Paid        uint64
	InboxPlaced uint64
	Inbox       []chain.InboxItem // waiting
}

// Block is the [Fingerprint] of each frame of a block.
type Block struct {
	Height uint64
	Frames []uint64
}

// Options is what a view is made of.
type Options struct {
	Genesis *genesis.Genesis
	Ledger  *uplink.Client
	Network *peer.Network
	Replica *backlog.Replica
	Path    string // of the checkpoint
	// A checkpoint is due after SaveEffort, or one unit for each key if that is
	// more. A node that starts twice that far behind a peer takes the peer's state.
	SaveEffort uint64
	Stop       func(error)
	Log        *slog.Logger
}

// View follows the ledger.
type View struct {
	Options
	// Advanced fires when Head changes, and Executed when Ran does.
	Advanced, Executed wake.Signal

	head, ran atomic.Pointer[Head]
	recent    atomic.Pointer[[]Block]
	synced    atomic.Bool

	// whole is held while chain and host stand at different blocks.
	whole   sync.Mutex
	chain   *chain.State
	effort  uint64  // see checkpointHead
	saved   uint64  // effort at the last checkpoint
	savedAt uint64  // and its height
	stagger float64 // keeps the nodes from loading their disks at the same moment
	saving  atomic.Bool
	writers sync.WaitGroup

	// cells is held for a few frames at a time, so admission never waits for a block.
	cells sync.RWMutex
	host  *rules.Host
}

// New returns a view that has nothing yet, and adds its protocol to the network.
func New(options Options) *View {
	v := &View{Options: options, stagger: 1 - rand.Float64()/3}
	v.recent.Store(new([]Block))
	v.Network.Handle(checkpointProtocol, v.serveCheckpoint)
	return v
}

// Head returns the newest block's head, or nil while the state is being loaded.
func (v *View) Head() *Head { return v.head.Load() }

// Ran returns the head of the last block whose frames have been run, or nil.
func (v *View) Ran() *Head { return v.ran.Load() }

// Recent returns the last blocks that were run, in order.
func (v *View) Recent() []Block { return *v.recent.Load() }

// Synced reports whether the view has reached the ledger's tip since the node started.
func (v *View) Synced() bool {
	if v.synced.Load() {
		return true
	}
	if ran, tip := v.Ran(), v.Ledger.Tip(); ran == nil || tip.Height == 0 || ran.Height < tip.Height {
		return false
	}
	v.synced.Store(true)
	return true
}

// Read passes read the state after some frame of block Ran or the next. Ran must not be nil.
func (v *View) Read(read func(rules.View)) {
	v.cells.RLock()
	defer v.cells.RUnlock()
	read(rules.NewView(v.host.State))
}

// Fork returns a copy of the state after a whole block. Ran must not be nil.
func (v *View) Fork() (*state.Store, *Head) {
	v.whole.Lock()
	defer v.whole.Unlock()
	return v.host.State.Copy(), v.Ran()
}

// Run follows the ledger until ctx ends.
func (v *View) Run(ctx context.Context) error {
	defer v.writers.Wait()
	if err := v.load(ctx); err != nil {
		return err
	}
	for {
		v.learnTip(ctx)
		err := v.Ledger.Follow(ctx, v.chain.Height()+1, v.apply)
		if !errors.Is(err, uplink.ErrPruned) || !v.copyFromPeer(ctx, 0) {
			return err
		}
	}
}

// learnTip waits for a first word of the tip. Otherwise the first block
// fetched would pass for it, and the view for synced.
func (v *View) learnTip(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		v.Ledger.Statuses(ctx)
		cancel()
	}()
	for ctx.Err() == nil && v.Ledger.Tip().Height == 0 {
		time.Sleep(5 * time.Millisecond)
	}
}

func (v *View) apply(block uplink.Block) error {
	v.whole.Lock()
	defer v.whole.Unlock()
	effects, err := block.Apply(v.chain)
	if err != nil {
		return err
	}
	taken := v.Head().Taken
	for _, chunk := range effects.Chunks {
		taken = append(taken, Taken{backlog.Link{Number: chunk.Number, Hash: chunk.Hash}, effects.Height})
	}
	head := headOf(v.chain, taken[max(0, len(taken)-keptChunks):])
	v.head.Store(head)
	v.Advanced.Notify()

	recent := v.Recent()
	recent = append(recent[max(0, len(recent)+1-keptBlocks):], Block{effects.Height, v.execute(effects)})
	v.recent.Store(&recent)
	v.ran.Store(head)
	v.Executed.Notify()
	v.saveIfDue()
	return nil
}

func headOf(s *chain.State, taken []Taken) *Head {
	head := &Head{Height: s.Height(), Seen: time.Now(), Taken: taken, Operator: s.Operator(), Rotations: s.Rotations(),
		Paid: s.Paid(), InboxPlaced: s.InboxPlaced(), Inbox: s.InboxWaiting()}
	head.Chunk.Number, head.Chunk.Hash = s.LastChunk()
	upgrade, scheduled := s.Upgrade()
	head.Pausing = scheduled && s.Height()+pauseNotice >= upgrade.Height
	return head
}

// authenticate returns whether each frame's signatures hold. It checks only
// those that did not come through a sequencer's gate.
func (v *View) authenticate(effects *chain.Effects) []bool {
	authentic, log := make([]bool, len(effects.Frames)), v.Replica.Log()
	for _, chunk := range effects.Chunks {
		made := log.Made(backlog.Link{Number: chunk.Number, Hash: chunk.Hash})
		for i := chunk.Start; i < chunk.End; i++ {
			authentic[i] = made
		}
	}
	var others []frame.Placed
	for i, placed := range effects.Frames {
		if !authentic[i] {
			others = append(others, placed)
		}
	}
	verdicts := replay.Authenticate(v.chain.ID(), v.host.State, others)
	for i := range authentic {
		if !authentic[i] {
			authentic[i], verdicts = verdicts[0], verdicts[1:]
		}
	}
	return authentic
}

// execute runs a block's frames, and returns their fingerprints.
func (v *View) execute(effects *chain.Effects) []uint64 {
	authentic := v.authenticate(effects)
	prints := make([]uint64, len(effects.Frames))
	for i := 0; i < len(prints); {
		asked := time.Now()
		v.cells.Lock()
		// On a busy machine readers are slow to leave. Keeping the lock for as long
		// as it took to get gives this side its half, and on an idle one is one frame.
		until := time.Now().Add(min(time.Since(asked), maxTurn))
		for more := true; more; more = i < len(prints) && time.Now().Before(until) {
			placed := effects.Frames[i]
			v.host.Recorder.Reset()
			v.host.Apply(placed, authentic[i])
			prints[i] = Fingerprint(placed.Bytes, v.host.Recorder)
			v.effort += uint64(len(v.host.Recorder.Outcomes))
			i++
		}
		v.cells.Unlock()
	}
	v.effort += blockEffort
	return prints
}
