package challenger

import (
	"crypto/ed25519"
	"slices"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/dispute/player"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/ledger"
)

// Block is the event of a block having been applied.
type Block struct {
	State   *ledger.State // after the block; it is read only during the call
	Effects *ledger.Effects
	Roots   player.Roots
	Tip     uint64 // the highest block known to exist
	// MayBack, if set, says which batches the key may back.
	MayBack func(batch uint64) bool
	// MovesOnly leaves the key's stakes to another scheduler.
	MovesOnly bool
}

// Turn names one move of one duel.
type Turn struct {
	Duel  game.DuelID
	Depth int
}

// Work asks for [player.Answer]. Its result goes to [Scheduler.Worked].
type Work struct {
	Params game.Params
	Duel   game.Duel
	By     uint64 // the block that the move should be in
}

// Turn returns the move that the work is for.
func (w Work) Turn() Turn { return Turn{w.Duel.ID, w.Duel.Depth} }

// Actions is what a block asks of the shell.
type Actions struct {
	Start   []Work // the most urgent first
	Abandon []Turn
	Landed  []Landed
}

// Landed measures one of the key's moves, in blocks from the start of its turn.
type Landed struct {
	Waited   uint64 // until it was in a block
	Answered uint64 // until the first block after it was ready; 0 if it came from elsewhere
}

// Scheduler decides what a challenger does next. It is for one goroutine.
type Scheduler struct {
	key   ed25519.PrivateKey
	owner game.Key
	limit uint64

	signingID frame.ChainID // after the last block

	due          []*move // the most urgent first
	moves        map[Turn]*move
	awaitsReplay bool     // some other move is due in a batch that is not replayed yet
	others       [][]byte // the backing and releases that the last block called for, until they are flushed
	backs        bool     // the first of them is a backing
	trouble      string

	plannedTip uint64 // the tip when a block was last acted on
	behind     uint64 // how many blocks that one was behind it
	falling    bool   // it was far behind the tip before too, and has gained nothing since
	sendBlocks uint64 // how long the last moves took to reach a ledger node
	// slowestSend is the most since the last status, which a quick repeat would otherwise hide.
	slowestSend uint64
	fuse        fuse
}

// move is one that is due. It is being worked out until signed is set.
type move struct {
	Work
	basis   *game.Basis
	answer  *game.Move
	signed  []byte
	readyAt uint64 // the tip when it was signed
	flushed bool   // since the last block
}

// NewScheduler returns the scheduler of a key that locks at most limit in one stake. A limit of 0 is none.
func NewScheduler(key ed25519.PrivateKey, limit uint64) *Scheduler {
	return &Scheduler{
		key: key, owner: game.Key(key.Public().(ed25519.PublicKey)), limit: limit,
		moves: map[Turn]*move{}, fuse: fuse{made: map[game.DuelID]int{}},
	}
}

// Observe takes the next block. Call [Scheduler.Flush] after it.
func (s *Scheduler) Observe(b Block) Actions {
	s.signingID = b.State.SigningID()
	actions := Actions{Landed: s.notice(b)}
	if b.State.Game().Params().Ranked() { // its blocks are only replayed
		s.trouble = "this chain has the ranked game, which this release does not play: its validators must move it with `quayside act`"
		return actions
	}
	// While old blocks stream past, most of what they call for has been overtaken.
	// But a node that stays behind must still play, once for each new block.
	if b.Tip > b.State.Height()+game.Reaction && b.Tip == s.plannedTip {
		return actions
	}
	if b.Tip != s.plannedTip {
		behind := b.Tip - min(b.Tip, b.State.Height())
		s.plannedTip, s.behind, s.falling = b.Tip, behind, s.behind > game.Reaction && behind >= s.behind
	}
	actions.Start, actions.Abandon = s.planMoves(b)
	s.others, s.backs = nil, false
	if b.MovesOnly {
		return actions
	}
	if backing := s.backing(b); backing != nil {
		backing.Bases = b.State.BasesOf(backing.Entries)
		s.others, s.backs = append(s.others, s.sign(backing)), true
	}
	for _, release := range s.releases(b) {
		s.others = append(s.others, s.sign(release))
	}
	return actions
}

