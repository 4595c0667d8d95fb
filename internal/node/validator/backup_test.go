package validator

import (
	"archive/tar"
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/sys/disk"
)

func TestABackupWithADamagedFileIsRefused(t *testing.T) {
	dir := t.TempDir()
	pack := func() []byte {
		var archive bytes.Buffer
		w := tar.NewWriter(&archive)
		require.NoError(t, w.AddFS(os.DirFS(dir)))
		require.NoError(t, w.Close())
		return archive.Bytes()
	}
	_, err := CheckBackup(bytes.NewReader(pack()))
	require.ErrorContains(t, err, "no file")

	block := filepath.Join(dir, "1")
	require.NoError(t, blockFormat.WriteBytes(block, []byte("a block")))
	require.NoError(t, os.WriteFile(filepath.Join(dir, "2.tmp"), []byte("torn"), 0o600))
	files, err := CheckBackup(bytes.NewReader(pack()))
	require.NoError(t, err)
	require.Equal(t, 1, files)
	_, err = CheckBackup(bytes.NewReader(pack()[:520]))
	require.Error(t, err, "cut off within the block")

	good, err := os.ReadFile(block)
	require.NoError(t, err)
	for i := range good {
		flipped := bytes.Clone(good)
		flipped[i] ^= 1
		for _, bad := range [][]byte{flipped, good[:i]} {
			require.NoError(t, os.WriteFile(block, bad, 0o600))
			_, err := CheckBackup(bytes.NewReader(pack()))
			require.ErrorIs(t, err, disk.ErrDamaged, "at byte %d", i)
		}
	}
}
