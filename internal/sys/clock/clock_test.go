package clock

import (
	"context"
	"testing"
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
