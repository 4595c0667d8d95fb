package segmentlog

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/sys/disk"
)

func (m *model) openFiles() (count int) {
	links, err := filepath.Glob("/proc/self/fd/*")
	m.check(err)
	for _, link := range links {
		if path, _ := os.Readlink(link); strings.HasPrefix(path, m.dir) {
			count++
		}
	}
	return count
}

func (m *model) addSegments(count int) {
	for range count {
		m.append()
		m.check(m.log.roll(m.log.View().End()))
	}
	m.check(m.log.awaitSeal())
}

func TestOnlyTheSegmentBeingWrittenStaysOpen(t *testing.T) {
	m := newModel(t, 1, 1<<30)
	m.addSegments(12)
	m.verify()
	require.Equal(t, 1, m.openFiles())

	m.start = m.log.View().End()
	m.reopen()
	m.verify()
	require.Equal(t, 1, m.openFiles(), "after a restart")
}

func TestAFileDeletedUnderARunningLogLeavesAGapAtMost(t *testing.T) {
	for extension, gaps := range map[string]int{".log": 1, ".index": 0} {
		m := newModel(t, 1, 1<<30)
		m.addSegments(3)
		m.check(os.Remove(m.log.View().all[1].path + extension))
		found := m.readAll()
		require.ErrorIs(t, found, disk.ErrDamaged)
		m.check(m.log.Mend(found))
		require.Len(t, m.log.Gaps(), gaps)
		require.NoError(t, m.readAll())
	}
}

func TestAFillerWritesNothingOnceItsLogHasClosed(t *testing.T) {
	m := newModel(t, 1, 1<<30)
	m.check(m.log.Skip(Position{Height: 5}))
	filler := m.log.Filler()
	m.check(m.log.Close())
	before := m.files("*")
	require.ErrorIs(t, filler.Append(Position{}, []Record{{Height: 1}}), os.ErrClosed)
	require.Equal(t, before, m.files("*"))
}
