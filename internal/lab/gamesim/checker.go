package gamesim

import (
	"cmp"
	"errors"
	"fmt"
	"maps"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/merkle"
)

// Result is what happened in a run. Honest figures are the first verifier's.
type Result struct {
	Blocks      uint64 // in the whole run
	Decided     uint64 // most blocks from a window's opening to its decision
	HonestMoves int
	HonestWait  uint64 // most blocks from a turn's start to its move
	HonestClock uint64 // most of a clock used
	Duels       int    // most at once
	Admitted    int    // liars' stakes with a false root
	Out         [game.ByParent + 1]int
	LiarLoss    uint64
	Stakes      int    // locked in the whole run
	HonestDuels int    // most at once
	BackingWait uint64 // most blocks from an honest entry's sending to its landing
	Load        int    // of the fullest block's moves
	Capped      int    // batches decided with no early backer, since no restart was left
	Retrials    int    // on the true chain
	Rows        int    // deals in rows
	Lost        uint64 // blocks in which it was down or cut off
	Spent       uint64 // most of an allowance that it lacked at a deal
	Pace        PaceResult
}

// The checker judges a run from outside: by events, views and balances, and by
// its own arithmetic. It takes nothing from the game that it could work out.
type checker struct {
	Scenario
	toy                 Toy
	balances            map[game.Key]uint64
	opening             map[game.Key]uint64
	burned              uint64
	rewards             uint64                // that are held
	backingSent         bool                  // by the first verifier, and not landed yet
	opened              map[uint64]uint64     // by batch: its window's opening, once the first verifier backs it
	liars               map[game.StakeID]bool // those with a false backing, and whether they are forfeited
	duels               map[game.DuelID]bool  // started and not ended
	finalAt, finalBatch uint64
	fines               map[game.Key]uint64
	result              Result
	outages             outages
	openChecker
	longChecker
}

func newChecker(sc Scenario, toy Toy, balances map[game.Key]uint64) *checker {
	return &checker{
		Scenario: sc, toy: toy, balances: balances, opening: maps.Clone(balances),
		opened: map[uint64]uint64{}, liars: map[game.StakeID]bool{}, duels: map[game.DuelID]bool{},
		fines: map[game.Key]uint64{}, openChecker: newOpenChecker(), longChecker: newLongChecker(), outages: outages{total: []uint64{0}},
	}
}

func (c *checker) trueParent(period uint64) merkle.Hash {
	return c.toy.Root((period - 1) / c.periodBatches() * c.periodBatches())
}

func (c *checker) isTrue(e game.Entry) bool {
	return e.Parent == c.trueParent(e.Batch) && e.Root == c.toy.Root(e.Batch)
}

// onTrueChain reports whether a new backing is in the fork that the honest stake joins.
func (c *checker) onTrueChain(b game.Backing) bool {
	_, lied := c.liars[b.Stake]
	return b.Parent == c.trueParent(b.Batch) && !lied
}

// sent notes that the first verifier has sent a backing for block now.
func (c *checker) sent(back *game.Back, now uint64) {
	c.backingSent = true
	for _, e := range back.Entries {
		c.sentSince[e.Batch] = cmp.Or(c.sentSince[e.Batch], now)
	}
}

func (c *checker) block(s *game.State, lane []game.Signed, events []game.Event, sound bool) error {
	c.result.Blocks = s.Height()
	if err := c.openLane(lane, sound); err != nil {
		return err
	}
	for _, e := range events {
		if err := errors.Join(c.duelEvent(e), c.stakeEvent(e), c.rootEvent(e, s.Height())); err != nil {
			return err
		}
		if err := errors.Join(c.restartEvent(e, s.Height()), c.openEvent(s, e)); err != nil {
			return err
		}
		if c.Params.IsLong() {
			if err := c.longEvent(e, s.Height()); err != nil {
				return err
			}
		}
	}
	if c.backingSent && sound && !c.crowded[s.Height()] {
		return errors.New("GAME-1: a sound block left out the honest backing")
	}
	if err := c.checkOvertaking(s, events, sound); err != nil {
		return err
	}
	c.backingSent = false
	if err := errors.Join(c.checkDuels(s), c.checkMoney(s)); err != nil {
		return err
	}
	next := s.Final().Batch + 1
	if s.Height() > c.sealedAt(uint64(c.Batches))+uint64(c.Batches+c.Attack.Count+c.Relay)*c.Params.Bound() {
		return fmt.Errorf("GAME-5: the run does not end: batch %d is final, with %+v", next-1, s.Counts())
	}
	if len(events) > 0 {
		if err := errors.Join(c.checkRestarts(s), c.checkLoad(s), c.longBlock()); err != nil {
			return err
		}
	}
	return c.openBlock(s)
}

