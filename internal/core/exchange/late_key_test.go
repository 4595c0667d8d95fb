package exchange_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/sys/knownbug"
)

func TestARevocationOutlastsAnEarlierAdditionThatHasNotExpired(t *testing.T) {
	const symptom = "the key works"
	knownbug.Expect(t, knownbug.Bug{ID: "RU106", Symptom: symptom}, func(t *testing.T) {
		x := open(t)
		held := sequenced(frame.MaxFrameWork, x.next(1, about(frame.AddKey, 7)))
		held.First = true
		require.Equal(t, []exchange.Outcome{exchange.OK}, x.forceOps(1, about(frame.RevokePublicKey, 7)))
		x.apply(held)
		require.Equal(t, []uint64{1}, x.liveKeys(1), symptom)
	})
}
