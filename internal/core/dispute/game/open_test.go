package game_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/dispute/player"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/lab/liar/cast"
)

const bond = 100

var smallOpen = game.Params{
	Window: 30, Clock: 10, Parts: 4, Splits: 2, Open: 4, MinBond: bond,
	Tables: game.Tables{Stakes: 8, Seats: 4, Duels: 3, SideDuels: 1, Moves: 64, Backings: 2, Calm: 3},
}

// chainOf backs roots for the batches from the next to be decided. A zero root stands for the true one.
func (g *table) chainOf(tag uint32, roots ...merkle.Hash) *game.Back {
	back := &game.Back{Tag: tag, Amount: g.Params().MinBond, Until: g.Height() + g.Params().Life()}
	batch, parent := g.Final().Batch, g.Final().Root
	for _, root := range roots {
		if batch++; root == truth {
			root = g.toy.Root(batch)
		}
		back.Entries, parent = append(back.Entries, game.Entry{Batch: batch, Parent: parent, Root: root}), root
	}
	return back
}

var truth, falseA, falseB = merkle.Hash{}, merkle.Hash{'a'}, merkle.Hash{'b'}

func TestTheDefaultGameKeepsItsBounds(t *testing.T) {
	p, l := game.DefaultParams(), game.Ledger{Slots: 200, Validators: 7, BatchBlocks: 15}
	require.NoError(t, p.Validate(l))
	require.Equal(t, []uint64{14, 68, 72, 113, 387, 800, 93, 30374, 60748, 6408914}, []uint64{p.MaxWait(l), p.ClockNeeded(l), p.Early(), p.Life(), p.Queue(), p.LongestWindow(), p.Rounds(), p.WindowBound(), p.Bound(), p.LongestDispute()})
	require.Equal(t, []int{22533, 1215}, []int{p.MaxDuels(), p.MaxOwnDuels()})
	for window := uint64(8); window < 650; window++ {
		require.NoError(t, p.Shortened(window, l).Validate(l))
	}
	for want, change := range map[string]func(*game.Params){
		"a clock of 68, not 67": func(p *game.Params) { p.Clock = 67 },
		"need a clock":          func(p *game.Params) { p.Tables.Moves = 512 },
		"give only one":         func(p *game.Params) { p.Cover = 64 },
		"none for moves":        func(p *game.Params) { p.Tables.Backings = 200 },
		"under 2^64":            func(p *game.Params) { p.Splits = 11 },
		"the window is 5":       func(p *game.Params) { p.Window = 5 },
		"halved":                func(p *game.Params) { p.MinBond = 1 },
		"out of range":          func(p *game.Params) { p.Window = 1 << 63 },
		"span 480 blocks":       func(p *game.Params) { p.Open = 32 },
		"duels for a stake":     func(p *game.Params) { p.Tables.Duels = 209 },
	} {
		p := p
		change(&p)
		require.ErrorContains(t, p.Validate(l), want)
	}
}

func TestAStakeBacksOneChainWithOneBond(t *testing.T) { // R1, R2
	g := newTable(t, smallOpen, 3)
	edited := func(edit func(*game.Back)) *game.Back {
		back := g.chainOf(0, truth, truth, truth)
		edit(back)
		return back
	}
	g.refuse(hal, edited(func(b *game.Back) { b.Amount++ }), game.ErrBond)
	g.refuse(hal, edited(func(b *game.Back) { b.Until = 0 }), game.ErrOtherGame)
	g.refuse(hal, edited(func(b *game.Back) { b.Until = g.Height() }), game.ErrExpired)
	g.refuse(hal, edited(func(b *game.Back) { b.Entries = b.Entries[1:] }), game.ErrParent)
	g.refuse(hal, edited(func(b *game.Back) { b.Entries[2].Parent = falseA }), game.ErrParent)
	g.refuse(hal, edited(func(b *game.Back) { b.Entries[1] = b.Entries[2] }), game.ErrMalformed)
	g.refuse(hal, g.chainOf(0, truth, truth, truth, truth), game.ErrBatch)
	g.apply(hal, g.chainOf(0, truth))
	g.refuse(hal, g.chainOf(0, truth), game.ErrBacked)
	g.refuse(hal, g.chainOf(0, falseA, truth), game.ErrBacked)
	waiting := edited(func(b *game.Back) { b.Until = 100 })
	g.wantFinal(1, 32)
	g.apply(hal, waiting) // the decision has not voided it
	require.Len(t, g.BackingsOf(1), 2)
}

