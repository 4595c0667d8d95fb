package genesis

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/machine/retired"
)

func TestAWeekUnderEdition3HasTheCapsThatEarlierReleasesGaveIt(t *testing.T) {
	g, want := Default(), DefaultLimits()
	want.UseSize(Size{Floor: Floor{Frames: 9216, Signatures: 220_000, Work: 1_700_000, Bytes: 12 << 20}})
	g.Image = retired.Images()[3].Hash
	g.UseWindow(302_400, 7)
	require.Equal(t, want.halved(), g.Limits)
}

func TestALongWindowsNamedCapsAreValidAndOneDecreeApart(t *testing.T) {
	last := LargestLongSize(3)
	for _, size := range LongSizes(4) {
		l := DefaultLimits()
		l.UseLongSize(size)
		var p problems
		l.check(&p)
		require.Empty(t, p, size.Name)
		require.Equal(t, size.Floor, l.AtFloor())
		require.LessOrEqual(t, max(last.Floor.Work, size.Floor.Work), 2*min(last.Floor.Work, size.Floor.Work))
		last = size
	}
}

func TestALongWindowKnowsItsOwnNamesAndTheOneOfEarlierReleases(t *testing.T) {
	for edition, want := range map[uint32]string{3: "55k", 4: "100k"} {
		size, err := LongSizeNamed(edition, "110K")
		require.NoError(t, err)
		require.Equal(t, want, size.Name)
	}
	_, err := LongSizeNamed(3, "200k")
	require.ErrorContains(t, err, "choose from 55k")
	_, err = LongSizeNamed(4, "400k")
	require.ErrorContains(t, err, "choose from 100k, 200k")
}
