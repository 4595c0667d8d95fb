package cli

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/sys/archive"
	"github.com/tidewell/quayside/internal/sys/disk"
)

func TestABackupNotesItsArchivesDiskBesideItself(t *testing.T) { // ER102
	t.Chdir(t.TempDir())
	succeed(t, found("cluster")...)
	dir := t.TempDir()
	require.NoError(t, disk.ReplaceBytes(filepath.Join(dir, "archive.mount"), 0o600, []byte("damaged")))
	b, err := backupFlags{networkFlag{"cluster"}, filepath.Join(dir, "ledger.tar"), "old"}.open(nil)
	require.NoError(t, err)
	defer b.Ledger.Close()
	_, err = b.Archive.List(t.Context(), ".")
	require.ErrorIs(t, err, archive.ErrDown)
	require.ErrorContains(t, err, dir)
	require.NotContains(t, b.Archive.String(), dir, "a relative archive is in the working folder")
}
