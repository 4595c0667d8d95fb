package cli

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/sys/home"
)

func TestInitStatesMoreMemoryForTheLargestCaps(t *testing.T) {
	require.Contains(t, succeed(t, found(filepath.Join(t.TempDir(), "c"))...), "with 29 GB of memory")
	require.Contains(t, succeed(t, found(filepath.Join(t.TempDir(), "c"), "--caps", "1m", "--devnet")...), "with 41 GB of memory")
}

func TestInitTakesCapsByName(t *testing.T) {
	refuse(t, "choose from 110k, 400k, 1m", found(filepath.Join(t.TempDir(), "c"), "--caps", "fast")...)
	for _, size := range genesis.Sizes() {
		dir := filepath.Join(t.TempDir(), "c")
		args := found(dir, "--caps", size.Name)
		if !size.Drilled {
			refuse(t, "no challenger has passed the drill", args...)
			args = append(args, "--devnet")
		}
		succeed(t, args...)
		g, err := home.LoadGenesis(filepath.Join(dir, genesis.FileName))
		require.NoError(t, err)
		require.Equal(t, size.Floor, g.Limits.AtFloor())
		require.Zero(t, g.Limits.Width)
	}
}

func TestBenchClusterNamesTheCapsThatItKnows(t *testing.T) {
	refuse(t, "choose from 110k, 400k", "bench", "cluster", "--caps", "fast")
}

func TestOnlyADevnetIsFoundedWithAWidth(t *testing.T) {
	args := found(filepath.Join(t.TempDir(), "c"), "--set", "limits.width=4")
	refuse(t, "limits.width cannot be raised", args...)
	succeed(t, append(args, "--devnet")...)
}
