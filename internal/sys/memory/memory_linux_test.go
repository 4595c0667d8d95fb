package memory

import (
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNoMoreIsSpareThanGosOwnLimitLeaves(t *testing.T) {
	const limit = 256 << 20
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(limit))
	spare, err := Spare()
	require.NoError(t, err)
	require.Positive(t, spare)
	require.Less(t, spare, uint64(limit))
}