func (c *checker) duelEvent(e game.Event) error {
	switch e := e.(type) {
	case game.DuelStarted:
		if c.duels[e.Duel.ID] {
			return fmt.Errorf("R4: duel %d started twice", e.Duel.ID)
		}
		c.duels[e.Duel.ID] = true
	case game.DuelEnded:
		if !c.duels[e.Duel.ID] {
			return fmt.Errorf("R4: duel %d ended twice", e.Duel.ID)
		}
		delete(c.duels, e.Duel.ID)
	case game.Split:
		return c.moved(e.Duel.Splitter(), e.Waited, 0)
	case game.Stepped:
		return c.moved(e.Duel.Mover(), e.Waited, e.Waited)
	}
	return nil
}

func (c *checker) moved(by game.Side, waited, uncounted uint64) error {
	if by.Owner != verifierKey(0) {
		return nil
	}
	c.result.HonestMoves++
	c.result.HonestWait = max(c.result.HonestWait, waited)
	c.result.HonestClock = max(c.result.HonestClock, by.Used+uncounted)
	if limit := game.Reaction + c.Params.MaxWait(c.Ledger) + c.outages.lost(c.result.Blocks-waited, c.result.Blocks); waited > limit {
		return fmt.Errorf("GAME-2: an honest move took %d blocks, over the bound of %d", waited, limit)
	}
	return nil
}

func (c *checker) stakeEvent(e game.Event) error {
	switch e := e.(type) {
	case game.Locked:
		c.result.Stakes++
	case game.Out:
		if e.Stake.Owner == verifierKey(0) {
			return fmt.Errorf("GAME-2, GAME-3: the honest stake is out by %s", e.Stake.Out)
		}
		if _, lied := c.liars[e.Stake.ID]; lied {
			c.result.Out[e.Stake.Out]++
		}
	case game.Forfeited:
		if forfeited, lied := c.liars[e.Stake.ID]; !lied || forfeited {
			return fmt.Errorf("GAME-7: stake %d is forfeited, for true roots or for the second time", e.Stake.ID)
		}
		c.liars[e.Stake.ID] = true
		c.result.LiarLoss += e.Stake.Amount
		c.rewards += e.Held
		if e.Reward != 0 || e.Burned < e.Stake.Amount/2 {
			return fmt.Errorf("R9: stake %d pays %d at once, and burns %d", e.Stake.ID, e.Reward, e.Burned)
		}
	case game.Rewarded:
		// A stake's lie about an undecided batch can have come after its claim.
		if first, lied := c.firstLie[e.Stake.ID]; lied && first <= c.finalBatch {
			return fmt.Errorf("R9: stake %d lied, and is rewarded for stake %d", e.Stake.ID, e.Loser)
		}
		c.rewards -= e.Amount
	case game.Released:
		if _, lied := c.liars[e.Stake.ID]; lied {
			return fmt.Errorf("GAME-7: stake %d lied and came back", e.Stake.ID)
		}
	}
	return nil
}

