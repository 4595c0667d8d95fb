package audit

import (
	"cmp"
	"slices"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/merkle"
)

// batch is a sealed batch, with its true root.
type batch struct {
	root        merkle.Hash
	sealed      uint64
	withdrawals int // made by its end

	opened     uint64         // when the window on its true parent last opened, or 0
	backers    []game.Backing // on that parent
	falseRoots map[merkle.Hash]bool
	decided    uint64
	overdue    bool
	restarts   uint64 // since its parent was decided
}

// disputes follows the game from its events.
type disputes struct {
	batches []*batch // batch 0 is the opening
	final   uint64
	out     map[game.StakeID]bool
	lied    map[game.StakeID]uint64 // the first batch for which a stake backed a false root
	rules   game.Params             // in force
	stakes  stakeBooks
}

func newDisputes(g *genesis.Genesis) disputes {
	return disputes{
		batches: []*batch{{root: g.Opening.Root}}, rules: g.Game,
		out: map[game.StakeID]bool{}, lied: map[game.StakeID]uint64{}, stakes: stakeBooks{locked: map[game.StakeID]uint64{}, rewards: map[game.StakeID]uint64{}},
	}
}

// bound is the most blocks that a batch may take from its last window's opening. The one that genesis states allows for every bond
// in the supply. Stakes that are too few to crowd a block or to need two tables take a window and a duel.
func (d *disputes) bound() uint64 {
	p := d.rules
	if p.Ranked() || d.stakes.most < min(p.Tables.Seats, p.Tables.Backings) {
		return p.Window + 2*p.Clock + 2
	}
	return p.WindowBound()
}

func (d *disputes) valid(e game.Entry) bool {
	return e.Batch > 0 && e.Batch < uint64(len(d.batches)) && e.Root == d.batches[e.Batch].root && e.Parent == d.batches[e.Batch-1].root
}

func (j *judge) checkGame(b Block) {
	d := &j.game
	j.checkDeadline(b.Height)
	for _, event := range b.Game {
		j.checkStakes(b.Height, event)
		switch e := event.(type) {
		case game.Backed:
			j.backed(b.Height, e.Backing)
		case game.Out:
			d.out[e.Stake.ID] = true
		case game.Removed:
			if d.valid(e.Entry) && !d.offTrueChain(e.Backing) {
				j.violate(NoValidRemoved, "block %d removes %s, the valid root of batch %d", b.Height, e.Root.Short(), e.Batch)
			}
		case game.Finalized:
			j.finalized(b.Height, e.Entry)
		}
	}
	for _, undecided := range d.batches[min(d.final+1, uint64(len(d.batches))):] {
		d.restart(undecided, b.Height)
	}
	j.checkHeld(b)
	if b.Amended {
		d.rules = b.Rules
	}
}

// offTrueChain reports that a stake of the open game lied about an earlier batch. Its later roots count for nothing, even true ones.
func (d *disputes) offTrueChain(b game.Backing) bool {
	first, lied := d.lied[b.Stake]
	return lied && first < b.Batch && !d.rules.Ranked()
}

func (j *judge) backed(height uint64, backing game.Backing) {
	d := &j.game
	if backing.Batch == 0 || backing.Batch >= uint64(len(d.batches)) {
		j.violate(NoFalseFinal, "block %d takes a root for batch %d, whose data is not all on the ledger", height, backing.Batch)
		return
	}
	b := d.batches[backing.Batch]
	if !d.valid(backing.Entry) {
		if b.falseRoots == nil {
			b.falseRoots = map[merkle.Hash]bool{}
		}
		b.falseRoots[backing.Root] = true
		d.lied[backing.Stake] = min(cmp.Or(d.lied[backing.Stake], backing.Batch), backing.Batch)
	}
	if backing.Late || backing.Parent != d.batches[backing.Batch-1].root || d.offTrueChain(backing) {
		return
	}
	if !slices.ContainsFunc(b.backers, d.live) {
		if len(b.backers) > 0 && backing.Batch == d.final+1 {
			b.restarts++
		}
		b.opened = height
	}
	b.backers = append(b.backers, backing)
}

