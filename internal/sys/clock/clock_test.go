package clock

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNotifyWakesOnlyThoseWhoAskedBefore(t *testing.T) {
	var s Signal
	s.Notify()
	first, second := s.Next(), s.Next()
	s.Notify()
	<-first
	<-second
	select {
	case <-s.Next():
		t.Fatal("woken by an earlier Notify")
	default:
	}
}

func TestSleepEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	require.True(t, Sleep(ctx, time.Millisecond))
	cancel()
	require.False(t, Sleep(ctx, time.Hour))
	require.False(t, Sleep(ctx, 0))
}

func TestAClockWithNoSourceIsTheWallClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c Clock
		due := c.Now().Add(time.Second)
		require.Equal(t, time.Now().Add(time.Second), due)
		<-c.Alarm(due)
		require.Equal(t, due, time.Now())
		require.Nil(t, c.Alarm(time.Time{}))
	})
}
