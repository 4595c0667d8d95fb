package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
)

// The preview runs it in the next block, where it cannot trade, and it may land in one where it can.
func TestAnOrderIsInDoubtJustBeforeTradeReopens(t *testing.T) {
	order, err := frame.ParseBody(frame.AppendBody(nil, 1, 0, []frame.Op{{Kind: frame.PlaceOrder, Price: 1, Lots: 1}}))
	require.NoError(t, err)
	d := doubts{needed: true, blockTime: time.Second, tradesFrom: 100}
	for height, want := range map[uint64]bool{96: false, 97: true, 98: true, 99: false, 100: false} {
		d.pace(height, backlog.Size{}, backlog.Size{Bytes: 1, Frames: 1, Signatures: 1, Work: 1}, time.Now())
		require.Equal(t, want, d.traitsOf(0, order.OpReader()).doubtful, "after block %d", height)
	}
}
