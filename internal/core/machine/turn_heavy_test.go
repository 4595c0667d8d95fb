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
	requireDrawsFit(t, 8)  // which count for all of a frame's work
	requireDrawsFit(t, 10) // which fill its bytes, and leave a tail
}

func requireDrawsFit(t *testing.T, opsEach int) {
	x := withListed()
	x.chargeFees()
	widening := frame.UpgradeItem{Image: OfEdition(lastUnpriced).Hash(), DayBlocks: 1, ReferenceRoom: 1, Width: 2}
	x.host.Apply(frame.Placed{Kind: frame.Upgrade, Bytes: widening.Append(nil)}, true)
	const listedCell, holdings = 5, 8
	x.put(state.At(0, listedCell), holdings, 3*exchange.DefaultRoom().Orders)
	txs := fill(opsEach, always(frame.Op{Kind: frame.CancelAll}))
	var parsed []frame.Tx
	for n, ops := range txs {
		x.putOwner(uint64(n), 0)
		ops[0], ops[1] = sell(0, 2), buy(1, 1)
		for i := range ops {
			ops[i].Market = uint16(n % 255)
		}
		parsed = append(parsed, must(frame.ParseBody(frame.AppendBody(nil, 0, 0, ops))))
	}
	x.host.NewBlock()
	const rights, revoked = 56, 1 << 8
	for key := range uint64(len(txs)) { // so that all of the run is overhead
		x.put(state.At(1, key), rights, revoked)
	}
	x.reopen()
	turn := frame.Turn{Txs: longestTurn(parsed, make([]uint32, len(txs)), len(txs))}
	run := x.runAlone(t, frame.Placed{First: true, Bytes: frame.AppendTurn(nil, oneKeyFrame(0, txs), frame.MaxFrameWork, turn, nil)})
	t.Logf("%d instructions of overhead, with a turn of %d in %d", run.end.Steps, turn.Txs, len(txs))
	require.LessOrEqual(t, run.end.Steps, uint32(maxOverhead))
}
