package gamesim

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tidewell/quayside/internal/core/dispute/game"
)

// openChecker holds what the checker needs only for the open game.
type openChecker struct {
	crowded    []bool            // by block
	sentSince  map[uint64]uint64 // by batch: when the first verifier first sent its backing
	lastBacked map[game.StakeID]uint64
	closedAt   map[uint64]uint64     // by the block in which a window opened
	wentAhead  map[game.StakeID]bool // of the honest backing that is waiting

	firstLie    map[game.StakeID]uint64 // the batch
	firstOpened map[uint64]uint64       // by batch: the opening of the window that the first verifier joined
	restarted   map[uint64]bool         // since then
	restartChecker
}

func newOpenChecker() openChecker {
	return openChecker{
		crowded: []bool{false}, sentSince: map[uint64]uint64{}, lastBacked: map[game.StakeID]uint64{}, closedAt: map[uint64]uint64{},
		wentAhead: map[game.StakeID]bool{}, firstLie: map[game.StakeID]uint64{}, firstOpened: map[uint64]uint64{},
		restarted: map[uint64]bool{}, restartChecker: newRestartChecker(),
	}
}

// queue is the argument's bound on a backing's wait, for this ledger.
func (c *checker) queue() uint64 {
	t, n := c.Params.Tables, c.Ledger.Validators
	sound, faulty := (2*t.Stakes+t.Backings-1)/t.Backings, (n-1)/3
	return uint64(sound + (sound+n-faulty-1)/(n-faulty)*faulty)
}

func (c *checker) calmThrough(height uint64) bool {
	calm := c.Params.Tables.Calm
	return !slices.Contains(c.crowded[height+1-min(height, calm):height+1], true)
}

// closes is rule R3, word for word: the last block of a window, if that is before now.
func (c *checker) closes(opened, now uint64) (last uint64, closed bool) {
	if last, ok := c.closedAt[opened]; ok {
		return last, true
	}
	for last = opened + c.Params.Window - 1; last < now; last++ {
		if c.calmThrough(last) || last == opened+c.Params.LongestWindow()-1 {
			c.closedAt[opened] = last
			return last, true
		}
	}
	return 0, false
}

func (c *checker) openLane(lane []game.Signed, sound bool) error {
	slots, load, backings := 0, 0, 0
	for _, signed := range lane {
		switch tx := signed.Tx.(type) {
		case *game.Move:
			load++
			if len(tx.Hashes) == 0 {
				load += 3
			}
		case *game.Back:
			if now := uint64(len(c.crowded)); tx.Until != 0 && tx.Until < now {
				return fmt.Errorf("R2: a backing for block %d at the latest landed in block %d", tx.Until, now)
			}
			slots, backings = slots+1, backings+1
		default:
			slots++
		}
	}
	c.crowded = append(c.crowded, backings >= c.Params.Tables.Backings)
	c.result.Load = max(c.result.Load, load)
	if sound && (slots > c.Ledger.Slots || load > c.Params.Tables.Moves) {
		return fmt.Errorf("R11: a block with %d slots and a load of %d", slots, load)
	}
	return nil
}

func (c *checker) openEvent(s *game.State, e game.Event) error {
	now := s.Height()
	switch e := e.(type) {
	case game.Backed:
		c.lastBacked[e.Stake] = now
		if _, closed := c.closes(e.Opened, now); closed != e.Late {
			return fmt.Errorf("R3: a backing in block %d of its window is late: %v", now-e.Opened+1, e.Late)
		}
		if since, sent := c.sentSince[e.Batch]; sent && e.Owner == verifierKey(0) {
			if e.Late {
				return fmt.Errorf("GAME-1: the honest backing of batch %d, sent for block %d, is late", e.Batch, since)
			}
			c.result.BackingWait = max(c.result.BackingWait, now-since+1)
			delete(c.sentSince, e.Batch)
		}
	case game.Finalized:
		if _, closed := c.closes(e.Opened, now); !closed || e.ByRank {
			return fmt.Errorf("R8: batch %d is final in block %d of its window, by rank: %v", e.Batch, now-e.Opened+1, e.ByRank)
		}
		if _, backed := c.opened[e.Batch]; !backed {
			return fmt.Errorf("GAME-1: batch %d is final without the honest backing", e.Batch)
		}
	case game.DuelStarted:
		return checkRivals(s, e.Duel)
	case game.Released:
		if want := e.Stake.Debt + e.Stake.Amount/10*bit(e.Stake.Out == game.ByClock); e.Fine != want {
			return fmt.Errorf("R9: stake %d paid a fine of %d, not %d", e.Stake.ID, e.Fine, want)
		}
		c.fines[e.Stake.Owner] += e.Fine
		last, passed := c.lastBacked[e.Stake.ID], false // 0 if it has only braked
		for h := last + c.Params.Tables.Calm; h < now && !passed; h++ {
			passed = c.calmThrough(h)
		}
		if last != 0 && !passed && now < last+c.queue() {
			return fmt.Errorf("R9: stake %d was released while the queue that it had been in went on", e.Stake.ID)
		}
	}
	return nil
}