func (c *checker) rootEvent(e game.Event, now uint64) error {
	switch e := e.(type) {
	case game.Backed:
		if e.Owner == verifierKey(0) {
			c.backingSent, c.opened[e.Batch] = false, e.Opened
			c.firstOpened[e.Batch] = cmp.Or(c.firstOpened[e.Batch], e.Opened)
		}
		if opened, held := c.opened[e.Batch]; held && c.onTrueChain(e.Backing) && e.Opened != opened {
			return fmt.Errorf("GAME-5: batch %d has an honest backer, and its window opened again", e.Batch)
		}
		if _, known := c.liars[e.Stake]; !known && !c.isTrue(e.Entry) {
			c.liars[e.Stake], c.firstLie[e.Stake] = false, e.Batch
			c.result.Admitted++
		}
	case game.Restarted:
		if _, held := c.opened[e.Batch]; held && c.onTrueFork(e.Stake, e.Batch) {
			if c.restarted[e.Batch] && !e.Retrial {
				return fmt.Errorf("GAME-5: batch %d has an honest backer, and its window restarted twice", e.Batch)
			}
			c.opened[e.Batch], c.restarted[e.Batch] = now, true
		}
	case game.Removed:
		if _, lied := c.liars[e.Stake]; c.isTrue(e.Entry) && (!lied || !e.FalseParent) {
			return fmt.Errorf("GAME-4: the true root of batch %d was removed", e.Batch)
		}
	case game.Finalized:
		if !c.isTrue(e.Entry) {
			return fmt.Errorf("GAME-4: a false root of batch %d is final", e.Batch)
		}
		if now < e.Opened+c.Params.Window {
			return fmt.Errorf("R8: batch %d is final in block %d of its window", e.Batch, now-e.Opened)
		}
		c.finalBatch = e.Batch
		c.result.Decided, c.finalAt = max(c.result.Decided, now-cmp.Or(c.firstOpened[e.Batch], e.Opened)), now
	}
	return nil
}

func (c *checker) checkDuels(s *game.State) error {
	p, count := c.Params, 0
	for d := range s.Duels() {
		count++
		if s.Height() >= d.Started+max(2*p.Clock, p.Long.Round) {
			return fmt.Errorf("GAME-6: duel %d began in block %d and goes on", d.ID, d.Started)
		}
	}
	c.result.Duels = max(c.result.Duels, count)
	if limit := p.MaxDuels(); count > limit || count != len(c.duels) {
		return fmt.Errorf("GAME-6: %d duels, %d by the events, and the limit is %d", count, len(c.duels), limit)
	}
	return nil
}

// checkMoney is fault G5: in every block, the stakes held are the stakes owed.
func (c *checker) checkMoney(s *game.State) error {
	supply, free, owed := uint64(0), uint64(0), c.rewards
	for key, balance := range c.balances {
		supply, free = supply+c.opening[key], free+balance
		if balance > 1<<62 {
			return fmt.Errorf("GAME-7: key %s is overdrawn", key)
		}
	}
	for stake := range s.Stakes() {
		if !stake.Forfeited {
			owed += stake.Amount
		}
	}
	if owed != s.Held() || free+owed+c.burned != supply {
		return fmt.Errorf("GAME-7: %d held, %d owed, %d free and %d burned, of %d", s.Held(), owed, free, c.burned, supply)
	}
	return nil
}

func (c *checker) end(s *game.State, balances map[game.Key]uint64) error {
	for id, forfeited := range c.liars {
		if !forfeited {
			return fmt.Errorf("GAME-7: stake %d lied and was not forfeited", id)
		}
	}
	for i, v := range c.Verifiers {
		if balances[verifierKey(i)]+c.fines[verifierKey(i)] < v.Stake {
			return fmt.Errorf("GAME-7: verifier %d has %d of its %d", i, balances[verifierKey(i)], v.Stake)
		}
	}
	if lost := c.opening[gangKey] + c.opening[siegeKey] + c.opening[relayKey] - balances[gangKey] - balances[siegeKey] - balances[relayKey]; lost < c.result.LiarLoss/2 {
		return fmt.Errorf("R9: the liars forfeited %d and are only %d poorer", c.result.LiarLoss, lost)
	}
	if counts := s.Counts(); counts != (game.Counts{}) || s.Held() != 0 {
		return fmt.Errorf("the game has not emptied: %+v", counts)
	}
	return nil
}
