package replica

import (
	"context"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/follow"
	"github.com/tidewell/quayside/internal/follow/replay"
)

// Player plays the dispute game on a replica's state. The first stage calls it, ahead of replay.
type Player interface {
	// Key returns the owner of its stakes.
	Key() game.Key
	// Forestall is called before a restart in mid-duel loads the state. It must not wait.
	Forestall(ctx context.Context, engine *replay.Engine, saved *Checkpoint)
	// Resume is called once the engine is open, and before anything is published.
	Resume(base *ledger.State)
	// Act is called after each block. It must not wait for replay.
	Act(ctx context.Context, base *ledger.State, effects *ledger.Effects)
	// InDuel reports whether it had one at its last block. Any goroutine may ask.
	InDuel() bool
	// Wait returns once all that Act started has ended.
	Wait()
}

// Recorder keeps what replay did. No duel needs that.
type Recorder interface {
	// Adopting is called before the replica starts afresh from a state, and its result once that is open.
	Adopting(start follow.Start) (adopted func() error, _ error)
	// Open is called once the engine is, and before anything is published. It returns the last block that it has.
	Open(base *ledger.State, engine *replay.Engine) (height uint64, _ error)
	// Results returns where to note what a block's frames do, or nil.
	Results(b *Block) *exchange.Recorder
	// Take is given each block once it is replayed, and replay waits for it.
	Take(ctx context.Context, b *Block) error
	// StoredBatch returns the last final batch whose story the replica need not keep.
	StoredBatch() uint64
	// AwaitSynced returns once a block is on the disk, or ctx has ended.
	AwaitSynced(ctx context.Context, height uint64)
	// Close is called once all tasks have ended.
	Close()
}

// unrecorded is the recorder of a node that serves no reads.
type unrecorded struct{ replica *Replica }

func (unrecorded) Adopting(follow.Start) (func() error, error) {
	return func() error { return nil }, nil
}
func (unrecorded) Open(*ledger.State, *replay.Engine) (uint64, error) { return 0, nil }
func (unrecorded) Results(*Block) *exchange.Recorder                  { return nil }
func (unrecorded) Take(context.Context, *Block) error                 { return nil }
func (u unrecorded) StoredBatch() uint64                              { return u.replica.Head.Get().Final.Batch }
func (unrecorded) AwaitSynced(context.Context, uint64)                {}
func (unrecorded) Close()                                             {}
