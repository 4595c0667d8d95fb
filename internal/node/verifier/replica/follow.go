package replica

import (
	"context"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/follow"
	"github.com/tidewell/quayside/internal/follow/replay"
	"github.com/tidewell/quayside/internal/node/verifier/disputelog"
	"github.com/tidewell/quayside/internal/node/verifier/history"
)

const (
	// FrameQueueBytes of blocks may wait for replay in memory: over 100 at 40,000 transactions a second.
	FrameQueueBytes = 512 << 20
	// replayQueueBytes of checkpoints may wait with them while the game is still followed.
	replayQueueBytes = 512 << 20
	// MaxQueuedBlocks bounds a queue of small blocks.
	MaxQueuedBlocks = 4096
)

// Facts is what reads need of the ledger's state after a block.
type Facts struct {
	history.Position
	Passed  uint64 // see [ledger.State.Passed]
	Sealed  uint64
	Final   ledger.Final
	Paid    uint64
	Escrows []ledger.Escrow
	Catalog genesis.Catalog
	Duels   int

	Excess        uint64
	Slowed        ledger.Slowdown
	InboxPlaced   uint64
	NextSigningID frame.ChainID // of the next block
	Image         merkle.Hash   // of the guest in force
	Edition3      bool          // the ledger's own rules of that edition have begun
	LacksImage    bool          // so the node only defends the periods from before it
	Params        game.Params   // in force
	HeldParams    game.Params   // of the batches after HeldAfter
	HeldAfter     uint64        // the last batch before a hold that is under way, or 0
	Fees          genesis.Fees  // in force
	PostingKey    genesis.Address
	OpeningFee    uint64
	BackingFrom   uint64
	StateHash     merkle.Hash
	SalesClosed   error                // why no withdrawal can be sold
	Overtime      *disputelog.Overtime // nil unless the next batch is undecided after its window
}

// factsOf returns those of a state.
func factsOf(base *ledger.State) Facts {
	hold, _ := base.Hold()
	next := base.Game().Params()
	if hold.Amendment != nil {
		next = hold.Amendment.Game
	}
	return Facts{
		Height: base.Height(), Transactions: base.Posted(), Passed: base.Passed(),
		Sealed: base.Sealed(), Final: base.Final(), Paid: base.Paid(), Escrows: base.Escrows(), Catalog: base.Catalog(),
		Duels: base.Game().Counts().Duels, InboxPlaced: base.InboxPlaced(),
		Excess: base.Excess(), Slowed: base.Slowed(), Image: base.Image(), NextSigningID: base.SigningID(),
		Fees: base.Fees(), OpeningFee: base.OpeningFee(), BackingFrom: base.BackingFrom(), PostingKey: base.Operator(),
		StateHash: base.Hash(), SalesClosed: base.CheckSalesOpen(), LacksImage: base.CheckImage() != nil, Edition3: base.HasEdition3(),
		Params: base.Game().Params(), HeldParams: next, HeldAfter: hold.Through, Overtime: disputelog.OvertimeOf(base.Game()),
	}
}

// LedgerView is what the first stage publishes.
type LedgerView struct {
	Facts
	Floor    uint64 // outlines start after this batch
	outlines []disputelog.Outline
	outlook  game.Outlook
	Vouchers []follow.Voucher
}

// Outline returns that of a batch's period, or nil.
func (v *LedgerView) Outline(batch uint64) *disputelog.Outline {
	if batch <= v.Floor {
		return nil
	}
	return disputelog.Find(v.outlines, batch)
}

// Block is a ledger block on its way through the stages.
type Block struct {
	history.Block
	Facts
	received   time.Time
	Seals      bool
	Saved      bool   // a checkpoint waits for it to be recorded
	ended      uint64 // the last batch whose period has
	decided    []*disputelog.Story
	checkpoint *Checkpoint // if one is due after it

	prepared    *replay.Block
	hollow      *ledger.Hollow // in place of Frames, if they must be fetched again
	frameBytes  int64          // what it holds of each queue's room
	replayBytes int64
}

// follower is the first stage, as a [follow.Machine]. It plays the game on each block, and queues it for replay.
type follower struct {
	*Replica
	opened func() // starts the later stages
}

func (r *Replica) follow(ctx context.Context, opened func()) error {
	return follow.Run(ctx, follow.Config{
		Genesis: r.Genesis, Data: r.Lookout, Machine: &follower{Replica: r, opened: opened},
		Sources: r.sources(), Anchors: follow.Anchors(r.Genesis, r.Up),
		Saves: follow.Saves{AtSeals: true, Blocks: QuietBlocks}, Log: r.Log, Applying: &r.applying,
		SourcePatience: r.sourcePatience, FollowsHolds: r.Player != nil, KeepsHistory: r.Player == nil,
	})
}

