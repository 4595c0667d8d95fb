package ledger

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/merkle"
)

// stake backs the next batch to be decided with a bond of the open game.
func (w *world) stake(key ed25519.PrivateKey, tag uint32, root merkle.Hash) []byte {
	final := w.Final()
	entries := []game.Entry{{Batch: final.Batch + 1, Parent: final.Root, Root: root}}
	return w.sign(key, &Play{&game.Back{Tag: tag, Amount: w.game.Params().MinBond, Entries: entries, Until: w.height + 70}})
}

// firstSplits seats n of alice's stakes on different roots, and returns the first move of each duel.
func (w *world) firstSplits(n int) (moves [][]byte) {
	w.seal()
	for tag := range uint32(n) {
		w.submit(w.stake(alice, tag, toyHash(uint64(tag))))
	}
	w.runUntil(func() bool { return w.game.Counts().Stakes == n })
	return w.splits()
}

// splits returns the first move of each duel, as alice's.
func (w *world) splits() (moves [][]byte) {
	for d := range w.game.Duels() {
		hashes := slices.Repeat([]merkle.Hash{d.Mover().Root}, w.game.Params().Parts)
		moves = append(moves, w.sign(alice, &Play{&game.Move{Duel: d.ID, Hashes: hashes}}))
	}
	return moves
}

func bundleOf(raws ...[]byte) []byte {
	bundle := []byte{byte(KindBundle)}
	for _, raw := range raws {
		bundle = appendBytes(bundle, raw)
	}
	return bundle
}

func TestAFullLaneOfMovesTakesAFewSlotsAndLeavesTheOthersTheirs(t *testing.T) {
	w := newWorld(t)
	moves, l, tables := w.firstSplits(80), w.Limits(), w.game.Params().Tables
	require.Len(t, moves, 80*79/2)
	w.submit(moves...)
	for tag := range uint32(l.BlockTxs) {
		w.submit(w.stake(bob, tag, toyHash(0)))
	}
	for range l.DataLane.Slots {
		w.submit(w.chunk(0, testFrame(100, 1, 1)))
	}
	block := w.build()
	e := w.apply(block...)
	require.Len(t, block, l.BlockTxs)
	require.Equal(t, l.DataLane.Slots, e.Lanes[DataLane].Slots)
	require.LessOrEqual(t, e.Lanes[GameLane].Bytes, l.GameLane.Bytes)
	flat := Unbundle(block)
	require.Len(t, e.Txs, len(flat))
	require.Len(t, flat, l.BlockTxs-11+tables.Moves, "eleven bundles hold the moves")
	require.Equal(t, moves[:tables.Moves], flat[tables.Backings:][:tables.Moves], "the oldest turns, after the backings that a block is sure of")
	w.restart()
	w.block()
}

func TestABlockHasOnePacking(t *testing.T) {
	w := newWorld(t, func(g *genesis.Genesis) {
		g.Game.Tables.Moves, g.Game.Tables.Seats, g.Game.Tables.SideDuels = 8, 5, 1
		g.Game.Window, g.Game.Clock = 100, 400
	})
	moves, back := w.firstSplits(5), w.stake(bob, 0, toyHash(0))
	forged := bytes.Clone(moves[1])
	forged[len(forged)-1]++
	w.rejects(ErrMalformed, moves[0])
	w.rejects(ErrMalformed, bundleOf(moves[0]), bundleOf(moves[1]))
	w.rejects(ErrMalformed, bundleOf(back))
	w.rejects(ErrMalformed, bundleOf(moves[0], back))
	w.rejects(ErrMalformed, bundleOf())
	w.rejects(ErrMalformed, bundleOf(bundleOf(moves[0])))
	w.rejects(ErrMalformed, append(bundleOf(moves[0]), 1))
	w.rejects(ErrSignature, bundleOf(moves[0], forged))
	w.rejects(game.ErrConflict, bundleOf(moves[0], moves[0]))
	w.rejects(game.ErrLaneFull, bundleOf(moves[:9]...))
	w.rejects(ErrTooLarge, bundleOf(make([][]byte, 400)...))
	require.ErrorIs(t, w.offer(bundleOf(moves[0])), ErrMalformed)
	w.apply(bundleOf(moves[:4]...), back, bundleOf(moves[4:8]...))
}

func TestDataStopsWhileTooMuchIsUndecided(t *testing.T) { // R12
	w := newWorld(t, func(g *genesis.Genesis) { g.Limits.BlockFrames, g.Limits.InboxItems = 8, 1 })
	_, limit := w.Backlog()
	require.EqualValues(t, 360, limit)
	half := slices.Repeat([][]byte{testFrame(100, 1, 1)}, 4)
	for range 2*limit - 1 {
		w.block(w.chunk(0, half...))
	}
	require.False(t, w.Backlogged())
	w.block(w.chunk(0, half...), w.sign(alice, deposits(0, 1)))
	w.restart()
	require.True(t, w.follower.Backlogged())
	waiting := w.chunk(0, half...)
	w.rejects(ErrBacklog, waiting)

	w.submit(waiting, w.stake(carol, 0, toyHash(1)))
	w.runUntil(func() bool { return w.Final().Batch == 1 })
	require.EqualValues(t, 1, w.InboxPlaced(), "what the inbox had taken was still placed")
	require.Len(t, w.block().Chunks, 1)
}

