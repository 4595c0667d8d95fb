package posted

import (
	"hash/maphash"
	"math/bits"
	"math/rand/v2"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
)

var (
	fingerprintSeed = maphash.MakeSeed()
	multiplier      = rand.Uint64() | 1<<63 | 1 // which nobody outside knows
)

// Fingerprint sums up a frame and what became of its transactions, for comparison
// within one process. Two runs from one state whose frames have the same
// fingerprints had the same effects.
type Fingerprint struct{ bytes, results uint64 }

// FingerprintOf returns that of a frame whose transactions are in a record.
func FingerprintOf(data []byte, record *exchange.Recorder, txs []exchange.TxResult) Fingerprint {
	f := Fingerprint{bytes: maphash.Bytes(fingerprintSeed, data)}
	for i := range txs {
		tx := &txs[i]
		sum := mix(mix(mix(multiplier, tx.Key), tx.Sequence), uint64(tx.Lapsed)<<32|uint64(tx.Status)<<24|uint64(tx.Work))
		for _, outcome := range record.OutcomesOf(tx) {
			sum = mix(sum, uint64(outcome))
		}
		f.results += mix(sum, 0)
	}
	return f
}

func mix(sum, value uint64) uint64 {
	high, low := bits.Mul64(sum^value, multiplier)
	return high ^ low
}

// With returns the fingerprint of a frame that also holds another's transactions, with the same results.
func (f Fingerprint) With(part Fingerprint) Fingerprint {
	f.results += part.results
	return f
}

// Tags are what the ledger tells the rules about a frame. See [frame.Placed].
type Tags struct {
	Height, Paid uint64
	First        bool
}

func tagsOf(frames []frame.Placed) []Tags {
	tags := make([]Tags, len(frames))
	for i, f := range frames {
		tags[i] = Tags{f.Height, f.Paid, f.First}
	}
	return tags
}
