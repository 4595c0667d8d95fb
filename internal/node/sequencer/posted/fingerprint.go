package posted

import (
	"hash/maphash"
	"math/bits"

	"github.com/tidewell/quayside/internal/core/exchange"
)

var fingerprintSeed = maphash.MakeSeed()

// Fingerprint sums up a frame and what record says became of its transactions, for comparison
// within one process. Two runs from one state whose frames have the same
// fingerprints had the same effects.
func Fingerprint(data []byte, record *exchange.Recorder, txs []exchange.TxResult) uint64 {
	sum := maphash.Bytes(fingerprintSeed, data)
	multiplier := sum | 1<<63 | 1 // which nobody outside knows
	mix := func(value uint64) {
		high, low := bits.Mul64(sum^value, multiplier)
		sum = high ^ low
	}
	for i := range txs {
		mix(uint64(txs[i].Lapsed)<<32 | uint64(txs[i].Status)<<24 | uint64(txs[i].Work))
		for _, outcome := range record.OutcomesOf(&txs[i]) {
			mix(uint64(outcome))
		}
	}
	return sum
}
