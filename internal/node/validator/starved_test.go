package validator_test

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/sys/knownbug"
)

func TestAnEmptyDiskRejoinsInTimeThoughItIsShortOfProcessorTime(t *testing.T) { // NODE-1
	t.Parallel()
	const symptom, promised = "it did not vote within 45 s", 45 * time.Second
	// How long the node runs in each turn is up to the scheduler, so a busy machine may give it enough.
	knownbug.Expect(t, knownbug.Bug{ID: "PC10", Symptom: symptom, Race: true}, func(t *testing.T) {
		w := newWorld(t, 4)
		w.StartAll()
		w.advance(20)
		w.Wipe(0)
		earlier := len(w.Log(0))
		voted := func() bool { return strings.Contains(w.Log(0)[earlier:], "msg=voting") }
		node := w.spawn(0, 0)
		for began := time.Now(); time.Since(began) < promised && !voted(); time.Sleep(time.Millisecond) {
			check(node.Signal(syscall.SIGSTOP))
			time.Sleep(250 * time.Millisecond)
			check(node.Signal(syscall.SIGCONT))
		}
		require.True(t, voted(), symptom)
	})
}
