package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/ledger"
)

func TestASummaryHasClocksOnlyIfTheyAreNotTheBlocks(t *testing.T) {
	at := func(clock uint64, first bool) frame.Placed {
		return frame.Placed{Height: clock, First: first, Bytes: frame.Header{Signatures: 2}.Append(nil)}
	}
	clocks := func(frames ...frame.Placed) []*api.BlockClock {
		return clocksOf(&ledger.Effects{Height: 7, Frames: frames}, 100)
	}
	require.Empty(t, clocks(at(7, true), at(7, false)))
	require.Empty(t, clocks(at(0, true), at(0, false)), "under edition 0")

	got := &api.BlockSummary{Clocks: clocks(at(8, false), at(8, false), at(8, true), at(9, false))}
	want := &api.BlockSummary{Clocks: []*api.BlockClock{{Transaction: 100, Clock: 8}, {Transaction: 104, Clock: 8, First: true}, {Transaction: 106, Clock: 9}}}
	require.True(t, proto.Equal(want, got), got)
}
