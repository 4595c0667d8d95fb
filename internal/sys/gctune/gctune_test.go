package gctune

import "testing"

func TestGarbageFollowsPointersAndNotSize(t *testing.T) {
	const mib = 1 << 20
	for _, tc := range []struct {
		name          string
		live, scanned uint64
		want          int
	}{
		{"before the first collection", 0, 0, 40},
		{"a small node", 300 * mib, 20 * mib, 40},
		{"a large state", 7000 * mib, 100 * mib, 8},
		{"and many connections", 8000 * mib, 500 * mib, 26},
		{"a huge state", 200_000 * mib, 100 * mib, 1},
	} {
		if got := percent(tc.live, tc.scanned); got != tc.want {
			t.Errorf("%s: %d%%, want %d%%", tc.name, got, tc.want)
		}
	}
}
