package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnboardingSaysHowLongARestoredChainNeeds(t *testing.T) {
	require.Contains(t, whyNoAccount(true, 90), "again in 1m30s")
	require.NotContains(t, whyNoAccount(false, 90), "restored")
}
