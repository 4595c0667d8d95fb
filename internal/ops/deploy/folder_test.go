package deploy

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/sys/keyfile"
)

func TestAFailedFoundingRemovesOnlyItsOwnKeys(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "cluster")
	err := InNewFolder(dir, 0o700, func() error {
		require.ErrorContains(t, InNewFolder(dir, 0o700, func() error { return nil }), "in use")
		require.NoError(t, os.Mkdir(filepath.Join(dir, "ledger0"), 0o700))
		for _, name := range []string{TreasuryFile, "ledger0/node.key", "mine.key"} {
			_, err := keyfile.Generate(filepath.Join(dir, name))
			require.NoError(t, err)
		}
		return io.EOF
	})
	require.ErrorIs(t, err, io.EOF)
	require.ErrorContains(t, InNewFolder(dir, 0o700, func() error { return io.EOF }), "not empty")
	left, _ := filepath.Glob(filepath.Join(dir, "*"))
	require.Equal(t, []string{filepath.Join(dir, "mine.key")}, left)
}
