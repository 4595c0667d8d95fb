package ledger

import (
	"errors"
	"testing"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/merkle"
)

const decreeAt = 4607 // two windows on, in the middle of a batch and of a period

func (w *world) scheduleTerms(at uint64, edit func(*genesis.Terms)) genesis.Terms {
	terms := w.Terms()
	edit(&terms)
	w.block(w.decree(Decree{Serial: w.Decrees(), Action: ScheduleAmendment, Amendment: Amendment{Height: at, Terms: terms}}, 7))
	return terms
}

func (w *world) scheduleImage(at uint64) {
	w.block(w.decree(Decree{Serial: w.Decrees(), Action: ScheduleUpgrade, Upgrade: Upgrade{Image: w.successor(), Height: at}}, 7))
}

func (w *world) runThrough(height uint64) {
	for w.height < height {
		w.block()
	}
}

// reachDecree runs through block decreeAt, with a period of three batches that it ends. It returns that period's entry.
func (w *world) reachDecree() []game.Entry {
	w.runThrough(decreeAt - 35)
	w.sealSome(Records{}, 2)
	w.runThrough(decreeAt - 2)
	w.block(w.chunk(0, testFrame(100, 1, 1)))
	w.block()
	w.restart()
	return []game.Entry{{Batch: 3}}
}

func longerClock(t *genesis.Terms) { t.Game.Clock++ }

func TestAnUpgradeHoldsBackLaterPeriodsAndNotData(t *testing.T) {
	w := newWorld(t, longWindow)
	w.scheduleImage(decreeAt)
	next := w.scheduleTerms(decreeAt, func(t *genesis.Terms) { longerClock(t); t.Limits.BlockWork-- })
	_, usualLimit := w.Backlog()
	w.reachDecree()
	expect(t, "the image of new frames", w.Image(), newImage)
	expect(t, "the caps", w.Limits(), next.Limits)
	expect(t, "the clock", w.game.Params().Clock, next.Game.Clock-1)
	e := w.block(w.chunk(0, testFrame(100, 1, 1)))
	if kinds := kindsOf(e.Frames); len(kinds) != 2 || kinds[0] != frame.Upgrade || e.Image != oldImage {
		t.Fatalf("the next block has frames %v, and is judged by %s", kinds, e.Image.Short())
	}

	judged := false
	w.machines = Machines{newImage: toyStep, oldImage: func(frame.ChainID, Batch, uint64, merkle.Hash, []byte) (merkle.Hash, error) {
		judged = true
		return merkle.Hash{}, errors.New("seen")
	}}
	_, _ = w.step(3, 0, merkle.Hash{}, nil)
	expect(t, "the old image judges an old period", judged, true)

	bond := w.game.Params().MinBond
	w.block(w.back(alice, bond, 3, merkle.Hash{1}))
	ends := w.height + 2100
	expect(t, "when later periods can be backed", w.BackingFrom(), ends+1)
	w.runThrough(ends - 1)
	w.restart()
	expect(t, "the last period that has ended", w.game.Sealed(), 4)
	expect(t, "the last that can be backed", w.follower.game.LastOpen(), 3)
	_, limit := w.Backlog()
	expect(t, "the backlog's limit", limit, usualLimit+2100)
	w.refuses(ErrTerms, w.decree(Decree{Serial: w.Decrees(), Action: ScheduleAmendment, Amendment: Amendment{Height: 1 << 20, Terms: next}}, 7))

	e = w.block()
	w.restart()
	expect(t, "the terms at the end", w.Terms(), next)
	expect(t, "stakes", w.game.Counts().Stakes, 0)
	expect(t, "frames that stop trade again", len(e.Inbox), 0)
	w.block(w.back(alice, bond, 4, merkle.Hash{2}))
	w.runThrough(w.height + 2099)
	_, limit = w.Backlog()
	expect(t, "the limit while what was held is undecided", limit, usualLimit+2100)
	expect(t, "the root that old withdrawals are paid under, for a whole window", w.Final().Root, merkle.Hash{1})
	w.block()
	_, limit = w.Backlog()
	expect(t, "the limit after that", limit, usualLimit)
}

func TestNewCapsHoldNothingBack(t *testing.T) {
	w := newWorld(t, longWindow)
	next := w.scheduleTerms(decreeAt, func(t *genesis.Terms) { t.Limits.BlockWork-- })
	w.reachDecree()
	_, held := w.Hold()
	if w.Terms() != next || held || w.Paused() {
		t.Errorf("held: %v, paused: %v, with terms %+v", held, w.Paused(), w.Terms())
	}
}

func TestADecreeUnderAShortWindowStopsDataForOneBlock(t *testing.T) {
	const at = 607
	for name, schedule := range map[string]func(*world){
		"new rules": func(w *world) { w.scheduleImage(at) },
		"new caps":  func(w *world) { w.scheduleTerms(at, func(t *genesis.Terms) { t.Limits.BlockWork++ }) },
		"new game":  func(w *world) { w.scheduleTerms(at, longerClock) },
	} {
		w := newWorld(t)
		schedule(w)
		_, usualLimit := w.Backlog()
		w.runThrough(at - 2)
		w.block(w.chunk(0, testFrame(100, 1, 1)))
		w.block()
		w.block(w.back(alice, w.game.Params().MinBond, 1, merkle.Hash{1}))
		for w.Final().Batch == 0 {
			expect(t, name+": chunks", len(w.block(w.chunk(0, testFrame(100, 1, 1))).Chunks), 1)
			if w.height == at+100 {
				w.restart()
				_, limit := w.Backlog()
				expect(t, name+": the backlog's limit", limit, usualLimit)
				expect(t, name+": later batches can be backed", w.game.LastOpen() > 1, name == "new caps")
			}
		}
		expect(t, name+": the last that can be backed in the end", w.game.LastOpen(), w.Sealed())
	}
}

func TestADecreeThatFallsDueInAHoldWaitsForItsEnd(t *testing.T) {
	w := newWorld(t, longWindow)
	w.scheduleTerms(decreeAt, longerClock)
	w.scheduleImage(decreeAt + 1)
	w.reachDecree()
	expect(t, "the ledger's frame follows the first", w.ownFrameWaits(), true)
	w.block(w.back(alice, w.game.Params().MinBond, 3, merkle.Hash{1}))
	for sequence := uint64(0); w.Final().Batch == 0; sequence++ {
		w.block(w.chunk(0, testFrame(100, 1, 1)), w.sign(bob, deposits(sequence, 1)))
		w.runThrough(w.height + 6)
		expect(t, "the image", w.Image(), oldImage)
	}
	w.runUntil(func() bool { return w.Image() == newImage })
	w.restart()
	hold, _ := w.follower.Hold()
	expect(t, "the second hold", hold, Hold{Through: w.Sealed(), Image: oldImage})
}

func TestAHoldOutlastsARestore(t *testing.T) {
	w := newWorld(t, longWindow)
	w.scheduleImage(decreeAt)
	entries := w.reachDecree()
	basis := w.BasesOf(entries)[0]
	w.block(w.back(alice, w.game.Params().MinBond, 3, merkle.Hash{1}))
	w.act(era.Restore)
	expect(t, "the last period that can be backed", w.follower.game.LastOpen(), 3)
	expect(t, "its basis", w.follower.BasesOf(entries)[0], basis)
	expect(t, "a date for the others, before it is backed again", w.BackingFrom(), 0)
}
