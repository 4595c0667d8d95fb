package exchange_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/lab/workload"
)

func openPopulation(tb testing.TB, p *workload.Population, edition uint32) *exchange.Host {
	store, setup := state.New(), workload.Setup()
	setup.Edition = edition
	_, err := exchange.Open(store, setup, p.Opening())
	require.NoError(tb, err)
	return exchange.NewHost(store)
}

// emulate runs a frame natively and in the machine, and returns the machine's steps and the work used.
func emulate(t *testing.T, h *exchange.Host, placed frame.Placed) (steps, work int) {
	before := h.State.Clone()
	var touched []state.Index
	h.State.Watch(func(i state.Index) { touched = append(touched, i) })
	h.Recorder = &exchange.Recorder{NoEvents: true}
	reader := frame.NewReader(placed.Kind, placed.Bytes)
	for tx := (frame.Entry{}); reader.Next(&tx); {
		exchange.SignerKey(h, placed.First, tx.Key, new([32]byte))
	}
	h.Apply(placed, true)
	h.State.Watch(nil)

	batch := machine.Batch{Frames: merkle.Root([]merkle.Hash{placed.Leaf()}), Count: 1}
	run, err := machine.NewRun(machine.Frame{Batch: batch, Placed: placed, State: before.Witness(touched)})
	require.NoError(t, err)
	end, err := run.Result()
	require.NoError(t, err)
	require.Empty(t, end.Void)
	require.Equal(t, h.State.Root(), end.Root)
	for _, tx := range h.Recorder.Txs {
		work += int(tx.Work)
	}
	return int(end.Steps), work
}

// Later editions skip the fullest of these frames, and package machine holds them to their own ceilings.
func TestWorkBoundsInstructions(t *testing.T) { // faults X3 and V7
	// Checking and decoding a frame is not work, and is bounded by its size.
	const byteInstructions, stepLimit = 220, 1 << 24
	require.Less(t, frame.MaxFrameWork*exchange.UnitInstructions+frame.MaxFrameSize*byteInstructions, stepLimit)

	p := workload.NewPopulation(1, 2)
	for _, heavy := range p.HeavyFrames(frame.ChainID{}) {
		t.Run(heavy.Name, func(t *testing.T) {
			t.Parallel()
			h := openPopulation(t, p, lastUnpriced)
			for _, placed := range heavy.Prepare {
				h.Apply(placed, true)
			}
			// The header is not signed, so the same frame can be run with no work. It is then skipped, after its signatures are checked.
			header, _ := frame.ReadHeader(heavy.Frame.Bytes)
			header.Work = 0
			idle := frame.Placed{Bytes: append(header.Append(nil), heavy.Frame.Bytes[frame.HeaderSize:]...)}
			overhead, _ := emulate(t, exchange.NewHost(h.State.Clone()), idle)
			steps, work := emulate(t, h, heavy.Frame)

			t.Logf("%d steps: %d a byte, and %d for each of %d units", steps, overhead/header.Size(), (steps-overhead)/work, work)
			require.LessOrEqual(t, overhead, header.Size()*byteInstructions)
			require.LessOrEqual(t, steps-overhead, work*exchange.UnitInstructions)
		})
	}
}

func BenchmarkHeavyFrames(b *testing.B) {
	p := workload.NewPopulation(1, 2)
	for _, heavy := range p.HeavyFrames(frame.ChainID{}) {
		b.Run(heavy.Name, func(b *testing.B) {
			prepared := openPopulation(b, p, lastUnpriced)
			for _, placed := range heavy.Prepare {
				prepared.Apply(placed, true)
			}
			for b.Loop() {
				exchange.NewHost(prepared.State.Clone()).Apply(heavy.Frame, true)
			}
		})
	}
}
