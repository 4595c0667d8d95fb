package machine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/state"
)

// No sequencer would plan this turn. One account signs it all, at as many desks, so each draw searches all the earlier ones.
// Room for balances is scarce, so each also walks to both of its market's once more.
func TestTheCostliestDrawsFitTheStepLimit(t *testing.T) {
	x := withListed()
	x.chargeFees()
	widening := frame.UpgradeItem{Image: Guest().Hash(), DayBlocks: 1, ReferenceRoom: 1, Width: 2}
	x.host.Apply(frame.Placed{Kind: frame.Upgrade, Bytes: widening.Append(nil)}, true)
	const listedCell, holdings = 5, 8
	x.put(state.At(0, listedCell), holdings, 3*exchange.DefaultRoom().Orders)
	txs := fill(8, always(frame.Op{Kind: frame.CancelAll})) // which count for all of a frame's work
	for n, ops := range txs {
		x.putOwner(uint64(n), 0)
		ops[0], ops[1] = sell(0, 2), buy(1, 1)
		for i := range ops {
			ops[i].Market = uint16(n % 255)
		}
	}
	x.host.NewBlock()
	const rights, revoked = 56, 1 << 8
	for key := range uint64(len(txs)) { // so that all of the run is overhead
		x.put(state.At(1, key), rights, revoked)
	}
	x.reopen()
	x.frames = []frame.Placed{{First: true, Bytes: frame.AppendTurn(nil, oneKeyFrame(0, txs), frame.MaxFrameWork, frame.Turn{Txs: len(txs)}, nil)}}
	runs, _ := x.replay(t)
	require.Equal(t, exchange.Applied, runs[0].verdict)
	t.Logf("%d instructions of overhead", runs[0].end.Steps)
	require.LessOrEqual(t, runs[0].end.Steps, uint32(maxOverhead))
}
