package cli

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/sys/home"
)

func TestInitTakesCapsByNameOnlyIfTheyHaveBeenDrilled(t *testing.T) {
	refuse(t, "choose from 110k, 400k, 1m", found(filepath.Join(t.TempDir(), "c"), "--caps", "fast")...)
	for _, size := range genesis.Sizes() {
		dir := filepath.Join(t.TempDir(), "c")
		if !size.Drilled {
			refuse(t, "no verifier has passed the drill", found(dir, "--caps", size.Name)...)
			continue
		}
		succeed(t, found(dir, "--caps", size.Name)...)
		g, err := home.LoadGenesis(filepath.Join(dir, genesis.FileName))
		require.NoError(t, err)
		require.Equal(t, size.Floor, g.Limits.AtFloor())
	}
}

func TestInitStatesMoreMemoryForCapsAboveTheDefault(t *testing.T) {
	require.Contains(t, succeed(t, found(filepath.Join(t.TempDir(), "c"))...), "with 28 GB of memory")
	require.Contains(t, succeed(t, found(filepath.Join(t.TempDir(), "c"), "--set", "limits.width=2")...), "with 56 GB of memory")
}
