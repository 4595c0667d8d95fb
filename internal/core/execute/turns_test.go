package execute

import (
	"slices"
	"strconv"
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

// planFrame is what a sequencer does with a frame's transactions. The record is of their new order.
func planFrame(tb testing.TB, preview *Executor, txs [][]byte, height uint64, record *exchange.Recorder) (frame.Placed, [][]byte, int) {
	record.Reset()
	parsed := parseAll(tb, txs)
	order, turn := preview.TryTurn(parsed, height, 0, record)
	ordered, extras := make([][]byte, len(txs)), make([]uint32, len(txs))
	for n, i := range order {
		ordered[n], extras[n] = txs[i], exchange.WorkToDeclare(record, &parsed[i].Entry, &record.Txs[n])-exchange.FixedWork(&parsed[i].Entry)
	}
	p := withTurn(tb, exchange.NewView(preview.host.State).Spread(), ordered, frame.Turn{Txs: turn}, extras, len(txs)*exchange.YoungKeyWork)
	p.Height = height
	return p, ordered, turn
}

func TestATurnThatASequencerPlansGivesTheSerialStatements(t *testing.T) {
	var inTurns, putOff int
	for seed := range uint64(24) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			g := newTraffic(t, 2*seed)
			x, preview := newTwin(g.venue), New(g.opening.Copy())
			var foreseen exchange.Recorder
			for range 40 {
				fees := g.setFees()
				fees.First = true
				g.add(fees, true)
				preview.Run(g.frames, g.authentic, nil)
				x.catchUp(t, g.venue)

				txs := make([][]byte, 1+g.random.IntN(40))
				for i := range txs {
					if g.random.IntN(20) == 0 {
						txs[i] = g.randomTx()
					} else {
						txs[i] = g.deskTx()
					}
				}
				wide, ordered, turn := planFrame(t, preview, txs, g.height, &foreseen)
				inTurns, putOff = inTurns+turn, putOff+len(txs)-turn
				byAccount := func(a, b frame.Tx) int {
					keyA, _ := g.Key(a.Key)
					keyB, _ := g.Key(b.Key)
					return int(keyA.Account) - int(keyB.Account)
				}
				require.Equal(t, slices.SortedStableFunc(slices.Values(parseAll(t, txs)), byAccount), slices.SortedStableFunc(slices.Values(parseAll(t, ordered)), byAccount))

				g.add(sequenced(frame.MaxFrameWork, ordered...), true)
				g.frames[0] = wide
				x.catchUp(t, g.venue)
			}
		})
	}
	require.Greater(t, inTurns, 2*putOff)
	require.Greater(t, putOff, inTurns/20)
}
