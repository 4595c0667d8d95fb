package audit

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/lab/gamesim"
)

// Stake 1 has the true root. Stake 2 has a false one, and poses as a verifier that left after it had beaten its table.
func TestARetrialMustBeOwedAndPaidFor(t *testing.T) {
	valid, invalid := game.Entry{Batch: 1, Root: merkle.Hash{1}}, game.Entry{Batch: 1, Root: merkle.Hash{2}}
	type story struct {
		stakes, beaten                 game.StakeID
		came, met, out, retrial, limit uint64
		why                            game.Reason
	}
	for _, c := range []struct {
		fault  string
		change func(*story)
	}{
		{"", func(*story) {}},
		{"one table seats all", func(s *story) { s.stakes = 211 }},
		{"less than half a table", func(s *story) { s.beaten = 103 }},
		{"the rules have none", func(s *story) { s.limit = 210 }},
		{"in an earlier block", func(s *story) { s.retrial++ }},
		{"another root is still in", func(s *story) { s.retrial-- }},
		{"gone unheard", func(s *story) { s.out, s.retrial = 309, 309 }},
		{"gone unheard", func(s *story) { s.came = 83 }},
		{"gone unheard", func(s *story) { s.met = 82 }},
		{"gone unheard", func(s *story) { s.why = game.ByProof }},
	} {
		s := story{stakes: 300, beaten: 104, came: 82, met: 83, out: 400, retrial: 400, limit: 20_480, why: game.ByClock}
		c.change(&s)
		j := &judge{Report: newReport(), game: newDisputes(genesis.Default())}
		j.game.batches, j.game.stakes.most = append(j.game.batches, &batch{root: valid.Root}), int(s.stakes)
		blocks := map[uint64][]game.Event{10: {game.Backed{Entry: valid, Stake: 1, At: 10}}, s.came: {game.Backed{Entry: invalid, Stake: 2, At: s.came}}}
		for k := range s.beaten {
			blocks[10] = append(blocks[10], game.Backed{Entry: valid, Stake: 3 + k, At: 10})
			blocks[200] = append(blocks[200], game.Out{Stake: game.Stake{ID: 3 + k, Out: game.ByClock}})
		}
		duel := game.Duel{Batch: 1, Started: s.met, Sides: [2]game.Side{{Stake: 1}, {Stake: 2}}}
		blocks[s.out] = []game.Event{game.DuelEnded{Duel: duel, Loser: 2, Reason: s.why}, game.Out{Stake: game.Stake{ID: 2, Out: s.why}}}
		blocks[s.retrial] = append(blocks[s.retrial], game.Restarted{Batch: 1, Was: 10, Stake: 1, Retrial: true})
		for _, height := range slices.Sorted(maps.Keys(blocks)) {
			j.checkGame(Block{Effects: &ledger.Effects{Height: height, Game: blocks[height]}, Restarts: s.limit})
		}
		if found := j.Of(DisputesEnd); c.fault == "" {
			require.Empty(t, found.Example)
		} else {
			require.EqualValues(t, 1, found.Violations, c.fault)
			require.Contains(t, found.Example, c.fault)
		}
	}
}

func TestTheGamesOwnRetrialsPass(t *testing.T) {
	for _, draw := range []func(uint64) gamesim.Scenario{gamesim.Random, gamesim.RandomLong} {
		retrials := 0
		for seed := uint64(1); retrials < 5; seed++ {
			sc, j := draw(seed), &judge{Report: newReport(), game: newDisputes(genesis.Default())}
			sc.Edition3, sc.Relay, j.game.rules = true, 0, sc.Params
			sc.Watch = func(toy gamesim.Toy, s *game.State, events []game.Event) {
				d := &j.game
				for d.batches[0].root = toy.Root(0); uint64(len(d.batches)) <= s.Sealed(); {
					d.batches = append(d.batches, &batch{root: toy.Root(uint64(len(d.batches)))})
				}
				events = slices.DeleteFunc(slices.Clone(events), func(e game.Event) bool { _, is := e.(game.Forfeited); return is }) // they need an exchange
				j.checkGame(Block{Effects: &ledger.Effects{Height: s.Height(), Game: events}, Ended: s.Sealed(), Restarts: s.MaxRestarts()})
			}
			result, err := gamesim.Run(sc)
			require.NoError(t, err)
			if retrials += result.Retrials; result.Retrials > 0 {
				require.Empty(t, j.Of(DisputesEnd).Example+j.Of(NoFalseFinal).Example, "seed %d", seed)
			}
		}
	}
}
