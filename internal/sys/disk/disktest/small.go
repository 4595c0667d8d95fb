package disktest

import (
	"io/fs"
	"math"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/tidewell/quayside/internal/sys/disk"
)

// Small is a [disk.FS] whose free room a test sets. It then falls and rises with the files, and no write is refused.
type Small struct {
	Freezer
	dir   string
	bytes atomic.Int64
}

// Fillable puts a small disk under dir until the test ends. It starts with room for anything.
func Fillable(t testing.TB, dir string) *Small {
	s := &Small{dir: dir}
	s.bytes.Store(math.MaxInt64 / 2)
	t.Cleanup(disk.Mount(dir, s))
	return s
}

// Leave has others take or give back all but so many free bytes.
func (s *Small) Leave(free int64) { s.bytes.Store(s.used() + free) }

// FreeBytes is what [disk.FreeBytes] then returns.
func (s *Small) FreeBytes() int64 { return max(0, s.bytes.Load()-s.used()) }

func (s *Small) used() (sum int64) {
	_ = filepath.WalkDir(s.dir, func(_ string, entry fs.DirEntry, err error) error { // a file that vanishes counts for nothing
		if err == nil && !entry.IsDir() {
			if info, err := entry.Info(); err == nil {
				sum += info.Size()
			}
		}
		return nil
	})
	return sum
}
