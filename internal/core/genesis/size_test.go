package genesis

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNamedCapsAreHalvedUnderALongWindowAsANewChainsAre(t *testing.T) {
	want := Default().Terms().WithWindow(302_400, 7)
	got := want
	got.UseSize(DefaultLimits().Size())
	require.Equal(t, want, got)
}

func TestALongWindowAllowsNoMoreStakesThanOneVerifierCanDuel(t *testing.T) {
	g, params := new(Genesis), Default().Terms().WithWindow(302_400, 7).Game
	var p problems
	g.checkWindow(&p, params)
	require.Empty(t, p)
	params.Tables.Stakes++
	g.checkWindow(&p, params)
	require.Len(t, p, 1)
}
