package game_test

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/dispute/player"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/lab/liar/cast"
)

var brawls = flag.Uint64("brawls", 400, "how many seeds TestAWindowThatIsWatchedIsWonWhateverCameBefore plays")

// A brawl has liars with no plan. Each backs any chain at any time, sends its links again, stalls and throws duels.
// The verifier comes and goes. It keeps no memory, so each return is also a start from an empty disk.
type brawl struct {
	*table
	r       *rand.Rand
	chains  [][]merkle.Hash // each liar's roots, by batch
	patient []bool          // it makes its moves, as late as it can

	upSince  uint64 // or 0
	bonds    int    // that the verifier has locked, which a false root takes off the ledger
	promised map[uint64]bool
	windows  uint64 // of the next batch
	opened   uint64 // the last of them
	capped   bool
	foretold uint64 // the furthest that any outlook has called safe
}

// story returns the story that ends at one of the roots that liars use.
func (b *brawl) story(batch uint64, root merkle.Hash) cast.Story {
	for salt := range uint64(3) {
		if entry, _ := b.lie(3, salt).Claim(batch); entry.Root == root {
			return b.lie(3, salt)
		}
	}
	return b.truth
}

func (b *brawl) try(key game.Key, tx game.Tx) {
	if effects, err := b.Apply(b.env, key, tx); err == nil {
		b.take(effects)
	}
}

func (b *brawl) addLiar(batches uint64) {
	chain := make([]merkle.Hash, batches+1)
	for n := range chain {
		if chain[n] = b.toy.Root(uint64(n)); uint64(n) > b.Final().Batch && b.r.IntN(2) == 0 {
			entry, _ := b.lie(3, b.r.Uint64N(3)).Claim(uint64(n))
			chain[n] = entry.Root
		}
	}
	b.chains, b.patient = append(b.chains, chain), append(b.patient, b.r.IntN(3) > 0)
}

func (b *brawl) backLiar(tag int) {
	if first := b.Final().Batch + 1; first <= b.LastOpen() {
		b.try(lia, b.chainOf(uint32(tag), b.chains[tag][first:first+1+b.r.Uint64N(b.LastOpen()+1-first)]...))
	}
}

func (b *brawl) moveLiars() {
	for _, d := range player.Due(b.State, lia) {
		stake, _ := b.Stake(d.Mover().Stake)
		late := b.Height()+2+uint64(b.Params().Splits-d.Depth)/2 > d.Deadline(b.Params())
		if b.patient[stake.Tag] && late || b.r.IntN(12) == 0 {
			if move, err := player.Answer(b.Params(), d, b.story(d.Batch, d.Mover().Root)); err == nil {
				b.try(lia, move)
			}
		}
	}
}

func (b *brawl) moveVerifier() {
	back, err := player.Backing(b.State, hal, b.balances[hal], b.truth.(cast.Truth).Roots)
	require.NoError(b.t, err)
	if back != nil {
		b.apply(hal, back)
		b.bonds = len(b.StakesOf(hal))
	}
	for _, d := range player.Due(b.State, hal) {
		if _, running := b.Duel(d.ID); running && (b.Height()+1 >= d.Since+game.Reaction || d.Since < b.upSince) {
			b.apply(hal, b.answer(d.ID, b.truth))
		}
	}
}

// noteWatched marks each window on the true chain that closes with this block, if the verifier has been up since before it opened.
// A clock that it ran down while it was away is an outage, so that must be a whole duel ago.
func (b *brawl) noteWatched() {
	p := b.Params()
	for prospect := range b.Prospects(b.truth.(cast.Truth).Roots) {
		if !prospect.Closed {
			b.promised[prospect.Batch] = b.upSince != 0 && b.upSince+p.Clock <= prospect.Opened
		}
	}
}

