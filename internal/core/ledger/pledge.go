package ledger

import (
	"math/bits"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/state"
)

// The ledger cannot tell a false deed from a true one until a root is final, so a stranger can fill their room for its
// fees. From edition 3 there are spare deeds beyond that room. Each locks a pledge, which its payout gives back, and
// which is burned if it turns out false. The pledge doubles with each lot of them.

const (
	spareLots = 16
	lotDeeds  = 1 << 16
)

// deedRoom returns how many deeds the ledger can hold.
func (s *State) deedRoom() int {
	if s.Edition() < frame.EndStateEdition {
		return s.sold.room
	}
	return s.sold.room + spareLots*s.sold.lot
}

// Pledge returns what a buyer must lock of the bond asset for each sale in the next block. That is 0 while the deeds' room lasts.
func (s *State) Pledge() uint64 { return pledgeOf(s.pledgePower()) }

// pledgePower goes by the deeds before the block, so that a bill stays what its plan took it for.
func (s *State) pledgePower() uint8 {
	spare := s.sold.before - s.sold.room
	if spare < 0 || s.Edition() < frame.EndStateEdition {
		return 0
	}
	return uint8(bits.Len64(s.Fees().Ledger) + spare/s.sold.lot)
}

func pledgeOf(power uint8) uint64 {
	if power == 0 {
		return 0
	}
	return 1 << power
}

func pledgeIn(cell *state.Cell) uint64 { return pledgeOf(cell[deedPledgeAt]) }
