package gamesim

import (
	"cmp"
	"flag"
	"fmt"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/lab/liar/cast"
)

var (
	firstSeed = flag.Uint64("first", 1, "the first seed of TestRandom")
	seeds     = flag.Uint64("seeds", 3000, "how many seeds TestRandom plays")
	large     = flag.Bool("large", false, "also run the attacks and searches that take half a minute or more")
)

// playSeeds runs the scenario of each seed, and returns the liars put out for each reason.
func playSeeds(t *testing.T, draw func(uint64) Scenario, production game.Params) (out [game.ByParent + 1]int) {
	var next atomic.Uint64
	var workers sync.WaitGroup
	var mu sync.Mutex
	var full Result
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for n := next.Add(1); n <= *seeds && !t.Failed(); n = next.Add(1) {
				sc := draw(*firstSeed + n - 1)
				result, err := Run(sc)
				// Small open games have few open batches, so that those run out too.
				spaced := sc.Ledger
				if !sc.Params.Ranked() {
					spaced.BatchBlocks = sc.Params.Window + sc.Params.Grace()
				}
				if err = cmp.Or(err, sc.Params.Validate(spaced)); err != nil {
					t.Errorf("%v\n%+v", err, sc)
				}
				mu.Lock()
				for why, count := range result.Out {
					out[why] += count
				}
				if sc.Params == production {
					full.Decided, full.HonestClock = max(full.Decided, result.Decided), max(full.HonestClock, result.HonestClock)
				}
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	t.Logf("liars out by proof, clock, rank and parent: %v; the production game took at most %d blocks, and %d of the honest clock",
		out[1:], full.Decided, full.HonestClock)
	return out
}

func TestRandom(t *testing.T) {
	out := playSeeds(t, Random, game.DefaultParams())
	if out[game.ByRank] > 0 || *seeds >= 1000 && min(out[game.ByProof], out[game.ByClock]) == 0 {
		t.Error("a stake lost by rank, or some way of losing was never reached")
	}
}

func TestRandomRelay(t *testing.T) {
	capped := 0
	for seed := *firstSeed; seed < *firstSeed+max(*seeds/12, 1); seed++ {
		sc := RandomRelay(seed)
		result, err := Run(sc)
		if capped += result.Capped; err != nil {
			t.Fatalf("%v\n%+v", err, sc)
		}
	}
	if t.Logf("%d batches were decided with no restart left", capped); *seeds >= 1000 && capped == 0 {
		t.Error("no run needed a restart more than it had")
	}
}

func TestRandomRanked(t *testing.T) {
	out := playSeeds(t, RandomRanked, game.RankedParams())
	if *seeds >= 1000 && min(out[game.ByProof], out[game.ByClock], out[game.ByRank], out[game.ByParent]) == 0 {
		t.Error("some way of losing was never reached")
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	for seed := range uint64(50) {
		first, _ := Run(Random(seed + 1))
		if again, _ := Run(Random(seed + 1)); again != first {
			t.Fatalf("seed %d gave %+v, then %+v", seed+1, first, again)
		}
	}
}

type attack struct {
	name          string
	count, richer int
	style         cast.Style
	arrival       cast.Arrival
	patch         func(*Scenario)
	decided       uint64 // if it is known exactly
	breaks        string // the invariant that a control must break
}

func everyBatch(sc *Scenario) { sc.Attack.Batches = sc.Batches }

func TestRankedGame(t *testing.T) {
	attacks := []attack{
		{name: "1 false root", count: 1, style: cast.Prompt, decided: 300},
		{name: "200, prompt", count: 200, richer: 63, style: cast.Prompt, decided: 300},
		{name: "200, silent", count: 200, richer: 63, style: cast.Silent, decided: 300},
		{name: "200, jamming", count: 200, richer: 63, style: cast.Jam, decided: 300},
		{name: "200, each move as late as it can be", count: 200, richer: 63, style: cast.Stall, arrival: cast.LastBlock}, // fault G2
		{name: "200, jamming, in the last block", count: 200, richer: 63, style: cast.Jam, arrival: cast.LastBlock},
		{name: "200, copying true hashes", count: 200, richer: 63, style: cast.Copy, decided: 300}, // fault G1
		{name: "200, building on false roots", count: 200, richer: 63, style: cast.Slow, patch: func(sc *Scenario) { everyBatch(sc); sc.Chained = true }},
		{name: "200, verifier 290 blocks behind", count: 200, richer: 63, style: cast.Slow, patch: func(sc *Scenario) { sc.Verifiers[0].Lag = 290 }},
		{name: "2,000, churning, every batch", count: 2000, richer: 63, style: cast.Churn, patch: everyBatch},
		{name: "20,000, jamming", count: 20000, richer: 63, style: cast.Jam},
		{name: "20,000 in waves, ambush, every batch", count: 20000, richer: 63, style: cast.Ambush, arrival: cast.Waves, patch: everyBatch},
		{name: "20,000, ambush, every batch, 2 of 7 validators censor", count: 20000, richer: 63, style: cast.Ambush, patch: func(sc *Scenario) { everyBatch(sc); sc.Faulty = 2 }},
		{name: "1,000 richer, against a charter", count: 1000, richer: 1000, style: cast.Jam, patch: func(sc *Scenario) { sc.Verifiers[0].Chartered = true }},
		{name: "500 richer behind one root", count: 500, richer: 500, style: cast.Slow, patch: func(sc *Scenario) {
			sc.Lies, sc.Verifiers[0].Stake = 1, sc.Attack.Stake
			sc.Attack.Arrival = cast.Challenge
			sc.Batches = 1
		}},
		{name: "control: 80 richer, all different", count: 80, richer: 80, style: cast.Slow, arrival: cast.LastBlock, patch: func(sc *Scenario) { sc.Batches = 1 }, breaks: "GAME-4"},
	}
	rows := make([]string, len(attacks))
	t.Cleanup(func() { t.Log("\n" + strings.Join(rows, "\n")) })
	for i, a := range attacks {
		t.Run(a.name, func(t *testing.T) {
			sc := StandardRanked(a.count, a.richer)
			sc.Attack.Styles, sc.Attack.Arrival = []cast.Style{a.style}, a.arrival
			if a.patch != nil {
				a.patch(&sc)
			}
			if a.count*sc.Attack.Batches > 20000 && !*large {
				t.Skip("needs -large")
			}
			t.Parallel()
			r, err := Run(sc)
			rows[i] = fmt.Sprintf("| %s | %v | %d | %d | %d | %d | %d | %d | %d, %d, %d |", a.name, err == nil, r.Decided, r.HonestMoves,
				r.HonestWait, r.HonestClock, r.Duels, r.Admitted, r.Out[game.ByProof], r.Out[game.ByClock], r.Out[game.ByRank]+r.Out[game.ByParent])
			if (err != nil) != (a.breaks != "") || err != nil && !strings.Contains(err.Error(), a.breaks) {
				t.Fatalf("got %v, want broken: %q", err, a.breaks)
			}
			if a.decided != 0 && r.Decided != a.decided {
				t.Errorf("decided in %d blocks, want %d", r.Decided, a.decided)
			}
		})
	}
}
