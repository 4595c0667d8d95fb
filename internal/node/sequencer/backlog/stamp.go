package backlog

import (
	"github.com/tidewell/quayside/internal/core/ledger"
)

// UsualLead has a block that may be made already, the one that should take a chunk, and one to spare.
const UsualLead = 3

// Stamp is a chunk's, with the other tags that its leader has foreseen. So a node that lacks the basis yet can run it too.
// Before the ledger has its clock it is zero.
type Stamp struct {
	ledger.Stamp
	Paid  uint64
	First bool // of a step: it begins with a first frame
}

// IsSet reports whether it is not zero.
func (s Stamp) IsSet() bool { return s.Lead != 0 }

// Clock returns the height that its frames run at, unless they are posted in a later block than that.
func (s Stamp) Clock() uint64 { return s.Basis + s.Lead }

// Take returns the stamp of the next step that has frames, and leaves that of the one after it.
func (s *Stamp) Take() Stamp {
	taken := *s
	s.First = false
	return taken
}

const stampRecord = 8 + 8 + 1 + 1

// Stamp ends the open chunk, and stamps the steps that follow.
func (e *Entry) Stamp(s Stamp) {
	var first byte
	if s.First {
		first = 1
	}
	*e = append(le.AppendUint64(le.AppendUint64(append(*e, tagStamp), s.Basis), s.Paid), byte(s.Lead), first)
}

func readStamp(record []byte) Stamp {
	return Stamp{ledger.Stamp{Basis: le.Uint64(record), Lead: uint64(record[16])}, le.Uint64(record[8:]), record[17] != 0}
}

// Places reports whether the step gives the ledger frames to place. A join and a fence do not, and have no stamp.
func (s *Step) Places() bool { return s.Frame != nil || s.Inbox != 0 }

// WithinLead returns the room of a chain that has the clock. A full backlog, with the block beyond it that cancels
// can have, must be posted within the longest lead, though a stranger may brake the ledger at any time.
func (r Room) WithinLead() Room {
	const blocks = ledger.MaxLead - UsualLead
	r.Block = r.Block.least(r.Sure.times(2*blocks + 1).Part(2 * (MaxBlocks + 1)))
	return r
}
