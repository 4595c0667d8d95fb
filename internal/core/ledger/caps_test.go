package ledger

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
)

// floored gives a chain a floor of 4 heavy frames, and caps of 12.
func floored(g *genesis.Genesis) {
	l := &g.Limits
	l.ChunkBytes = 0
	l.BlockWork, l.InboxWork = 12*frame.MaxFrameWork, frame.TxWork
	l.Floor = genesis.Floor{Signatures: l.BlockSignatures, Work: 4 * frame.MaxFrameWork, Bytes: 4 << 20}
}

// heavy returns the next n chunks, of one heavy frame each.
func (w *world) heavy(n int) (chunks [][]byte) {
	for range n {
		chunks = append(chunks, w.chunk(0, testFrame(100, 1, frame.MaxFrameWork)))
	}
	return chunks
}

func (w *world) brake(key ed25519.PrivateKey, through uint64) []byte {
	return w.sign(key, &Play{&game.Brake{Through: through}})
}

func (w *world) stakeOf(key ed25519.PrivateKey) game.Stake {
	w.Helper()
	stakes := w.game.StakesOf(game.Key(addressOf(key)))
	require.Len(w, stakes, 1)
	return stakes[0]
}

func TestABrakeHoldsLaterBlocksToTheFloor(t *testing.T) { // R13
	w := newWorld(t, floored)
	require.Len(t, w.block(append(w.heavy(12), w.brake(alice, 3))...).Chunks, 12)
	require.Equal(t, Braked, w.Slowed())
	w.restart()
	waiting := w.heavy(20)
	w.rejects(ErrBlockFull, waiting[:5]...)
	require.Len(t, w.block(waiting...).Chunks, 4)
	require.Len(t, w.block().Chunks, 4)
	require.EqualValues(t, 2*game.FloorBlock, w.Excess())
	require.Equal(t, NotSlowed, w.Slowed())
	require.Len(t, w.block().Chunks, 12)
	require.EqualValues(t, 4*game.FloorBlock, w.Excess())

	w.block(w.brake(alice, 10))
	var large [][]byte
	for range 9 {
		large = append(large, w.sized(w.Limits().TxBytes))
	}
	require.Len(t, w.block(large...).Chunks, 8, "the floor bounds bytes too")
	w.refuses(ErrTooLarge, w.chunk(0, slices.Repeat([][]byte{testFrame(100, 1, frame.MaxFrameWork)}, 4)...))
}

func TestABrakeIsRefusedForItsCause(t *testing.T) {
	plain := newWorld(t, floorless)
	plain.refuses(game.ErrOtherGame, plain.brake(alice, 5))

	w := newWorld(t, floored)
	w.refuses(game.ErrFunds, w.brake(pauper, 5))
	w.refuses(game.ErrBraked, w.brake(alice, 1))
	w.refuses(game.ErrBrakeSpan, w.brake(alice, 302))
	w.rejects(game.ErrConflict, w.brake(alice, 5), w.brake(bob, 6))
	w.seal()
	w.rejects(game.ErrConflict, w.stake(bob, 0, toyHash(1)), w.brake(alice, 100))
	w.block(w.brake(alice, 100))
	w.refuses(game.ErrBraked, w.brake(alice, 100))
	w.refuses(game.ErrBraked, w.brake(bob, 99))
}

func TestOneBondPaysForABrakeAndABackingInACrowdedBlock(t *testing.T) {
	w := newWorld(t, floored)
	bond := w.game.Params().MinBond
	w.block(w.sign(alice, &Send{To: addressOf(pauper), Amount: bond}))
	w.seal()
	w.submit(w.stake(pauper, 0, toyHash(1)))
	for tag := range uint32(400) {
		w.submit(w.stake(bob, tag, toyHash(1)))
	}
	e := w.block(w.brake(carol, 50), w.brake(pauper, 100), w.brake(pauper, 60))
	require.Equal(t, &game.Brake{Through: 100}, e.Txs[0].Body.(*Play).Tx)
	require.Len(t, w.game.BackingsOf(w.stakeOf(pauper).ID), 1)
	require.Zero(t, w.Balance(addressOf(pauper), usd))
	require.Empty(t, w.game.StakesOf(game.Key(addressOf(carol))), "a brake that adds nothing costs nothing")
}

