package liar

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
)

// The lie is in a frame that holds one kind of operation, so many times that nearly all its steps are in that rule. Its trades pay fees.
func TestALieInsideEachKindOfOrderLoses(t *testing.T) {
	const maker, taker, count = 0, 1, 100
	ask := frame.Op{Kind: frame.PlaceOrder, Side: frame.Sell, Price: 100, Lots: 1}
	bid, hit := frame.Op{Kind: frame.PlaceOrder, Price: 50, Lots: 1}, frame.Op{Kind: frame.PlaceOrder, Side: frame.Sell, Price: 50, Lots: 1}
	many := func(op frame.Op) (ops []frame.Op) {
		for op.OrderID = range uint32(count) {
			ops = append(ops, op)
		}
		return ops
	}
	for name, c := range map[string]struct {
		key      uint64
		op       frame.Op
		deadline uint64 // of the maker's switch
	}{
		"fill-or-kill":        {taker, frame.Op{Kind: frame.PlaceOrder, TimeInForce: frame.FillOrKill, Price: 100, Lots: 1}, 0},
		"a market order":      {taker, frame.Op{Kind: frame.PlaceOrder, TimeInForce: frame.ImmediateOrCancel, AtMarket: true, Price: 200, Lots: 1}, 0},
		"a last block":        {maker, frame.Op{Kind: frame.Replace, Side: frame.Sell, Price: 100, Lots: 1, LastBlock: math.MaxUint32}, 0},
		"a dead man's switch": {maker, frame.Op{Kind: frame.CancelAfter}, 1},
		"collecting fees":     {frame.OperatorKey, frame.Op{Kind: frame.CollectFees}, 0},
		"the operator's own":  {frame.OperatorKey, frame.Op{Kind: frame.RemoveEnded, Account: maker}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStage(t)
			script := &workload.Script{Population: s.people, Chain: s.config.Genesis.ID()}
			fees := ledger.Sign(validatortest.Key("admin"), script.Chain, &ledger.List{Changes: []genesis.Listing{{Action: frame.SetFees, MakerFee: 200, TakerFee: 500}}})
			require.NoError(t, s.up.Submit(t.Context(), fees))
			s.config.Lie, s.inbox = InHeaviest, 1
			s.frames = func() [][]byte {
				quotes := append([]frame.Op{{Kind: frame.CancelAfter}, {Kind: frame.CancelAll}}, many(ask)...)
				quotes = append(quotes, frame.Op{Kind: frame.CancelAfter, LastBlock: c.deadline})
				first := script.Frame(frame.TxWork, script.Tx(maker, quotes...), script.Tx(2, bid), script.Tx(3, hit)).Bytes
				target := frame.AppendFrame(nil, [][]byte{frame.OperatorTx(0, many(c.op))}, new([frame.ScalarSize]byte), frame.MaxFrameWork)
				if c.key != frame.OperatorKey {
					target = script.Frame(frame.MaxFrameWork, script.Tx(c.key, many(c.op)...)).Bytes
				}
				return [][]byte{first, target}
			}
			r := s.play()
			require.Len(t, s.stepped, 1)
			require.Equal(t, r.Claims[0].Position, s.stepped[0].Position)
			require.Equal(t, game.ByProof, s.out[0].Stake.Out)
			t.Log(r.Claims[0].Story)
		})
	}
}
