package verifier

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
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/verifier/challenger"
	"github.com/tidewell/quayside/internal/node/verifier/disputelog"
	"github.com/tidewell/quayside/internal/node/verifier/history"
	"github.com/tidewell/quayside/internal/sys/net/budget"
)

const (
	// frameQueueBytes of blocks may wait for replay in memory: over 100 at 40,000 transactions a second.
	frameQueueBytes = 512 << 20
	// replayQueueBytes of checkpoints may wait with them while the game is still followed.
	replayQueueBytes = 512 << 20
	// maxQueuedBlocks bounds a queue of small blocks.
	maxQueuedBlocks = 4096
)

// facts is what reads need of the ledger's state after a block.
type facts struct {
	history.Position
	sealed  uint64
	final   ledger.Final
	paid    uint64
	escrows []ledger.Escrow
	catalog genesis.Catalog
	duels   int

	excess      uint64
	slowed      ledger.Slowdown
	inboxPlaced uint64
	signingID   frame.ChainID // of the next block
	image       merkle.Hash   // of the guest in force
	params      game.Params   // in force
	fees        genesis.Fees  // in force
	openingFee  uint64
	backingFrom uint64
	stateHash   merkle.Hash
	salesClosed error                // why no withdrawal can be sold
	overtime    *disputelog.Overtime // nil unless the next batch is undecided after its window
}

func factsOf(base *ledger.State) facts {
	return facts{
		Height: base.Height(), Transactions: base.Posted(),
		sealed: base.Sealed(), final: base.Final(), paid: base.Paid(), escrows: base.Escrows(), catalog: base.Catalog(),
		duels: base.Game().Counts().Duels, inboxPlaced: base.InboxPlaced(),
		excess: base.Excess(), slowed: base.Slowed(), image: base.Image(), signingID: base.SigningID(),
		fees: base.Fees(), openingFee: base.OpeningFee(), backingFrom: base.BackingFrom(),
		stateHash: base.Hash(), salesClosed: base.CheckSalesOpen(),
		params: base.Game().Params(), overtime: disputelog.OvertimeOf(base.Game()),
	}
}

// ledgerView is what the first stage publishes.
type ledgerView struct {
	facts
	floor      uint64 // outlines start after this batch
	outlines   []disputelog.Outline
	vouchers   []follow.Voucher
	challenger *challenger.Status // nil for a watcher, and before the first block
	// resumed stands for it in a status until then. A restored ledger makes no block before it sees a challenger.
	resumed *challenger.Status
}

// outline returns that of a batch's period, or nil.
func (v *ledgerView) outline(batch uint64) *disputelog.Outline {
	if batch <= v.floor {
		return nil
	}
	return disputelog.Find(v.outlines, batch)
}

// block is a ledger block on its way through the stages.
type block struct {
	history.Block
	facts
	received   time.Time
	seals      bool
	ended      uint64 // the last batch whose period has
	decided    []*disputelog.Story
	checkpoint *checkpoint // if one is due after it

	prepared     *replay.Block
	hollow       *ledger.Hollow // in place of Frames, if they must be fetched again
	frameBytes   int64          // what it holds of each queue's room
	replayBytes  int64
	historyBytes int64
	shed         bool // history had no room for it
	saved        bool // its checkpoint waits for history
}

// follower is the first stage, as a [follow.Machine]. It plays the game on each block, and queues it for replay.
type follower struct {
	*node
	opened   func()    // starts the later stages
	defender *defender // nil for a watcher
}

func (n *node) follow(ctx context.Context, opened func()) error {
	f := &follower{node: n}
	f.opened = func() {
		opened()
		if d := f.defender; d != nil {
			d.scouts.Go(func() { d.keepScouting(ctx) })
		}
	}
	err := follow.Run(ctx, follow.Config{
		Genesis: n.genesis, Data: n.lookout, Machine: f,
		Sources: append(n.lookout.Keepsakes(n.genesis), follow.Verifiers(n.genesis, n.up, n.cfg.Snapshot)...),
		Saves:   follow.Saves{AtSeals: true, Blocks: quietBlocks}, Log: n.log, Applying: &n.applying,
		SourcePatience: n.sourcePatience,
	})
	n.stop(err) // which ends the challenger's tasks
	if f.defender != nil {
		f.defender.Wait()
	}
	return err
}

