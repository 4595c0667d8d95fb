package leader

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
	"github.com/tidewell/quayside/internal/sys/knownbug"
)

func TestAKeyIsNotRefusedForAnothersBurst(t *testing.T) {
	const symptom = "an idle key is refused"
	knownbug.Expect(t, knownbug.Bug{ID: "SQ130", Symptom: symptom}, func(t *testing.T) {
		b := &bursts{block: backlog.Size{Signatures: 1 << 20}, backlog: burstBlocks}
		b.of(0).all = 1
		for key := range uint64(burstCounters) {
			require.False(t, b.refuses(burstCounters+key), symptom)
		}
	})
}