// judge looks at the block that has ended, and reports whether the game can go on.
func (b *brawl) judge() bool {
	p := b.Params()
	for _, e := range b.events {
		switch e := e.(type) {
		case game.Out:
			require.False(b.t, e.Stake.Owner == hal && e.Stake.Out == game.ByProof)
		case game.Finalized:
			if e.Root != b.toy.Root(e.Batch) {
				require.GreaterOrEqual(b.t, b.Height(), b.foretold, "a false root of batch %d is final sooner than an outlook said", e.Batch)
				stayed := b.upSince != 0 && b.upSince+p.Clock <= e.Opened
				require.False(b.t, stayed, "a false root of batch %d is final, beside a verifier that stayed", e.Batch)
				fewStakes := len(b.chains)+b.bonds <= p.Tables.Seats
				require.False(b.t, b.promised[e.Batch] && (fewStakes || b.edition3), "a false root of batch %d is final, though its last window was watched", e.Batch)
				return false
			}
			b.windows, b.opened = 0, 0
		}
	}
	require.False(b.t, slices.ContainsFunc(eventsOf[game.Forfeited](b.table), func(e game.Forfeited) bool { return e.Stake.Owner == hal }))
	if fork, _ := b.Fork(b.Final().Batch+1, b.Final().Root); fork.Live > 0 {
		if fork.Opened != b.opened {
			b.windows, b.opened = b.windows+1, fork.Opened
		}
		require.LessOrEqual(b.t, b.windows, b.MaxRestarts()+1)
		require.Less(b.t, b.Height(), max(fork.Opened, b.Final().Height)+p.WindowBound())
	}
	b.events, b.capped = nil, b.capped || b.RestartsLeft() == 0
	return b.Final().Batch < b.Sealed()
}

func playBrawl(t *testing.T, seed uint64) (capped bool) { return brawlUnder(t, seed, 36, game.Long{}) }

func brawlUnder(t *testing.T, seed, window uint64, long game.Long) (capped bool) {
	return brawlIn(t, seed, window, long, false)
}

func brawlIn(t *testing.T, seed, window uint64, long game.Long, edition3 bool) (capped bool) {
	r, p := rand.New(rand.NewPCG(seed, 1)), smallOpen
	p.Window, p.Clock, p.Tables.Stakes, p.Tables.Moves, p.Tables.Backings = window, 14, 256, 256, 64
	p.Long = long
	p.Tables.Seats = []int{2, 3, 5, 16}[r.IntN(4)]
	p.Tables.Duels = max(2, p.Tables.Seats-1)
	batches, liars, pace := 1+r.Uint64N(6), 2+r.IntN(1<<r.IntN(6)), 2+r.IntN(20)
	b := &brawl{table: newTable(t, p, int(batches)), r: r, promised: map[uint64]bool{}}
	b.edition3 = edition3
	for going := true; going; going = b.judge() {
		require.Less(t, b.Height(), uint64(20_000))
		b.foretell()
		fork, _ := b.Fork(b.Final().Batch+1, b.Final().Root)
		lastBlock := b.Height()+2 == fork.Opened+p.Window
		if len(b.chains) < liars && (r.IntN(pace) == 0 || lastBlock) {
			b.addLiar(batches)
			b.backLiar(len(b.chains) - 1)
		} else if len(b.chains) > 0 && r.IntN(3) == 0 {
			b.backLiar(r.IntN(len(b.chains)))
		}
		if b.upSince == 0 && r.IntN(40) == 0 {
			b.upSince = b.Height()
		} else if fork.Closed && r.IntN(3) == 0 {
			b.upSince = 0
		}
		b.noteWatched()
		if b.upSince != 0 {
			b.moveVerifier()
		}
		b.moveLiars()
		b.end()

		twin, err := game.Unmarshal(b.config, b.Marshal())
		require.NoError(t, err)
		require.Equal(t, b.Hash(), twin.Hash())
		require.Equal(t, b.Held(), twin.Held())
		if r.IntN(10) == 0 {
			b.State = twin
		}
	}
	return b.capped
}

// countBrawls plays each seed, and returns for how many play reported true.
func countBrawls(t *testing.T, seeds uint64, play func(*testing.T, uint64) bool) (count int) {
	for seed := range seeds {
		func() {
			defer func() {
				if t.Failed() {
					t.Logf("seed %d", seed)
				}
			}()
			if play(t, seed) {
				count++
			}
		}()
	}
	return count
}

func TestAWindowThatIsWatchedIsWonWhateverCameBefore(t *testing.T) { // R3, GAME-4, GAME-5
	capped := countBrawls(t, *brawls, playBrawl)
	t.Logf("%d games used up a batch's restarts", capped)
	require.NotZero(t, capped)
}

func TestAWindowThatIsWatchedIsWonAgainstAnyNumberOfStakes(t *testing.T) { // R3, GAME-4, GAME-5
	require.Zero(t, countBrawls(t, *brawls/2, func(t *testing.T, seed uint64) bool { return brawlIn(t, seed, 36, game.Long{}, true) }))
}
