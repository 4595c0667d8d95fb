package edition2

import "github.com/tidewell/quayside/internal/core/frame"

// A verifier checks a block's signatures while it runs the block before. It cannot
// do so for a frame that names a key from that block, a young key, so an operator
// could make it do one after the other. Such a frame pays for its
// signatures in work, and a block takes no longer for having them.

// YoungKeyWork is what a sequenced frame that names a young key pays for each of its
// signatures, beyond what it keeps for its transactions. If it declares less, it is skipped.
const YoungKeyWork = 12

// PaysForYoungKeys reports whether a sequenced frame declares at least that. One that does not is skipped if it names a young key.
func PaysForYoungKeys(data []byte) bool {
	signatures, work := frame.Cost(frame.Sequenced, data)
	return work >= signatures*YoungKeyWork
}

// ageKeys begins a block. The keys that the last block could name are no longer young.
func (x *exchange) ageKeys() {
	if get[terms](x.host, termsIndex).oldKeys != x.counters.usableKeys {
		edit[terms](x.host, termsIndex).oldKeys = x.counters.usableKeys
	}
	x.host.Commit()
}

// isYoung reports whether a usable key was made in the last block that had frames.
func (x *exchange) isYoung(key uint64) bool {
	young := key >= uint64(get[terms](x.host, termsIndex).oldKeys)
	x.host.Commit()
	return young
}
