package clock

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestASpanIsToldInItsLargestUnits(t *testing.T) {
	for blocks, want := range map[uint64]string{
		0: "0s", 301: "10m2s", 1800: "1 hour", 3630: "2 hours 1 minute", 43_199: "1 day", 301_000: "6 days 23 hours", 302_401: "7 days",
	} {
		require.Equal(t, want, Blocks(blocks, 2*time.Second).String())
	}
}

func TestALongWaitHasADate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // where it is 1 January 2000
		require.Equal(t, "10m0s", Span(10*time.Minute).FromNow())
		require.Regexp(t, `^7 days 12 hours \((Sat 8|Sun 9) Jan 2000, \d\d:\d\d .+\)$`, Span(7*Day+12*time.Hour).FromNow())
	})
}
