package bench

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// The test takes the kernel's part, which needs root.
func TestASpilledFileReadsAsBeforeAndCostsAsMuchOfTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 10_000
		var charged int64
		s := &spill{files: t.TempDir(), dir: t.TempDir(), limit: size}
		s.readCold = func(path string, _ int64) (int64, error) {
			require.Equal(t, "1.journal", filepath.Base(path))
			charged += size / 4
			return size / 4, nil
		}
		content := func(name string) []byte { return bytes.Repeat([]byte(name), size)[:size] }
		for _, name := range []string{"1.frames", "1.journal", "2.journal"} {
			require.NoError(t, os.WriteFile(filepath.Join(s.files, name), content(name), 0o600))
		}
		tend := func(wantSpilled, wantInMemory int64) {
			spilled, err := s.tend(0, 1)
			require.NoError(t, err)
			_, inMemory := regularFiles(s.dir)
			_, onDisk := regularFiles(s.files)
			require.Equal(t, []int64{wantSpilled, wantInMemory, size}, []int64{spilled, inMemory, onDisk})
		}
		for range 2 {
			tend(2*size, size)
			for _, name := range []string{"1.frames", "2.journal"} {
				path, err := os.Readlink(filepath.Join(s.files, name))
				require.NoError(t, err)
				file, err := os.OpenFile(path, os.O_RDWR, 0)
				require.NoError(t, err)
				require.NoError(t, s.open(path, file))
				require.NoError(t, file.Close())
				read, err := os.ReadFile(filepath.Join(s.files, name))
				require.NoError(t, err)
				require.Equal(t, content(name), read)
			}
			tend(2*size, 2*size)
			time.Sleep(2 * unpackedLife)
		}
		require.EqualValues(t, 4*size, charged)

		require.NoError(t, os.Remove(filepath.Join(s.files, "2.journal")))
		tend(size, 0)
	})
}
