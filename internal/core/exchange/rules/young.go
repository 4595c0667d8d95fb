package rules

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

// youth keeps keys young for one more first frame. From edition 4 that can fall in the middle
// of a block, so the keys that the last one made usable may be of the block before this one.
type youth struct {
	nextOld uint32 // what the next first frame makes of [terms.oldKeys]
	Unused  [15]uint32
}

const youthEdition = 4

// ageKeys comes before a first frame. The keys that were usable before the last one are no longer young, nor before edition 4 those after it.
// It goes by the state's edition, since an upgrade's frame has yet to take that over.
func (x *exchange) ageKeys() {
	old := x.counters.usableKeys
	if x.params.edition >= youthEdition {
		if old = get[youth](x.host, youthIndex).nextOld; old != x.counters.usableKeys {
			x.ripenKeys()
		}
	}
	if get[terms](x.host, termsIndex).oldKeys != old {
		edit[terms](x.host, termsIndex).oldKeys = old
	}
	x.host.Commit()
}

// ripenKeys has the keys that are usable now grow old with the next first frame.
func (x *exchange) ripenKeys() {
	edit[youth](x.host, youthIndex).nextOld = x.counters.usableKeys
	x.host.Commit()
}

// isYoung reports whether a usable key is too new for a verifier to have checked its signatures ahead.
func (x *exchange) isYoung(key uint64) bool {
	young := key >= uint64(get[terms](x.host, termsIndex).oldKeys)
	x.host.Commit()
	return young
}
