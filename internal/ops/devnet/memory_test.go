package devnet_test

import (
	"bytes"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/ops/devnet/devnettest"
)

func TestPeakRSSLeavesOutTheParentsMemory(t *testing.T) {
	const parentBytes = 512 << 20
	cluster, err := devnet.Open(t.Context(), devnet.Options{
		Dir: t.TempDir(), Binary: devnettest.Binary(t), Ledgers: 1, Genesis: devnet.Sample(devnettest.BlockTime),
	})
	require.NoError(t, err)
	defer cluster.Close()
	ballast, node := bytes.Repeat([]byte{1}, parentBytes), cluster.Nodes[0]
	require.NoError(t, node.Start())
	require.NoError(t, node.WaitReady(cluster.Context()))
	node.Kill()
	runtime.KeepAlive(ballast)
	require.Greater(t, node.PeakRSS(), int64(5<<20))
	require.Less(t, node.PeakRSS(), int64(parentBytes/2))
}
