package gamesim

import (
	"math/rand/v2"

	"github.com/tidewell/quayside/internal/game"
	"github.com/tidewell/quayside/internal/liar/cast"
)

// Scenario is a ledger, its honest verifiers and an attack on them.
type Scenario struct {
	Seed    uint64
	Params  game.Params
	Ledger  game.Ledger
	Faulty  int // validators that leave out honest transactions and put in old ones
	Batches int // sealed, one every Ledger.BatchBlocks
	// Verifiers[0] is the one that the promises rest on. The others may crash for good.
	Verifiers []Verifier
	Attack    cast.Attack
	Lies      int  // distinct false stories; 0 gives each liar its own
	Chained   bool // liars build on their own false roots, not on the true ones
}

// Verifier is an honest player.
type Verifier struct {
	Stake           uint64
	Chartered       bool
	Lag             uint64 // blocks from a batch's sealing to the end of its replay
	DownAt, DownFor uint64 // one outage
}

func (v Verifier) down(height uint64) bool { return height >= v.DownAt && height < v.DownAt+v.DownFor }

// Standard returns the production game with one verifier that has no charter,
// under an attack by count prompt liars, richer of which outrank it.
func Standard(count, richer int) Scenario {
	p := game.DefaultParams()
	return Scenario{
		Params: p, Ledger: game.Ledger{Slots: 200, Validators: 7, BatchBlocks: 15}, Batches: 24,
		Verifiers: []Verifier{{Stake: 10 * p.MinBond}},
		Attack:    cast.Attack{Count: count, Stake: p.MinBond, Richer: richer, RichStake: 20 * p.MinBond, Batch: 1},
	}
}

// Random returns a scenario that meets the game's assumptions, often with no
// block to spare. Most are small games, where slots are just as scarce and a run
// takes a millisecond or so. One seed in 250 gives the production game.
func Random(seed uint64) Scenario {
	r := rand.New(rand.NewPCG(seed, 1))
	sc := Standard(0, 0)
	if sc.Seed = seed; seed%250 != 0 {
		sc.Params, sc.Ledger = smallGame(r)
		sc.Batches = 1 + r.IntN(8)
	}
	p, bond := sc.Params, sc.Params.MinBond
	sc.Faulty = r.IntN(2) * ((sc.Ledger.Validators - 1) / 3)

	// An outage holds up every move for its length, so it may take only the clock's slack.
	slack := p.Clock - uint64(p.MovesPerSide())*(game.Reaction+p.MaxWait(sc.Ledger))
	first := Verifier{Stake: 10 * bond, Chartered: r.IntN(8) == 0, DownAt: r.Uint64N(p.Bound()), DownFor: r.Uint64N(slack + 1)}
	if spare := p.Window - game.Reaction - 3; spare > first.DownFor {
		first.Lag = r.Uint64N(2) * r.Uint64N(spare-first.DownFor)
	} else {
		first.DownFor = 0
	}
	sc.Verifiers = []Verifier{first}
	for range r.IntN(2) * r.IntN(min(p.Cover, 4)) {
		sc.Verifiers = append(sc.Verifiers, Verifier{Stake: bond + r.Uint64N(20*bond), DownAt: r.Uint64N(p.Window), DownFor: r.Uint64N(2 * p.Bound())})
	}

	a := &sc.Attack
	a.Count = 1 + r.IntN(1<<r.IntN(4)*p.Heard)
	a.Stake, a.RichStake = bond, first.Stake+r.Uint64N(2)*bond
	a.Richer = p.Cover - len(sc.Verifiers)
	if first.Chartered {
		a.Richer = a.Count
	} else if r.IntN(3) == 0 {
		a.Richer = r.IntN(a.Richer + 1)
	}
	for range 1 + r.IntN(2)*r.IntN(6) {
		a.Styles = append(a.Styles, pick(r, cast.Styles()))
	}
	a.Arrival = pick(r, cast.Arrivals())
	a.Batch = 1 + r.Uint64N(uint64(sc.Batches))*r.Uint64N(2)
	a.Batches = 1 + r.IntN(2)*r.IntN(sc.Batches-int(a.Batch)+1)
	a.Spread = r.IntN(4) == 0
	sc.Lies, sc.Chained = r.IntN(2)*r.IntN(4), r.IntN(4) == 0
	return sc
}

func smallGame(r *rand.Rand) (game.Params, game.Ledger) {
	p := game.Params{Cover: 2 + r.IntN(7), Parts: 2 + r.IntN(3), Splits: 1 + r.IntN(5), MinBond: 100}
	p.Heard = p.Cover + r.IntN(3*p.Cover)
	l := game.Ledger{Slots: p.Cover + 1 + r.IntN(2*p.Cover), Validators: pick(r, []int{1, 5, 7}), BatchBlocks: 3 + r.Uint64N(13)}
	p.Clock = uint64(p.MovesPerSide())*(game.Reaction+p.MaxWait(l)) + r.Uint64N(2)*r.Uint64N(8)
	p.Window = 8 + r.Uint64N(2*p.Clock+20)
	l.BatchBlocks = max(l.BatchBlocks, p.Bound()/game.MaxEntries+1)
	p.Open = int(p.Bound()/l.BatchBlocks) + 1
	return p, l
}

func pick[T any](r *rand.Rand, from []T) T { return from[r.IntN(len(from))] }
