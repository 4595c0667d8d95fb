package stage

import (
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
)

// gather returns each metric by its name and its labels' values.
func gather(t *testing.T, procDir string) map[string]float64 {
	t.Helper()
	registry := prometheus.NewPedanticRegistry()
	registry.MustRegister(collector{procDir})
	families, err := registry.Gather()
	require.NoError(t, err)
	values := map[string]float64{}
	for _, family := range families {
		for _, m := range family.Metric {
			key := family.GetName()
			for _, label := range m.Label {
				key += " " + label.GetValue()
			}
			values[key] = m.Counter.GetValue() + m.Gauge.GetValue()
		}
	}
	return values
}

func TestTheLastBlocksKeepTheirTimes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := unix(time.Now())
		for height := range uint64(20) {
			Reached(Stored, height)
			time.Sleep(time.Second)
		}
		got := gather(t, "a system with no proc")
		require.Subset(t, got, map[string]float64{
			HeightMetric + " 0 stored": 19, ReachedMetric + " 0 stored": began + 19,
			HeightMetric + " 7 stored": 12, ReachedMetric + " 7 stored": began + 12, ClockMetric: began + 20,
		})
		require.NotContains(t, got, HeightMetric+" 8 stored")
	})
}

func TestEveryTickOfTheMachineHasOneMode(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, os.CopyFS(dir, fstest.MapFS{
		"stat":    {Data: []byte("cpu  100 200 400 800 1600 3200 6400 12800 0 0\n")},
		"net/dev": {Data: []byte("head\nhead\n eth0: 5 0 0 0 0 0 0 0 6 0 0 0 0 0 0 0\n \xff: 1 0 0 0 0 0 0 0 1 0 0 0 0 0 0 0\n")},
		"7/io":    {Data: []byte("rchar: 1\nwchar: 1\nsyscr: 1\nsyscw: 1\nread_bytes: 8\nwrite_bytes: 9\ncancelled_write_bytes: 0\n")},
	}))
	require.NoError(t, os.Symlink("7", filepath.Join(dir, "self")))
	require.Subset(t, gather(t, dir), map[string]float64{
		ProcessorMetric + " computing": 1 + 2, ProcessorMetric + " kernel": 4 + 32 + 64, ProcessorMetric + " idle": 8,
		ProcessorMetric + " disk_wait": 16, ProcessorMetric + " withheld": 128,
		NetworkMetric + " eth0 in": 5, NetworkMetric + " eth0 out": 6, DiskMetric + " read": 8, DiskMetric + " written": 9,
	})
}
