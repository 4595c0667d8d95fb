package replay

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/parallel"
)

func TestYieldingEndsWhenBehindOrInADispute(t *testing.T) {
	s := shared()
	e := s.create(t, small(t.TempDir()))
	all, share := parallel.Cores(), (parallel.Cores()+3)/4
	require.Equal(t, all, e.pace.cores())
	e.Yield(true)
	require.Equal(t, share, e.pace.cores())
	s.play(t, e, 1, 2, true) // it checks each root
	_, err := e.Witnesses(1, []uint32{0})
	check(t, err)
	e.Prepare(1000, nil)
	require.Equal(t, all, e.pace.cores(), "in a dispute")

	e = s.create(t, small(t.TempDir()))
	e.Yield(true)
	first := e.Prepare(1, nil)
	require.Equal(t, share, e.pace.cores())
	second := e.Prepare(2, nil)
	require.Equal(t, all, e.pace.cores(), "behind")
	require.Zero(t, e.head.authenticator.cores.kept)
	check(t, e.Apply(first, nil, nil))
	check(t, e.Apply(second, nil, nil))
	e.Prepare(3, nil)
	require.Equal(t, share, e.pace.cores(), "caught up")
}
