package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/sys/clock"
)

// searchesAfter reports whether a sweeper searches in the block after one whose search did that.
func searchesAfter(search func(blockTime time.Duration)) bool {
	s, now := sweeper{blockTime: 100 * time.Millisecond}, time.Now()
	s.newBlock(1000)
	s.removals(now, func(func(exchange.EndedOrder) bool) { search(s.blockTime) })
	s.newBlock(1000)
	return len(s.removals(now.Add(s.blockTime), func(yield func(exchange.EndedOrder) bool) { yield(exchange.EndedOrder{}) })) > 0
}

func TestAPauseInASearchDelaysNoLaterOne(t *testing.T) { // SQ15
	require.True(t, searchesAfter(time.Sleep))
}

func TestALongSearchDelaysTheNext(t *testing.T) {
	require.False(t, searchesAfter(func(left time.Duration) {
		for left > 0 {
			left -= clock.Busy(func() {})
		}
	}))
}
