package gamesim

import (
	"cmp"
	"flag"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tidewell/quayside/internal/core/dispute/game"
)

var (
	firstSeed = flag.Uint64("first", 1, "the first seed of TestRandom")
	seeds     = flag.Uint64("seeds", 3000, "how many seeds TestRandom plays")
	edition2  = flag.Bool("edition2", false, "play TestProductionGame and TestAWeek by the rules of edition 2")
	large     = flag.Bool("large", false, "also run the attacks and searches that take half a minute or more")
)

// playSeeds runs the scenario of each of so many seeds, shows its result to seen, and returns the liars put out for each reason.
func playSeeds(t *testing.T, count uint64, draw func(uint64) Scenario, seen func(Scenario, Result)) (out [game.ByParent + 1]int) {
	var next atomic.Uint64
	var workers sync.WaitGroup
	var mu sync.Mutex
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for n := next.Add(1); n <= count && !t.Failed(); n = next.Add(1) {
				sc := draw(*firstSeed + n - 1)
				result, err := Run(sc)
				// Small open games have few open batches, so that those run out too.
				p, spaced := sc.Params, sc.Ledger
				spaced.BatchBlocks = p.Window + p.Grace()
				p.Long.Period = p.Long.Period / sc.Ledger.BatchBlocks * spaced.BatchBlocks
				if err = cmp.Or(err, p.Validate(spaced)); err != nil {
					t.Errorf("%v\n%+v", err, sc)
				}
				mu.Lock()
				for why, count := range result.Out {
					out[why] += count
				}
				seen(sc, result)
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	t.Logf("liars out by proof, clock, rank and parent: %v", out[1:])
	return out
}

func TestRandom(t *testing.T) {
	var full Result
	out := playSeeds(t, *seeds, Random, func(sc Scenario, r Result) {
		if sc.Params == game.DefaultParams() {
			full.Decided, full.HonestClock = max(full.Decided, r.Decided), max(full.HonestClock, r.HonestClock)
		}
	})
	t.Logf("the production game took at most %d blocks, and %d of the honest clock", full.Decided, full.HonestClock)
	if out[game.ByRank] > 0 || *seeds >= 1000 && min(out[game.ByProof], out[game.ByClock]) == 0 {
		t.Error("a stake lost by rank, or some way of losing was never reached")
	}
}

func TestRandomWithRetrials(t *testing.T) {
	retrials := 0
	playSeeds(t, *seeds/3, func(seed uint64) Scenario {
		sc := Random(seed)
		sc.Edition3 = true
		return sc
	}, func(_ Scenario, r Result) { retrials += r.Retrials })
	if t.Logf("%d retrials", retrials); *seeds >= 1000 && retrials == 0 {
		t.Error("no run had a retrial")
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

func TestASeedReplaysExactly(t *testing.T) {
	for seed := range uint64(50) {
		first, _ := Run(Random(seed + 1))
		if again, _ := Run(Random(seed + 1)); again != first {
			t.Fatalf("seed %d gave %+v, then %+v", seed+1, first, again)
		}
	}
}
