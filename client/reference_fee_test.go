package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/sys/knownbug"
)

func TestAPaymentNamesAHighestFeeThoughASequencerNamedAnOlderEdition(t *testing.T) {
	const symptom = "it names no highest fee"
	knownbug.Expect(t, knownbug.Bug{ID: "RU105", Symptom: symptom}, func(t *testing.T) {
		node := &fakeSequencer{script: always(false)}
		s := signerOf(t, among(t, handler(apiconnect.NewSequencerServiceHandler(node))))
		s.toldEdition = frame.CapsEdition - 1
		s.standing.Store(&standing{edition: frame.CapsEdition})
		require.NoError(t, post(t.Context(), s, Pay(1, 0, 5, "a")))
		node.mu.Lock()
		defer node.mu.Unlock()
		require.True(t, node.log[0].Capped, symptom)
	})
}
