package oldblocks

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/sys/archive"
)

func TestOnlyTheTailOfSpansThatAreWholeInVolumesIsRemoved(t *testing.T) {
	a, err := archive.Open(archive.Config{}, t.TempDir())
	require.NoError(t, err)
	s, err := Open(Options{Archive: a, Dir: t.TempDir(), Genesis: new(genesis.Genesis), Span: 10})
	require.NoError(t, err)
	tail := s.Tail()
	for _, height := range []uint64{5, 15, 25, 45, 55} {
		_, err := a.Put(t.Context(), tail.File(Volume{First: height, Last: height}).Name, func(io.Writer) error { return nil })
		require.NoError(t, err)
	}
	require.NoError(t, s.Enter(Entry{From: 8, Through: 9}, Entry{From: 10, Through: 39}, Entry{From: 40, Through: 46}))

	_, err = s.Trim(t.Context(), 0)
	require.NoError(t, err)
	var left []uint64
	for start := uint64(0); start < 60; start += 10 {
		volumes, err := tail.list(t.Context(), tail.dirOf(start))
		require.NoError(t, err)
		for _, v := range volumes {
			left = append(left, v.First)
		}
	}
	require.Equal(t, []uint64{5, 45, 55}, left)
}
