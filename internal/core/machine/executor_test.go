package machine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/execute"
)

// executorAgainstTheGuest compares their roots after each wave.
func executorAgainstTheGuest(t *testing.T, seed uint64) {
	const waves, waveFrames = 6, 32
	g := newTrafficWith(crampedSetup(exchange.Edition), seed)
	var authentic []bool
	for range waves * waveFrames {
		p := g.frame()
		p.Height, g.height = 1, 1
		authentic = append(authentic, g.authentic(p))
		g.add(p, authentic[len(authentic)-1])
	}
	runs, _ := g.replay(t)

	store := g.opening.Copy()
	x := execute.NewLaned(store)
	x.Cores = execute.MaxCores
	for first := 0; first < len(g.frames); first += waveFrames {
		for _, piece := range x.Run(g.frames[first:][:waveFrames], authentic[first:], nil) {
			piece.Discard()
		}
		require.Equal(t, runs[first+waveFrames-1].end.Root, store.Root(), "after frame %d", first+waveFrames-1)
	}
}

func TestTheExecutorAgreesWithTheGuest(t *testing.T) {
	executorAgainstTheGuest(t, 1)
}

func FuzzExecutorAgainstTheGuest(f *testing.F) {
	f.Add(uint64(2))
	f.Fuzz(func(t *testing.T, seed uint64) { executorAgainstTheGuest(t, seed) })
}
