package bench

import (
	"testing"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/lab/liar"
)

func TestTheRefereeSaysSoWhenAFalseRootWins(t *testing.T) {
	r := newReferee(NewAttack(2, 1, t.Logf))
	r.params = game.DefaultParams()
	entry := func(root byte) game.Entry { return game.Entry{Batch: 2, Root: merkle.Hash{root}} }
	r.truth.Store(uint64(2), entry(0).Root)
	for _, event := range []game.Event{
		game.Backed{Stake: 1, Entry: entry(0), Owner: game.Key{1}},
		game.Backed{Stake: 2, Entry: entry(1), Owner: r.gangKeys[0]},
		game.Backed{Stake: 3, Entry: entry(2), Owner: r.gangKeys[0]},
		game.Finalized{Entry: entry(2)},
	} {
		r.rootEvent(event, 40)
	}
	f := r.finish(liar.Report{}) // the liars may have been stopped before they saw it
	if f.FalseRootsAdmitted != 2 || f.FalseRootsRemoved != 1 || f.FalseRootsFinal != 1 || f.ValidRootsRemoved != 1 || f.err() == nil {
		t.Errorf("%+v", f)
	}
}

func TestARunThatIsStoppedEarlyBreaksNoPromise(t *testing.T) {
	r := newReferee(NewAttack(1, 1, t.Logf))
	r.truth.Store(uint64(2), merkle.Hash{})
	r.rootEvent(game.Backed{Stake: 1, Batch: 2, Root: merkle.Hash{1}, Owner: r.gangKeys[0]}, 40)
	if err := r.finish(liar.Report{}).err(); err != nil {
		t.Error(err)
	}
	if r.judged = true; r.finish(liar.Report{}).err() == nil {
		t.Error("a false root outlasted the attack, and nothing was said")
	}
}

func TestOnlyARetrialThatACrowdPaidForLengthensTheRefereesBound(t *testing.T) {
	for _, c := range []struct {
		stakes, retrials int
		blocks           uint64
		broken           bool
	}{{201, 0, 60_748, false}, {201, 0, 60_749, true}, {201, 1, 800, true}, {300, 0, 60_749, true}, {300, 1, 91_122, false}, {300, 1, 91_123, true}, {300, 4, 2000, true}} {
		r := newReferee(NewAttack(1, 1, t.Logf))
		r.params, r.stakes = game.DefaultParams(), c.stakes
		r.rootEvent(game.Backed{Stake: 1, Batch: 1}, 10)
		for range c.retrials {
			r.rootEvent(game.Restarted{Stake: 1, Batch: 1, Retrial: true}, 500)
		}
		if r.rootEvent(game.Finalized{Batch: 1}, 10+c.blocks); (len(r.Broken) > 0) != c.broken {
			t.Errorf("%+v: %q", c, r.Broken)
		}
	}
}