func TestChainsThatPartNeverMeetAgain(t *testing.T) { // R3, R8
	g := newTable(t, smallOpen, 3)
	g.apply(lia, g.chainOf(0, falseA, truth, falseB))
	g.end()
	g.apply(hal, g.chainOf(0, truth, truth, truth))
	g.end()
	require.Equal(t, 1, g.Counts().Duels, "the two roots of batch 3 have one parent, and two forks")
	own, _ := g.ForkOf(2, 3)
	require.EqualValues(t, 3, own.Opened)
	g.fight(map[game.Key]cast.Story{hal: g.truth})
	g.wantFinal(3, 33)
	require.Len(t, eventsOf[game.Removed](g), 3)
	g.wantBalance(lia, -bond)
	g.wantBalance(hal, bond/2-bond)
}

func TestALateEntryIsOnlyALinkUntilItsForkReopens(t *testing.T) { // R2
	g := newTable(t, smallOpen, 2)
	g.apply(lia, g.chainOf(0, falseA))
	g.endThrough(30)
	g.apply(mia, g.chainOf(0, falseB))
	g.endThrough(32)
	g.refuse(hal, g.chainOf(0, truth), game.ErrClosed)
	g.apply(hal, g.chainOf(0, truth, truth))
	g.apply(cal, g.chainOf(0, merkle.Hash{'c'}, truth))
	g.end()
	require.Equal(t, 1, g.Counts().Duels)
	fork, overtime := g.Overtime()
	require.True(t, overtime && fork.Closed && fork.Live == 2)
	g.wantFinalRoot(falseB) // no newcomer can save a root
	require.Equal(t, game.ByParent, eventsOf[game.Out](g)[1].Stake.Out)

	// Here the fork of batch 2 loses its only backer to a duel over batch 1.
	g = newTable(t, smallOpen, 3)
	g.apply(lia, g.chainOf(0, truth, truth))
	g.endThrough(30)
	g.apply(mia, g.chainOf(0, falseA))
	g.apply(hal, g.chainOf(0, truth))
	g.endThrough(35)
	g.apply(hal, g.chainOf(0, truth, truth, truth))
	require.True(t, g.BackingsOf(3)[1].Late)
	g.fight(map[game.Key]cast.Story{hal: g.truth})
	again, err := player.Backing(g.State, hal, 0, g.truth.(cast.Truth).Roots)
	require.NoError(t, err)
	g.apply(hal, again)
	g.end()
	loaded, err := game.Unmarshal(g.config, g.Marshal())
	require.NoError(t, err)
	require.Equal(t, g.Hash(), loaded.Hash())
	g.wantFinal(3, g.Height()+30)
	g.apply(lia, &game.Release{Stake: 1})
	g.wantBalance(lia, -bond/10)
}

func (g *table) wantFinalRoot(root merkle.Hash) {
	g.t.Helper()
	for batch, limit := g.Final().Batch, g.Height()+100; g.Final().Batch == batch && g.Height() < limit; {
		g.end()
	}
	require.Equal(g.t, root, g.Final().Root)
}

func TestACrowdHoldsAWindowOpenButNotForEver(t *testing.T) { // R3, R9
	for crowdUntil, decided := range map[uint64]uint64{28: 32, 30: 34, 40: 44, 1000: 2 + smallOpen.LongestWindow()} {
		g := newTable(t, smallOpen, 1)
		g.apply(hal, g.chainOf(0, truth))
		tag := uint32(0)
		for ; g.Final().Batch == 0; g.end() {
			if now := g.Height() + 1; now%2 == 0 && now <= crowdUntil && g.CanBack(1, g.Final().Root) == nil {
				g.apply(lia, g.chainOf(tag, truth))
				g.apply(lia, g.chainOf(tag+1, truth))
				tag += 2
			}
		}
		require.Equal(t, decided, g.Final().Height)
		if last := (&game.Release{Stake: game.StakeID(tag + 1)}); crowdUntil == 1000 {
			stake, _ := g.Stake(last.Stake)
			g.endThrough(stake.BackedAt + smallOpen.Tables.Calm - 1)
			g.refuse(lia, last, game.ErrHeld)
			g.end()
			g.apply(lia, last)
		}
	}
}

func TestANewBackerDoesNotRestartTheDuelsOfItsTable(t *testing.T) { // R4
	g := newTable(t, smallOpen, 1)
	g.apply(hal, g.chainOf(0, truth))
	g.apply(lia, g.chainOf(0, falseA))
	g.end()
	g.apply(hal, g.answer(1, g.truth))
	g.apply(lia, g.chainOf(1, falseA)) // now lia's root is listed first
	g.end()
	first, _ := g.Duel(1)
	require.Equal(t, []int{1, 2}, []int{first.Depth, g.Counts().Duels})
}

