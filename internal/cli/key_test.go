package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Its thief can trade the account's funds away at any price, and whoever adds one must be told.
func TestATradingKeyIsNotCalledSafe(t *testing.T) {
	require.Contains(t, keyAddCmd{}.Help(), "is not safe from theft")
}
