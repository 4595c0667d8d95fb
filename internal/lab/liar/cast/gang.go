package cast

import (
	"cmp"
	"slices"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/dispute/player"
	"github.com/tidewell/quayside/internal/core/merkle"
)

// churnLives is how many stakes a Churn liar locks, one after another.
const churnLives = 3

// Attack describes a gang.
type Attack struct {
	Count   int     // liars, each with a stake
	Styles  []Style // dealt out in turn; none means Prompt
	Arrival Arrival // none means First
	Batch   uint64  // the first batch that they lie about; they back its whole period
	Batches int     // how many, from that one on; 0 means 1
	Spread  bool    // each liar backs just one of those batches, in turn
	Step    uint64  // from one liar's batch to the next's, if they spread; 0 means 1
	// Lead is how many blocks early a timed transaction is sent. With 1, the
	// least, it must make the very next block.
	Lead uint64
}

func (a Attack) style(i int) Style {
	if len(a.Styles) == 0 {
		return Prompt
	}
	return a.Styles[i%len(a.Styles)]
}

// Span returns the first and last batch that liar i backs.
func (a Attack) Span(i int) (first, last uint64) {
	batches := uint64(max(a.Batches, 1))
	if a.Spread {
		own := a.Batch + uint64(i)*max(a.Step, 1)%batches
		return own, own
	}
	return a.Batch, a.Batch + batches - 1
}

// Bonds returns the most that the gang will lock.
func (a Attack) Bonds() uint64 {
	bonds := uint64(a.Count)
	for i := range a.Count {
		if a.style(i) == Churn {
			bonds += churnLives - 1
		}
	}
	return bonds
}

// A Gang plays many stakes under one key. Answer may run at any time and in
// parallel; the other methods take turns.
type Gang struct {
	attack   Attack
	key      game.Key
	firstTag uint32
	truth    Story
	members  []*member
	backing  []*member // those that may still have a root to bring
}

type member struct {
	index int
	style Style
	story Story
	life  int
}

// NewGang returns a gang in which liar i tells story(i). Its stakes take tags
// that key has not used in s.
func NewGang(s *game.State, key game.Key, a Attack, truth Story, story func(i int) Story) *Gang {
	a.Batches, a.Lead = max(a.Batches, 1), max(a.Lead, 1)
	g := &Gang{attack: a, key: key, truth: truth}
	for _, stake := range s.StakesOf(key) {
		g.firstTag = max(g.firstTag, stake.Tag+1)
	}
	for i := range a.Count {
		m := &member{index: i, style: a.style(i), story: truth}
		if !m.style.Truthful() {
			m.story = story(i)
		}
		g.members = append(g.members, m)
	}
	g.backing = slices.Clone(g.members)
	return g
}

// LastBatch returns the last batch that the gang backs.
func (g *Gang) LastBatch() uint64 { return g.attack.Batch + uint64(g.attack.Batches) - 1 }

// Has reports whether any liar of the gang plays a style.
func (g *Gang) Has(style Style) bool {
	return slices.Contains(g.attack.Styles[:min(len(g.attack.Styles), g.attack.Count)], style)
}

func (g *Gang) tag(m *member) uint32 { return g.firstTag + uint32(m.life*g.attack.Count+m.index) }

// Backings returns the backings to send after a block, as many
// as can land while they are on their way.
func (g *Gang) Backings(s *game.State) []*game.Back {
	const laneSlots = 300
	p, budget, crowd := s.Params(), laneSlots*int(g.attack.Lead), crowdBudget(s)
	if g.Has(Flood) {
		budget = max(budget, max(game.MaxPooled, p.Tables.Stakes)+laneSlots)
	}
	var backs []*game.Back
	g.backing = slices.DeleteFunc(g.backing, func(m *member) bool {
		if len(backs) == budget || m.style == Crowd && crowd == 0 {
			return false
		}
		entries, done := g.entries(s, m)
		if len(entries) > 0 {
			backs = append(backs, newBack(s, g.tag(m), entries...))
			if m.style == Crowd {
				crowd--
			}
		}
		return done
	})
	return backs
}

func newBack(s *game.State, tag uint32, entries ...game.Entry) *game.Back {
	return &game.Back{Tag: tag, Amount: s.Params().MinBond, Entries: entries, Until: s.Height() + s.Params().Life()}
}

// due reports whether a liar's moment has come to back a batch on that parent.
func (g *Gang) due(s *game.State, m *member, batch uint64, parent merkle.Hash) bool {
	delay := g.attack.Arrival.delay(m.index, s.Params().Window)
	fork, open := s.Fork(batch, parent)
	return delay == 0 || m.style == Throw || open && s.Height()+g.attack.Lead >= fork.Opened+delay
}

// entries returns what a liar wants to back now, and whether it never will again.
func (g *Gang) entries(s *game.State, m *member) (entries []game.Entry, done bool) {
	stake, locked := s.StakeByTag(g.key, g.tag(m))
	if locked && stake.Out != game.NotOut {
		m.life++
		return nil, m.style != Churn || m.life == churnLives
	}
	return g.chain(s, m, s.BackingsOf(stake.ID))
}

// A Turn is a duel that waits for one of the gang.
type Turn struct {
	game.Duel
	// Now says whether the liar wants its move sent after this block.
	Now    bool
	member *member
}

