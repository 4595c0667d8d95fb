package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/client"
)

func TestARefusedGrantIsNotSaidToLimitAKey(t *testing.T) { // RU102
	for limited, want := range map[bool]string{false: "still trades with no limit", true: "cannot trade in LAX-USD"} {
		l := limiting{limited: limited}
		require.ErrorContains(t, l.explain(&client.OutcomeError{Kind: "grant", Outcome: "state_full"}, []string{"LAX-USD"}), want)
	}
}
