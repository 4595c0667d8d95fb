package gamesim

import (
	"cmp"
	"fmt"
	"math"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/merkle"
)

// longChecker keeps its own books of forks, allowances and rounds, by rules R15 to R17.
type longChecker struct {
	lies    map[game.StakeID]merkle.Hash // a digest of the stake's roots from its first false one on
	forks   map[forkName]*longFork
	players map[seat]*longBacker
	outs    map[game.StakeID]game.Reason
}

type seat struct {
	batch uint64
	stake game.StakeID
}

type forkName struct {
	batch uint64
	lies  merkle.Hash
}

type longFork struct {
	backers []*longBacker
	duels   int
	// Of the round under way: its deal, how many had backed by then, and their V.
	dealtAt uint64
	dealt   int
	strife  float64
}

type longBacker struct {
	fork      *longFork
	stake     game.StakeID
	root      merkle.Hash
	allowance uint64
	drewAt    uint64 // when it was first charged, since it last got an allowance
}

func newLongChecker() longChecker {
	return longChecker{map[game.StakeID]merkle.Hash{}, map[forkName]*longFork{}, map[seat]*longBacker{}, map[game.StakeID]game.Reason{}}
}

// strife returns the argument's V for those of some backers that are live, and how many they are. It is 0 unless they disagree.
func (c *checker) strife(backers []*longBacker) (v float64, live int) {
	u := c.Params.Long.Round/2 - c.Params.Clock
	roots := map[merkle.Hash]float64{}
	var total, heaviest float64
	for _, b := range backers {
		if c.outs[b.stake] == game.NotOut {
			weight := math.Ldexp(float64(u+b.allowance%u), int(b.allowance/u))
			roots[b.root] += weight
			total, heaviest, live = total+weight, max(heaviest, roots[b.root]), live+1
		}
	}
	if 2*heaviest > total {
		return 2 * math.Sqrt(heaviest*(total-heaviest)), live
	}
	return total, live
}

func (c *checker) longEvent(e game.Event, now uint64) error {
	switch e := e.(type) {
	case game.Backed:
		return c.longBacked(e)
	case game.Out:
		c.outs[e.Stake.ID] = e.Stake.Out
	case game.Restarted:
		if e.Retrial {
			for _, b := range c.players[seat{e.Batch, e.Stake}].fork.backers {
				b.allowance, b.drewAt = c.Params.Long.Allowance, 0
			}
		}
	case game.DuelStarted:
		return c.longStarted(e.Duel, now)
	case game.DuelEnded:
		return c.longEnded(e, now)
	case game.Dealt:
		c.result.Rows += int(bit(e.Tables == 0))
		if e.Tables > 1 || e.Tables == 0 && (e.Duels > e.Stakes || c.result.Stakes <= c.Params.Tables.Seats) {
			return fmt.Errorf("R17: %d stakes are dealt %d duels at %d tables", e.Stakes, e.Duels, e.Tables)
		}
	case game.Finalized:
		if c.Relay == 0 && now > e.Opened+c.Params.WindowBound() {
			return fmt.Errorf("GAME-5: period %d took %d blocks, over the bound of %d", e.Batch, now-e.Opened, c.Params.WindowBound())
		}
	}
	return nil
}

// checkLongRetrial requires a backer of another root that had drawn on no allowance, and was still in, when the window could first close.
func (c *checker) checkLongRetrial(e game.Restarted) error {
	closes, left := e.Was+c.Params.Window, c.players[seat{e.Batch, e.Stake}].root
	for _, k := range c.backers[e.Batch] {
		b := c.players[seat{e.Batch, k.Stake}]
		whole := k.Allowance == c.Params.Long.Allowance || k.At <= e.Was
		if c.Edition3 && b.root != left && whole && c.outAt[k.Stake] >= closes && cmp.Or(b.drewAt, closes) >= closes {
			c.result.Retrials++
			return nil
		}
	}
	return fmt.Errorf("R15: period %d has a retrial, and nobody on another root had kept pace", e.Batch)
}