func busyOpen(t testing.TB) *table {
	g := newTable(t, smallOpen, 3)
	g.apply(hal, g.chainOf(0, truth, truth))
	g.endThrough(30)
	g.apply(lia, g.chainOf(0, falseA, truth))
	g.apply(mia, g.chainOf(0, truth, falseB))
	g.endThrough(35)
	g.apply(mia, g.chainOf(1, truth, truth, falseB))
	g.apply(hal, g.answer(1, g.truth))
	g.end()
	return g
}

func TestEveryByteOfTheOpenGameIsHashed(t *testing.T) { checkEveryByteIsHashed(t, busyOpen(t)) }

func FuzzUnmarshalOpen(f *testing.F) {
	g := busyOpen(f)
	f.Add(g.Marshal())
	f.Fuzz(func(t *testing.T, data []byte) {
		if loaded, err := game.Unmarshal(g.config, data); err == nil {
			if loaded.Hash(); !bytes.Equal(loaded.Marshal(), data) {
				t.Error("a state has two encodings")
			}
		}
	})
}

func FuzzOpenTx(f *testing.F) {
	g := busyOpen(f)
	fuzzTx(f, g, g.chainOf(0, truth, truth, truth), g.chainOf(2, falseA, truth, falseB), g.answer(1, g.lie(3, 0)), &game.Release{Stake: 2},
		&game.Back{Until: 1, Entries: make([]game.Entry, 2), Bases: make([]game.Basis, 2)}, &game.Move{Basis: new(game.Basis)})
}

// BenchmarkEveryStake times what a validator does in a block when all 20,480 stakes exist.
func BenchmarkEveryStake(b *testing.B) {
	p := game.DefaultParams()
	p.Window, p.Clock = 1<<30, 1<<30
	// chains has each stake lie from one batch on, or never.
	chains := func(liesFrom func(tag int) int) (*table, []*game.Back) {
		g := newTable(b, p, p.Open)
		g.balances[lia] = 1 << 60
		backs := make([]*game.Back, p.Tables.Stakes)
		for tag := range backs {
			roots := make([]merkle.Hash, p.Open)
			for i := liesFrom(tag); i < len(roots); i++ {
				roots[i] = merkle.Leaf(fmt.Append(nil, tag))
			}
			backs[tag] = g.chainOf(uint32(tag), roots...)
		}
		return g, backs
	}
	b.Run("a pool of backings of 64 batches", func(b *testing.B) {
		g, backs := chains(func(int) int { return p.Open })
		pool := game.NewPool()
		for _, back := range backs {
			g.apply(lia, &game.Back{Tag: back.Tag, Amount: back.Amount, Until: back.Until, Entries: back.Entries[:p.Open-1]})
			require.NoError(b, pool.Add(g.State, g.env, game.Signed{Signer: lia, Tx: back}))
			g.events = nil
		}
		for b.Loop() {
			pool.Update(g.State, g.env)
			pool.Build(g.State, g.env, 300, 1<<30)
		}
	})
	for name, liesFrom := range map[string]func(int) int{
		"dealing one batch of 20,480 roots": func(int) int { return 0 },
		"dealing all 64 batches":            func(tag int) int { return min(tag%(8*p.Open), p.Open) },
	} {
		b.Run(name, func(b *testing.B) {
			g, backs := chains(liesFrom)
			for _, back := range backs {
				g.apply(lia, back)
				g.events = nil
			}
			g.end()
			g.Hash()
			for tag := uint32(len(backs)); b.Loop(); tag++ {
				g.apply(lia, g.chainOf(tag, make([]merkle.Hash, p.Open)...))
				g.end()
				g.Hash()
				g.events = nil
			}
			b.ReportMetric(float64(g.Counts().Duels), "duels")
		})
	}
}

// These are the examples of docs/watchers/game-transactions.md.
func TestThePublishedBytes(t *testing.T) {
	aa, bb := bytes.Repeat([]byte{0xaa}, 32), bytes.Repeat([]byte{0xbb}, 32)
	entries := []game.Entry{{Batch: 7, Parent: merkle.Hash(aa), Root: merkle.Hash(bb)}}
	for want, tx := range map[string]game.Tx{
		fmt.Sprintf("04ae0800a08d060107%x%x", aa, bb): &game.Back{Until: 1070, Amount: 100_000, Entries: entries},
		"02ac02070500020102":                          &game.Move{Duel: 300, Depth: 7, Pick: 5, Proof: []byte{1, 2}},
		fmt.Sprintf("02ac02070500020102%x", bb[:16]):  &game.Move{Duel: 300, Depth: 7, Pick: 5, Proof: []byte{1, 2}, Basis: (*game.Basis)(bb)},
		"05ae0800": &game.Brake{Through: 1070},
		"038101":   &game.Release{Stake: 129},
	} {
		require.Equal(t, want, fmt.Sprintf("%x", tx.Append(nil)))
	}
}
