package gamesim

import (
	"cmp"
	"fmt"
	"math/rand/v2"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/dispute/player"
	"github.com/tidewell/quayside/internal/lab/liar/cast"
)

// Pace gives a scenario high caps and a brake. An operator fills every block that it
// can, and the first verifier's replay takes the time that they cost, in place of a fixed lag.
type Pace struct {
	// High and Floor are the blocks that it takes to replay a full block of each kind.
	High, Floor float64
	// Weight is how many blocks at the floor a high block holds. By default it is 3, as at a new chain's caps.
	Weight float64
	// Honest, if not 0, is what a high block takes until the verifier is back from its outage. Only then does the operator turn hostile.
	Honest float64
	// Bursts, if not 0, has the operator pass the floor for only so many blocks in every 100.
	Bursts uint64
	// Sly has it keep the verifier's arrears just short of a brake.
	Sly bool
	// Griefers is how many keys spend their money on brakes that help nobody.
	Griefers int
	// Unbraked keeps the verifier from braking, to show that it then loses.
	Unbraked bool
}

// PaceResult is what a [Pace] did to the first verifier.
type PaceResult struct {
	Lag        uint64 // the most
	HighBlocks uint64
	BrakeWait  uint64 // most blocks from sending a brake until the ledger was braked
	Braked     uint64 // blocks that it paid for
}

// RandomPaced returns the production game under high caps, with an outage that the brake is to bear.
func RandomPaced(seed uint64) Scenario {
	r := rand.New(rand.NewPCG(seed, 5))
	sc := Standard(1 + r.IntN(12))
	sc.Seed, sc.Batches, sc.Faulty, sc.Pools = seed, 20+r.IntN(40), 2*r.IntN(2), 7
	sc.Pace = &Pace{High: pick(r, []float64{1.05, 2, 4}), Floor: pick(r, []float64{0.4, 0.7}), Bursts: r.Uint64N(2) * r.Uint64N(100), Griefers: r.IntN(2) * r.IntN(5)}
	sc.Pace.Sly = r.IntN(4) == 0
	sc.Verifiers[0].DownAt, sc.Verifiers[0].DownFor = r.Uint64N(400), pick(r, []uint64{0, 5, r.Uint64N(45), 45})
	sc.drawAttack(r, []cast.Style{cast.Prompt, cast.Slow, cast.Stall, cast.Jam, cast.Replay, cast.Silent})
	return sc
}

func grieferKey(i int) game.Key { return game.Key{2, byte(i)} }

// pacer is the operator, and the first verifier's replay and brake.
type pacer struct {
	high     []uint64 // by height: the high blocks so far
	replayed uint64
	credit   float64 // of time, towards the next block
	braker   player.Braker
	mail     map[uint64]*game.Brake // by the block for which it reaches the pools
	since    uint64                 // when the verifier sent a brake that has not taken hold, or 0
	debts    map[game.StakeID]uint64
	through  uint64
	PaceResult
}

func newPacer() *pacer {
	return &pacer{high: []uint64{0}, mail: map[uint64]*game.Brake{}, debts: map[game.StakeID]uint64{}}
}

// playPace runs before each block.
func (m *sim) playPace() error {
	p, v, tip := m.pacer, m.Verifiers[0], m.state.Height()
	m.grieve()
	if brake := p.mail[tip+1]; brake != nil {
		_ = m.send(verifierKey(0), brake) // it is refused once the ledger is braked that far
	}
	p.Lag = max(p.Lag, tip-p.replayed)
	if v.down(tip + 1) {
		// It comes back at its last checkpoint, and has forgotten that it was braking.
		p.replayed, p.credit, p.braker, p.since = p.replayed-min(p.replayed, (p.replayed-1)%m.Ledger.BatchBlocks), 0, player.Braker{}, 0
		return nil
	}
	for p.credit++; p.replayed < tip && p.credit >= m.cost(p.replayed+1); p.replayed++ {
		p.credit -= m.cost(p.replayed + 1)
	}
	if p.replayed == tip {
		p.credit = 0
	}
	brake := p.braker.Step(m.Params, m.paceAt(tip, p.high[tip]))
	if brake == nil || m.Pace.Unbraked || m.allFinal() {
		p.since = 0
		return nil
	}
	brake.Tag, p.mail[tip+game.Reaction] = player.NextTag(m.state, verifierKey(0)), brake
	if m.state.BrakedThrough() > tip {
		p.since = 0
	} else if p.since == 0 {
		p.since = tip
	} else if p.BrakeWait = max(p.BrakeWait, tip+1-p.since); p.BrakeWait > game.Reaction+m.Params.Tables.Calm {
		return fmt.Errorf("GAME-9: the honest brake has waited %d blocks", p.BrakeWait)
	}
	return nil
}

// paceAt returns what the verifier knows at a tip, up to which there have been so many high blocks.
func (m *sim) paceAt(tip, high uint64) player.Pace {
	p, excess := m.pacer, uint64((cmp.Or(m.Pace.Weight, 3)-1)*game.FloorBlock)
	return player.Pace{
		Tip: tip, Replayed: p.replayed, Excess: high * excess, ExcessReplayed: p.high[p.replayed] * excess,
		BrakedThrough: m.state.BrakedThrough(), Sure: true,
	}
}

// cost returns how long a block takes to replay. Data ends with the last batch.
func (m *sim) cost(height uint64) float64 {
	v, high := m.Verifiers[0], m.pacer.high[height] > m.pacer.high[height-1]
	switch {
	case height > m.sealedAt(uint64(m.Batches)):
		return 0
	case high && m.Pace.Honest != 0 && height <= v.DownAt+v.DownFor:
		return m.Pace.Honest
	case high:
		return m.Pace.High
	}
	return m.Pace.Floor
}

// grieve has the griefers send short brakes, in the hope of displacing the honest one, and take their stakes out whenever they can.
func (m *sim) grieve() {
	for i := range m.Pace.Griefers {
		key := grieferKey(i)
		if !m.allFinal() && m.random.IntN(8) == 0 {
			_ = m.send(key, &game.Brake{Through: max(m.state.Height()+1, m.state.BrakedThrough()) + 1})
		}
		for _, release := range player.Retire(m.state, key) {
			if m.allFinal() || m.random.IntN(50) == 0 {
				_ = m.send(key, release)
			}
		}
	}
}

// endPace notes what the operator put in the block that has ended, and checks its brakes by its own arithmetic.
func (m *sim) endPace(events []game.Event) error {
	p, now := m.pacer, m.state.Height()
	high := now > p.through && now <= m.sealedAt(uint64(m.Batches)) && (m.Pace.Bursts == 0 || now%100 < m.Pace.Bursts)
	p.HighBlocks += bit(high && (!m.Pace.Sly || m.paceAt(now, p.HighBlocks+1).KeepsUp(m.Params)))
	p.high = append(p.high, p.HighBlocks)
	for _, event := range events {
		e, ok := event.(game.Braked)
		if !ok {
			continue
		}
		added, bond := e.Through-max(p.through, now), m.Params.MinBond
		p.through, p.debts[e.Stake.ID] = e.Through, min(p.debts[e.Stake.ID]+added*((bond+29_999)/30_000), bond/2)
		if added == 0 || added > m.Params.Window || e.Stake.Debt != p.debts[e.Stake.ID] {
			return fmt.Errorf("R13: a brake adds %d blocks, and its stake owes %d, not %d", added, e.Stake.Debt, p.debts[e.Stake.ID])
		}
		p.Braked += added * bit(e.Stake.Owner == verifierKey(0))
	}
	m.check.result.Pace = p.PaceResult
	return nil
}
