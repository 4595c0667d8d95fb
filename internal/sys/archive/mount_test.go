package archive

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFolderOnAnotherDiskIsNoted(t *testing.T) {
	f := folder{dir: "/dev", home: t.TempDir()}
	require.NoError(t, f.checkMounted())
	noted, err := mountFormat.ReadBytes(filepath.Join(f.home, mountFile))
	require.NoError(t, err)
	require.Equal(t, "/dev", string(noted))
	require.NoError(t, f.checkMounted())
}

func TestNothingIsStoredWhereADiskWasMounted(t *testing.T) {
	home, _, err := mountOf(t.TempDir())
	require.NoError(t, err)
	a, err := Open(Config{}, home)
	require.NoError(t, err)
	note := filepath.Join(home, mountFile)
	require.NoError(t, mountFormat.WriteBytes(note, []byte(a.String())))
	put := func() error {
		_, err := a.Put(t.Context(), "blocks/1", func(w io.Writer) error {
			_, err := io.WriteString(w, "block")
			return err
		})
		return err
	}

	err = put()
	require.ErrorIs(t, err, ErrDown)
	require.ErrorContains(t, err, "no longer mounted at "+a.String())
	files, err := a.List(t.Context(), "blocks")
	require.NoError(t, err)
	require.Empty(t, files)

	require.NoError(t, os.Remove(note))
	require.NoError(t, put())
}
