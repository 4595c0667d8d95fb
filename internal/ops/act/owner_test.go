package act

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRootHandsBackWhatItAddsToTheNodesOwnFolders(t *testing.T) { // ER109
	if os.Geteuid() != 0 {
		t.Skip("only root can give a file away")
	}
	const node = 4321
	dir := t.TempDir()
	require.NoError(t, os.Chown(dir, node, node))
	for _, name := range []string{"0/1", "0/2", "chunks/0/1", "chunks/1/10000"} {
		path := filepath.Join(dir, "data/blocks", name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, nil, 0o600))
		handBack(dir)
		var stat syscall.Stat_t
		require.NoError(t, syscall.Stat(path, &stat))
		require.EqualValues(t, node, stat.Uid, name)
	}
}