func (c *checker) longBacked(e game.Backed) error {
	b := c.players[seat{e.Batch, e.Stake}]
	if b == nil {
		name := forkName{e.Batch, c.lies[e.Stake]}
		if c.forks[name] == nil {
			c.forks[name] = new(longFork)
		}
		b = &longBacker{fork: c.forks[name], stake: e.Stake, root: e.Root}
		c.players[seat{e.Batch, e.Stake}] = b
		if name.lies != (merkle.Hash{}) || !c.isTrue(e.Entry) {
			c.lies[e.Stake] = merkle.Leaf(name.lies[:], e.Root[:])
		}
	}
	if e.Late {
		return nil
	}
	l := c.Params.Long
	b.allowance = uint64(max(0, min(int64(l.Allowance), int64(e.Opened+l.Early)-int64(e.At))))
	b.fork.backers = append(b.fork.backers, b)
	if e.Allowance != b.allowance || e.Batch != c.periodOf(e.Batch) {
		return fmt.Errorf("R14, R15: a backing of batch %d, %d blocks into its window, has an allowance of %d", e.Batch, e.At-e.Opened, e.Allowance)
	}
	return nil
}

func (c *checker) longStarted(d game.Duel, now uint64) error {
	f := c.players[seat{d.Batch, d.Sides[0].Stake}].fork
	if f.duels == 0 {
		f.dealtAt, f.dealt = now, len(f.backers)
		f.strife, _ = c.strife(f.backers)
	}
	f.duels++
	if f.dealtAt != now {
		return fmt.Errorf("R16: duel %d began in the middle of a round", d.ID)
	}
	for _, side := range d.Sides {
		if side.Owner == verifierKey(0) {
			spent := c.Params.Long.Allowance - side.Allowance
			c.result.Spent = max(c.result.Spent, spent)
			if lost := c.outages.lost(c.sealedAt(d.Batch), now); spent > lost {
				return fmt.Errorf("GAME-10: the honest stake has lost %d blocks, and spent %d of its allowance", lost, spent)
			}
		}
		if want := c.players[seat{d.Batch, side.Stake}].allowance; side.Allowance != want {
			return fmt.Errorf("R16: stake %d has an allowance of %d in duel %d, not %d", side.Stake, side.Allowance, d.ID, want)
		}
	}
	return nil
}

func (c *checker) longEnded(e game.DuelEnded, now uint64) error {
	d := e.Duel
	if e.Reason == game.ByClock && d.Mover().Used != c.Params.Clock+d.Mover().Allowance {
		return fmt.Errorf("R15: stake %d lost on time after %d blocks, with an allowance of %d", e.Loser, d.Mover().Used, d.Mover().Allowance)
	}
	if e.Reason != game.NotOut {
		c.outs[e.Loser] = e.Reason
	}
	beaten := c.outs[e.Loser] == game.ByProof || c.outs[e.Loser] == game.ByClock // a removal comes after the round's end
	if now == d.Started+c.Params.Long.Round && !beaten {
		if used := d.Sides[0].Used + d.Sides[1].Used; used != c.Params.Long.Round {
			return fmt.Errorf("R16: the sides of duel %d have used %d blocks of a whole round", d.ID, used)
		}
		for _, side := range d.Sides {
			b := c.players[seat{d.Batch, side.Stake}]
			if side.Used > c.Params.Clock {
				b.drewAt = cmp.Or(b.drewAt, now)
			}
			b.allowance = min(b.allowance, side.Allowance-(max(side.Used, c.Params.Clock)-c.Params.Clock))
		}
	}
	f := c.players[seat{d.Batch, d.Sides[0].Stake}].fork
	f.duels--
	if f.duels > 0 || !c.mayRestart(c.next()) && d.Batch > c.next() {
		return nil
	}
	if left, _ := c.strife(f.backers[:f.dealt]); left > f.strife*5/8*(1+1e-9) {
		return fmt.Errorf("GAME-11: a round of period %d left %.3f of V", d.Batch, left/f.strife)
	}
	return nil
}

// longBlock runs after each block that changed something.
func (c *checker) longBlock() error {
	for name, f := range c.forks {
		if name.batch <= c.decided {
			delete(c.forks, name)
		} else if f.duels == 0 && (c.mayRestart(c.next()) || name.batch == c.next()) {
			if v, live := c.strife(f.backers); v > 0 {
				return fmt.Errorf("R16: %d backers of period %d disagree, and have no duel", live, name.batch)
			}
		}
	}
	return nil
}