// longChainWindows is the age from which a replay from genesis is much slower than a wait for a snapshot.
const longChainWindows = 10

// sourcePatience is a tenth of a window on a long chain. The nodes of a new one may list only each other.
func (n *node) sourcePatience(ctx context.Context) time.Duration {
	window := n.genesis.Game.PaceWindow() // the node has no state yet, and how long to wait does not depend on later terms
	if n.up.Statuses(ctx); n.up.Tip().Height < longChainWindows*window {
		return 0
	}
	return time.Duration(window/10) * n.genesis.BlockTime()
}

// Execute implements [follow.Machine].
func (f *follower) Execute(ctx context.Context, followed *follow.Block) (err error) {
	f.pause("follow", followed.Height)
	base, b := followed.State, newBlock(followed)
	f.base.Store(base)
	view := &ledgerView{facts: b.facts, vouchers: f.ledger.get().vouchers}
	if f.defender != nil {
		view.challenger = new(f.defender.act(ctx, base, followed.Effects))
	}
	b.decided = f.publish(view, base, followed.Effects)

	if followed.Save {
		b.checkpoint = &checkpoint{Batch: b.sealed, Chain: base.Marshal(), Records: f.chronicle.Records, sealed: b.seals}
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
	return send(ctx, f.toReplay, b)
}

// standing says whose room a client may use once it has proved key.
func (n *node) standing(key [32]byte) budget.Standing {
	base := n.base.Load()
	if base == nil {
		return budget.Stranger
	}
	n.applying.Lock()
	defer n.applying.Unlock()
	return ledgerclient.StandingOf(base, key)
}

// publish adds a block to the chronicle, completes its view and makes that the latest.
func (n *node) publish(view *ledgerView, base *ledger.State, effects *ledger.Effects) (decided []*disputelog.Story) {
	if view.final.Batch != n.ledger.get().final.Batch {
		view.vouchers = vouch(view.vouchers, base)
	}
	n.chronicleMu.Lock()
	defer n.chronicleMu.Unlock()
	n.chronicle.Forget(n.storedBatch.Load())
	decided, view.outlines = n.chronicle.Observe(effects, base.Game())
	view.floor = n.chronicle.Floor
	n.ledger.set(view)
	return decided
}

func newBlock(followed *follow.Block) *block {
	effects, after, postedBefore := followed.Effects, factsOf(followed.State), followed.PostedBefore
	summary := &api.BlockSummary{
		Height: after.Height, TimeMs: followed.Time.UnixMilli(),
		GameSlots: uint32(effects.Lanes[ledger.GameLane].Slots), DataSlots: uint32(effects.Lanes[ledger.DataLane].Slots),
		OrdinarySlots:    uint32(effects.Lanes[ledger.OrdinaryLane].Slots),
		FirstTransaction: postedBefore, Transactions: uint32(after.Transactions - postedBefore),
		FinalBatch: after.final.Batch, WithdrawalsPaid: after.paid, Duels: uint32(after.duels), InboxPlaced: after.inboxPlaced,
	}
	for _, lane := range effects.Lanes {
		summary.Bytes += uint64(lane.Bytes)
	}
	for _, placed := range effects.Frames {
		summary.FrameBytes += uint64(len(placed.Bytes))
	}
	b := &block{facts: after, received: time.Now(), seals: effects.Sealed != nil, ended: followed.State.Game().Sealed()}
	b.Block = history.Block{Summary: summary, Batch: after.sealed + 1, Frames: effects.Frames, Deeds: history.DeedsOf(effects)}
	if effects.SigningID != followed.State.ID() {
		b.SigningID = new(effects.SigningID)
	}
	if b.seals {
		b.Batch, summary.SealedBatch = after.sealed, after.sealed
	}
	return b
}
