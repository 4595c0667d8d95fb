package disputelog

import (
	"cmp"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/node/verifier/history"
)

// Observe records a block. The game is as the block left it. It returns the
// batches that the block decided, and an outline of all that are recorded.
// Neither changes afterwards.
func (c *Chronicle) Observe(e *ledger.Effects, g *game.State) (decided []*Story, outlines []Outline) {
	c.Height, c.Overtime = e.Height, OvertimeOf(g)
	for _, placed := range e.Frames {
		c.OpenCounts = append(c.OpenCounts, uint16(history.Count(placed)))
	}
	if e.Sealed != nil {
		c.seal(*e.Sealed, g)
	}
	c.Ended = g.Sealed()
	var cause uint64           // the batch of the last defeat or removal, which comes just before its Out
	moved := map[uint64]bool{} // batches in which a claim's window may have
	for _, event := range e.Game {
		switch event := event.(type) {
		case game.DuelEnded:
			cause = event.Duel.Batch
		case game.Removed:
			cause, moved[event.Batch] = event.Batch, true
		case game.Restarted:
			moved[event.Batch] = true
		case game.Out:
			c.putOut(event.Stake, e.Height, cause)
		}
		c.observe(event, e, g)
	}
	for _, b := range c.Batches {
		if b.Final.Height == e.Height {
			decided = append(decided, c.Story(b.Number))
		} else if moved[b.Number] {
			c.readWindows(b, g)
		}
	}
	return decided, c.Outlines()
}

// Outlines returns the recorded batches in order. Like Observe, it needs the chronicle to itself.
func (c *Chronicle) Outlines() []Outline {
	outlines := make([]Outline, len(c.Batches))
	for i, b := range c.Batches {
		outlines[i], b.shared = c.outline(b), true
	}
	return outlines
}

// changing returns a running duel that is about to change, or nil.
func (c *Chronicle) changing(d *game.Duel) *duel {
	if b := c.batch(d.Batch); b != nil {
		b.Packed = nil
	}
	return c.duels[d.ID]
}

func (c *Chronicle) observe(event game.Event, block *ledger.Effects, g *game.State) {
	height := block.Height
	switch e := event.(type) {
	case game.Backed:
		if !e.Late { // a late entry is only a link in its stake's chain
			c.back(e, g)
		}
	case game.Voided:
		c.void(g.Params())
	case game.Dealt:
		if b := c.batch(e.Batch); b != nil {
			b.deal(e, height)
		}
	case game.Forfeited:
		if s := c.Stakes[e.Stake.ID]; s != nil {
			s.Forfeited, s.PaidTo = true, e.To
		}
	case game.Finalized:
		if b := c.batch(e.Batch); b != nil {
			b.Final = game.Final{Batch: e.Batch, Root: e.Root, Height: height}
		}
	case game.Removed:
		if i, ok := c.claims[e.Entry]; ok && !e.Late {
			claim := &c.batch(e.Batch).edit()[i]
			claim.Thrown++
			claim.Removed = claim.Thrown >= claim.Backers
		}
	default:
		c.observeDuel(event, height, block.Image, g.Params())
	}
}

func (c *Chronicle) back(e game.Backed, g *game.State) {
	b := c.batch(e.Batch)
	if b == nil {
		return
	}
	b.Game = g.Params() // a decree may have held it back until the game had changed
	i, known := c.claims[e.Entry]
	if !known {
		i, b.Claims = len(b.Claims), append(b.edit(), Claim{Parent: e.Parent, Root: e.Root, First: e.At})
		c.claims[e.Entry] = i
	}
	claim := &b.edit()[i]
	if claim.Live == 0 || e.Opened < claim.Opened {
		claim.Opened = e.Opened
	}
	claim.Removed = false
	claim.Backers++
	claim.Live++
	b.Backings = append(b.Backings, backing{Stake: e.Stake, Claim: i, At: e.At})

	s := c.Stakes[e.Stake]
	if s == nil {
		// If the stake is gone by the end of the block, its Out event fills this in.
		now, _ := g.Stake(e.Stake)
		s = &stake{ID: e.Stake, Owner: e.Owner, Amount: now.Amount, Chartered: now.Chartered}
		c.Stakes[e.Stake] = s
	}
	s.Backed = append(s.Backed, place{Batch: e.Batch, Claim: i})
}

// readWindows gives each claim the earliest window of its live backers. They can differ, since a
// chain that has parted from the others can come back to their roots, and has windows of its own.
func (c *Chronicle) readWindows(b *batch, g *game.State) {
	opened := map[int]uint64{}
	for _, backing := range b.Backings {
		if stake, held := g.Stake(backing.Stake); !held || stake.Out != game.NotOut {
			continue
		}
		if fork, ok := g.ForkOf(backing.Stake, b.Number); ok {
			opened[backing.Claim] = min(fork.Opened, cmp.Or(opened[backing.Claim], fork.Opened))
		}
	}
	for i, at := range opened {
		b.edit()[i].Opened = at
	}
}

