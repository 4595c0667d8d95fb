package follow

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/era"
)

// Validators that have all just started wait only so long for a reader, and least with short blocks.
func TestASilentNodeDoesNotKeepAHeaderFromTheOthers(t *testing.T) { // RESTORE-1
	for _, answered := range []bool{false, true} {
		for _, takes := range []time.Duration{0, showPatience / 3, showPatience} {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				var mu sync.Mutex
				var gaps []time.Duration
				last := time.Now()
				inRounds(ctx, func(context.Context) bool {
					mu.Lock()
					gaps, last = append(gaps, time.Since(last)), time.Now()
					mu.Unlock()
					time.Sleep(takes)
					return answered
				})
				require.Less(t, slices.Max(gaps), era.Hearing(time.Millisecond), "with rounds of %v", takes)
				require.GreaterOrEqual(t, slices.Min(gaps[1:]), retryInterval)
			})
		}
	}
}
