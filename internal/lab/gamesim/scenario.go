package gamesim

import (
	"math/rand/v2"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/lab/liar/cast"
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

	Pools     int  // separate ones, which the validators use in turn; 0 means 1
	Partial   bool // liars send each transaction to only some pools
	Siege     bool // every bond that is left tries to keep the first verifier's backing out
	SiegeLies bool // with false roots
	Relay     int  // restarts of batch 1 that liars use up before anybody else starts
	Edition3  bool // the game has retrials, and a restart for every stake
	Pace      *Pace
	Cuts      Cuts

	// Watch, if it is set, is shown the end of each block, for a judge from outside.
	Watch func(Toy, *game.State, []game.Event)
}

// Verifier is an honest player.
type Verifier struct {
	Stake           uint64
	Lag             uint64 // blocks from a batch's sealing to the end of its replay
	DownAt, DownFor uint64 // one outage
}

func (v Verifier) down(height uint64) bool { return height >= v.DownAt && height < v.DownAt+v.DownFor }

// Standard returns the production game with one verifier that has one bond, under an attack by count prompt liars.
func Standard(count int) Scenario {
	p := game.DefaultParams()
	return Scenario{
		Params: p, Ledger: game.Ledger{Slots: 200, Validators: 7, BatchBlocks: 15}, Batches: 24,
		Verifiers: []Verifier{{Stake: p.MinBond}},
		Attack:    cast.Attack{Count: count, Batch: 1},
	}
}

// Random returns a scenario that meets its assumptions, often with no
// block to spare. Most are small games, where block space is just as scarce and a run
// takes a few milliseconds. One seed in 250 gives the production game.
func Random(seed uint64) Scenario {
	r := rand.New(rand.NewPCG(seed, 4))
	sc := Standard(1 + r.IntN(100))
	sc.Batches = 1 + r.IntN(8)
	sc.Seed = seed
	if seed%250 != 0 {
		sc.Params, sc.Ledger = smallGame(r)
		sc.Attack.Count = 1 + r.IntN(1<<r.IntN(5)*sc.Params.Tables.Seats/2+1)
		sc.Siege, sc.SiegeLies = r.IntN(2) == 0, r.IntN(2) == 0
	}
	p, t := sc.Params, &sc.Params.Tables
	sc.Faulty, sc.Pools, sc.Partial = r.IntN(2)*((sc.Ledger.Validators-1)/3), sc.Ledger.Validators, r.IntN(4) == 0

	// The backing must reach the pools with Calm blocks of the window left, and outlive an outage.
	spare := p.Window - t.Calm - (game.Reaction - 1)
	first := Verifier{Stake: p.MinBond, DownAt: r.Uint64N(p.Window + p.Grace())}
	first.DownFor = r.Uint64N(min(p.Clock-p.ClockNeeded(sc.Ledger), spare) + 1)
	first.Lag = pick(r, []uint64{0, r.Uint64N(spare - first.DownFor + 1), spare - first.DownFor})
	sc.Verifiers = []Verifier{first}
	for range r.IntN(2) * r.IntN(4) {
		sc.Verifiers = append(sc.Verifiers, Verifier{Stake: 2 * p.MinBond, DownAt: r.Uint64N(p.Window), DownFor: r.Uint64N(2 * p.Grace())})
	}
	sc.drawAttack(r, cast.Styles())
	if seed%250 != 0 {
		t.Stakes = int(sc.bonds()) + r.IntN(20*t.Backings)
	}
	return sc
}

// RandomRelay is Random for verifiers that start when batch 1 has few restarts left, or none.
func RandomRelay(seed uint64) Scenario {
	sc := Random(seed)
	if sc.Params.Window > sc.Params.Early()+game.Reaction+sc.Params.Tables.Calm {
		sc.Relay = sc.Params.Tables.Seats - 1 - int(seed%4/3)
		sc.Params.Tables.Stakes += sc.Relay + 1
	}
	return sc
}

// bonds returns how many the verifiers and the liars have.
func (sc Scenario) bonds() uint64 {
	funds := sc.Attack.Bonds()*sc.Params.MinBond + sc.relayFunds()
	for _, v := range sc.Verifiers {
		funds += v.Stake
	}
	return funds / sc.Params.MinBond
}

func (sc Scenario) relayFunds() uint64 {
	return uint64(sc.Relay+min(sc.Relay, 1)) * sc.Params.MinBond
}

func smallGame(r *rand.Rand) (game.Params, game.Ledger) {
	l := game.Ledger{Validators: pick(r, []int{1, 5, 7, 7}), BatchBlocks: 3 + r.Uint64N(13)}
	t := game.Tables{Seats: 3 + r.IntN(8), SideDuels: 1 + r.IntN(3), Moves: 8 + r.IntN(24), Backings: 1 + r.IntN(4)}
	t.Duels, t.Calm = t.Seats-1+r.IntN(t.Seats), uint64(l.Validators-1)/3+1
	l.Slots = t.Backings + 1
	p := game.Params{Parts: 2 + r.IntN(3), Splits: 1 + r.IntN(4), Open: 2 + r.IntN(7), MinBond: 100, Tables: t}
	p.Clock = p.ClockNeeded(l) + r.Uint64N(2)*r.Uint64N(8)
	p.Window = 8 + r.Uint64N(2*p.Clock)
	return p, l
}

// drawAttack picks how the liars play, and what they go for.
func (sc *Scenario) drawAttack(r *rand.Rand, styles []cast.Style) {
	a := &sc.Attack
	for range 1 + r.IntN(2)*r.IntN(6) {
		a.Styles = append(a.Styles, pick(r, styles))
	}
	a.Arrival = pick(r, cast.Arrivals())
	a.Batch = 1 + r.Uint64N(uint64(sc.Batches))*r.Uint64N(2)
	a.Batches = 1 + r.IntN(2)*r.IntN(sc.Batches-int(a.Batch)+1)
	a.Spread = r.IntN(4) == 0
	sc.Lies, sc.Chained = r.IntN(2)*r.IntN(4), r.IntN(4) == 0
}

func pick[T any](r *rand.Rand, from []T) T { return from[r.IntN(len(from))] }