// notice finds the key's own moves and defeats in a block.
func (s *Scheduler) notice(b Block) (landed []Landed) {
	land := func(turn Turn, waited uint64, isSame func(*game.Move) bool) {
		l := Landed{Waited: waited}
		if m := s.moves[turn]; m != nil && m.answer != nil && isSame(m.answer) {
			s.fuse.made[turn.Duel]++
			l.Answered = min(max(m.readyAt, m.Duel.Since)+1-m.Duel.Since, waited)
		}
		landed = append(landed, l)
	}
	for _, event := range b.Effects.Game {
		switch e := event.(type) {
		case game.Split:
			if e.Duel.Splitter().Owner == s.owner {
				land(Turn{e.Duel.ID, e.Duel.Depth - 1}, e.Waited, func(m *game.Move) bool { return slices.Equal(m.Hashes, e.Duel.Cuts[1:]) })
			}
		case game.Stepped:
			if e.Duel.Mover().Owner == s.owner {
				land(Turn{e.Duel.ID, e.Duel.Depth}, e.Waited, func(m *game.Move) bool { return slices.Equal(m.Proof, e.Proof) })
			}
		case game.DuelEnded:
			s.fuse.ended(e, s.owner)
		}
	}
	return landed
}

// planMoves keeps the moves that are still due, and adds those that newly are.
func (s *Scheduler) planMoves(b Block) (start []Work, abandon []Turn) {
	g := b.State.Game()
	params, before := g.Params(), s.due
	known := s.moves
	s.due, s.moves, s.awaitsReplay = nil, make(map[Turn]*move, len(known)), false
	for _, duel := range player.Due(g, s.owner) {
		if duel.LastChance(params) <= b.Tip {
			continue // it is over, one way or the other
		}
		if _, replayed := b.Roots(duel.Batch); !replayed {
			s.awaitsReplay = true
			continue
		}
		work := Work{Params: params, Duel: duel, By: player.LandBy(params, duel)}
		m := known[work.Turn()]
		if m == nil {
			m, start = &move{Work: work, basis: b.State.BasisOf(duel)}, append(start, work)
		}
		m.flushed = false
		s.due, s.moves[work.Turn()] = append(s.due, m), m
	}
	for _, m := range before {
		if m.signed == nil && s.moves[m.Turn()] == nil {
			abandon = append(abandon, m.Turn())
		}
	}
	return start, abandon
}

// Worked takes the result of some work. Call [Scheduler.Flush] after it. A nil
// answer means that the work failed, and the next block starts it again.
func (s *Scheduler) Worked(turn Turn, answer *game.Move, tip uint64) {
	m := s.moves[turn]
	if m == nil {
		return
	}
	if answer == nil {
		delete(s.moves, turn)
		s.due = slices.DeleteFunc(s.due, func(other *move) bool { return other == m })
		return
	}
	bound := *answer
	bound.Basis = m.basis
	m.answer, m.signed, m.readyAt = answer, s.sign(&bound), tip
}

// takeBacking takes the backing, if there is one, out of the next flush.
func (s *Scheduler) takeBacking() (backing [][]byte) {
	if s.backs {
		backing, s.others, s.backs = s.others[:1], s.others[1:], false
	}
	return backing
}

// Flush returns all that is ready and has not been flushed since the last block, the most urgent first.
// Pools forget, so each block offers the same transactions again until they have landed.
func (s *Scheduler) Flush() (txs [][]byte) {
	txs, s.others, s.backs = s.others, nil, false
	for _, m := range s.due {
		if m.signed != nil && !m.flushed {
			txs, m.flushed = append(txs, m.signed), true
		}
	}
	return txs
}

// Sent says how many blocks some flushed transactions took to reach a ledger node.
func (s *Scheduler) Sent(blocks uint64) {
	s.sendBlocks, s.slowestSend = blocks, max(s.slowestSend, blocks)
}

func (s *Scheduler) sign(tx game.Tx) []byte {
	return ledger.Sign(s.key, s.signingID, &ledger.Play{Tx: tx})
}

// Pressure says why the node's other work should give way, if it should.
type Pressure struct {
	Late         bool   // a move is still being worked out as its patience ends
	Clock        uint64 // the most blocks that any such move's duel has used of its clock
	AwaitsReplay bool   // a move cannot be started, since replay has not got back to its batch
}

// patienceOf returns the blocks that a move may take before other work gives way. A long window's moves can
// take an hour in every round, and a node that gave way for all of it would be stale, and could vouch for no sale.
func patienceOf(p game.Params) uint64 {
	if p.IsLong() {
		return uint64(sweepShare * float64(p.Clock))
	}
	return game.Reaction
}

// Pressure returns the pressure as of a tip.
func (s *Scheduler) Pressure(tip uint64) Pressure {
	p := Pressure{AwaitsReplay: s.awaitsReplay}
	for _, m := range s.due {
		if m.signed == nil && m.Duel.Since+patienceOf(m.Params) <= tip+1 {
			p.Late, p.Clock = true, max(p.Clock, m.Duel.Mover().Used+tip+1-m.Duel.Since)
		}
	}
	return p
}
