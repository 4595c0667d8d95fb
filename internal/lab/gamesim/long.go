package gamesim

import (
	"math/rand/v2"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/lab/liar/cast"
)

// Long returns the production game for a long window, with one verifier that has one bond. Count prompt liars attack its only period.
func Long(window uint64, count int) Scenario {
	sc := Standard(count)
	sc.Params = game.ForWindow(window, sc.Ledger)
	sc.Batches = int(sc.periodBatches())
	sc.Attack.Batch = sc.periodBatches() * 2 / 3
	return sc
}

// RandomLong is [Random] for small games with periods and allowances, in which the first verifier loses all the blocks that it may.
func RandomLong(seed uint64) Scenario {
	r := rand.New(rand.NewPCG(seed, 5))
	sc := Scenario{Seed: seed}
	sc.Params, sc.Ledger = smallGame(r)
	p, l := &sc.Params, &sc.Ledger
	l.BatchBlocks = 3 + r.Uint64N(40)
	p.Long.Batches = 1
	for range r.IntN(3) {
		p.Long.Batches *= uint64(p.Parts)
		p.Splits++
	}
	p.Long.Period = (1 + r.Uint64N(p.Long.Batches)) * l.BatchBlocks
	sc.Batches = 1 + r.IntN(5*int(sc.periodBatches()))
	sc.Faulty, sc.Pools, sc.Partial = r.IntN(2)*((l.Validators-1)/3), l.Validators, r.IntN(4) == 0
	sc.Siege, sc.SiegeLies = r.IntN(4) == 0, r.IntN(2) == 0
	sc.Attack.Count = 1 + r.IntN(2<<r.IntN(5))
	sc.drawAttack(r, append(cast.Styles(), cast.Stall, cast.Throw, cast.Thrift, cast.Thrift))
	sc.Verifiers = []Verifier{{Stake: p.MinBond}}
	for range r.IntN(2) * r.IntN(3) {
		sc.Verifiers = append(sc.Verifiers, Verifier{Stake: 2 * p.MinBond, DownAt: r.Uint64N(500), DownFor: r.Uint64N(2000)})
	}
	if r.IntN(8) == 0 {
		p.Tables.Seats, p.Tables.SideDuels = 3, 1
		sc.Relay = 1 + r.IntN(2)
	}
	p.Tables.Stakes = int(sc.bonds()) + r.IntN(4*p.Tables.Backings)
	p.Tables.Moves = max(p.Tables.Moves, p.MaxDuels()/(1+r.IntN(4)))

	p.Clock = p.ClockNeeded(*l) + r.Uint64N(2)*r.Uint64N(8)
	p.Long.Round = 2*p.Clock + 2 + r.Uint64N(4*p.Clock)
	p.Long.Allowance = 1 + r.Uint64N(8*(p.Long.Round/2-p.Clock))
	sc.Verifiers[0].Lag = r.Uint64N(2) * r.Uint64N(30)
	p.Long.Early = p.Long.Allowance + sc.Verifiers[0].Lag + game.Reaction + p.Life() + p.Queue()
	p.Window = p.Long.Early + game.Reaction + p.Tables.Calm + 1 + r.Uint64N(2*p.Long.Round)
	sc.Cuts = Cuts{
		Budget: p.Long.Allowance, Shortest: 1, Longest: 1 + r.Uint64N(2*p.Long.Round), Rest: r.Uint64N(2) * r.Uint64N(p.Long.Round),
		OneIn: r.IntN(4), Backings: r.IntN(3) == 0 && sc.Relay == 0, From: r.Uint64N(2) * r.Uint64N(p.Window),
	}
	return sc
}

func (sc Scenario) periodBatches() uint64 { return max(sc.Params.Long.Period/sc.Ledger.BatchBlocks, 1) }

// periodOf returns the last batch of a batch's period. The run's last period is cut short.
func (sc Scenario) periodOf(batch uint64) uint64 {
	each := sc.periodBatches()
	return min((batch+each-1)/each*each, max(batch, uint64(sc.Batches)))
}
