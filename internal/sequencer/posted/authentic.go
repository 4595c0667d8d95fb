package posted

import (
	"slices"

	"github.com/tidewell/quayside/internal/frame"
	"github.com/tidewell/quayside/internal/parallel"
	"github.com/tidewell/quayside/internal/rules"
	"github.com/tidewell/quayside/internal/sig"
	"github.com/tidewell/quayside/internal/state"
)

// framesPerCheck share one multi-scalar multiplication.
const framesPerCheck = 32

// Authenticate returns whether the signatures of each frame of one block hold,
// under the keys of store, the state before the block. It takes the frames that
// are marked in known to hold.
func Authenticate(chain frame.ChainID, store *state.Store, frames []frame.Placed, known []bool) []bool {
	verdicts, keys := slices.Clone(known), rules.NewView(store)
	var open []int
	for i, f := range frames {
		if !known[i] && frame.WellFormed(f.Kind, f.Bytes) {
			open = append(open, i)
		}
	}
	groups := slices.Collect(slices.Chunk(open, framesPerCheck))
	parallel.For(len(groups), func(n int) {
		var checker sig.Checker
		for _, i := range groups[n] {
			f := frames[i]
			prefix, reader := frame.AppendMessage(nil, chain, f.Kind.Domain(), nil), frame.NewReader(f.Kind, f.Bytes)
			verdicts[i] = true
			for tx := (frame.Entry{}); reader.Next(&tx); {
				verdicts[i] = verdicts[i] && tx.Key < keys.KeyCount()
				if f.Kind == frame.Forced {
					checker.AddSingle(keys.PublicKey(tx.Key), (*[frame.SignatureSize]byte)(f.Bytes[tx.End:]), prefix, tx.Body(f.Bytes))
				} else {
					checker.AddPart(keys.PublicKey(tx.Key), tx.R(f.Bytes), prefix, tx.Body(f.Bytes))
				}
			}
			if f.Kind != frame.Forced {
				checker.EndAggregate(frame.S(f.Bytes))
			}
		}
		for claim, valid := range checker.Check() {
			verdicts[groups[n][claim]] = verdicts[groups[n][claim]] && valid
		}
	})
	return verdicts
}
