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
	withdrawals int    // made by its end
	earlier     uint64 // the batches before it in its period, if it is the last
	inside      bool   // it is not the last of its period, or not yet known to be

	opened     uint64         // when the window on its true parent last opened, or 0
	backers    []game.Backing // on that parent
	falseRoots map[merkle.Hash]bool
	decided    uint64
	overdue    bool
	restarts   uint64                  // since its parent was decided
	heard      map[game.StakeID]uint64 // by stake: the opening of the last window in which it has lost its claim to a retrial
}

// disputes follows the game from its events.
type disputes struct {
	batches      []*batch // batch 0 is the opening
	final, ended uint64
	ends         []uint64 // the last batch of each undecided period that has ended
	out          map[game.StakeID]defeat
	lied         map[game.StakeID]uint64 // the first batch for which a stake backed a false root
	rules        game.Params             // in force
	restarts     uint64                  // that a window has, by the edition in force
	stakes       stakeBooks
}

func newDisputes(g *genesis.Genesis) disputes {
	return disputes{
		batches: []*batch{{root: g.Opening.Root}}, rules: g.Game,
		out: map[game.StakeID]defeat{}, lied: map[game.StakeID]uint64{}, stakes: stakeBooks{locked: map[game.StakeID]uint64{}, rewards: map[game.StakeID]uint64{}},
	}
}

// bound is the most blocks that a batch may take from its last window's opening. The one that genesis states allows for every bond
// in the supply. Stakes that are too few to crowd a block or to need two tables take a window and a duel.
func (d *disputes) bound() uint64 {
	p := d.rules
	if p.Ranked() || !p.IsLong() && d.stakes.most < min(p.Tables.Seats, p.Tables.Backings) {
		return p.Window + 2*p.Clock + 2
	}
	return p.WindowBound()
}

func (d *disputes) valid(e game.Entry) bool {
	return e.Batch > 0 && e.Batch < uint64(len(d.batches)) && e.Root == d.batches[e.Batch].root && e.Parent == d.parent(e.Batch)
}

// parent returns the true root before the period that ends with a batch.
func (d *disputes) parent(last uint64) merkle.Hash {
	return d.batches[last-d.batches[last].earlier-1].root
}

// next returns the period that is to be decided next, or 0 if none has ended.
func (d *disputes) next() uint64 {
	if len(d.ends) == 0 {
		return 0
	}
	return d.ends[0]
}

// endPeriod follows a block. A pause or an act can end a period early, so that much is taken from the ledger.
func (j *judge) endPeriod(b Block) {
	d := &j.game
	last, every := uint64(len(d.batches)-1), max(d.rules.Long.Period, 1)
	if last == d.ended {
		return
	}
	ends := b.Height%every == 0 || b.Ended == last
	d.batches[last].inside = !ends
	if ends {
		d.batches[last].earlier = last - d.ended - 1
		d.ends, d.ended = append(d.ends, last), last
	}
}

func (j *judge) checkGame(b Block) {
	d := &j.game
	d.restarts = b.Restarts
	j.endPeriod(b)
	j.checkDeadline(b.Height)
	for _, event := range b.Game {
		j.checkStakes(b.Height, event)
		switch e := event.(type) {
		case game.Backed:
			j.backed(b.Height, e.Backing)
		case game.Out:
			d.out[e.Stake.ID] = defeat{b.Height, e.Stake.Out}
		case game.DuelEnded:
			d.duelEnded(e, b.Height)
		case game.Restarted:
			j.retried(e, b.Height)
		case game.Removed:
			if d.valid(e.Entry) && !d.offTrueChain(e.Backing) {
				j.violate(NoValidRemoved, "block %d removes %s, the valid root of batch %d", b.Height, e.Root.Short(), e.Batch)
			}
		case game.Finalized:
			j.finalized(b.Height, e.Entry)
		}
	}
	for _, undecided := range d.ends {
		d.restart(d.batches[undecided], b.Height)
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
	if backing.Batch == 0 || backing.Batch >= uint64(len(d.batches)) || d.batches[backing.Batch].inside {
		j.violate(NoFalseFinal, "block %d takes a root for batch %d, whose period is not all on the ledger or ends elsewhere", height, backing.Batch)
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
	if backing.Late || backing.Parent != d.parent(backing.Batch) || d.offTrueChain(backing) {
		return
	}
	if !slices.ContainsFunc(b.backers, d.live) {
		if len(b.backers) > 0 && backing.Batch == d.next() {
			b.restarts++
		}
		b.opened = height
	}
	b.backers = append(b.backers, backing)
}

func (d *disputes) live(b game.Backing) bool { return d.out[b.Stake] == defeat{} }

// restart opens a batch's window again, if it has live backers and none of them came early, and it has a restart left.
func (d *disputes) restart(b *batch, height uint64) {
	first := slices.IndexFunc(b.backers, d.live)
	if first < 0 || b.restarts >= max(d.restarts, d.rules.MaxRestarts()) || b.backers[first].At <= b.opened+d.rules.Early() {
		return
	}
	if b.opened = height; b == d.batches[d.next()] && d.batches[d.final].decided < height {
		b.restarts++
	}
}

// checkDeadline holds that the oldest undecided batch could still be decided on time in this block.
func (j *judge) checkDeadline(height uint64) {
	d := &j.game
	if d.next() == 0 {
		return
	}
	b := d.batches[d.next()]
	due := max(b.opened+d.bound(), d.batches[d.final].decided)
	if d.bound() > d.rules.Window+d.rules.Grace() {
		due = max(b.opened, d.batches[d.final].decided) + d.bound() // it may have waited for the large room
	}
	if b.opened != 0 && height > due && !b.overdue {
		b.overdue = true
		j.violate(DisputesEnd, "the window of batch %d opened in block %d, and it is undecided after block %d", d.next(), b.opened, due)
	}
}

func (j *judge) finalized(height uint64, e game.Entry) {
	d := &j.game
	if !d.valid(e) || e.Batch != d.next() {
		j.violate(NoFalseFinal, "block %d makes %s final for batch %d, and a clean replay gives another root", height, e.Root.Short(), e.Batch)
	}
	if e.Batch >= uint64(len(d.batches)) {
		return
	}
	b := d.batches[e.Batch]
	d.restart(b, height)
	for _, in := range d.batches[e.Batch-b.earlier : e.Batch+1] {
		in.decided = height
	}
	d.final, d.ends = e.Batch, slices.DeleteFunc(d.ends, func(end uint64) bool { return end <= e.Batch })
	if height < b.opened+d.rules.Window {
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
		root, parent := want.root.String(), j.game.parent(number).String()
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
