package genesis

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/machine"
)

func TestTheTraceIsTheMachines(t *testing.T) {
	require.Equal(t, []uint64{machine.MaxFrames, machine.BatchSteps}, []uint64{MaxBatchFrames, traceSteps})
}
