package leave

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/ledgerclient"
)

func TestAPrunedLedgerIsNamed(t *testing.T) {
	nodes := []ledgerclient.NodeStatus{{Err: io.EOF}, {Status: &api.LedgerGetStatusResponse{OldestHeight: 900}}}
	require.Contains(t, pruned(nodes, 899), "--snapshot")
	require.Empty(t, pruned(nodes, 900))
	require.Empty(t, pruned(nodes[:1], 1))
}