func TestBrakingIsADebtOfAtMostHalfABond(t *testing.T) {
	w := newWorld(t, floored)
	bond := w.game.Params().MinBond
	price := (bond + game.BrakeBlocks - 1) / game.BrakeBlocks
	w.block(w.brake(alice, 91))
	w.block(w.brake(bob, 101))
	require.Equal(t, []uint64{90 * price, 10 * price}, []uint64{w.stakeOf(alice).Debt, w.stakeOf(bob).Debt})
	w.block(w.sign(bob, &Play{&game.Release{Stake: 2}}))
	require.Equal(t, wealth-10*price, w.Balance(addressOf(bob), usd))
	require.Equal(t, 10*price, w.Burned())

	bar := func() []byte { return w.decree(Decree{Serial: w.decrees, Action: BarStake, Stake: 1}, 5) }
	w.refuses(game.ErrDebt, bar())
	w.refuses(game.ErrNoStake, w.decree(Decree{Action: ForgiveDebt, Stake: 2}, 5))
	w.block(w.sign(alice, &Send{To: addressOf(carol), Amount: wealth - bond - 10}))
	for w.stakeOf(alice).Debt < bond/2 {
		w.block(w.brake(alice, w.height+300))
		w.runUntil(func() bool { return w.Slowed() == NotSlowed })
	}
	w.block(w.brake(alice, w.height+5), bar())
	require.Equal(t, bond/2, w.stakeOf(alice).Debt)
	w.restart()

	from := w.height + 600
	w.runUntil(func() bool { return w.height == from-2 })
	w.block(w.brake(alice, from+1))
	w.refuses(game.ErrFunds, w.brake(alice, from+10))
	w.finalizeWith(alice)
	w.block(w.decree(Decree{Serial: 1, Action: ForgiveDebt, Stake: 1}, 5))
	w.block(w.brake(alice, w.height+2))
	require.Equal(t, price, w.stakeOf(alice).Debt)
}

func (w *world) finalizeWith(key ed25519.PrivateKey) {
	batch := w.seal()
	w.submit(w.backing(key, 0, toyHash(1)))
	w.runUntil(func() bool { return w.Final().Batch == batch.Number })
}

func TestLosingADuelDoesNotShedADebtWhereForfeitsReward(t *testing.T) {
	w := newWorld(t, floored, onEdition1)
	w.block(w.brake(alice, 300))
	liar := w.stakeOf(alice)
	w.seal()
	w.block(w.stake(alice, 0, toyHash(2)), w.stake(bob, 0, toyHash(1)))
	w.runUntil(func() bool { return w.Final().Batch == 1 })
	require.Equal(t, toyHash(1), w.Final().Root)
	require.Equal(t, wealth-liar.Amount+(liar.Amount-liar.Debt)/2, w.Balance(addressOf(bob), usd))
}

func TestABacklogSlowsTheLedgerBeforeItStopsIt(t *testing.T) { // R12
	w := newWorld(t, floored)
	var high, low int
	for w.submit(w.heavy(12)...); !w.Backlogged(); {
		slowed, taken := w.Slowed(), len(w.block().Chunks)
		if w.submit(w.heavy(taken)...); slowed == Backlog {
			require.Equal(t, 4, taken)
			low++
		} else {
			require.Equal(t, 12, taken)
			high++
		}
	}
	// A block at the floor weighs a little under a third of one at the caps, since shares are rounded down.
	require.Equal(t, []int{345, 3*15 + 1}, []int{high, low})
	w.restart()
	require.Empty(t, w.block().Chunks)
}

func TestADecreeSetsCaps(t *testing.T) {
	w := newWorld(t, floorless, func(g *genesis.Genesis) { g.Limits.BlockWork, g.Limits.InboxWork = 4*frame.MaxFrameWork, frame.TxWork })
	a := Amendment{Height: 601, Terms: w.Terms()}
	a.Limits.Floor, a.Limits.BlockWork = w.Limits().AtCaps(), 12*frame.MaxFrameWork
	for _, edit := range []func(*genesis.Limits){
		func(l *genesis.Limits) { l.BlockWork = 33 * frame.MaxFrameWork },
		func(l *genesis.Limits) { l.Floor.Work = 2 * frame.MaxFrameWork },
		func(l *genesis.Limits) { l.Floor.Bytes = 0 },
		func(l *genesis.Limits) { l.BlockBytes++ },
		func(l *genesis.Limits) { l.BlockFrames-- },
	} {
		bad := a
		edit(&bad.Limits)
		w.refuses(ErrTerms, w.amend(bad))
	}
	w.block(w.amend(a))
	w.runUntil(func() bool { return w.Terms() == a.Terms })
	w.restart()
	w.block() // the ledger's own frame would take a chunk's room
	require.Len(t, w.block(append(w.heavy(20), w.brake(alice, 700))...).Chunks, 12)
	require.Len(t, w.block().Chunks, 4)

	ranked := newWorld(t, rankedGame)
	bad := Amendment{Height: 601, Terms: ranked.Terms()}
	bad.Limits.Floor = bad.Limits.AtCaps()
	ranked.refuses(ErrTerms, ranked.amend(bad))
}

func TestNoDecreeRaisesTheCapsOfAChainThatCannotBeBraked(t *testing.T) {
	ranked := newWorld(t, rankedGame)
	move := ranked.move(700)
	move.Limits.BlockSignatures++
	ranked.refuses(ErrTerms, ranked.amend(move))

	w := newWorld(t, floored)
	a := Amendment{Height: 700, Terms: w.Terms()}
	a.Limits.Floor = genesis.Floor{}
	w.refuses(ErrTerms, w.amend(a))
	a.Limits.BlockWork = w.Limits().Floor.Work
	w.block(w.amend(a))
}