// Turns returns the duels in which a liar will move, now or later, the nearest deadline first.
func (g *Gang) Turns(s *game.State) []Turn { return g.turns(s, true) }

// TurnsNow returns those of [Gang.Turns] whose moves are wanted now.
func (g *Gang) TurnsNow(s *game.State) []Turn { return g.turns(s, false) }

func (g *Gang) turns(s *game.State, later bool) []Turn {
	t := turn{params: s.Params(), lead: g.attack.Lead, lands: s.Height() + g.attack.Lead}
	for d := range s.Duels() {
		t.outsider = d.Mover().Owner != g.key
		if t.outsider {
			break
		}
	}
	var turns []Turn
	for d := range s.Duels() {
		if d.Mover().Owner != g.key {
			continue
		}
		stake, _ := s.Stake(d.Mover().Stake)
		if stake.Tag < g.firstTag {
			continue
		}
		m := g.members[int(stake.Tag-g.firstTag)%len(g.members)]
		t.duel, t.inside = d, d.Splitter().Owner == g.key
		ever := t
		ever.lands = d.Deadline(t.params)
		if now := m.style.movesNow(t); (now || later) && m.style.movesNow(ever) {
			turns = append(turns, Turn{Duel: d, Now: now, member: m})
		}
	}
	slices.SortStableFunc(turns, func(a, b Turn) int {
		return cmp.Compare(player.LandBy(t.params, a.Duel), player.LandBy(t.params, b.Duel))
	})
	return turns
}

// Answer returns a liar's move. It fails when the liar has talked itself into
// a corner, such as a step that it cannot prove.
func (g *Gang) Answer(p game.Params, t Turn) (*game.Move, error) {
	// A liar backs true roots on the way to its batch, and must defend them to get there.
	first, _ := g.attack.Span(t.member.index)
	if t.Batch < first {
		return player.Answer(p, t.Duel, g.truth)
	}
	if t.member.style != Copy && t.member.style != Wild {
		return player.Answer(p, t.Duel, turncoat{g.truth, t.member.story, first})
	}
	noise := Divergence{Story: Truth{Trace: player.Across(p, t.Duel, g.truth)}, Salt: uint64(t.ID), Orphans: 1}
	pick := int(noise.noise(t.Batch, uint64(t.Depth))[0]) % (len(t.Cuts) - 1)
	if t.member.style == Copy {
		noise.At, noise.Orphans = t.Position(pick+1)-1, 0
	}
	move, err := answerPart(p, t.Duel, pick, noise)
	if err == nil && t.Depth == 0 {
		move.Hashes[p.Parts-1] = t.Mover().Root
	}
	return move, err
}

// answerPart is the honest answer if only that part of the split had been wrong.
func answerPart(p game.Params, d game.Duel, pick int, trace player.Trace) (*game.Move, error) {
	d.Start, d.Cuts = d.Position(pick), make([]merkle.Hash, 2)
	move, err := player.AnswerFrom(p, d, trace)
	if err == nil {
		move.Pick = pick
	}
	return move, err
}

// Cheats returns transactions that the rules forbid, from up to limit Cheat
// liars. The ledger must refuse them all, now and later.
func (g *Gang) Cheats(s *game.State, limit int) []game.Tx {
	var cheats []game.Tx
	if !g.Has(Cheat) {
		return nil
	}
	cheats = append(cheats, newBack(s, ^uint32(0), game.Entry{Batch: s.Sealed() + 1<<20}))
	for d := range s.Duels() {
		side := cmp.Or(g.cheater(s, d.Mover()), g.cheater(s, d.Splitter()))
		if side.ID == 0 {
			continue
		}
		limit--
		if limit < 0 {
			break
		}
		cheats = append(cheats, g.illegalMoves(s.Params(), d)...)
		again := game.Entry{Batch: d.Batch, Parent: d.Parent, Root: merkle.Hash{1}}
		cheats = append(cheats, newBack(s, side.Tag, again), &game.Release{Stake: side.ID})
	}
	return cheats
}

// cheater returns the side's stake if it is one of the gang's Cheat liars.
func (g *Gang) cheater(s *game.State, side game.Side) game.Stake {
	stake, _ := s.Stake(side.Stake)
	if side.Owner != g.key || stake.Tag < g.firstTag || g.members[int(stake.Tag-g.firstTag)%len(g.members)].style != Cheat {
		return game.Stake{}
	}
	return stake
}

func (g *Gang) illegalMoves(p game.Params, d game.Duel) []game.Tx {
	split := func(pick int, end merkle.Hash) *game.Move {
		move := &game.Move{Duel: d.ID, Depth: d.Depth, Pick: pick, Hashes: make([]merkle.Hash, p.Parts)}
		move.Hashes[p.Parts-1] = end
		return move
	}
	if d.Mover().Owner != g.key {
		return []game.Tx{split(0, d.Mover().Root)} // in the rival's place
	}
	short := split(0, d.Mover().Root)
	short.Hashes = short.Hashes[1:]
	moves := []game.Tx{
		split(0, d.Cuts[1]),                // agrees with what it disputes
		split(len(d.Cuts), d.Mover().Root), // picks a part that is not there
		short,
		&game.Move{Duel: d.ID, Depth: d.Depth, Proof: []byte{0xff}},
	}
	if d.Depth == 0 {
		moves = append(moves, split(0, merkle.Hash{1})) // defends a root that it did not back
	}
	return moves
}
