package disputelog

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
)

var (
	opening, first, second, lie = merkle.Hash{1}, merkle.Hash{2}, merkle.Hash{3}, merkle.Hash{9}

	params    = game.RankedParams()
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
		s.Observe(&ledger.Effects{Height: batch + 1, Sealed: &ledger.Batch{Number: batch + 1, Height: batch + 1}}, game.New(game.Config{Params: params}))
	}
	return s
}

func (s *script) block(height uint64, events ...game.Event) []Outline {
	s.t.Helper()
	saved, err := s.Marshal()
	if err == nil {
		s.Chronicle, err = Unmarshal(saved, s.Records)
	}
	if err != nil {
		s.t.Fatal(err)
	}
	decided, outlines := s.Observe(&ledger.Effects{Height: height, Game: events}, game.New(game.Config{Params: params}))
	s.decided = decided
	return outlines
}

func backing1(stake game.StakeID, root merkle.Hash, at uint64) game.Backing {
	return game.Backing{Batch: 1, Parent: opening, Root: root, Stake: stake, At: at, Opened: 10}
}

func TestSafetyCountsTheRootsThatAreNotAccepted(t *testing.T) {
	s := newScript(t)
	expect := func(what string, outlines []Outline, truth Truth, want Safety) {
		t.Helper()
		if got := (Judge{Params: params, Truth: truth}).Safety(outlines, game.Outlook{Horizon: 600}); got != want {
			t.Errorf("%s: got %+v, want %+v", what, got, want)
		}
	}
	honest := s.block(10, game.Backed{Backing: backing1(1, first, 10)})
	expect("a root that is not checked", honest, unchecked, Safety{Until: 600, Unchecked: 1})
	expect("a valid root", honest, checked, Safety{Until: 600})

	onLie := game.Backing{Batch: 2, Parent: lie, Root: second, Stake: 3, At: 60, Opened: 60}
	expect("a root on a false parent", s.block(60, game.Backed{Backing: onLie}), checked, Safety{Until: 600, Invalid: 1})

	contested := s.block(300, game.Backed{Backing: backing1(2, lie, 300)})
	expect("a rival with nobody against it", s.block(306, game.Out{Stake: game.Stake{ID: 1, Out: game.ByClock}}), checked, Safety{Until: 600, Invalid: 2})

	final := s.block(310, game.Finalized{Entry: backing1(2, lie, 0).Entry}, game.Removed{Backing: backing1(1, first, 0)})
	expect("a false root that is final", final, checked, Safety{Until: 310, Invalid: 1})
	expect("an outline that was handed out earlier", contested, checked, Safety{Until: 600, Invalid: 2})
	for _, truth := range []Truth{unchecked, checked} {
		if state := (Judge{Params: params, Truth: truth}).State(&final[0]); state != api.PostedState_POSTED_STATE_POSTED {
			t.Errorf("the batch under it is %v", state)
		}
	}
}

