package wal

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/sys/disk"
)

// cp and tar read a file in pieces, and the log can grow past the end of one piece before the next is read.
func TestACopyOfAGrowingLogOpensAsAnOlderLog(t *testing.T) {
	const early, late = 20, 60
	l := must(Open(t.TempDir(), 1<<20))
	defer l.Close()
	check(l.StoreLogs(entries(1, early, 1)))
	path, s := files(l.dir)[0], l.segments[0]
	before := must(os.ReadFile(path))
	check(l.StoreLogs(entries(early+1, late-early-1, 1)))
	check(l.StoreLogs(entries(late, 1, 1)))
	open := func(from, to int, read []byte) (*Log, error) {
		dir, content := t.TempDir(), must(os.ReadFile(path))
		copy(content[from:to], read[from:to])
		check(os.WriteFile(filepath.Join(dir, filepath.Base(path)), content, 0o600))
		return Open(dir, 1<<20)
	}
	piece := (s.offset(early+1)/sectorBytes + 1) * sectorBytes
	for name, stale := range map[string][2]int{
		"a piece ends just past the last record": {0, piece},
		"a piece ends well past it":              {0, piece + 2*sectorBytes},
		"the copy overtakes a write":             {piece, piece + sectorBytes},
	} {
		t.Run(name, func(t *testing.T) {
			copied, err := open(stale[0], stale[1], before)
			require.NoError(t, err)
			defer copied.Close()
			require.GreaterOrEqual(t, must(copied.LastIndex()), uint64(early))
		})
	}
	t.Run("a sector of zeros is still damage", func(t *testing.T) {
		_, err := open(piece, piece+sectorBytes, make([]byte, len(before)))
		require.ErrorIs(t, err, disk.ErrDamaged)
	})
}
