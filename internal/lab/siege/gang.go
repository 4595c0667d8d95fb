// Package siege has the drill's liars. They aim at a verifier's time, and not at money.
//
// A liar needs no engine for that. A verifier must check every hash of a split, true or not, and
// then follow the first false one. So a liar posts true hashes as far as the frame that it wants,
// and noise after that. One [Shadow] supplies those few hashes, unless the liars can [Steal] them sooner.
//
// A [Gang] comes in three waves, each once the last is out:
//
//   - The mob backs one root, so its stakes cannot be set against one another. Each goes to a frame of its own.
//   - Liars who come apart arrive one by one, anywhere in the window, and dawdle. So no two moves share any work.
//   - The crowd comes at once, spread over a whole window, and keeps its duels with itself busy.
//
// The mob and the crowd keep step, so that the verifier needs all their witnesses at once. It is killed before its last moves.
package siege

import (
	"math/rand/v2"
	"slices"

	"github.com/tidewell/quayside/internal/core/dispute/game"
)

// Wave names a way for liars to come.
type Wave string

// The waves, in order.
const (
	Mob   Wave = "mob"
	Apart Wave = "apart"
	Crowd Wave = "crowd"
)

// resendBlocks is how long a liar waits for a transaction before it sends it again.
const resendBlocks = 10

// Plan describes a gang.
type Plan struct {
	Mob, Apart, Crowd int // the stakes of each wave
	// MoreMobs follow the first, each once the last is out, for as long as the first batch can be backed.
	MoreMobs int
	// The crowd is spread over the oldest Batches that it can back. It comes Delay blocks after the first batch is sealed.
	Batches int
	Delay   uint64
}

// Stakes returns how many the gang locks.
func (p Plan) Stakes() int { return p.mobs() + p.Apart + p.Crowd }

func (p Plan) mobs() int { return p.Mob * (1 + p.MoreMobs) }

// Targets says what to ask of [Shadow.Replay] for a batch.
func (p Plan) Targets(batch uint64) (count int, splitsFirst bool) {
	const usual = 80
	if batch == 1 && p.Mob > 0 {
		return p.mobs() + usual, true
	}
	return max(usual, p.Crowd/max(p.Batches, 1)), false
}

// A Gang plays all the stakes under one key. It only decides, and is for one goroutine.
type Gang struct {
	plan        Plan
	key         game.Key
	batchBlocks uint64
	rng         *rand.Rand

	batches  []*Batch // from the first on
	aimed    []int    // by batch: the targets taken
	liars    []*liar  // by tag
	coming   []wave
	wave     *wave  // nil between two
	sealedAt uint64 // the first batch
	sent     map[turn]uint64
}

type wave struct {
	name    Wave
	stakes  int
	liars   []*liar
	began   uint64
	batches int // that it is spread over
	arrived int // at frames of their own
	killed  bool
}

type liar struct {
	game.Entry
	tag      uint32
	target   uint64 // the first step that it gets wrong
	pause    uint64 // before each move
	arrived  bool   // its duel with the verifier is in the target's frame
	repeats  bool   // an earlier liar had its frame, so the verifier has the answers
	backedAt uint64 // when its backing was last sent
}

// NewGang returns a gang for a key that has no stake yet, on a chain that seals a batch every batchBlocks.
func NewGang(key game.Key, plan Plan, batchBlocks, seed uint64) *Gang {
	g := &Gang{plan: plan, key: key, batchBlocks: batchBlocks, rng: rand.New(rand.NewPCG(seed, 2))}
	mobs := slices.Repeat([]wave{{name: Mob, stakes: plan.Mob}}, 1+plan.MoreMobs)
	for _, w := range append(mobs, wave{name: Apart, stakes: plan.Apart}, wave{name: Crowd, stakes: plan.Crowd}) {
		if w.stakes > 0 {
			g.coming = append(g.coming, w)
		}
	}
	return g
}

// Known returns how many batches it has learned.
func (g *Gang) Known() uint64 { return uint64(len(g.batches)) }

// Learn takes the next batch, and ignores one that it knows.
func (g *Gang) Learn(b *Batch) {
	if b.Number <= g.Known() {
		return
	}
	g.batches = append(g.batches, b)
	g.aimed = append(g.aimed, 0)
}

// Orders is what a gang wants done after a block.
type Orders struct {
	Wave    Wave // that is under way, if any
	Stakes  int  // that it will have
	Batches int  // that it is spread over
	Arrived int  // its duels that have reached the frames that they were aimed at
	Txs     []game.Tx
	Kill    bool // the verifier
	Over    bool // every wave is out
}

