package disk_test

import (
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/sys/disk"
	"github.com/tidewell/quayside/internal/sys/disk/disktest"
)

func TestAPowerLossLeavesTheOldFileOrTheNew(t *testing.T) {
	notes := disk.Format{Name: "notes", Version: 1}
	for seed := range uint64(200) {
		root, luck := t.TempDir(), rand.New(rand.NewPCG(seed, 0))
		d, path := disktest.Mount(t, root), filepath.Join(root, "a", "b", "file")
		require.NoError(t, disk.MkdirAll(filepath.Dir(path)))
		require.NoError(t, notes.WriteBytes(path, []byte("old")))
		d.PowerOffAfter(luck.IntN(12))
		allowed := []string{"new"}
		if notes.WriteBytes(path, []byte("new")) != nil {
			allowed = append(allowed, "old")
		}
		d.PowerOn(luck)
		body, err := notes.ReadBytes(path)
		require.NoError(t, err, "seed %d", seed)
		require.Contains(t, allowed, string(body), "seed %d", seed)
	}
}

func TestALargeFileIsSyncedAsItGrows(t *testing.T) {
	root := t.TempDir()
	d, path := disktest.Mount(t, root), filepath.Join(root, "file")
	require.Error(t, disk.Replace(path, 0o600, func(w io.Writer) error {
		require.NoError(t, disk.SyncDir(root))
		for range 20 {
			_, err := w.Write(make([]byte, 1<<20))
			require.NoError(t, err)
		}
		d.PowerOff()
		return nil
	}))
	d.PowerOn(nil)
	info, err := os.Stat(path + ".tmp")
	require.NoError(t, err)
	require.EqualValues(t, 16<<20, info.Size())
}
