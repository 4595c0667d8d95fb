package verifier

import (
	"context"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/chain"
	"github.com/tidewell/quayside/internal/history"
	"github.com/tidewell/quayside/internal/replay"
	"github.com/tidewell/quayside/internal/uplink"
	"github.com/tidewell/quayside/internal/verifier/chronicle"
)

const (
	// replayQueueBytes of blocks may wait for replay while the game is still
	// followed: over 100 blocks at 40,000 transactions a second.
	replayQueueBytes = 512 << 20
	// maxQueuedBlocks bounds a queue of small blocks.
	maxQueuedBlocks = 4096
)

// facts is what reads need of the ledger's state after a block.
type facts struct {
	history.Position
	sealed  uint64
	final   chain.Final
	paid    uint64
	escrows []chain.Escrow
	duels   int
}

func factsOf(ledger *chain.State) facts {
	return facts{
		Position: history.Position{Height: ledger.Height(), Transactions: ledger.Posted()},
		sealed:   ledger.Sealed(), final: ledger.Final(), paid: ledger.Paid(), escrows: ledger.Escrows(),
		duels: ledger.Game().Counts().Duels,
	}
}

// ledgerView is what the first stage publishes.
type ledgerView struct {
	facts
	floor      uint64 // outlines start after this batch
	outlines   []chronicle.Outline
	vouchers   []voucher
	challenger *api.Challenger // nil for a watcher
	trouble    string          // why the challenger cannot stake
}

func (v *ledgerView) outline(batch uint64) *chronicle.Outline {
	if batch <= v.floor || batch > v.floor+uint64(len(v.outlines)) {
		return nil
	}
	return &v.outlines[batch-v.floor-1]
}

// block is a ledger block on its way through the stages.
type block struct {
	history.Block
	facts
	received   time.Time
	seals      bool
	decided    []*chronicle.Story
	checkpoint *checkpoint // if one is due after it

	prepared     *replay.Block
	replayBytes  int64 // what it holds of each queue's room
	historyBytes int64
	shed         bool // history had no room for it
}

// follow is the first stage. It owns the ledger's state.
func (n *node) follow(ctx context.Context, ledger *chain.State) error {
	var c *challenger
	if n.key != nil {
		c = newChallenger(n)
		defer c.tasks.Wait()
	}
	// The challenger's tasks end only once the node has stopped.
	err := n.followBlocks(ctx, ledger, c)
	n.stop(err)
	return err
}

func (n *node) followBlocks(ctx context.Context, ledger *chain.State, c *challenger) error {
	savedAt := ledger.Height()
	return n.up.Follow(ctx, ledger.Height()+1, func(signed uplink.Block) error {
		n.pause("follow", signed.Height)
		received := time.Now()
		before := ledger.Posted()
		effects, err := signed.Apply(ledger)
		if err != nil {
			return err
		}
		view := &ledgerView{facts: factsOf(ledger), vouchers: n.ledger.get().vouchers}
		if c != nil {
			view.challenger, view.trouble = c.act(ctx, ledger, effects)
		}
		b := newBlock(signed, effects, view.facts, before)
		b.received, b.decided = received, n.publish(view, ledger, effects)

		if b.seals || ledger.OpenFrames() == 0 && b.Height >= savedAt+quietBlocks {
			savedAt, b.checkpoint = b.Height, &checkpoint{Batch: b.sealed, Chain: ledger.Marshal(), sealed: b.seals}
			if b.checkpoint.Chronicle, err = n.chronicle.Marshal(); err != nil {
				return err
			}
			b.replayBytes += int64(len(b.checkpoint.Chain) + len(b.checkpoint.Chronicle))
		}
		b.replayBytes = min(b.replayBytes, replayQueueBytes)
		if err := n.replayRoom.Acquire(ctx, b.replayBytes); err != nil {
			return err
		}
		return send(ctx, n.toReplay, b)
	})
}

// publish adds a block to the chronicle, completes its view and makes that the latest.
func (n *node) publish(view *ledgerView, ledger *chain.State, effects *chain.Effects) (decided []*chronicle.Story) {
	if view.final.Batch != n.ledger.get().final.Batch {
		view.vouchers = vouch(view.vouchers, ledger)
	}
	n.chronicleMu.Lock()
	defer n.chronicleMu.Unlock()
	n.chronicle.Forget(n.storedBatch.Load())
	decided, view.outlines = n.chronicle.Observe(effects, ledger.Game())
	view.floor = n.chronicle.Floor
	n.ledger.set(view)
	return decided
}

func newBlock(signed uplink.Block, effects *chain.Effects, after facts, postedBefore uint64) *block {
	summary := &api.BlockSummary{
		Height: after.Height, TimeMs: signed.Time.UnixMilli(),
		GameSlots: uint32(effects.Lanes[chain.GameLane].Slots), DataSlots: uint32(effects.Lanes[chain.DataLane].Slots),
		OrdinarySlots:    uint32(effects.Lanes[chain.OrdinaryLane].Slots),
		FirstTransaction: postedBefore, Transactions: uint32(after.Transactions - postedBefore),
		FinalBatch: after.final.Batch, WithdrawalsPaid: after.paid, Duels: uint32(after.duels),
	}
	for _, lane := range effects.Lanes {
		summary.Bytes += uint64(lane.Bytes)
	}
	for _, placed := range effects.Frames {
		summary.FrameBytes += uint64(len(placed.Bytes))
	}
	b := &block{facts: after, seals: effects.Sealed != nil, replayBytes: int64(summary.Bytes)}
	b.Block = history.Block{Summary: summary, Batch: after.sealed + 1, Frames: effects.Frames}
	if b.seals {
		b.Batch, summary.SealedBatch = after.sealed, after.sealed
	}
	return b
}
