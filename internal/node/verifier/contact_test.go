package verifier

import (
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/genesis"
)

// beforeAStep returns t as it would have been read before the wall clock stepped an hour forward.
// No call of package time moves one of its two clocks alone.
func beforeAStep(t time.Time) time.Time {
	const secondsShift = 30
	*(*uint64)(unsafe.Pointer(&t)) -= 3600 << secondsShift
	return t
}

func TestAStepOfTheClockHidesNoBlocks(t *testing.T) {
	g := &genesis.Genesis{BlockMillis: 1000}
	c := newContact(g, nil)
	c.silence = 10 * time.Minute
	now := time.Now()
	require.Equal(t, time.Hour, now.Round(0).Sub(beforeAStep(now).Round(0)))

	c.assured.Store(new(beforeAStep(now)))
	require.Zero(t, c.unseen())

	c.assured.Store(new(beforeAStep(now.Add(-2 * c.silence))))
	require.Greater(t, c.unseen(), uint64(3600), "if no block follows, the machine may have slept")
}
