package chronicle

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/chain"
	"github.com/tidewell/quayside/internal/game"
	"github.com/tidewell/quayside/internal/merkle"
)

var (
	opening, first, second, lie = merkle.Hash{1}, merkle.Hash{2}, merkle.Hash{3}, merkle.Hash{9}

	params    = game.DefaultParams()
	unchecked = Truth{Roots: []merkle.Hash{opening}}
	checked   = unchecked.With(first).With(second)
)

// script feeds a chronicle, and restarts it from its own bytes before every block.
type script struct {
	t *testing.T
	*Chronicle
	decided []*Story
}

func newScript(t *testing.T) *script {
	s := &script{t: t, Chronicle: New(0)}
	for batch := range uint64(2) {
		s.Observe(&chain.Effects{Height: batch + 1, Sealed: &chain.Batch{Number: batch + 1, Height: batch + 1}}, nil)
	}
	return s
}

func (s *script) block(height uint64, events ...game.Event) []Outline {
	s.t.Helper()
	saved, err := s.Marshal()
	if err == nil {
		s.Chronicle, err = Unmarshal(saved)
	}
	if err != nil {
		s.t.Fatal(err)
	}
	decided, outlines := s.Observe(&chain.Effects{Height: height, Game: events}, game.New(game.Config{Params: params}))
	s.decided = decided
	return outlines
}

func backing1(stake game.StakeID, root merkle.Hash, at uint64) game.Backing {
	return game.Backing{Entry: game.Entry{Batch: 1, Parent: opening, Root: root}, Stake: stake, At: at, Opened: 10}
}

func TestSafetyCountsDownToTheFirstBlockAtRisk(t *testing.T) {
	s := newScript(t)
	expect := func(what string, outlines []Outline, truth Truth, height, until uint64, invalid, notChecked int) {
		t.Helper()
		got := Judge{Params: params, Truth: truth, Height: height}.Safety(outlines)
		if got.Until != until || got.Invalid != invalid || got.Unchecked != notChecked {
			t.Errorf("%s: got %+v, want until %d with %d invalid and %d unchecked", what, got, until, invalid, notChecked)
		}
	}
	honest := s.block(10, game.Backed{Backing: backing1(1, first, 10)})
	expect("a root that is not checked", honest, unchecked, 50, 310, 0, 1)
	expect("a valid root", honest, checked, 50, 350, 0, 0)

	onLie := game.Backing{Entry: game.Entry{Batch: 2, Parent: lie, Root: second}, Stake: 3, At: 60, Opened: 60}
	expect("a root on a false parent, which cannot be decided", s.block(60, game.Backed{Backing: onLie}), checked, 70, 370, 1, 0)

	contested := s.block(300, game.Backed{Backing: backing1(2, lie, 300)})
	expect("a late rival, whose duel the ledger waits for", contested, checked, 305, 305+params.Clock, 2, 0)
	expect("but no longer than its grace", contested, checked, 500, 562, 2, 0)
	expect("a rival with nobody against it", s.block(306, game.Out{Stake: game.Stake{ID: 1, Out: game.ByClock}}), checked, 306, 310, 2, 0)
	expect("an outline that was handed out earlier", contested, checked, 305, 305+params.Clock, 2, 0)

	final := s.block(310, game.Finalized{Entry: backing1(2, lie, 0).Entry}, game.Removed{Backing: backing1(1, first, 0)})
	expect("a false root that is final", final, checked, 320, 310, 1, 0)
	for _, truth := range []Truth{unchecked, checked} {
		if state := (Judge{Params: params, Truth: truth}).State(&final[0]); state != api.PostedState_POSTED_STATE_POSTED {
			t.Errorf("the batch under it is %v", state)
		}
	}
}

func TestSafetyCountsDownWithTheDefendersClock(t *testing.T) {
	s := newScript(t)
	expect := func(what string, height, until uint64, events ...game.Event) {
		t.Helper()
		if got := (Judge{Params: params, Truth: checked, Height: height}).Safety(s.block(height, events...)); got.Until != until {
			t.Errorf("%s: safe until %d, want %d", what, got.Until, until)
		}
	}
	duel := game.Duel{ID: 7, Batch: 1, Parent: opening, Since: 300, Sides: [2]game.Side{{Stake: 1, Root: first}, {Stake: 2, Root: lie}}}
	s.block(10, game.Backed{Backing: backing1(1, first, 10)})
	expect("the defender is to move", 300, 430, game.Backed{Backing: backing1(2, lie, 300)}, game.DuelStarted{Duel: duel})
	expect("and does not", 320, 430)
	duel.Span, duel.Cuts = 1<<36, make([]merkle.Hash, 65)
	expect("it has moved", 330, 430, game.Split{Duel: duel, Waited: 30})
	expect("the liar's time is not its own", 350, 450)
	expect("a second defender has a whole clock", 351, 481, game.Backed{Backing: backing1(3, first, 351)})
}

