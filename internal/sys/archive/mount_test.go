package archive

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

func TestAFolderOnAnotherDiskIsNoted(t *testing.T) {
	f := folder{dir: "/dev", home: t.TempDir()}
	require.NoError(t, f.checkMounted(true))
	noted, err := mountFormat.ReadBytes(filepath.Join(f.home, mountFile))
	require.NoError(t, err)
	require.Equal(t, "/dev", string(noted))
	require.NoError(t, f.checkMounted(true))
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
	_, err = a.List(t.Context(), "blocks")
	require.ErrorIs(t, err, ErrDown, "it must not pass for empty") // ER100
	require.ErrorIs(t, a.Probe(t.Context(), File{Name: "blocks/1"}), ErrDown, "nor a file for lost")
	require.False(t, a.SharesDiskWith(t.Context(), home), "a ledger node that starts before the mount would keep no tail")

	require.NoError(t, os.Remove(note))
	files, err := a.List(t.Context(), "blocks")
	require.NoError(t, err)
	require.Empty(t, files)
	require.NoError(t, put())
}

func TestALinkToADiskThatIsAwayIsNoEmptyArchive(t *testing.T) { // ER100
	home := t.TempDir()
	require.NoError(t, os.Symlink(filepath.Join(home, "mnt", "archive"), filepath.Join(home, DefaultDir)))
	a, err := Open(Config{}, home)
	require.NoError(t, err)
	_, err = a.List(t.Context(), "blocks")
	require.ErrorIs(t, err, ErrDown)
}

// scratched is a store whose files open, and cannot be read.
type scratched struct{ store }

func (scratched) get(context.Context, string, int64, int64) (io.ReadCloser, error) {
	return io.NopCloser(iotest.ErrReader(syscall.EIO)), nil
}

func TestABadSectorIsDamage(t *testing.T) { // ER103
	require.ErrorIs(t, newArchive(scratched{}, "").Check(t.Context(), File{Name: "file", Size: 1}), ErrDamaged)
}
