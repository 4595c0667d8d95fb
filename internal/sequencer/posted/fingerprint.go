package posted

import (
	"hash/maphash"

	"github.com/tidewell/quayside/internal/rules"
)

var fingerprintSeed = maphash.MakeSeed()

// Fingerprint sums up a frame and what record says became of it, for comparison
// within one process. Two runs from one state whose frames have the same
// fingerprints had the same effects.
func Fingerprint(data []byte, record *rules.Recorder) uint64 {
	var h maphash.Hash
	h.SetSeed(fingerprintSeed)
	_, _ = h.Write(data) // writes to a hash cannot fail
	for i := range record.Txs {
		tx := &record.Txs[i]
		_, _ = h.Write([]byte{byte(tx.Status), byte(tx.Work), byte(tx.Work >> 8)})
	}
	for _, outcome := range record.Outcomes {
		_ = h.WriteByte(byte(outcome))
	}
	return h.Sum64()
}