func (d *disputes) live(b game.Backing) bool { return !d.out[b.Stake] }

// restart opens a batch's window again, if it has live backers and none of them came early, and it has a restart left.
func (d *disputes) restart(b *batch, height uint64) {
	first := slices.IndexFunc(b.backers, d.live)
	if first < 0 || b.restarts >= d.rules.MaxRestarts() || b.backers[first].At <= b.opened+d.rules.Early() {
		return
	}
	if b.opened = height; slices.Index(d.batches, b) == int(d.final+1) && d.batches[d.final].decided < height {
		b.restarts++
	}
}

// checkDeadline holds that the oldest undecided batch could still be decided on time in this block.
func (j *judge) checkDeadline(height uint64) {
	d := &j.game
	if d.final+1 >= uint64(len(d.batches)) {
		return
	}
	b := d.batches[d.final+1]
	due := max(b.opened+d.bound(), d.batches[d.final].decided)
	if d.bound() > d.rules.Window+d.rules.Grace() {
		due = max(b.opened, d.batches[d.final].decided) + d.bound() // it may have waited for the large room
	}
	if b.opened != 0 && height > due && !b.overdue {
		b.overdue = true
		j.violate(DisputesEnd, "the window of batch %d opened in block %d, and it is undecided after block %d", d.final+1, b.opened, due)
	}
}

func (j *judge) finalized(height uint64, e game.Entry) {
	d := &j.game
	if !d.valid(e) || e.Batch != d.final+1 {
		j.violate(NoFalseFinal, "block %d makes %s final for batch %d, and a clean replay gives another root", height, e.Root.Short(), e.Batch)
	}
	if e.Batch >= uint64(len(d.batches)) {
		return
	}
	b := d.batches[e.Batch]
	d.restart(b, height)
	if d.final, b.decided = e.Batch, height; height < b.opened+d.rules.Window {
		j.violate(NoFalseFinal, "block %d decides batch %d, whose window opened only in block %d", height, e.Batch, b.opened)
	}
	if len(b.falseRoots) > 0 {
		j.exercise(NoFalseFinal, len(b.falseRoots))
		j.exercise(NoValidRemoved, 1)
		j.exercise(DisputesEnd, 1)
	}
}

func (j *judge) checkBatches(c Call, response *api.ListBatchesResponse) {
	for _, got := range response.GetBatches() {
		number := got.GetNumber()
		if number == 0 || number >= uint64(len(j.game.batches)) {
			j.violate(VerdictsTrue, "%v lists batch %d, which was never sealed", c, number)
			continue
		}
		j.exercise(VerdictsTrue, 1)
		want := j.game.batches[number]
		root, parent := want.root.String(), j.game.batches[number-1].root.String()
		if got.GetTrueRoot() != "" && got.GetTrueRoot() != root {
			j.violate(VerdictsTrue, "%v has root %s for batch %d, and a clean replay has %s", c, got.GetTrueRoot(), number, root)
		}
		if got.GetState() == api.PostedState_POSTED_STATE_FINAL && (want.decided == 0 || want.decided > response.GetPosition().GetHeight()) {
			j.violate(VerdictsTrue, "%v calls batch %d final in block %d, when it was not", c, number, response.GetPosition().GetHeight())
		}
		for _, claim := range got.GetRoots() {
			valid := claim.GetRoot() == root && claim.GetParent() == parent
			if verdict := claim.GetVerdict(); verdict != api.Verdict_VERDICT_NOT_YET_CHECKED && valid != (verdict == api.Verdict_VERDICT_VALID) {
				j.violate(VerdictsTrue, "%v gives root %.8s of batch %d the wrong verdict, %v", c, claim.GetRoot(), number, verdict)
			}
		}
	}
}
