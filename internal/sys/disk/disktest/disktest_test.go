package disktest

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/sys/disk"
)

// survivor writes a new file, has then act on it, and returns what a power loss leaves.
func survivor(t *testing.T, luck *rand.Rand, then func(d *Disk, file disk.File, dir string) error) string {
	t.Helper()
	dir := t.TempDir()
	d, path := Mount(t, dir), filepath.Join(dir, "file")
	file, err := disk.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	require.NoError(t, err)
	defer file.Close()
	_, err = file.Write([]byte("ab"))
	require.NoError(t, err)
	require.NoError(t, then(d, file, dir))
	d.PowerOff()
	require.ErrorIs(t, file.Sync(), ErrOff)
	d.PowerOn(luck)
	require.ErrorIs(t, file.Sync(), ErrOff, "a file from before the power loss")
	content, err := os.ReadFile(path)
	if err != nil {
		return "absent"
	}
	return string(content)
}

func TestOnlyWhatIsSyncedSurvives(t *testing.T) {
	both := func(_ *Disk, file disk.File, dir string) error {
		require.NoError(t, file.Sync())
		return disk.SyncDir(dir)
	}
	require.Equal(t, "absent", survivor(t, nil, func(_ *Disk, file disk.File, _ string) error { return file.Sync() }))
	require.Empty(t, survivor(t, nil, func(_ *Disk, _ disk.File, dir string) error { return disk.SyncDir(dir) }))
	require.Equal(t, "ab", survivor(t, nil, both))
	require.Equal(t, "ab", survivor(t, nil, func(d *Disk, file disk.File, dir string) error {
		require.NoError(t, both(d, file, dir))
		require.NoError(t, file.Truncate(1))
		return disk.Remove(file.Name())
	}))
	require.Equal(t, "ab", survivor(t, nil, func(d *Disk, file disk.File, dir string) error {
		d.FailNextSync(filepath.Join(dir, "other"))
		return both(d, file, dir)
	}))
	require.Empty(t, survivor(t, nil, func(d *Disk, file disk.File, dir string) error {
		d.FailNextSync(dir)
		require.Error(t, file.Sync())
		return both(d, file, dir)
	}), "a second sync does not save what the first lost")
}

func TestLuckLeavesAnyPartOfWhatIsUnsynced(t *testing.T) {
	seen := map[string]bool{}
	for seed := range uint64(100) {
		seen[survivor(t, rand.New(rand.NewPCG(seed, 0)), func(*Disk, disk.File, string) error { return nil })] = true
	}
	require.Equal(t, map[string]bool{"absent": true, "": true, "a": true, "ab": true}, seen)
}