func bit(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}

// checkRivals requires two live backers whose chains first part at the duel's batch.
func checkRivals(s *game.State, d game.Duel) error {
	a, b := s.BackingsOf(d.Sides[0].Stake), s.BackingsOf(d.Sides[1].Stake)
	at := slices.IndexFunc(a, func(x game.Backing) bool { return x.Batch == d.Batch })
	agree := func(x, y game.Backing) bool { return x.Entry == y.Entry }
	if at < 0 || len(b) <= at || a[at].Late || b[at].Late || a[at].Root == b[at].Root || !slices.EqualFunc(a[:at], b[:at], agree) {
		return fmt.Errorf("R4: duel %d is not between live rivals of one fork", d.ID)
	}
	return nil
}

// loadOf returns each stake's duels, and the most load that their moves can add up to.
// A proof puts a stake out, so there are no more proofs than stakes: in each batch, and in all.
func loadOf(s *game.State) (own map[game.StakeID]int, load int) {
	own = map[game.StakeID]int{}
	seated, duels, stakes := map[seat]bool{}, map[uint64]int{}, map[uint64]int{}
	for d := range s.Duels() {
		duels[d.Batch]++
		for _, side := range d.Sides {
			own[side.Stake]++
			if !seated[seat{d.Batch, side.Stake}] {
				seated[seat{d.Batch, side.Stake}] = true
				stakes[d.Batch]++
			}
		}
	}
	proofs := 0
	for batch, count := range duels {
		load, proofs = load+count, proofs+min(count, stakes[batch])
	}
	return own, load + 3*min(proofs, len(own))
}

// checkOvertaking holds a sound block to what the argument counts on. No later turn goes
// ahead of an honest move, but to fill a gap, and no stake goes ahead of an honest backing twice.
func (c *checker) checkOvertaking(s *game.State, events []game.Event, sound bool) error {
	now, oldest := s.Height(), s.Height()
	for d := range s.Duels() {
		if d.Mover().Owner == verifierKey(0) && now >= d.Since+game.Reaction && !c.outages.down(now) {
			oldest = min(oldest, d.Since)
		}
	}
	younger, landed := 0, map[game.StakeID]bool{}
	for _, e := range events {
		switch e := e.(type) {
		case game.Split:
			younger += int(bit(now-e.Waited > oldest))
		case game.Backed:
			landed[e.Stake] = true
			if e.Owner == verifierKey(0) {
				clear(c.wentAhead)
			}
		}
	}
	if sound && younger >= game.ProofLoad {
		return fmt.Errorf("GAME-2: %d later turns went ahead of an honest move", younger)
	}
	if !sound || !c.backingSent {
		return nil
	}
	for stake := range landed {
		if c.wentAhead[stake] {
			return fmt.Errorf("GAME-1: stake %d went ahead of the honest backing twice", stake)
		}
		c.wentAhead[stake] = true
	}
	return nil
}

func (c *checker) checkLoad(s *game.State) error {
	own, load := loadOf(s)
	p, t := c.Params, c.Params.Tables
	limit := t.Seats*(t.Seats-1)/2 + 3*t.Seats + (p.Open-1)*4*t.SideDuels
	ownLimit := t.Duels + (p.Open-1)*t.SideDuels
	if p.IsLong() {
		limit, ownLimit = t.Seats*(t.Seats-1)/2+(p.Open+3)*t.Stakes, t.Stakes-1
	}
	if load > limit {
		return fmt.Errorf("GAME-6: the duels have a load of %d, and the limit is %d", load, limit)
	}
	for id, duels := range own {
		if duels > ownLimit {
			return fmt.Errorf("GAME-6: stake %d has %d duels", id, duels)
		}
	}
	for _, stake := range s.StakesOf(verifierKey(0)) {
		c.result.HonestDuels = max(c.result.HonestDuels, own[stake.ID])
	}
	return nil
}

func (c *checker) openBlock(s *game.State) error {
	p, now := c.Params, s.Height()
	for batch, since := range c.sentSince {
		if limit := p.Life() + c.queue(); now >= since+limit {
			return fmt.Errorf("GAME-1: the honest backing of batch %d has waited over %d blocks", batch, limit)
		}
	}
	next, backed := s.Fork(c.next(), s.Final().Root)
	if !backed || next.LiveRoots == 0 {
		return nil
	}
	if next.LiveRoots > 1 && next.Duels == 0 {
		return errors.New("R4: the next batch is contested and has no duel")
	}
	if p.IsLong() {
		if now > max(next.Opened, c.finalAt)+p.WindowBound() {
			return fmt.Errorf("GAME-5: period %d has taken more than %d blocks", next.Batch, p.WindowBound())
		}
		return nil
	}
	rounds := p.Rounds()
	if c.result.Stakes <= p.Tables.Seats {
		rounds = 1
	}
	if last, closed := c.closes(next.Opened, now); closed && now > max(last+1, c.finalAt)+rounds*2*p.Clock {
		return fmt.Errorf("GAME-5: batch %d has taken more than %d rounds", next.Batch, rounds)
	}
	return nil
}
