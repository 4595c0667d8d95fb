package archive_test

import (
	"bytes"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/sys/archive"
	"github.com/tidewell/quayside/internal/sys/disk"
	"github.com/tidewell/quayside/internal/sys/disk/disktest"
)

func someBytes(w io.Writer) error {
	_, err := w.Write(bytes.Repeat([]byte("block"), 1<<17))
	return err
}

// A kill leaves the page cache as it is, so the next try may find a whole file that no sync has saved.
func TestAFileFoundWholeIsSyncedBeforePutReturns(t *testing.T) {
	other, err := archive.Open(archive.Config{}, t.TempDir())
	require.NoError(t, err)
	f, err := other.Put(t.Context(), "blocks/1", someBytes)
	require.NoError(t, err)
	stored, err := os.ReadFile(filepath.Join(other.String(), f.Key()))
	require.NoError(t, err)

	home := t.TempDir()
	d := disktest.Mount(t, home)
	a, err := archive.Open(archive.Config{}, home)
	require.NoError(t, err)
	path := filepath.Join(a.String(), f.Key())
	require.NoError(t, disk.MkdirAll(filepath.Dir(path)))
	require.NoError(t, disk.ReplaceBytes(path+".cut", 0o644, stored))
	require.NoError(t, disk.Rename(path+".cut", path))

	_, err = a.Put(t.Context(), "blocks/1", someBytes)
	require.NoError(t, err)
	d.PowerOff()
	d.PowerOn(nil)
	require.NoError(t, a.Check(t.Context(), f))
}

func TestNodesThatShareAFolderCanStoreOneFileAtOnce(t *testing.T) {
	for range 20 {
		home := t.TempDir()
		var nodes sync.WaitGroup
		for range 4 {
			a, err := archive.Open(archive.Config{}, home)
			require.NoError(t, err)
			nodes.Go(func() {
				_, err := a.Put(t.Context(), "history/1", someBytes)
				assert.NoError(t, err)
			})
		}
		nodes.Wait()
	}
}

func TestWhatAKilledWriterLeftIsSweptOnceItIsOld(t *testing.T) {
	dir := t.TempDir()
	long := time.Now().Add(-2 * time.Hour)
	for name, written := range map[string]time.Time{"a.v1.OLD.tmp": long, "a.v1.BUSY.tmp": time.Now(), "foreign.tmp": long} {
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), nil, 0o600))
		require.NoError(t, os.Chtimes(filepath.Join(dir, name), written, written))
	}
	put(t, open(t, archive.Config{Location: dir}), "b", nil)
	left, err := fs.Glob(os.DirFS(dir), "*.tmp")
	require.NoError(t, err)
	require.Equal(t, []string{"a.v1.BUSY.tmp", "foreign.tmp"}, left)
}
