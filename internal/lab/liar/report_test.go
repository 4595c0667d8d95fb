package liar

import (
	"reflect"
	"testing"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/merkle"
)

func TestAReportCountsOnlyThisRunsRealLosses(t *testing.T) {
	me, verifier := game.Key{1}, game.Key{2}
	stake := func(id game.StakeID) game.Stake { return game.Stake{ID: id, Owner: me, Amount: 100} }
	backing := func(id game.StakeID, root byte) game.Backing {
		return game.Backing{Stake: id, Batch: 1, Root: merkle.Hash{root}}
	}
	var got Report
	tally := newTally(me, func(_ uint64, root merkle.Hash) bool { return root == merkle.Hash{} })
	for _, event := range []game.Event{
		// Stake 1 is from an earlier run. Stakes 2 and 3 tell one lie, and 4 backs the true root and throws.
		game.Locked{Stake: stake(2)}, game.Locked{Stake: stake(3)}, game.Locked{Stake: stake(4)},
		game.Backed{Backing: backing(2, 7), Owner: me},
		game.Backed{Backing: backing(3, 7), Owner: me},
		game.Backed{Backing: backing(4, 0), Owner: me},
		game.Finalized{Batch: 1},
		game.Removed{Backing: backing(1, 9), Owner: me},
		game.Removed{Backing: backing(2, 7), Owner: me},
		game.Removed{Backing: backing(3, 7), Owner: me},
		game.Forfeited{Stake: stake(1), To: verifier, Reward: 50, Burned: 50},
		game.Forfeited{Stake: stake(2), To: verifier, Reward: 50, Burned: 50},
		game.Forfeited{Stake: stake(3), To: me, Reward: 50, Burned: 50},
		game.Released{Stake: stake(4), Fine: 10},
	} {
		tally.add(&got, event)
	}
	if want := (Report{Stakes: 3, Admitted: 1, Removed: 1, Lost: 100 + 50 + 10}); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
