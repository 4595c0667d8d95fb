package ledger

import (
	"slices"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/machine/retired"
)

// A sequencer cannot know which block will take a chunk, so it could not foresee tags that were the block's. From edition 4 a
// chunk has a stamp, and its tags follow from that and from the blocks through the stamp's basis, unless it is late.
//
// The height that the rules see, the clock, is never below the block's. So a last block still means "never after".

const clockEdition = 4

// MaxLead is the furthest that the clock can be ahead of a chunk's basis.
const MaxLead = 10

// Stamp is what a chunk says of its tags. The zero value asks for those of the block that takes it.
type Stamp struct {
	Basis uint64 // the last block that its sequencer had
	Lead  uint64 // how many blocks after that its frames are to run in: at least 1
}

// A stamp shares [Chunk.Inbox] with the marker, so that labels, receipts and stored chunks have one format under every edition.
// From the lowest bit: the item, the low bits of the basis, and the lead. With a lead of 0 all the bits are the item's.
const (
	itemBits  = 40
	basisBits = 20
	leadShift = itemBits + basisBits
)

// Marker returns the [Chunk.Inbox] of a chunk that has the stamp, and asks for the inbox through item.
func (s Stamp) Marker(item uint64) uint64 {
	if s.Lead == 0 {
		return item
	}
	return s.Lead<<leadShift | s.Basis%(1<<basisBits)<<itemBits | min(item, 1<<itemBits-1)
}

// readMarker undoes [Stamp.Marker] for the block at height. It takes the nearest basis that has those bits, but none that is yet to come.
func readMarker(marker, height uint64) (item uint64, _ Stamp) {
	lead := marker >> leadShift
	if lead == 0 {
		return marker, Stamp{}
	}
	age := (height - 1 - marker>>itemBits) % (1 << basisBits)
	if age >= 1<<(basisBits-1) {
		age = 0
	}
	return marker % (1 << itemBits), Stamp{Basis: height - 1 - min(age, height-1), Lead: lead}
}

// Clock is what the tags of the frames so far mean for the next one's. It is zero before edition 4.
type Clock struct {
	Basis   uint64 `json:"basis,omitempty"`    // of the last frame
	Height  uint64 `json:"height,omitempty"`   // likewise
	FirstIn uint64 `json:"first_in,omitempty"` // the block that holds the last first frame
}

// payoutStep is a block that moved the payout cursor, and where that was before.
type payoutStep struct {
	Height uint64 `json:"height"`
	From   uint64 `json:"from"`
}

// HasClock reports whether the next block reads stamps. Like [State.HasEdition3], that waits for the upgrade's hold.
func (s *State) HasClock() bool { return retired.Edition(s.judge()) >= clockEdition }

// Clock returns it as of the last frame.
func (s *State) Clock() Clock { return s.clock }

// Passed returns the last block in which no more frames can run. An order that ends with it can never trade again.
func (s *State) Passed() uint64 { return max(s.height+1, s.clock.Height) - 1 }

// MaxLead returns the longest lead that counts on this chain. With it no clock passes the due block of an item that is yet to come.
func (s *State) MaxLead() uint64 { return min(MaxLead, s.Limits().InboxBlocks) }

// Overtakes reports whether the next block places items whatever its chunks ask for, as it does after a stop.
func (s *State) Overtakes() bool { return s.inbox.marked > s.inbox.placed }

// ClockLimit returns the highest clock of a frame that goes ahead of these waiting items, or is the first of them.
// An operator could otherwise run the clock on, and a forced transaction would expire though it was placed in time.
func ClockLimit(waiting []InboxItem) (limit uint64, limited bool) {
	if i := slices.IndexFunc(waiting, func(item InboxItem) bool { return item.Kind != frame.Upgrade }); i >= 0 {
		return waiting[i].Due, true
	}
	return 0, false
}

// tag returns the tags of the next frame of the block that follows the state. If that is an item's, the item must still be waiting.
func (s *State) tag(kind frame.Kind, stamp Stamp) frame.Placed {
	height, most, c := s.height+1, s.MaxLead(), &s.clock
	if stamp.Lead == 0 {
		stamp = Stamp{Basis: s.height, Lead: 1}
	}
	c.Basis = max(c.Basis, stamp.Basis, height-min(height, most))
	if kind != frame.Sequenced { // its sender may have named any key or account that was posted by then
		due := s.inbox.waiting[0].Due
		c.Basis = min(s.height, max(c.Basis, due-min(due, s.Limits().InboxBlocks)))
	}
	asked := stamp.Basis + min(stamp.Lead, most)
	if limit, limited := ClockLimit(s.inbox.waiting); limited {
		asked = min(asked, limit)
	}
	c.Height = max(c.Height, height, asked)

	placed := frame.Placed{Kind: kind, First: c.FirstIn <= c.Basis, Paid: s.paid, Height: c.Height}
	if placed.First {
		c.FirstIn = height
	}
	if i := slices.IndexFunc(s.payouts, func(step payoutStep) bool { return step.Height > c.Basis }); i >= 0 {
		placed.Paid = s.payouts[i].From
	}
	return placed
}

// notePayouts ends a block that began with the payout cursor at from. It keeps the steps that a later frame's basis can be behind.
func (s *State) notePayouts(from uint64) {
	if s.paid != from {
		s.payouts = append(s.payouts, payoutStep{s.height, from})
	}
	s.payouts = slices.DeleteFunc(s.payouts, func(step payoutStep) bool { return step.Height+MaxLead <= s.height+1 })
}
