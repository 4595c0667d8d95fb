package demo

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
)

func TestTheDemoOutlastsAHoldAndNoOtherFailure(t *testing.T) { // CL203
	outcomes := []*client.OutcomeError{{Outcome: "reopening"}, {Outcome: "reopening"}, {Outcome: "insufficient_funds"}}
	sent := 0
	_, err := pastAnyHold(t.Context(), time.Millisecond, func() (*api.Transaction, error) {
		sent++
		return nil, outcomes[sent-1]
	})
	require.Same(t, outcomes[2], err)
}
