package gamesim

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tidewell/quayside/internal/core/dispute/game"
)

// restartChecker follows the windows of the true chain, by rule R3.
type restartChecker struct {
	backers  map[uint64][]game.Backing // by batch, but for late ones
	window   map[uint64]uint64         // by undecided batch: when it last opened
	decided  uint64
	restarts int // of the next batch

	outAt map[game.StakeID]uint64
	timed map[game.StakeID]bool // it is out by the clock
}

func newRestartChecker() restartChecker {
	return restartChecker{
		backers: map[uint64][]game.Backing{}, window: map[uint64]uint64{}, outAt: map[game.StakeID]uint64{}, timed: map[game.StakeID]bool{},
	}
}

// onTrueFork reports whether a stake has told no lie before a batch.
func (c *checker) onTrueFork(stake game.StakeID, batch uint64) bool {
	return cmp.Or(c.firstLie[stake], batch) >= batch
}

// next returns the period that is to be decided next.
func (c *checker) next() uint64 { return c.periodOf(c.decided + 1) }

func (c *checker) mayRestart(batch uint64) bool {
	return batch > c.next() || c.restarts < c.mostRestarts()
}

func (c *checker) mostRestarts() int {
	t := c.Params.Tables
	return max(t.Seats-1, t.Stakes*int(bit(c.Edition3)))
}

// checkRetrial requires a crowd, and an early backer that lost on the clock after the close. If the window
// began with a final parent, and an early backer is still in, the retrial must also have been paid for.
func (c *checker) checkRetrial(e game.Restarted) error {
	if c.Params.IsLong() {
		return c.checkLongRetrial(e)
	}
	batch := e.Batch
	opened, t := c.window[batch], c.Params.Tables
	left, defended, out := false, false, 0
	for _, b := range c.backers[batch] {
		early := b.At <= opened+c.Params.Early()
		left = left || early && c.timed[b.Stake] && c.outAt[b.Stake] >= opened+c.Params.Window
		defended = defended || early && c.outAt[b.Stake] == 0
		out += int(bit(c.outAt[b.Stake] > opened))
	}
	switch {
	case !c.Edition3 || !left || c.result.Stakes <= t.Seats:
		return fmt.Errorf("R3: batch %d has a retrial, and nobody can have gone unheard", batch)
	case defended && batch == c.next() && opened >= c.finalAt && out < t.Seats/2:
		return fmt.Errorf("GAME-5: a retrial of batch %d cost only %d stakes", batch, out)
	}
	c.result.Retrials++
	return nil
}

// firstLive returns a batch's oldest live backer, if it has one, and whether that came early in its window.
func (c *checker) firstLive(batch uint64) (found, early bool) {
	at := slices.IndexFunc(c.backers[batch], func(b game.Backing) bool { return c.outAt[b.Stake] == 0 })
	return at >= 0, at >= 0 && c.backers[batch][at].At <= c.window[batch]+c.Params.Early()
}

func (c *checker) owedRestart(batch uint64) bool {
	found, early := c.firstLive(batch)
	return found && !early && c.mayRestart(batch)
}

func (c *checker) openWindow(batch, now uint64) {
	if c.window[batch] != 0 && batch == c.next() && c.mayRestart(batch) {
		c.restarts++
	}
	c.window[batch] = now
}

func (c *checker) restartEvent(e game.Event, now uint64) error {
	switch e := e.(type) {
	case game.Backed:
		if e.Late || !c.onTrueFork(e.Stake, e.Batch) {
			return nil
		}
		if found, _ := c.firstLive(e.Batch); !found {
			c.openWindow(e.Batch, now)
		}
		if e.Opened != c.window[e.Batch] {
			return fmt.Errorf("R3: the window of batch %d opened in block %d, not %d", e.Batch, c.window[e.Batch], e.Opened)
		}
		c.backers[e.Batch] = append(c.backers[e.Batch], e.Backing)
	case game.Out:
		c.outAt[e.Stake.ID], c.timed[e.Stake.ID] = now, e.Stake.Out == game.ByClock
	case game.Restarted:
		if !c.onTrueFork(e.Stake, e.Batch) {
			return nil
		}
		if e.Retrial {
			if err := c.checkRetrial(e); err != nil {
				return err
			}
		} else if !c.owedRestart(e.Batch) {
			return fmt.Errorf("R3: the window of batch %d restarted, and has an early backer or no restart left", e.Batch)
		}
		c.openWindow(e.Batch, now)
	case game.Finalized:
		if c.owedRestart(e.Batch) || e.Opened != c.window[e.Batch] {
			return fmt.Errorf("R3: batch %d is final with no early backer", e.Batch)
		}
		if _, early := c.firstLive(e.Batch); !early {
			c.result.Capped++
		}
		delete(c.window, e.Batch)
		c.decided, c.restarts = e.Batch, 0
	}
	return nil
}

// checkRestarts runs after each block that changed something.
func (c *checker) checkRestarts(s *game.State) error {
	for batch := range c.window {
		if c.owedRestart(batch) {
			return fmt.Errorf("R3: batch %d has only late backers, and its window has not restarted", batch)
		}
	}
	if left := c.mostRestarts() - c.restarts; s.RestartsLeft() != uint64(left) {
		return fmt.Errorf("R3: the next batch has %d restarts left, not %d", left, s.RestartsLeft())
	}
	if c.mayRestart(c.next()) {
		return nil
	}
	for d := range s.Duels() {
		if d.Batch > c.next() {
			return fmt.Errorf("R4: batch %d has a duel, and the next has no restart left", d.Batch)
		}
	}
	return nil
}