// longChainWindows is the age from which a replay from genesis is much slower than a wait for a snapshot.
const longChainWindows = 10

// sourcePatience is a tenth of a window on a long chain. The nodes of a new one may list only each other.
func (r *Replica) sourcePatience(ctx context.Context) time.Duration {
	window := r.Genesis.Game.PaceWindow() // the node has no state yet, and how long to wait does not depend on later terms
	if r.Up.Statuses(ctx); r.Up.Tip().Height < longChainWindows*window {
		return 0
	}
	return time.Duration(window/10) * r.Genesis.BlockTime()
}

// Execute implements [follow.Machine].
func (f *follower) Execute(ctx context.Context, followed *follow.Block) (err error) {
	f.Pause("follow", followed.Height)
	base, b := followed.State, NewBlock(followed)
	f.base.Store(base)
	view := &LedgerView{Facts: b.Facts, Vouchers: f.Ledger.Get().Vouchers}
	if f.Player != nil {
		f.Player.Act(ctx, base, followed.Effects)
	}
	canReplay := !f.Ledger.Get().LacksImage
	b.decided = f.publish(view, base, followed.Effects)
	if !canReplay {
		return nil
	}

	if followed.Save {
		b.checkpoint = &Checkpoint{Batch: b.Sealed, Chain: base.Marshal(), Records: f.chronicle.Records, sealed: b.Seals, long: b.Params.IsLong()}
		if b.checkpoint.Chronicle, err = f.chronicle.Marshal(); err != nil {
			return err
		}
		// However large the ledger's state, a checkpoint must leave room to go on following the game.
		b.replayBytes += min(int64(len(b.checkpoint.Chain)+len(b.checkpoint.Chronicle)), replayQueueBytes/4)
	}
	if !f.queueFrames(b) {
		if err := f.frameRoom.Acquire(ctx, b.frameBytes); err != nil {
			return err
		}
	}
	if err := f.replayRoom.Acquire(ctx, b.replayBytes); err != nil {
		return err
	}
	return Send(ctx, f.toReplay, b)
}

// publish adds a block to the chronicle, completes its view and makes that the latest.
func (r *Replica) publish(view *LedgerView, base *ledger.State, effects *ledger.Effects) (decided []*disputelog.Story) {
	if view.Final.Batch != r.Ledger.Get().Final.Batch {
		view.Vouchers = vouch(view.Vouchers, base)
	}
	view.outlook = r.outlook(base, r.Head.Get().Truth)
	r.chronicleMu.Lock()
	defer r.chronicleMu.Unlock()
	r.chronicle.Forget(r.Recorder.StoredBatch())
	decided, view.outlines = r.chronicle.Observe(effects, base.Game())
	view.Floor = r.chronicle.Floor
	r.Ledger.Set(view)
	return decided
}

// NewBlock returns a followed block, yet to be replayed.
func NewBlock(followed *follow.Block) *Block {
	effects, after, postedBefore := followed.Effects, factsOf(followed.State), followed.PostedBefore
	summary := &api.BlockSummary{
		Height: after.Height, TimeMs: followed.Time.UnixMilli(),
		GameSlots: uint32(effects.Lanes[ledger.GameLane].Slots), DataSlots: uint32(effects.Lanes[ledger.DataLane].Slots),
		OrdinarySlots:    uint32(effects.Lanes[ledger.OrdinaryLane].Slots),
		FirstTransaction: postedBefore, Transactions: uint32(after.Transactions - postedBefore),
		FinalBatch: after.Final.Batch, WithdrawalsPaid: after.Paid, Duels: uint32(after.Duels), InboxPlaced: after.InboxPlaced,
		Clocks: clocksOf(effects, postedBefore),
	}
	for _, lane := range effects.Lanes {
		summary.Bytes += uint64(lane.Bytes)
	}
	for _, placed := range effects.Frames {
		summary.FrameBytes += uint64(len(placed.Bytes))
	}
	b := &Block{Facts: after, received: time.Now(), Seals: effects.Sealed != nil, ended: followed.State.Game().Sealed()}
	b.Block = history.Block{Summary: summary, Batch: after.Sealed + 1, Frames: effects.Frames, Deeds: history.DeedsOf(effects)}
	if effects.SigningID != followed.State.ID() {
		b.SigningID = new(effects.SigningID)
	}
	if b.Seals {
		b.Batch, summary.SealedBatch = after.Sealed, after.Sealed
	}
	return b
}
