package execute

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
)

// A few units of each listed asset change hands, so balances keep being made and freed, about where their room changes price or runs out.
func TestAPlannedTurnGivesTheSerialStatementsWhileRoomForBalancesIsScarce(t *testing.T) {
	const accounts, lanes, founding = 8, 6, 3
	var inTurns, fees, refusals int
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 1))
		n := random.Uint64N
		setup := exchange.Setup{Edition: exchange.Edition, Assets: founding, Width: 4, Room: exchange.Room{Orders: 3 + uint32(seed%4), CrowdFee: 5, Outbox: 1}}
		v := newVenue(t, setup, slices.Repeat([]uint64{50 << (2 * (seed / 4))}, accounts))
		x, preview := newTwin(v), New(v.opening.Copy())
		list := func(item frame.ListingItem) {
			v.add(frame.Placed{Kind: frame.Listing, First: true, Bytes: item.Append(nil)}, true)
		}
		for lane := range uint16(lanes) {
			list(frame.ListingItem{Action: frame.ListAsset, Number: founding + lane})
			list(frame.ListingItem{Action: frame.ListMarket, Number: lane, Base: founding + lane, Lot: 1, Tick: 1})
			item := frame.DepositItem{Account: uint64(lane), Asset: founding + lane, Amount: 3}
			v.add(frame.Placed{Kind: frame.Deposit, Bytes: item.Append(nil)}, true)
		}
		preview.Run(v.frames, v.authentic, nil)
		x.catchUp(t, v)

		var foreseen exchange.Recorder
		for range 60 {
			txs := make([][]byte, 24)
			for i := range txs {
				ops, market := make([]frame.Op, 1+n(12)/11), uint16(n(lanes))
				for k := range ops {
					ops[k] = frame.Op{Kind: frame.PlaceOrder, Market: market, Side: frame.Side(n(2)), TimeInForce: frame.TimeInForce(n(2)), Price: 3, Lots: 1 + n(2)}
					if n(4) == 0 {
						ops[k].Kind = frame.CancelAll
					}
				}
				txs[i] = v.tx(n(accounts), ops...)
			}
			wide, ordered, turn := planFrame(t, preview, txs, v.height, &foreseen)
			inTurns += turn
			for i := range foreseen.Txs[:turn] {
				tx := &foreseen.Txs[i]
				has := func(is func(exchange.Event) bool) bool { return slices.ContainsFunc(foreseen.EventsOf(tx), is) }
				if has(func(e exchange.Event) bool { return e.Reason == exchange.ByFee }) && has(func(e exchange.Event) bool { return e.Kind == exchange.Filled }) {
					fees++
				}
				if slices.Contains(foreseen.OutcomesOf(tx), exchange.StateFull) {
					refusals++
				}
			}
			v.add(sequenced(frame.MaxFrameWork, ordered...), true)
			v.frames[0] = wide
			x.catchUp(t, v)
		}
	}
	t.Logf("of %d transactions in turns, %d paid for room as they traded, and %d found none", inTurns, fees, refusals)
	require.Positive(t, min(fees, refusals))
}

