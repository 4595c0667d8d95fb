package game_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/dispute/player"
	"github.com/tidewell/quayside/internal/lab/liar/cast"
)

// A queue is a false root's window, with every other bond in the pool just ahead of a late verifier.
type queue struct {
	validators       int
	sentAt           uint64 // the first block for which the verifier has its root
	downAt, downFor  uint64
	brakesEveryBlock bool
}

// play fails unless the verifier's backing lands in time. Faulty validators propose empty blocks.
func (q queue) play(t *testing.T) {
	// A tenth of the stakes and of the lane queue for as long, and are quicker to play.
	p, pool := game.DefaultParams(), game.NewPool()
	p.Tables.Stakes, p.Tables.Backings = 2048, 16
	g := newTable(t, p, 1)
	g.balances[lia], g.env.HasFloor = uint64(p.Tables.Stakes-2)*p.MinBond, true
	g.apply(lia, g.chainOf(0, falseA))
	send := func(key game.Key, tx game.Tx) {
		require.NoError(t, pool.Add(g.State, g.env, game.Signed{Signer: key, Tx: tx}))
	}
	for g.end(); len(g.StakesOf(hal)) == 0; {
		now, slots := g.Height()+1, 20
		require.Zero(t, g.Final().Batch, "a false root is final in block %d", g.Height())
		for tag := 1; now == q.sentAt && tag < p.Tables.Stakes-2; tag++ {
			back := g.chainOf(uint32(tag), falseA)
			back.Until = 1 << 20
			send(lia, back)
		}
		if q.brakesEveryBlock {
			send(mia, &game.Brake{Through: now + 1})
			slots = p.Tables.Backings + 1
		}
		if now >= q.sentAt && (now < q.downAt || now >= q.downAt+q.downFor+game.Reaction) {
			back, err := player.Backing(g.State, hal, p.MinBond, g.truth.(cast.Truth).Roots)
			require.NoError(t, err)
			require.NotNil(t, back, "the window closed before block %d", now)
			send(hal, back)
		}
		if int(now)%q.validators >= (q.validators-1)/3 {
			for _, signed := range pool.Build(g.State, g.env, slots, 1<<20) {
				g.apply(signed.Signer, signed.Tx)
			}
		}
		g.end()
		pool.Update(g.State, g.env)
	}
	require.False(t, g.BackingsOf(g.StakesOf(hal)[0].ID)[0].Late)
}

func TestAWaitingBackingOutlastsAnOutageThatTheClockAllows(t *testing.T) { // GAME-1
	p := game.DefaultParams()
	for _, q := range []queue{
		{validators: 7, sentAt: 140, downAt: 212},
		{validators: 7, sentAt: 154, downAt: 209},
		{validators: 6, sentAt: 175, downAt: 202},
		{validators: 1, sentAt: 194, downAt: 195},
	} {
		q.downFor = p.Clock - p.ClockNeeded(game.Ledger{Validators: q.validators})
		t.Run(fmt.Sprintf("%d validators, down from %d for %d", q.validators, q.downAt, q.downFor), q.play)
	}
}

func TestABrakeTakesNoSlotFromTheCrowdThatHoldsAWindowOpen(t *testing.T) { // R3, R11
	for _, brakes := range []bool{false, true} {
		t.Run(fmt.Sprint("brakes: ", brakes), queue{validators: 7, sentAt: 292, brakesEveryBlock: brakes}.play)
	}
}
