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