func TestTheInboxOutlastsTheChunksInABacklogButNotForEver(t *testing.T) { // R12
	w := newWorld(t, editionTwo, func(g *genesis.Genesis) { g.Limits.BlockFrames, g.Limits.InboxItems = 8, 1 })
	for !w.Backlogged() {
		w.block(w.chunk(0, slices.Repeat([][]byte{testFrame(100, 1, 1)}, 4)...))
	}
	for weight, limit := w.Backlog(); weight < limit+30; weight, _ = w.Backlog() {
		require.False(t, w.InboxBacklogged())
		require.Len(t, w.block(w.sign(bob, w.forced(w.Sequence(addressOf(bob)), 1))).Inbox, 1)
	}
	require.True(t, w.InboxBacklogged())
	w.refuses(ErrBacklog, w.sign(carol, deposits(0, 1)))
}

// move returns the amendment that takes w's chain to the open game, with the least bond.
func (w *world) move(height uint64) Amendment {
	g := w.Terms()
	g.UseOpenGame(len(w.Validators()))
	g.Game.MinBond = g.Game.BondFor(w.InUse(), 0)
	return Amendment{Height: height, Terms: g}
}

func (w *world) amend(a Amendment) []byte {
	return w.decree(Decree{Serial: w.decrees, Action: ScheduleAmendment, Amendment: a}, 5)
}

func TestARankedChainMovesByDecree(t *testing.T) {
	w := newWorld(t, rankedGame, func(g *genesis.Genesis) { g.Charters = []Address{addressOf(carol)} })
	require.EqualValues(t, firstVersion, w.Marshal()[0])
	early := w.move(2000)
	reserve := w.sign(alice, &Reserve{Amount: wealth / 2})
	w.block(w.amend(early))
	w.block(reserve)
	a := w.move(w.height + 601)
	require.Less(t, a.Game.MinBond, early.Game.MinBond, "the bond need not cover a reserve")

	for want, edit := range map[error]func(*Amendment){
		ErrNotice:               func(a *Amendment) { a.Height-- },
		genesis.ErrBondTooSmall: func(a *Amendment) { a.Game.MinBond-- },
		game.ErrParams:          func(a *Amendment) { a.Game.Clock = 67 },
	} {
		bad := a
		edit(&bad)
		w.refuses(want, w.amend(bad))
	}
	for _, edit := range []func(*Amendment){
		func(a *Amendment) { a.Returns = []genesis.Reserve{{Address: addressOf(alice), Amount: wealth / 2}} },
		func(a *Amendment) { a.Returns = []genesis.Reserve{{Address: addressOf(bob), Amount: 1}} },
		func(a *Amendment) { a.Limits.BatchBlocks++ },
		func(a *Amendment) { a.Limits.GameLane = genesis.Lane{Slots: 200, Bytes: 2 << 20} },
		func(a *Amendment) { a.Game = game.RankedParams(); a.Game.Window++ },
	} {
		bad := a
		edit(&bad)
		w.refuses(ErrTerms, w.amend(bad))
	}
	w.block(w.amend(a))
	w.block(w.decree(Decree{Serial: 2, Action: ScheduleUpgrade, Upgrade: Upgrade{Image: newImage, Height: a.Height + 10}}, 5))
	w.restart()

	w.runUntil(func() bool { return w.height == a.Height-20 })
	batch := w.seal()
	w.refuses(game.ErrOtherGame, w.stake(carol, 0, toyHash(1)))
	old := w.back(carol, wealth/2, batch.Number, toyHash(1))
	w.block(old)
	w.runUntil(w.Paused)
	w.rejects(ErrPaused, w.sign(operator, &Chunk{Number: 2, Prev: w.last.Hash()}))
	w.runUntil(func() bool { return w.Final().Batch == batch.Number })
	require.Equal(t, a.Terms, w.Terms())
	require.Equal(t, newImage, w.Image(), "one pause served both")
	require.False(t, w.Paused())
	w.restart()

	w.seal()
	w.refuses(game.ErrOtherGame, old)
	w.refuses(game.ErrNoStake, w.sign(carol, &Play{&game.Release{Stake: 1}}))
	require.EqualValues(t, wealth, w.Balance(addressOf(carol), usd))
	w.block(w.stake(carol, 0, toyHash(2)))
	w.runUntil(func() bool { return w.Final().Root == toyHash(2) })
	stake, _ := w.game.Stake(2)
	require.False(t, stake.Chartered)
}

func TestAReserveComesBackOnlyUnderABondThatCoversIt(t *testing.T) {
	reserve := genesis.Reserve{Address: addressOf(pauper), Amount: 4 * wealth}
	w := newWorld(t, func(g *genesis.Genesis) { g.Reserves = []genesis.Reserve{reserve} })
	w.refuses(ErrFunds, w.sign(pauper, &Send{To: addressOf(bob), Amount: 1}))
	a := Amendment{Height: 700, Terms: w.Terms(), Returns: []genesis.Reserve{reserve}}
	w.refuses(genesis.ErrBondTooSmall, w.amend(a))
	a.Game.MinBond = a.Game.BondFor(w.InUse()+reserve.Amount, 0)
	w.block(w.amend(a))
	w.block(w.decree(Decree{Serial: 1, Action: CancelAmendment}, 5))
	_, pending := w.Amendment()
	require.False(t, pending)
	w.block(w.amend(a))
	w.runUntil(func() bool { return w.Terms() == a.Terms })
	require.Equal(t, reserve.Amount, w.Balance(reserve.Address, usd))
	require.Zero(t, w.Reserved())
	w.restart()
}
