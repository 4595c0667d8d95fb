package disk_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/sys/disk"
	"github.com/tidewell/quayside/internal/sys/disk/disktest"
)

func TestBallastTakesRealRoom(t *testing.T) {
	allocated, written := t.TempDir(), t.TempDir()
	disktest.Freezable(t, written) // whose files are not the system's
	for _, dir := range []string{allocated, written} {
		path := filepath.Join(dir, "ballast")
		for _, bytes := range []int64{300_001, 1 << 20, 5000} {
			require.NoError(t, disk.Ballast(path).Hold(bytes))
			require.Equal(t, bytes, disk.Ballast(path).Bytes())
			info, err := os.Stat(path)
			require.NoError(t, err)
			require.GreaterOrEqual(t, info.Sys().(*syscall.Stat_t).Blocks*512, bytes)
		}
		require.NoError(t, disk.Ballast(path).Hold(0))
		require.NoFileExists(t, path)
	}
}
