package stage

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
)

// watch returns a function that gives a stage's seconds by state. Its registry is older than the stage.
func watch(t *testing.T, name string) func() map[string]float64 {
	t.Helper()
	t.Cleanup(func() { stages.Delete(name) })
	registry := prometheus.NewRegistry()
	registry.MustRegister(Metrics())
	return func() map[string]float64 {
		families, err := registry.Gather()
		require.NoError(t, err)
		spent := map[string]float64{}
		for _, family := range families {
			for _, m := range family.Metric {
				if family.GetName() == SecondsMetric && m.Label[0].GetValue() == name {
					spent[m.Label[1].GetValue()] = m.Counter.GetValue()
				}
			}
		}
		return spent
	}
}

func TestEachStateGetsItsTimeAndAStoppedTimerNone(t *testing.T) {
	spent := watch(t, "states")
	synctest.Test(t, func(t *testing.T) {
		timer := Start("states")
		time.Sleep(time.Second)
		timer.Wait("raft")
		time.Sleep(2 * time.Second)
		timer.Busy()
		time.Sleep(4 * time.Second)
		timer.Stop()
		timer.Stop()
		time.Sleep(time.Hour)
		require.Equal(t, map[string]float64{Busy: 5, "raft": 2}, spent())
	})
}

func TestWaitsShowBeforeTheyEndAndGoroutinesAddUp(t *testing.T) {
	spent := watch(t, "stuck")
	synctest.Test(t, func(t *testing.T) {
		for range 3 {
			defer Start("stuck").Wait(Disk).Stop()
			time.Sleep(time.Second)
		}
		require.Equal(t, map[string]float64{Busy: 0, Disk: 3 + 2 + 1}, spent())
	})
}

func BenchmarkWaitAndResume(b *testing.B) {
	timer := Start("benchmark")
	defer timer.Stop()
	for b.Loop() {
		timer.Wait(Input).Busy()
	}
}
