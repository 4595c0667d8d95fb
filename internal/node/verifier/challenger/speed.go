package challenger

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/parallel"
	"github.com/tidewell/quayside/internal/core/sig"
)

// TooSlow begins the alert of a machine that a hostile operator could outrun.
const TooSlow = "this machine is too slow for the chain's caps"

const (
	// A core of the kind that the caps are stated for takes this long over each sample.
	sampleSignatures, statedChecking = 128, 275 * time.Microsecond
	sampleHashes, statedHashing      = 4096, 420 * time.Microsecond
	// slowMargin keeps the noise of so short a trial from raising an alert on a machine of the stated size.
	slowMargin = 0.8
)

// Speed is what a machine's processor is worth. Ordinary traffic would never show that it is too little.
type Speed struct {
	Cores int
	Each  float64 // as a share of a stated core
}

// MachineSpeed times the two things that take most of a verifier's time, in equal parts. The first call takes about 30 ms.
var MachineSpeed = sync.OnceValue(func() Speed {
	keys := make([]sig.Key, sampleSignatures)
	for i := range keys {
		seed := [ed25519.SeedSize]byte{byte(i)}
		keys[i].Public = [32]byte(ed25519.NewKeyFromSeed(seed[:])[ed25519.SeedSize:])
	}
	sig.Expand(keys)
	var checker sig.Checker
	checking := quickest(func() {
		checker.Reset()
		for i := range keys {
			checker.AddPartBy(&keys[i], &keys[i].Public, keys[i].Public[:])
		}
		checker.EndAggregate(&[32]byte{1})
		checker.Check()
	})
	var pair [2 * sha256.Size]byte
	hashing := quickest(func() {
		for i := range sampleHashes {
			pair[0] = byte(i)
			sha256.Sum256(pair[:])
		}
	})
	slowness := (float64(checking)/float64(statedChecking) + float64(hashing)/float64(statedHashing)) / 2
	return Speed{Cores: parallel.Cores(), Each: 1 / slowness}
})

// quickest leaves out the trials that something else interrupted.
func quickest(sample func()) time.Duration {
	const trials = 32
	least := time.Duration(math.MaxInt64)
	for range trials {
		began := time.Now()
		sample()
		least = min(least, time.Since(began))
	}
	return least
}

// CoveredSize returns the largest named caps that ask no challenger to grow, or else the smallest.
func (d Duty) CoveredSize() genesis.Size {
	if d.Terms.Game.IsLong() {
		return d.Terms.Limits.LargestWithin(genesis.LongSizes(d.Edition))
	}
	return d.Terms.Limits.LargestWithin(genesis.DrilledSizes(d.Edition))
}

// Shortfall says why a machine could not defend a chain, or nothing if it may. Only the drill shows that it can.
func (s Speed) Shortfall(d Duty) string {
	t := d.Terms
	worth, need := float64(s.Cores)*s.Each, t.Limits.CoresNeeded(d.Edition, d.Genesis.BlockTime())
	if t.Game.IsLong() {
		m, _ := d.LongMachine()
		need = max(need, float64(m.Cores))
	}
	switch {
	case !genesis.LargestDrilledSize(d.Edition).Holds(t.Limits):
		return fmt.Sprintf("%s: no machine has passed the drill at their safe limit, so a hostile operator may outrun any challenger. "+
			"Lower them with `quayside decree caps caps.json --caps %s`", TooSlow, d.CoveredSize().Name)
	case worth < need*slowMargin:
		return fmt.Sprintf("%s: its %d cores do the work of %.1f Zen 5 cores, and it needs %.1f. A hostile operator could outrun it, so give it more, or lower the caps",
			TooSlow, s.Cores, worth, need)
	}
	return ""
}
