package ledger

import (
	"cmp"
	"fmt"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/machine/retired"
	"github.com/tidewell/quayside/internal/core/merkle"
)

// A chain that leaves edition 0 moves its books to a new layout, a part in each
// of the upgrade's frames. The ledger cannot see the books, so it repeats that
// frame often enough for full ones, and places nothing else before the last.

func (s *State) orderRoom() uint32 {
	room := cmp.Or(s.genesis.Setup().Room, exchange.DefaultRoom()).Orders
	if s.moved.BooksFit {
		return min(room, exchange.MaxMovedOrders)
	}
	return room
}

// checkSuccessor says why an image could not take over the exchange's state.
func (s *State) checkSuccessor(image merkle.Hash) error {
	switch from, to := s.Edition(), retired.Edition(image); {
	case to > from+1:
		return fmt.Errorf("%w: the rules go one edition at a time, so from edition %d to %d, and not to %d", ErrTerms, from, from+1, to)
	case from == 0 && to == 1 && s.orderRoom() > exchange.MaxMovedOrders:
		return fmt.Errorf("%w: the books have room for %d orders, and at most %d can be moved to edition 1", ErrTerms, s.orderRoom(), exchange.MaxMovedOrders)
	}
	return nil
}

// checkUpgrade is for pools alone: earlier releases' blocks may hold such a decree.
func (s *State) checkUpgrade(b *Decree) error {
	if b.Action != ScheduleUpgrade {
		return nil
	}
	return s.checkSuccessor(b.Upgrade.Image)
}

// switchTo puts an image in force, unless it could not take over: then the upgrade lapses, as one to the image in force.
// An image that this build lacks still stops the node, since only the release that has it knows what it can move.
func (s *State) switchTo(image merkle.Hash, e *Effects) {
	if _, known := s.machines[image]; !known || s.checkSuccessor(image) == nil {
		s.image = image
	}
	s.queueUpgrade(e)
}

// repeatUpgrade follows the upgrade's frame, if the block has ended edition 0, with the rest of the move.
func (s *State) repeatUpgrade(e *Effects) {
	if retired.Edition(e.Image) > 0 || s.Edition() == 0 {
		return
	}
	var item frame.UpgradeItem
	item.Decode(s.ownFrame())
	share := InboxShare(s.Limits())
	perBlock := min(share.Frames, int(share.Work/frame.DepositWork))
	for n := 1; n < exchange.MoveFrames(s.orderRoom()); n++ {
		if n%perBlock == 0 {
			item.TradesFrom++ // owners get all their time to cancel after the move
		}
		s.queueOwn(s.height+1+uint64(n/perBlock), item.Append(nil), e)
	}
}

// mendSwitch completes a state that one of the first releases saved after the block that ended edition 0.
// They run that block before they stop, but queue a bare frame in place of the move, which no later edition does.
func (s *State) mendSwitch() {
	waiting := s.inbox.waiting
	if s.version() != firstVersion || s.Edition() == 0 || len(waiting) != 1 || waiting[0].Kind != frame.Upgrade || len(waiting[0].Bytes) != len(s.image) {
		return
	}
	next := s.image
	s.image, s.inbox.waiting = retired.Images()[0].Hash, nil
	s.switchTo(next, &Effects{Image: s.image})
	s.rehash()
}
