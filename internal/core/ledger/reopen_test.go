package ledger

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/sys/knownbug"
)

// pausedFor returns a world with an undecided batch, in the pause of a decree. Its act has brought the ledger's frame to edition 1, which has no holds.
func pausedFor(t *testing.T, action Action) *world {
	w := newWorld(t, onEdition1)
	w.act(era.Resume)
	w.seal()
	at := w.height + 700
	w.block(w.decree(Decree{Action: action, Upgrade: Upgrade{w.successor(), at}, Amendment: Amendment{Height: at, Terms: w.Terms()}}, 5))
	w.runUntil(func() bool { return w.height > at })
	return w
}

func (w *world) decideAll() {
	w.backAll(carol, merkle.Hash{5})
	w.runUntil(func() bool { return !w.Paused() && !w.Backlogged() })
}

func TestCancelsGoFirstAfterEveryStop(t *testing.T) {
	cancelled := func(w *world, action Action) *world {
		w.block(w.decree(Decree{Serial: w.Decrees(), Action: action}, 5))
		return w
	}
	decided := func(w *world) *world {
		w.decideAll()
		return w
	}
	for name, stopped := range map[string]func() *world{
		"an upgrade":            func() *world { return decided(pausedFor(t, ScheduleUpgrade)) },
		"an amendment":          func() *world { return decided(pausedFor(t, ScheduleAmendment)) },
		"a cancelled upgrade":   func() *world { return cancelled(pausedFor(t, ScheduleUpgrade), CancelUpgrade) },
		"a cancelled amendment": func() *world { return cancelled(pausedFor(t, ScheduleAmendment), CancelAmendment) },
		"an upgrade that is put off": func() *world {
			w := pausedFor(t, ScheduleUpgrade)
			w.block(w.decree(Decree{Serial: w.Decrees(), Action: ScheduleUpgrade, Upgrade: Upgrade{w.successor(), w.height + 700}}, 5))
			return w
		},
		"a restore in a pause": func() *world {
			w := newWorld(t)
			w.seal()
			w.scheduleTerms(700, func(t *genesis.Terms) { *t = t.WithWindow(302_400, 7); t.Game.MinBond *= 11 })
			w.runThrough(701)
			w.act(era.Restore)
			require.Empty(t, w.InboxWaiting(), "a frame would prolong the pause")
			return decided(w)
		},
		"a backlog": func() *world {
			w := newWorld(t, defaultCaps)
			for !w.Backlogged() {
				w.fill(50, testFrame(100, 1, frame.MaxFrameWork))
			}
			return decided(w)
		},
	} {
		w := stopped()
		e := w.block(w.chunk(0, testFrame(60, 1, 1)))
		require.Equal(t, []frame.Kind{frame.Upgrade, frame.Sequenced}, kindsOf(e.Frames), name)
		item := ownFrameOf(t, e.Frames[0])
		require.Equal(t, []uint64{e.Height + w.Limits().ReopeningBlocks(), w.skip.To}, []uint64{item.TradesFrom, item.NextNumber}, name)
		require.Empty(t, w.block().Frames, name)
	}
}

// Sequencers take no cancel during a backlog, but the inbox stays open.
func TestAForcedOrderCannotTakeTheQuotesThatABacklogHasStranded(t *testing.T) { // RU81
	w := newWorld(t, defaultCaps)
	for !w.Backlogged() {
		w.fill(50, testFrame(100, 1, frame.MaxFrameWork))
	}
	force := func(sequence uint64, op frame.OpKind) []byte {
		return w.sign(alice, &Inbox{Sequence: sequence, Forced: [][]byte{frame.Sign(bob, w.SigningID(), frame.DomainForced, 1, 0, []frame.Op{{Kind: op}})}})
	}
	require.Len(t, w.block(force(0, frame.Cancel)).Inbox, 1, "a cancel needs no frame before it")
	w.block(force(1, frame.PlaceOrder), force(2, frame.Replace))
	w.restart()
	var placed []frame.Placed
	for len(w.InboxWaiting()) > 0 {
		placed = append(placed, w.block().Frames...)
	}
	require.Equal(t, []frame.Kind{frame.Forced, frame.Upgrade, frame.Forced, frame.Forced}, kindsOf(placed))
	require.Greater(t, ownFrameOf(t, placed[1]).TradesFrom, placed[3].Height)
}

func TestNoChunkOvertakesTheLedgersFrameInALongInbox(t *testing.T) {
	w := newWorld(t)
	for sequence := range uint64(5) {
		w.block(w.sign(alice, deposits(sequence, w.Limits().InboxItems)))
	}
	w.act(era.Resume)
	w.submit(w.chunk(0, testFrame(60, 1, 1)))
	var kinds []frame.Kind
	for range 3 {
		kinds = append(kinds, kindsOf(w.block().Frames)...)
		w.restart()
	}
	require.Equal(t, []frame.Kind{frame.Upgrade, frame.Sequenced}, kinds[slices.Index(kinds, frame.Upgrade):])
}

func TestAnIdleChainsLastFinalBatchStaysRecent(t *testing.T) {
	endIdleness(t, newWorld(t, onEdition3), 1)
	endIdleness(t, newWorld(t), genesis.DefaultLimits().InboxBlocks) // with the clock it overtakes no chunk
}

// endIdleness expects the ledger's frame that many blocks after the chain has become idle.
func endIdleness(t *testing.T, w *world, wait uint64) {
	w.runThrough(idleBlocks + wait - 1)
	require.Zero(t, w.Posted())
	require.Zero(t, w.Sealed())
	e := w.block()
	require.Len(t, e.Frames, 1)
	require.Zero(t, ownFrameOf(t, e.Frames[0]).TradesFrom, "no owner was kept from its quotes")

	w.runUntil(func() bool { return w.Sealed() == 1 })
	w.backAll(carol, merkle.Hash{5})
	w.runUntil(func() bool { return w.Final().Batch == 1 })
	w.block()
	require.Greater(t, w.Final().SealedAt, uint64(idleBlocks))
	require.EqualValues(t, 1, w.Posted())
}

func TestAnIdleChainOfEdition1SealsABatch(t *testing.T) {
	const symptom = "nothing can be archived or pruned"
	knownbug.Expect(t, knownbug.Bug{ID: "AR3", Symptom: symptom}, func(t *testing.T) {
		w := newWorld(t, onEdition1)
		w.runThrough(idleBlocks + 100)
		require.NotZero(t, w.Sealed(), symptom)
	})
}
