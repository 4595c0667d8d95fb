package execute

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
)

// deskTx returns a transaction that can be in a turn.
func (g *traffic) deskTx() []byte {
	ops, market, asset := g.ops(), uint16(g.random.IntN(g.markets)>>g.random.IntN(3)), uint16(g.random.IntN(testAssets))
	pays := g.random.IntN(5) == 0
	for i := range ops {
		op := &ops[i]
		op.Market, op.Asset, op.Reference, op.OrderID = market, asset, frame.Reference{}, op.OrderID%24
		switch roll := g.random.IntN(20); {
		case pays:
			op.Kind = frame.Transfer
		case roll < 3:
			op.Kind, op.TimeInForce = frame.Replace, op.TimeInForce&frame.PostOnly
		case roll < 8:
			op.Kind = []frame.OpKind{frame.Cancel, frame.Cancel, frame.Cancel, frame.CancelAll, frame.RemoveEnded}[roll-3]
		case roll == 8:
			op.Kind, op.TimeInForce = frame.PlaceOrder, frame.FillOrKill
		case roll == 9:
			op.Kind, op.TimeInForce, op.AtMarket, op.Slippage = frame.PlaceOrder, frame.ImmediateOrCancel, true, 2000
			op.Price = []uint64{exchange.MaxPrice, 1}[op.Side]
		case roll == 10:
			op.Kind, op.TimeInForce, op.LastBlock = frame.PlaceOrder, frame.GoodTillCancelled, g.height+1
		default:
			op.Kind = frame.PlaceOrder
		}
	}
	return g.txOf(ops)
}

func parseAll(tb testing.TB, txs [][]byte) []frame.Tx {
	parsed := make([]frame.Tx, len(txs))
	for i := range txs {
		var err error
		parsed[i], err = frame.ParseTx(txs[i])
		require.NoError(tb, err)
	}
	return parsed
}

// withTurn returns a frame that declares its span, and so much more.
func withTurn(tb testing.TB, spread exchange.Spread, txs [][]byte, turn frame.Turn, extras []uint32, more int) frame.Placed {
	entries := make([]frame.Entry, len(txs))
	for i, tx := range parseAll(tb, txs) {
		entries[i] = tx.Entry
		entries[i].Extra = extras[i]
	}
	span, _ := exchange.SpanOf(spread, entries, turn)
	return frame.Placed{Bytes: frame.AppendTurn(nil, sequenced(0, txs...).Bytes, uint32(min(int(span)+more, frame.MaxFrameWork)), turn, extras)}
}

// turnFrame is what an operator might post that cares nothing for its users' outcomes.
func (g *traffic) turnFrame() frame.Placed {
	txs := make([][]byte, 1+g.random.IntN(1<<g.random.IntN(8)))
	turn := frame.Turn{Txs: len(txs) - g.random.IntN(len(txs))>>g.random.IntN(8), Spare: uint32(g.random.IntN(1 << g.random.IntN(8)))}
	extras := make([]uint32, len(txs))
	for i := range txs {
		if i < turn.Txs && g.random.IntN(2000) != 0 {
			txs[i] = g.deskTx()
		} else {
			txs[i] = g.randomTx()
		}
		extras[i] = uint32(g.random.IntN(4) * exchange.FillWork)
	}
	return withTurn(g.tb, g.Spread(), txs, turn, extras, g.random.IntN(12)-1)
}

func (g *traffic) setFees() frame.Placed {
	item := frame.ListingItem{
		Action: frame.SetFees, Number: uint16(g.random.IntN(g.markets) >> g.random.IntN(3)),
		MakerFee: uint16(g.random.IntN(frame.MaxFeeRate)), TakerFee: uint16(g.random.IntN(frame.MaxFeeRate)),
	}
	return frame.Placed{Kind: frame.Listing, Bytes: item.Append(nil)}
}