func TestNoPlannedTurnRefusesAnOrderThatTheReserveHasRoomFor(t *testing.T) {
	const accounts, share = 8, 256
	for _, cores := range []int{1, leastTeam} {
		setup := exchange.Setup{Edition: exchange.Edition, Assets: 4, Width: 4, Room: exchange.Room{Orders: exchange.Groups * share, CrowdFee: 1, Outbox: 1}}
		v := newVenue(t, setup, slices.Repeat([]uint64{1 << 20}, accounts))
		x, preview := newTwin(v), teamOn(v)
		preview.Cores = cores
		lane := frame.ListingItem{Action: frame.ListMarket, Base: 1, Lot: 1, Tick: 1}
		v.add(frame.Placed{Kind: frame.Listing, First: true, Bytes: lane.Append(nil)}, true)
		preview.Run(v.frames, v.authentic, nil)
		x.catchUp(t, v)

		var foreseen exchange.Recorder
		var outcomes []exchange.Outcome
		var inTurns int
		for id := range uint32(5 * share / accounts) {
			txs, ordered := make([][]byte, accounts), make([][]byte, accounts)
			for i := range txs {
				txs[i] = v.tx(uint64(i), frame.Op{Kind: frame.PlaceOrder, Side: frame.Buy, OrderID: id, Price: 3, Lots: 1})
			}
			orders, turns := tryShared(t, preview, [][][]byte{txs}, v.height, nil, &foreseen)
			for at, i := range orders[0] {
				ordered[at] = txs[i]
			}
			outcomes, inTurns = append(outcomes, foreseen.Outcomes...), inTurns+turns[0]
			v.add(sequenced(frame.MaxFrameWork, ordered...), true)
			extras := slices.Repeat([]uint32{exchange.FillWork}, accounts)
			v.frames[0].Bytes = withTurn(t, exchange.SpreadOf(setup), ordered, frame.Turn{Txs: turns[0]}, extras, accounts*exchange.YoungKeyWork).Bytes
			x.catchUp(t, v)
		}
		require.Equal(t, 4*share+share*3/4, slices.Index(outcomes, exchange.StateFull))
		require.Greater(t, inTurns, len(outcomes)/2)
	}
}

// Each account has a unit or two of many listed assets, and both sides of every trade are listed. So one turn makes and frees
// holdings in every shard, at all depths of their indexes, and a cell that one shard frees is another's a moment later.
func TestShardsMakeAndFreeHoldingsInTheCellsThatTheRulesWouldTake(t *testing.T) {
	const accounts, lanes, founding = 40, 24, 2
	for seed := range uint64(6) {
		n := rand.New(rand.NewPCG(seed, 2)).Uint64N
		setup := exchange.Setup{Edition: exchange.Edition, Assets: founding, Width: 4, Room: exchange.Room{Orders: 1 << 14, CrowdFee: 1, Outbox: 1}}
		v := newVenue(t, setup, slices.Repeat([]uint64{1 << 20}, accounts))
		x := newTwin(v)
		x.Cores = []int{2, 5, MaxCores}[seed%3]
		list := func(item frame.ListingItem) {
			v.add(frame.Placed{Kind: frame.Listing, First: true, Bytes: item.Append(nil)}, true)
		}
		for lane := range uint16(lanes) {
			list(frame.ListingItem{Action: frame.ListAsset, Number: founding + lane})
		}
		for lane := range uint16(lanes) {
			list(frame.ListingItem{Action: frame.ListMarket, Number: lane, Base: founding + lane, Quote: founding + (lane+1)%lanes, Lot: 1, Tick: 1})
		}
		emptied := 0
		for range 12 {
			for range accounts * lanes / 16 {
				item := frame.DepositItem{Account: n(accounts), Asset: founding + uint16(n(lanes)), Amount: 1}
				v.add(frame.Placed{Kind: frame.Deposit, Bytes: item.Append(nil)}, true)
			}
			for range 1 + n(4) {
				txs := make([][]byte, frame.MaxSignatures)
				for i := range txs {
					op := frame.Op{Kind: frame.PlaceOrder, Market: uint16(n(lanes)), Side: frame.Side(n(2)), OrderID: uint32(n(1 << 20)), Price: 1, Lots: 1}
					txs[i] = v.tx(n(accounts), op)
				}
				v.add(withTurn(t, exchange.SpreadOf(setup), txs, frame.Turn{Txs: len(txs)}, slices.Repeat([]uint32{exchange.FillWork}, len(txs)), frame.MaxFrameWork), true)
			}
			x.catchUp(t, v)
		}
		for _, e := range x.record.Events {
			if e.Kind == exchange.Debited && e.After == 0 {
				emptied++
			}
		}
		require.Greater(t, emptied, 500)
	}
}
