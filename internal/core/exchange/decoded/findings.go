package decoded

import (
	"cmp"
	"slices"

	"github.com/tidewell/quayside/internal/core/exchange/host"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/sig"
)

// The rules charge at least this for an operation whose public key they check, and for one whose reference they hash.
const keyWork, referenceWork = 32, 16

// longOp is an operation that does not pack, with the costly part of its work that needs no state.
type longOp struct {
	frame.Op
	brief     Brief
	found     bool // or else the rules work it out
	usable    bool
	low, high uint64 // of its reference's name
}

// find works that out for a transaction whose operations are long from first on, as far as some work pays, and returns the work that is left.
func (f *Frame) find(first int, work uint32) uint32 {
	allowance := min(work, frame.TxWork)
	left := allowance
	for i := first; i < len(f.long); i++ {
		switch op := &f.long[i]; op.Kind {
		case frame.Withdraw, frame.OpenAccount, frame.AddKey, frame.KeepKey, frame.AddPayingKey, frame.Guard:
			if op.found = left >= keyWork; op.found {
				op.usable, left = sig.UsableKey(&op.PublicKey), left-keyWork
			}
		case frame.Transfer, frame.Earmark, frame.ReleaseEarmark, frame.ReturnEarmark:
			if op.found = left >= referenceWork; op.found {
				var spelling [1 + frame.MaxReferenceText]byte
				op.low, op.high = host.Digest(spelling[:op.Reference.Spell(&spelling)])
				left -= referenceWork
			}
		}
	}
	return work - (allowance - left)
}

func (f *Frame) foundAt(n uint32) *longOp {
	if n >= f.Ops() || f.ops[n].Kind != 0 || !f.long[f.ops[n].ID].found {
		return nil
	}
	return &f.long[f.ops[n].ID]
}

// UsableKey returns the verdict on a key, if that is the nth operation's and has been checked.
func (f *Frame) UsableKey(n uint32, key *[32]byte) (usable, found bool) {
	if op := f.foundAt(n); op != nil && !op.HasReference() && op.PublicKey == *key {
		return op.usable, true
	}
	return false, false
}

// NameStart returns the low half of the name of the nth operation's reference, if it has one that has been hashed.
func (f *Frame) NameStart(n uint32) (low uint64, found bool) {
	if op := f.foundAt(n); op != nil {
		return op.low, true
	}
	return 0, false
}

// Name returns that of a reference, if that is the nth operation's and has been hashed.
func (f *Frame) Name(n uint32, r *frame.Reference) (low, high uint64, found bool) {
	if op := f.foundAt(n); op != nil && op.HasReference() && op.Reference == *r {
		return op.low, op.high, true
	}
	return 0, 0, false
}

// step is a transaction that uses an approval. Hashing it takes no longer than its signature's hash did, so it needs no work.
type step struct {
	first uint32 // of its operations
	hash  [32]byte
}

// StepHash returns [frame.OpReader.StepHash] for the step that starts with the nth operation.
func (f *Frame) StepHash(n uint32) [32]byte {
	at, _ := slices.BinarySearchFunc(f.steps, n, func(s step, n uint32) int { return cmp.Compare(s.first, n) })
	return f.steps[at].hash
}
