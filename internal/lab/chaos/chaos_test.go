package chaos

import (
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewell/quayside/internal/ops/devnet/devnettest"
)

// A short run has every kind of fault but those of the next test and the audit's own.
func TestThePromisesHoldThroughFaults(t *testing.T) {
	devnettest.Parallel(t)
	result, err := Run(t.Context(), Config{
		Seed: 2, Accounts: 2000, Rate: 200, Ledgers: 4, BlockTime: 400 * time.Millisecond, Window: 150, Rounds: 1, Hold: 4 * time.Second,
		Faults: []string{
			"pause:leader+empty-disk:ledger+old-disk:verifier",
			"kill-in-duel",
			"old-disk:leader+full-disk:ledger+damage:verifier",
			"full-disk:leader+crash-loop:ledger+empty-disk:verifier",
			"no-quorum",
			"empty-disk:leader+old-disk:ledger+full-disk:verifier",
			"mute:leader+lossy:ledger+deaf:verifier",
			"leader-without-ledger",
			"damage:follower+slow:ledger+stutter:verifier",
			"kill-all",
		},
		Censor: true, Dir: t.TempDir(), Binary: devnettest.Binary(t), Progress: t.Logf,
	})
	if err != nil {
		t.Fatal(err)
	}
	if t.Log(result); result.Err() != nil {
		t.Error(result.Err())
	}
}

func TestNothingIsLostWhenASecondNodeForgets(t *testing.T) {
	devnettest.Parallel(t)
	result, err := Run(t.Context(), Config{
		Seed: 4, Accounts: 2000, Rate: 200, Ledgers: 4, BlockTime: 400 * time.Millisecond, Window: 120, Rounds: 1, Hold: 8 * time.Second,
		Faults: []string{"forgetful-quorum", "shifting-cut", "restart-beside-dead"},
		Dir:    t.TempDir(), Binary: devnettest.Binary(t), Progress: t.Logf,
	})
	if err != nil {
		t.Fatal(err)
	}
	if t.Log(result); result.Err() != nil {
		t.Error(result.Err())
	}
}

// Its last two rounds are faults of the links that make no call fail either.
func TestNoBlockedLogOrFrozenDiskStopsTheCluster(t *testing.T) {
	devnettest.Parallel(t)
	faults := []string{
		"blocked-log:leader+blocked-log:ledger+blocked-log:verifier",
		"no-files:leader+no-files:ledger+no-files:verifier",
		"undialled:leader+no-dialling:ledger+undialled:verifier",
		"vanish:leader+vanish:ledger+vanish:verifier",
	}
	if os.Geteuid() == 0 {
		faults = slices.Insert(faults, 0, "frozen-disk:leader+frozen-disk:ledger+frozen-disk:verifier")
	}
	result, err := Run(t.Context(), Config{
		Seed: 6, Accounts: 2000, Rate: 200, Ledgers: 4, BlockTime: 400 * time.Millisecond, Window: 120, Rounds: 1, Hold: 8 * time.Second,
		Faults: faults, Dir: t.TempDir(), Binary: devnettest.Binary(t), Progress: t.Logf,
	})
	if err != nil {
		t.Fatal(err)
	}
	if t.Log(result); result.Err() != nil {
		t.Error(result.Err())
	}
}

func TestFiftySeedsDrawEveryFault(t *testing.T) {
	drawn := map[string]bool{}
	for seed := range uint64(50) {
		for _, faults := range draw(rand.New(rand.NewPCG(seed+1, 0)), 8) {
			for _, f := range faults {
				drawn[f.name] = true
			}
		}
	}
	for _, f := range catalogue() {
		if drawn[f.name] == f.heavy {
			t.Errorf("seeds 1 to 50 draw %s: %v", f.name, drawn[f.name])
		}
	}
}

func TestABadPlanIsRefusedBeforeAnythingStarts(t *testing.T) {
	for want, change := range map[string]func(*Config){
		`no fault is called "kill:all"`: func(c *Config) { c.Faults = []string{"kill:leader+kill:all"} },
		"no shard 2 of 2":               func(c *Config) { c.Shard, c.Shards = 2, 2 },
		"give a time for the stall":     func(c *Config) { c.Attach, c.Shards = "cluster", 2 },
		"a cluster to attach to":        func(c *Config) { c.StallAt = time.Now() },
		"a run of its own":              func(c *Config) { c.Faults = []string{"overload", "storm"} },
		"at least 4":                    func(c *Config) { c.Ledgers = 3 },
		"at least 7":                    func(c *Config) { c.Faults = []string{"frozen-beside-dead:ledger"} },
		"at least one round":            func(c *Config) { c.Rounds = 0 },
		"at least 100 accounts":         func(c *Config) { c.Accounts = 5 },
		"not empty":                     func(c *Config) { c.Dir = "." },
	} {
		config := Config{Accounts: 1000, Rate: 100, Ledgers: 5, Rounds: 1, Hold: time.Second, Dir: t.TempDir()}
		change(&config)
		if _, err := Run(t.Context(), config); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}
