package ledger

import (
	"slices"

	"github.com/tidewell/quayside/internal/core/frame"
)

// The ledger has one frame of its own, through which it tells the rules all that they must know: their image, their
// fees and rooms, the numbers to skip, and from which block orders trade again. It follows every stop of the operator's
// data, since owners could not cancel meanwhile, and their quotes are stale. No chunk goes ahead of it.

// ownFrame returns that frame as of now. All in it is absolute, so it can be repeated.
func (s *State) ownFrame() []byte {
	setup := s.genesis.Setup()
	item := frame.UpgradeItem{
		Image: s.image, Bare: s.Edition() == 0, TradesFrom: s.height + 1 + s.Limits().ReopeningBlocks(),
		DayBlocks: setup.DayBlocks, ReferenceRoom: setup.ReferenceRoom,
	}
	if s.Edition() >= skippingEdition {
		item.NextNumber, item.Width = s.skip.To, uint64(s.Limits().Width)
	}
	if s.Terms().ChangesExchange() {
		fees, room := s.Fees(), s.Room()
		item.OpenAccountFee, item.AddKeyFee, item.WithdrawalFee, item.CrowdFee = fees.OpenAccount, fees.AddKey, fees.Withdrawal, uint64(room.CrowdFee)
		item.Keys, item.Orders, item.Outbox = s.genesis.Opening.Accounts+uint64(room.NewKeys), uint64(room.Orders), uint64(room.Outbox)
	}
	return item.Append(nil)
}

// queueOwn adds a frame of the ledger's to the inbox, and has it placed as soon as there is room.
func (s *State) queueOwn(due uint64, data []byte, e *Effects) {
	e.Inbox = append(e.Inbox, s.inbox.add(due, frame.Upgrade, data))
	s.inbox.marked = s.inbox.added()
}

// queueReopening lets cancels go first. Edition 0 knows no such thing.
func (s *State) queueReopening(e *Effects) {
	if s.Edition() > 0 {
		s.queueOwn(max(e.Height+1, s.inbox.lastDue()), s.ownFrame(), e)
	}
}

// shieldQuotes keeps an order that is forced during a backlog from trading, since sequencers then take no cancel.
// One frame serves a block's orders, which are all due before its time is up.
func (s *State) shieldQuotes(b *Inbox, e *Effects) {
	isOwn := func(item InboxItem) bool { return item.Kind == frame.Upgrade }
	if s.renewed() && s.Backlogged() && slices.ContainsFunc(b.Forced, placesOrder) && !slices.ContainsFunc(e.Inbox, isOwn) {
		s.queueReopening(e)
	}
}

func placesOrder(forced []byte) bool {
	tx, _ := frame.ParseTx(forced) // the inbox takes no other
	return slices.ContainsFunc(tx.AppendOps(nil), func(op frame.Op) bool { return op.Places() })
}

// reopen queues the ledger's frame if the block that is ending calls for it. An upgrade has queued its own.
// During a pause it waits, since a frame would make one more batch to decide.
func (s *State) reopen(p *plan, e *Effects) {
	if !s.renewed() || e.Upgraded || s.Paused() {
		return
	}
	resumed := p.acts() && !p.restores() // a restore has rebuilt the inbox around a frame
	if resumed || e.Amended || p.paused || p.backlogged && !s.Backlogged() {
		s.queueReopening(e)
	}
}

// idleBlocks are five and a half hours of 2 s blocks.
const idleBlocks = 10_000

// endIdleness gives an idle chain a batch, with a frame that holds no order up. Snapshots, pruning and
// archives all go by the last final batch, so the blocks since would otherwise pile up for ever.
func (s *State) endIdleness(e *Effects) {
	idle := s.height >= s.finalBatch.Height+idleBlocks && len(s.sealed) == 0 && s.open.Count == 0 && len(s.inbox.waiting) == 0
	if !idle || s.Edition() < holdingEdition || s.pausedAt(s.height+2*s.game.Params().Window) { // a decree could have to wait for it
		return
	}
	var item frame.UpgradeItem
	item.Decode(s.ownFrame())
	item.TradesFrom = 0
	if s.HasClock() { // it waits for a marker like any item, and so overtakes nothing that a sequencer has accepted
		e.Inbox = append(e.Inbox, s.inbox.add(s.height+s.Limits().InboxBlocks, frame.Upgrade, item.Append(nil)))
		return
	}
	s.queueOwn(s.height+1, item.Append(nil), e)
}

// ownFrameWaits reports whether a frame of the ledger's has yet to be placed.
func (s *State) ownFrameWaits() bool { return s.inbox.lastOwn > s.inbox.placed }

// Moving reports whether the next block cannot place all of the ledger's own frames, and so takes no chunk.
// It is also true while sequencers may only post what they have: before a move, and in its notice.
func (s *State) Moving() bool {
	return s.AwaitsSkip() || s.ownFramesOverflow() || s.MustMove() || s.inNotice()
}

func (s *State) ownFramesOverflow() bool {
	if !s.ownFrameWaits() {
		return false
	}
	last, _ := s.inbox.front(InboxShare(s.Limits()))
	return last < s.inbox.lastOwn
}