// A script restarts before each block, so only this test shares memory between blocks.
func TestALaterBlockLeavesAnOutlineAlone(t *testing.T) {
	s := newScript(t)
	before := s.block(10, game.Backed{Backing: backing1(1, first, 10)})
	out := game.Out{Stake: game.Stake{ID: 1, Out: game.ByClock}}
	_, after := s.Observe(&ledger.Effects{Height: 11, Game: []game.Event{out}}, game.New(game.Config{Params: params}))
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

// In the open game a liar's chain can come back to the true roots, and a late entry is no backing.
func TestATrueRootOutlastsALiarWhoAlsoBackedIt(t *testing.T) {
	s := newScript(t)
	honest, liar, late := backing1(1, first, 10), backing1(2, first, 10), backing1(3, lie, 10)
	late.Late = true
	s.block(10, game.Backed{Backing: honest}, game.Backed{Backing: liar}, game.Backed{Backing: late})
	outlines := s.block(20, game.Out{Stake: game.Stake{ID: 2, Out: game.ByProof}}, game.Removed{Backing: liar}, game.Removed{Backing: late})
	roots := Judge{Params: params, Truth: checked}.Batch(&outlines[0], 10).Roots
	if len(roots) != 1 || roots[0].Standing != api.Standing_STANDING_LIVE || roots[0].LiveBackers != 1 {
		t.Errorf("the roots are %v", roots)
	}
}

func TestADefeatIsListedAmongAnyNumberOfDuels(t *testing.T) {
	s := newScript(t)
	var events []game.Event
	var last game.Duel
	for n := range game.StakeID(MaxListed + 2) {
		last = game.Duel{ID: game.DuelID(n + 1), Batch: 1, Parent: opening, Sides: [2]game.Side{{Stake: 1, Root: lie}, {Stake: n + 2, Root: second}}}
		events = append(events, game.DuelStarted{Duel: last})
	}
	s.block(10, append(events, game.DuelEnded{Duel: last, Reason: game.ByClock, Loser: MaxListed + 3})...)
	judge := Judge{Params: params, Truth: checked}
	if first := judge.Dispute(s.Story(1)).Duels[0]; first.Loser != MaxListed+3 {
		t.Errorf("the first duel listed is %v", first)
	}
	if duels := judge.DisputeOf(s.Story(1), MaxListed+2).Duels; len(duels) != 1 {
		t.Errorf("a stake with one late duel has %v", duels)
	}
}

// To lie about batch 2, a stake must back the true root of batch 1 on its way.
func TestALiarOfALaterBatchIsNoLoserOfThisOne(t *testing.T) {
	for _, reason := range []game.Reason{game.ByProof, game.ByClock} {
		s := newScript(t)
		liar := game.Stake{ID: 1, Amount: 500, Out: reason}
		lying := game.Backing{Batch: 2, Parent: first, Root: lie, Stake: 1, At: 10, Opened: 10}
		s.block(10, game.Backed{Backing: backing1(1, first, 10)}, game.Backed{Backing: lying}, game.Backed{Backing: backing1(2, first, 10)})
		events := []game.Event{game.DuelEnded{Duel: game.Duel{ID: 7, Batch: 2}, Reason: reason, Loser: 1}, game.Out{Stake: liar, Duel: 7}}
		if reason == game.ByProof {
			events = append(events, game.Forfeited{Stake: liar})
		}
		s.block(20, events...)
		judge := Judge{Params: game.DefaultParams(), Truth: checked}
		passed := s.Story(1)
		passed.Game = judge.Params // which has fines
		if got := judge.Dispute(passed); got.Forfeited+got.Fined != 0 || got.Rivals[0].Stake != 2 || got.Rivals[1].OutInBatch != 2 {
			t.Errorf("out by %v: batch 1 is told as %v", reason, got)
		}
		if got := judge.Dispute(s.Story(2)); got.Rivals[0].OutInBatch != 0 || reason == game.ByProof && got.Forfeited != 500 {
			t.Errorf("out by %v: batch 2 is told as %v", reason, got)
		}
	}
}

// dropDuels starts that many duels of a defender's, and drops each after its first move, as a new deal would.
func dropDuels(c *Chronicle, count int) {
	cuts := make([]merkle.Hash, 65)
	var events []game.Event
	for n := range count {
		duel := game.Duel{ID: game.DuelID(n + 1), Batch: 1, Parent: opening, Sides: [2]game.Side{{Stake: 1, Root: first}, {Stake: 2, Root: lie}}, Cuts: cuts}
		events = append(events, game.DuelStarted{Duel: duel}, game.Split{Duel: duel, Waited: uint64(n)}, game.DuelEnded{Duel: duel})
		if len(events) > 7000 || n == count-1 {
			c.Observe(&ledger.Effects{Height: c.Height + 1, Game: events}, game.New(game.Config{Params: params}))
			events = nil
		}
	}
}

// Liars can have 2,432 such duels in every block, and the stage that plays the game saves the whole record at each seal.
func TestDroppedDuelsAreCountedButNotAllKept(t *testing.T) {
	s := newScript(t)
	const count = maxDropped + 100
	s.block(10, game.Backed{Backing: backing1(1, first, 10)}, game.Backed{Backing: backing1(2, lie, 10)})
	dropDuels(s.Chronicle, count)
	s.block(1000)
	if kept := len(s.Batches[0].Duels); kept != maxDropped {
		t.Errorf("%d dropped duels are kept", kept)
	}
	got := Judge{Params: params, Truth: checked}.Dispute(s.Story(1))
	if got.DuelCount != count || got.HonestMoves != count || got.HonestWaitMaxBlocks != count-1 {
		t.Errorf("%d duels, with %d honest moves of which the slowest took %d", got.DuelCount, got.HonestMoves, got.HonestWaitMaxBlocks)
	}
}

func TestNoLiarsMoveCountsAsHonest(t *testing.T) {
	s := newScript(t)
	later := game.Backing{Batch: 2, Parent: first, Root: lie, Stake: 2, At: 10, Opened: 10}
	s.block(10, game.Backed{Backing: backing1(1, first, 10)}, game.Backed{Backing: backing1(2, first, 10)}, game.Backed{Backing: later},
		game.Backed{Backing: backing1(3, first, 10)}, game.Backed{Backing: backing1(4, lie, 10)})
	for stake, waited := range map[game.StakeID]uint64{1: 3, 2: 50, 3: 90} {
		duel := game.Duel{ID: game.DuelID(stake), Batch: 1, Parent: opening, Cuts: make([]merkle.Hash, 65)}
		duel.Sides = [2]game.Side{{Stake: stake, Root: first}, {Stake: 4, Root: lie}}
		s.block(100, game.DuelStarted{Duel: duel}, game.Split{Duel: duel, Waited: waited})
	}
	s.block(200, game.Out{Stake: game.Stake{ID: 3, Out: game.ByClock}}) // it has thrown its duel
	got := Judge{Params: params, Truth: checked}.Dispute(s.Story(1))
	if got.HonestMoves != 1 || got.HonestWaitMaxBlocks != 3 {
		t.Errorf("%d honest moves, of which the slowest took %d", got.HonestMoves, got.HonestWaitMaxBlocks)
	}
}