func TestARootFallsWithItsLastBackersFirstClock(t *testing.T) {
	s := newScript(t)
	duel := func(id game.DuelID, defender, liar game.StakeID, since uint64) game.Event {
		return game.DuelStarted{Duel: game.Duel{ID: id, Batch: 1, Parent: opening, Since: since, Sides: [2]game.Side{{Stake: defender, Root: first}, {Stake: liar, Root: lie}}}}
	}
	until := func(height uint64, events ...game.Event) uint64 {
		return Judge{Params: params, Truth: checked, Height: height}.Safety(s.block(height, events...)).Until
	}
	s.block(10, game.Backed{Backing: backing1(1, first, 10)})
	s.block(280, game.Backed{Backing: backing1(2, lie, 280)}, duel(1, 1, 2, 280))
	if got := until(290, game.Backed{Backing: backing1(3, lie, 290)}, duel(2, 1, 3, 290)); got != 280+params.Clock {
		t.Errorf("one defender in two duels is safe until %d, and not until its older turn runs out", got)
	}
	s.block(300, game.Backed{Backing: backing1(4, first, 300)}, duel(3, 4, 2, 300))
	if got := until(305); got != 300+params.Clock {
		t.Errorf("two defenders are safe until %d, and not until the later one runs out", got)
	}
}

// A script restarts before each block, so only this test shares memory between blocks.
func TestALaterBlockLeavesAnOutlineAlone(t *testing.T) {
	s := newScript(t)
	before := s.block(10, game.Backed{Backing: backing1(1, first, 10)})
	out := game.Out{Stake: game.Stake{ID: 1, Out: game.ByClock}}
	_, after := s.Observe(&chain.Effects{Height: 11, Game: []game.Event{out}}, nil)
	if was, is := before[0].Claims[0].Live, after[0].Claims[0].Live; was != 1 || is != 0 {
		t.Errorf("the earlier outline has %d live backers and the later %d, want 1 and 0", was, is)
	}
}

func TestStorySurvivesARestartAtEveryBlock(t *testing.T) {
	s := newScript(t)
	liar := game.Stake{ID: 2, Owner: game.Key{2}, Amount: 500, Out: game.ByClock}
	duel := game.Duel{ID: 7, Batch: 1, Parent: opening, Since: 11, Sides: [2]game.Side{{Stake: 1, Root: first}, {Stake: 2, Root: lie}}}
	idle := duel
	idle.ID = 8
	s.block(10, game.Backed{Backing: backing1(1, first, 10)})
	s.block(11, game.Backed{Backing: backing1(2, lie, 11)}, game.DuelStarted{Duel: duel}, game.DuelStarted{Duel: idle})
	duel.Span, duel.Cuts = 1<<36, make([]merkle.Hash, 65)
	s.block(13, game.Split{Duel: duel, Waited: 2}, game.DuelEnded{Duel: idle})

	judge := Judge{Params: params, Truth: checked, Height: 20}
	want := &api.Duel{
		Number: 7, Higher: 1, Lower: 2, StartedHeight: 11, ToMove: 2, TurnBegan: 13, HigherClock: 128, LowerClock: 123,
		Moves: []*api.Narrowing{{Height: 13, Stake: 1, Steps: 1 << 42, WaitedBlocks: 2}},
	}
	if got := judge.Dispute(s.Story(1)); len(got.Duels) != 1 || got.DuelCount != 2 || !proto.Equal(got.Duels[0], want) {
		t.Errorf("got %v, want only %v", got, want)
	}

	s.block(143, game.Out{Stake: liar}, game.DuelEnded{Duel: duel, Reason: game.ByClock, Loser: 2})
	if roots := judge.Dispute(s.Story(1)).Batch.Roots; roots[1].Standing != api.Standing_STANDING_BEATEN {
		t.Errorf("the roots are %v", roots)
	}
	s.block(310, game.Finalized{Entry: backing1(1, first, 0).Entry}, game.Removed{Backing: backing1(2, lie, 0)}, game.Forfeited{Stake: liar, To: game.Key{1}})
	got := judge.Dispute(s.decided[0])
	if d, loser := got.Duels[0], got.Rivals[1]; d.Winner != 1 || d.LowerClock != 0 || d.End != api.Defeat_DEFEAT_CLOCK ||
		got.Forfeited != 500 || loser.OutHeight != 143 || loser.PaidTo != (game.Key{1}).String() || got.Batch.State != api.PostedState_POSTED_STATE_FINAL {
		t.Errorf("the story is %v", got)
	}

	s.Forget(1)
	if len(s.Stakes)+len(s.claims)+len(s.duels) != 0 || s.Story(1) != nil {
		t.Errorf("after forgetting it holds %v, %v and %v", s.Stakes, s.claims, s.duels)
	}
}
