package decoded

import (
	"cmp"
	"slices"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/sig"
)

// keyWork is what the rules charge an operation that has a public key checked. That is most of its time, and needs no state.
const keyWork = 32

// newKey is the verdict on the public key of an operation.
type newKey struct {
	op     uint32
	usable bool
}

// checkKeys is for the last transaction that was decoded. It checks no more keys than the frame has paid
// for, and so leaves out those that are sure not to run, or they could use up the checks of those that do.
func (f *Frame) checkKeys(tx int, height uint64) {
	if last := f.Entries[tx].LastBlock; last != 0 && height > last {
		return
	}
	most := min(len(f.keys)+frame.TxWork/keyWork, int(min(f.Work, frame.MaxFrameWork)/keyWork))
	for n := f.FirstOps[tx]; n < f.Ops() && len(f.keys) < most; n++ {
		if f.ops[n].kind != 0 {
			continue
		}
		if op := &f.long[f.ops[n].id]; op.Kind == frame.Withdraw || op.Kind == frame.OpenAccount || op.Kind == frame.AddKey || op.Kind == frame.KeepKey {
			f.keys = append(f.keys, newKey{n, sig.UsableKey(&op.PublicKey)})
		}
	}
}

// UsableKey returns the verdict on a key, if that is the nth operation's and has been checked.
func (f *Frame) UsableKey(n uint32, key *[32]byte) (usable, known bool) {
	at, found := slices.BinarySearchFunc(f.keys, n, func(k newKey, n uint32) int { return cmp.Compare(k.op, n) })
	if !found || f.long[f.ops[n].id].PublicKey != *key {
		return false, false
	}
	return f.keys[at].usable, true
}
