package front

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWorkBeyondARationIsPaidForByWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &Ration{cores: 0.25}
		require.Zero(t, r.charge(savedUp/4))
		require.Equal(t, 4*time.Second, r.charge(time.Second))
		time.Sleep(time.Hour)
		require.Equal(t, 4*time.Second-savedUp, r.charge(time.Second), "little of an idle hour is saved up")
	})
}
