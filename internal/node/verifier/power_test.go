package verifier

import (
	"errors"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/sys/disk/disktest"
)

// A checkpoint that outlasted the history before it would leave a gap, which only a replay from block 1 can fill.
func TestAPowerLossAfterACheckpointLeavesHistoryWhole(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{genesis: shortWindow})
	p := w.watcher()
	d, lost := disktest.Mount(t, p.home), errors.New("the power is lost")
	p.adjust = func(n *node) {
		n.Hold = func(stage string, batch uint64) {
			if stage == "engine saved" && batch >= 2 {
				n.Stop(lost)
				d.PowerOff()
				runtime.Goexit()
			}
		}
	}
	p.launch()
	w.until("the power is lost", func() bool { w.trade(1); return len(p.exited) > 0 })
	require.ErrorIs(t, p.exit(), lost)
	d.PowerOn(nil)

	gaps := make(chan int, 1)
	p.adjust = func(n *node) {
		n.Hold = func(stage string, _ uint64) {
			if stage == "follow" && len(gaps) == 0 {
				gaps <- len(n.historian.History.Gaps())
			}
		}
	}
	p.start()
	require.Zero(t, <-gaps)
}
