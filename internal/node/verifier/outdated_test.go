package verifier

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/ledgerclient/storytest"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
)

func TestAChallengerWithoutTheNextImageDefendsTheOldPeriodsToTheirEnd(t *testing.T) {
	t.Parallel()
	const oldBatches = 3
	w := newWeek(t, shortDay)
	at := 14*w.day + oldBatches*w.g.Limits.BatchBlocks - 1
	w.emptyBlocksTo(2)
	w.decree(ledger.Decree{Action: ledger.ScheduleUpgrade, Upgrade: ledger.Upgrade{Image: storytest.NextImage, Height: at}})
	w.emptyBlocksTo(14 * w.day)
	p := w.challenger("honest")
	w.catchUp(p.launch())
	w.stalled = true
	for w.height < at {
		w.block()
	}
	w.playUntil(p, func(s *ledger.State) bool { return s.Game().Counts().Stakes == 1 })

	w.stop(p)
	lie := &game.Back{Amount: weekBond, Until: w.height + 9, Entries: []game.Entry{{Batch: oldBatches, Parent: w.g.Opening.Root, Root: merkle.Hash{1}}}}
	w.submit(ledger.Sign(validatortest.Key("thief"), w.signingID, &ledger.Play{Tx: lie}))
	w.emptyBlocksTo(w.height + 1)
	p.launch()
	w.playUntil(p, func(s *ledger.State) bool { return s.Game().Counts().Duels > 0 && w.honestMoves(s) })
	w.playUntil(p, func(s *ledger.State) bool { return s.Final().Batch == oldBatches })
	require.ErrorIs(t, p.exit(), ledger.ErrUnknownImage)

	head := w.nodes[p].Load().Head.Get()
	require.Equal(t, at, head.Height, "it runs no frame of the new rules")
	root, _ := head.Truth.Root(oldBatches)
	w.solo.Read(func(s *ledger.State) { require.Equal(t, root, s.Final().Root) })
	require.Zero(t, w.balance("thief"))
}

func (w *week) emptyBlocksTo(height uint64) {
	for ; w.height < height; w.height++ {
		w.solo.Make()
	}
}

// honestMoves reports whether the honest key has yet to stake, or is to move in a duel.
func (w *week) honestMoves(s *ledger.State) bool {
	for d := range s.Game().Duels() {
		if d.Mover().Owner == game.Key(w.g.Balances[1].Address) {
			return true
		}
	}
	return s.Game().Counts().Stakes == 0
}

// playUntil makes blocks with no data, as fast as a node follows and plays them.
func (w *week) playUntil(p *peer, holds func(*ledger.State) bool) {
	for end := w.height + 2*w.g.Game.Window; ; w.height++ {
		pooled := w.solo.Pooled.Next()
		var done, due bool
		w.solo.Read(func(s *ledger.State) { done, due = holds(s), w.honestMoves(s) })
		if done {
			return
		}
		require.Less(w.t, w.height, end)
		require.Eventually(w.t, func() bool {
			n := w.nodes[p].Load()
			return n != nil && n.Head.Get() != nil && n.Ledger.Get().Height+8 >= w.height
		}, validatortest.Patience, 100*time.Microsecond)
		if due {
			w.awaitPool(pooled, 100*time.Millisecond)
		}
		w.solo.Make()
	}
}