func (b *batch) deal(e game.Dealt, height uint64) {
	b.Dealt++
	b.Rounds = b.Rounds[max(0, len(b.Rounds)+1-maxRounds):]
	b.Rounds = append(b.Rounds, round{Height: height, Number: b.Dealt, Stakes: e.Stakes, Tables: e.Tables, Duels: e.Duels})
}

func (c *Chronicle) putOut(out game.Stake, height, batch uint64) {
	s := c.Stakes[out.ID]
	if s == nil || s.Out != game.NotOut {
		return
	}
	s.Stake, s.OutAt, s.OutIn = out, height, batch
	for _, at := range s.Backed {
		// A batch that was decided in an earlier block stays as it was told.
		if b := c.batch(at.Batch); !b.decided() || b.Final.Height == height {
			b.edit()[at.Claim].Live--
		}
	}
}

func (c *Chronicle) observeDuel(event game.Event, height uint64, image merkle.Hash, p game.Params) {
	switch e := event.(type) {
	case game.DuelStarted:
		b, sides := c.batch(e.Duel.Batch), e.Duel.Sides
		if b == nil {
			return
		}
		b.Started++
		if b.Duels == nil {
			b.Duels = map[game.DuelID]*duel{}
		}
		d := &duel{
			ID: e.Duel.ID, Parent: e.Duel.Parent, Started: height, Round: b.Dealt, Since: e.Duel.Since,
			Stakes: [2]game.StakeID{sides[0].Stake, sides[1].Stake}, Roots: [2]merkle.Hash{sides[0].Root, sides[1].Root},
			Allowances: [2]uint64{sides[0].Allowance, sides[1].Allowance},
		}
		b.Duels[d.ID], c.duels[d.ID] = d, d
		b.Packed = nil
	case game.Split:
		if d := c.changing(&e.Duel); d != nil {
			d.move(move{Height: height, Start: e.Duel.Start, Steps: e.Duel.Span * uint64(len(e.Duel.Cuts)-1), Waited: e.Waited})
		}
	case game.Stepped:
		if d := c.changing(&e.Duel); d != nil {
			d.move(move{Height: height, Start: e.Position, Steps: 1, Waited: e.Waited})
			d.Step = describeStep(e, image, p)
		}
	case game.DuelEnded:
		if d := c.changing(&e.Duel); d != nil {
			d.Ended, d.Reason, d.Loser = height, e.Reason, e.Loser
			delete(c.duels, d.ID)
			if b := c.batch(e.Duel.Batch); b != nil && d.Reason == game.NotOut {
				c.drop(b, d)
			}
		}
	}
}

func describeStep(e game.Stepped, image merkle.Hash, p game.Params) *step {
	s := &step{Position: e.Position, ProofBytes: len(e.Proof), Post: e.Post, Claimed: e.Claimed}
	batch, position, proof := ledger.StepOf(p, e)
	if batch > e.Duel.Batch {
		s.Description = machine.Description{Transaction: -1, Instruction: "padding", Detail: "nothing, since the period's batches have ended"}
		return s
	}
	if p.IsLong() {
		s.Batch = batch
	}
	s.Description, _ = machine.Named(image).Describe(position, proof) // the ledger ran this proof, so it reads
	return s
}

// drop keeps a duel that ended with no winner, if it had a move and there is room.
func (c *Chronicle) drop(b *batch, d *duel) {
	if len(d.Moves) == 0 {
		delete(b.Duels, d.ID)
		return
	}
	kept := 0
	for _, other := range c.Batches {
		kept += other.Dropped
	}
	if kept < maxDroppedLong || kept < maxDropped && !b.Game.IsLong() {
		b.Dropped++
		return
	}
	delete(b.Duels, d.ID)
	if b.Unkept == nil {
		b.Unkept = map[game.StakeID]played{}
	}
	for side, stake := range d.Stakes {
		b.Unkept[stake] = b.Unkept[stake].plus(d.played(side))
	}
}

func (d *duel) played(side int) (sum played) {
	for i := side; i < len(d.Moves); i += 2 {
		sum = sum.plus(played{1, d.Moves[i].Waited})
	}
	return sum
}

// mover returns the side whose turn it is: 0 for the one that split first.
func (d *duel) mover() int { return len(d.Moves) % 2 }

func (d *duel) move(m move) {
	d.Used[d.mover()] += m.Waited
	d.Moves, d.Since = append(d.Moves, m), m.Height
}