// Step takes the game after each block.
func (g *Gang) Step(s *game.State) (o Orders) {
	if g.sealedAt == 0 && s.Sealed() > 0 {
		g.sealedAt = s.Height()
	}
	if g.wave != nil && g.isOut(s) {
		g.wave = nil
		return o
	}
	if g.wave == nil {
		if open := g.open(s); len(g.liars) > 0 && len(open) > 0 && open[0].Number > 1 {
			g.coming = slices.DeleteFunc(g.coming, func(w wave) bool { return w.name == Mob })
		}
		if len(g.coming) == 0 || !g.isDue(s, g.coming[0].name) {
			return Orders{Over: len(g.coming) == 0}
		}
		g.wave, g.coming = &g.coming[0], g.coming[1:]
		g.wave.began, g.wave.killed = s.Height(), g.wave.name == Mob && len(g.liars) > 0 // liars cannot order a restart for each mob
	}
	g.recruit(s)
	moves, kill := g.moves(s)
	return Orders{Wave: g.wave.name, Stakes: g.wave.stakes, Batches: g.wave.batches, Arrived: g.wave.arrived, Txs: append(g.backings(s), moves...), Kill: kill}
}

func (g *Gang) isDue(s *game.State, name Wave) bool {
	if name == Crowd {
		wanted := min(s.Final().Batch+uint64(g.plan.Batches), s.Sealed()-1)
		if s.Height() < g.sealedAt+g.plan.Delay || uint64(len(g.batches)) < wanted {
			return false
		}
	}
	return len(g.open(s)) > 0
}

// open returns the batches that a liar can still dispute. The verifier has backed them, so it splits first against a lone root.
func (g *Gang) open(s *game.State) (open []*Batch) {
	for _, b := range g.batches[min(s.Final().Batch, uint64(len(g.batches))):] {
		fork, backed := s.Fork(b.Number, b.Parent)
		closing := s.Height()+resendBlocks >= fork.Opened+s.Params().Window && !s.Crowded()
		if backed && !fork.Closed && !closing {
			open = append(open, b)
		}
	}
	return open
}

// recruit adds the liars whose time has come. Those who come apart take two fifths of a window.
func (g *Gang) recruit(s *game.State) {
	w, open := g.wave, g.open(s)
	due := w.stakes
	if w.name == Apart {
		due = min(due, 1+w.stakes*int(s.Height()-w.began)/int(max(s.Params().Window*2/5, 1)))
	}
	for nth := len(w.liars); nth < due && len(open) > 0; nth++ {
		l := &liar{tag: uint32(len(g.liars))}
		b, root := open[0], uint64(l.tag)
		switch w.name {
		case Mob:
			root, w.batches = 0, 1
		case Apart:
			b, w.batches = open[g.rng.IntN(len(open))], max(w.batches, len(open))
			l.pause = g.rng.Uint64N(s.Params().Clock/20 + 1)
		case Crowd:
			w.batches = min(len(open), g.plan.Batches, w.stakes)
			b = open[nth%w.batches]
		}
		l.Entry = game.Entry{Batch: b.Number, Parent: b.Parent, Root: noise(root, 0)}
		l.target = b.targets[g.aimed[b.Number-1]%len(b.targets)]
		l.repeats = g.aimed[b.Number-1] >= len(b.targets)
		g.aimed[b.Number-1]++
		g.liars, w.liars = append(g.liars, l), append(w.liars, l)
	}
}

// landed marks a backing that need not be sent again.
const landed = 1 << 62

// backings are for the stakes that are not locked yet. Each backs the true roots on the way to its own batch.
func (g *Gang) backings(s *game.State) (txs []game.Tx) {
	for _, l := range g.wave.liars {
		if _, locked := s.StakeByTag(g.key, l.tag); locked {
			l.backedAt = landed
		}
		if l.backedAt != 0 && s.Height() < l.backedAt+resendBlocks || l.Batch <= s.Final().Batch {
			continue
		}
		l.backedAt = s.Height()
		var entries []game.Entry
		for _, b := range g.batches[s.Final().Batch : l.Batch-1] {
			entries = append(entries, game.Entry{Batch: b.Number, Parent: b.Parent, Root: b.Root})
		}
		txs = append(txs, &game.Back{Tag: l.tag, Amount: s.Params().MinBond, Entries: append(entries, l.Entry), Until: s.Height() + s.Params().Life()})
	}
	return txs
}

func (g *Gang) isOut(s *game.State) bool {
	for _, l := range g.wave.liars {
		stake, held := s.StakeByTag(g.key, l.tag)
		if held && stake.Out == game.NotOut || l.backedAt != landed && l.Batch > s.Final().Batch {
			return false
		}
	}
	return len(g.wave.liars) == g.wave.stakes
}
