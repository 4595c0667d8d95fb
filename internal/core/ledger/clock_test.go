package ledger

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/machine/retired"
	"github.com/tidewell/quayside/internal/core/merkle"
)

var clockImage = merkle.Hash(retired.Images()[clockEdition].Hash)

type tags struct {
	height, paid uint64
	first        bool
}

func tagsOf(e *Effects) (all []tags) {
	for _, f := range e.Frames {
		all = append(all, tags{f.Height, f.Paid, f.First})
	}
	return all
}

func (w *world) stamped(basis, lead, item uint64) []byte {
	w.stamps = true
	return w.chunk(Stamp{basis, lead}.Marker(item), testFrame(100, 1, 1))
}

func (w *world) runTo(height uint64) { w.runUntil(func() bool { return w.height == height }) }

func TestAChunkHasItsStampsTagsInAnyBlockWithinItsLead(t *testing.T) {
	for lateBy := range uint64(6) {
		w, store := newWorld(t), outbox(1, 1)
		w.finalize(store.Root())
		w.block(w.sign(pauper, payout(store, 0, 1)))
		basis := w.height
		w.block(w.sign(pauper, payout(store, 1, 1)))
		w.runTo(basis + 1 + lateBy)
		w.restart()
		e := w.block(w.stamped(basis, 4, 0), w.stamped(basis, 4, 0))
		clock := max(basis+4, e.Height)
		require.Equal(t, []tags{{clock, 1, true}, {clock, 1, false}}, tagsOf(e))
		require.Equal(t, max(basis+3, e.Height), w.Passed())
	}
}

func TestAFirstFrameWaitsUntilItsSequencerHasSeenTheLast(t *testing.T) {
	w := newWorld(t)
	w.runTo(20)
	w.block(w.stamped(19, 3, 0))
	e := w.block(w.stamped(20, 3, 0), w.stamped(21, 3, 0), w.stamped(21, 3, 0))
	require.Equal(t, []tags{{23, 0, false}, {24, 0, true}, {24, 0, false}}, tagsOf(e))
}

func TestTheClockNeverPassesTheDueBlockOfAWaitingItem(t *testing.T) {
	w := newWorld(t)
	due := w.block(w.sign(alice, w.forced(0, 1))).Inbox[0].Due
	w.runTo(due - 2)
	e := w.block(w.stamped(due-2, MaxLead, 0), w.stamped(due-2, MaxLead, 1))
	require.Equal(t, frame.Forced, e.Frames[1].Kind)
	require.Equal(t, []tags{{due, 0, true}, {due, 0, false}, {due - 2 + MaxLead, 0, false}}, tagsOf(e))
}

func TestAnItemFollowsAFirstFrameThatIsLaterThanItsEntry(t *testing.T) {
	w := newWorld(t)
	w.runTo(20)
	w.block(w.stamped(20, 3, 0), w.sign(alice, w.forced(0, 1)))
	require.True(t, w.block(w.stamped(20, 3, 1)).Frames[0].First, "a key of block 21 could not sign it")
}

func TestAMarkerHoldsNoStampBeforeEdition4(t *testing.T) {
	w := newWorld(t, onEdition3)
	w.block(w.sign(alice, deposits(0, 1)))
	require.Equal(t, []tags{{2, 0, true}, {2, 0, false}}, tagsOf(w.block(w.stamped(1, 5, 0))))
	require.Zero(t, w.Clock())
}

// Challengers of the release before must be able to follow the ledger through the hold.
func TestTheClockWaitsForTheUpgradesHold(t *testing.T) {
	w := newWorld(t, onEdition3)
	w.seal()
	_, decree := w.schedule(clockImage, 700)
	w.block(decree)
	w.runUntil(func() bool { return w.Image() == clockImage })
	e := w.block(w.stamped(w.height, 5, 0))
	require.Equal(t, e.Height, e.Frames[1].Height)
	require.Zero(t, w.Clock())

	w.submit(w.back(carol, w.genesis.Game.MinBond, 1, outbox().Root()))
	w.runUntil(w.HasClock)
	e = w.block(w.stamped(w.height, 5, 0))
	require.Equal(t, e.Height+4, e.Frames[0].Height)
}

// A challenger of the earlier release could not decode such a block, and would stop while it still has periods to defend.
func TestForcedOperationsOfEdition4WaitForTheUpgradesHold(t *testing.T) { // GM902
	w := newWorld(t, onEdition3)
	w.seal()
	_, decree := w.schedule(clockImage, 700)
	w.block(decree)
	w.runUntil(func() bool { return w.Image() == clockImage })
	w.block(w.sign(bob, w.forced(0, 1)))
	unguard := frame.Sign(bob, w.SigningID(), frame.DomainForced, 1, 0, []frame.Op{{Kind: frame.Unguard}})
	w.refuses(ErrPaused, w.sign(bob, &Inbox{Sequence: 1, Forced: [][]byte{unguard}}))

	w.submit(w.back(carol, w.genesis.Game.MinBond, 1, outbox().Root()))
	w.runUntil(w.HasClock)
	require.Len(t, w.block(w.sign(bob, &Inbox{Sequence: 1, Forced: [][]byte{unguard}})).Inbox, 1)
}

// Whatever the operator stamps, the tags keep the bounds that users and verifiers rely on, and a hollow block gives them back.
func FuzzStamps(f *testing.F) {
	for seed := range uint64(8) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 0))
		w := newWorld(t, func(g *genesis.Genesis) { g.Limits.InboxBlocks = []uint64{4, 30}[seed%2] })
		w.stamps = true
		var clock, lastFirst uint64
		for sequence := uint64(0); w.height < 100; {
			var raws [][]byte
			for range random.IntN(4) {
				marker := Stamp{max(w.height+3, 15) - random.Uint64N(15), random.Uint64N(16)}.Marker(random.Uint64N(w.InboxAdded() + 1))
				if random.IntN(20) == 0 {
					marker = random.Uint64()
				}
				raws = append(raws, w.chunk(marker, testFrame(100, 1, 1), testFrame(70, 1, 1)))
			}
			if random.IntN(8) == 0 {
				raws, sequence = append(raws, w.sign(alice, w.forced(sequence, 2))), sequence+1
			}
			waiting := w.InboxWaiting()
			w.submit(raws...)
			raws = w.build()
			e := w.apply(raws...)
			for _, placed := range e.Frames {
				require.True(t, max(clock, e.Height) <= placed.Height && placed.Height < e.Height+MaxLead, "block %d has the clock %d", e.Height, placed.Height)
				if clock = placed.Height; placed.First {
					require.Less(t, lastFirst, e.Height)
					lastFirst = e.Height
				}
				require.LessOrEqual(t, e.Height-lastFirst, uint64(MaxLead))
				if len(waiting) > 0 {
					require.LessOrEqual(t, clock, waiting[0].Due)
				}
				if placed.Kind == frame.Forced {
					require.Greater(t, lastFirst+w.Limits().InboxBlocks, waiting[0].Due)
					waiting = waiting[1:]
				}
			}
			filled, err := HollowOf(e.Frames).Fill(raws)
			require.NoError(t, err)
			require.Equal(t, append([]frame.Placed{}, e.Frames...), filled)
			w.restart()
		}
	})
}
