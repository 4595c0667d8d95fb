package ledger

import (
	"fmt"

	"github.com/tidewell/quayside/internal/core/genesis"
)

// Slowdown says why the next block is held to the floor.
type Slowdown uint8

// The reasons.
const (
	NotSlowed Slowdown = iota
	Braked             // a stake has pulled the brake (R13)
	Backlog            // the undecided frames have passed their first limit (R12)
)

// String returns the reason as a clause for users, or "".
func (s Slowdown) String() string {
	return [...]string{
		"",
		"a verifier has braked the ledger to its floor while it catches up",
		"the ledger is held to its floor until a disputed or unbacked batch is decided",
	}[s]
}

// Slowed says why the next block is held to the floor, if it is.
func (s *State) Slowed() Slowdown {
	if !s.Limits().HasFloor() {
		return NotSlowed
	}
	if s.height < s.game.BrakedThrough() {
		return Braked
	}
	if weight, limit := s.Backlog(); weight+s.Limits().BatchBlocks >= limit {
		return Backlog
	}
	return NotSlowed
}

// NextCaps returns the most that the next block places, and the most bytes of its chunks.
func (s *State) NextCaps() (load Load, chunkBytes int) {
	l := s.Limits()
	if s.Slowed() == NotSlowed {
		return BlockLimit(l), l.BlockBytes
	}
	return FloorLimit(l), l.AtFloor().Bytes
}

// Excess adds up the weight that blocks have had above the floor. From two
// such sums a verifier knows how much waits for it, without having read it.
func (s *State) Excess() uint64 { return s.excess }

// BlockLimit returns the most that any block places.
func BlockLimit(l genesis.Limits) Load { return Load{l.BlockFrames, l.BlockSignatures, l.BlockWork} }

// FloorLimit returns the most that a block places at the floor.
func FloorLimit(l genesis.Limits) Load {
	floor := l.AtFloor()
	return Load{floor.Frames, floor.Signatures, floor.Work}
}

// ChunkLimit returns the room that chunks have in every block, braked or not, however full the
// inbox is. The ledger refuses a heavier chunk. An amendment may halve it, so cut none above half.
func ChunkLimit(l genesis.Limits) Load { return FloorLimit(l).minus(InboxShare(l)) }

// checkChunkLimit keeps an amendment from stranding the chunks that sequencers have cut already.
func checkChunkLimit(from, to genesis.Limits) error {
	old, next := ChunkLimit(from), ChunkLimit(to)
	if !old.Within(next.Plus(next)) {
		return fmt.Errorf("it takes the room for a chunk from %v to %v, and one amendment can at most halve it", old, next)
	}
	return nil
}
