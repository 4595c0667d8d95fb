package feedrelay

import (
	"fmt"
	"math"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/frame"
)

func resumeRequest(channel string, after uint64, history frame.ChainID) string {
	return fmt.Sprintf(`{"subscribe": [%q], "after": %d, "signingId": "%s"}`, channel, after, history)
}

func TestEachChannelHasOnlyItsOwnEvents(t *testing.T) {
	t.Parallel()
	s := newSource(t)
	v := s.startRelay(t, 0).visit(`{"subscribe": ["trades/0", "orders/0", "fills/0", "payments/4294967294"]}`)
	for range 4 {
		require.Equal(t, "subscribed", v.next().Type)
	}
	s.post(happened([]*api.Trade{{Market: 1, Lots: 1}, {Lots: 2}}, map[uint64]*api.AccountEvents{
		0:                  {OrderEvents: []*api.OrderEvent{{Kind: "rested"}, {Kind: "filled"}}, Payments: []*api.StatementLine{{Debit: 7}, {Debit: 8}}},
		math.MaxUint32 - 1: {Payments: []*api.StatementLine{{Credit: 7, Counterparty: new(uint64(0)), Reference: "März \"7\"\n"}}},
	}), happened([]*api.Trade{{Lots: 3}}, nil))
	v.expect(
		`{"type": "update", "channel": "trades/0", "height": 2, "trades": [{"lots": 2}, {"lots": 3}]}`,
		`{"type": "update", "channel": "orders/0", "height": 2, "events": [{"kind": "rested"}, {"kind": "filled"}]}`,
		`{"type": "update", "channel": "fills/0", "height": 2, "events": [{"kind": "filled"}]}`,
		`{"type": "update", "channel": "payments/4294967294", "height": 2, "payments": [{"credit": 7, "counterparty": 0, "reference": "März \"7\"\n"}]}`)

	v.ask(`{"unsubscribe": ["trades/0"]}`)
	v.expect(`{"type": "unsubscribed", "channel": "trades/0"}`)
	last := s.post(happened([]*api.Trade{{Lots: 4}}, nil))
	v.until(func(m *api.RelayMessage) bool { return m.Height == last })
}

func TestAReaderResumesFromAnyBlockWithNoGapOrRepeat(t *testing.T) {
	t.Parallel()
	const started, asked, blocks = warmBlocks + 10, warmBlocks + 20, 2*warmBlocks + 40 // so some blocks come from the verifier
	s := newSource(t)
	pay := func(from, to uint64) {
		for height := from; height <= to; height++ {
			s.post(paid(height%2, height))
		}
	}
	pay(2, started)
	r := s.startRelay(t, 0)
	r.visit(resumeRequest("fills/0", started-warmBlocks, testChain)).next()
	pay(started+1, asked)
	var visitors []*visitor
	for after := range uint64(asked) {
		visitors = append(visitors, r.visit(resumeRequest("payments/0", after, testChain)))
		pay(asked+1+after, asked+1+after)
	}
	for after, v := range visitors {
		for due := uint64(after + 2 - after%2); due <= blocks; {
			if m := v.next(); m.Type == "subscribed" {
				require.Less(t, m.Height, due)
			} else {
				require.Equal(t, []uint64{due, due}, []uint64{m.Height, m.Payments[0].Credit}, "after %d", after)
				due += 2
			}
		}
	}
	require.Equal(t, started-warmBlocks, s.now().backfills, "the relay keeps the blocks from just before its start")
}

func TestALargeBlockComesInParts(t *testing.T) {
	t.Parallel()
	s := newSource(t)
	v := s.startRelay(t, 0).visit(resumeRequest("trades/1", 1, testChain))
	v.expect(`{"type": "subscribed", "channel": "trades/1", "height": 1}`)
	s.post(happened(slices.Repeat([]*api.Trade{{Market: 1}}, itemsPerMessage+1), nil))
	first, last := v.next(), v.next()
	require.Equal(t, []any{true, itemsPerMessage, false, 1}, []any{first.More, len(first.Trades), last.More, len(last.Trades)})
}

func bids(priceAndLots ...uint64) []*api.BookChanges {
	book := new(api.BookChanges)
	for level := range slices.Chunk(priceAndLots, 2) {
		book.Changes = append(book.Changes, &api.LevelChange{Side: api.OrderSide_ORDER_SIDE_BUY, Price: level[0], Lots: level[1]})
	}
	return []*api.BookChanges{book}
}

func TestPostedStatesStartWithASnapshotAndTellOnlyOfChanges(t *testing.T) {
	t.Parallel()
	s := newSource(t)
	s.post(&api.WatchBlocksResponse{Books: bids(9, 1, 8, 2)})
	v := s.startRelay(t, 0).visit(`{"subscribe": ["book/0/10", "best/0", "ticker/0", "candles/0/1m"]}`)
	v.expect(
		`{"type": "snapshot", "channel": "book/0/10", "height": 2, "sequence": 1, "reason": "subscribed", "bids": [{"price": 9, "lots": 1}, {"price": 8, "lots": 2}]}`,
		`{"type": "subscribed", "channel": "book/0/10", "height": 2}`,
		`{"type": "snapshot", "channel": "best/0", "height": 2, "sequence": 1, "reason": "subscribed", "bids": [{"price": 9, "lots": 1}]}`,
		`{"type": "subscribed", "channel": "best/0", "height": 2}`,
		`{"type": "snapshot", "channel": "ticker/0", "height": 2, "ticker": {}}`,
		`{"type": "subscribed", "channel": "ticker/0", "height": 2}`,
		`{"type": "snapshot", "channel": "candles/0/1m", "height": 2}`,
		`{"type": "subscribed", "channel": "candles/0/1m", "height": 2}`)
	s.post(&api.WatchBlocksResponse{Books: bids(8, 3), Tickers: []*api.Ticker{{}}})
	v.expect(`{"type": "update", "channel": "book/0/10", "height": 3, "sequence": 2, "bids": [{"price": 8, "lots": 3}]}`)
	s.post(&api.WatchBlocksResponse{Books: bids(9, 0), Tickers: []*api.Ticker{{LastPrice: 9}},
		Candles: []*api.MarketCandle{{Interval: "1m", Candle: &api.Candle{Close: 9}}, {Interval: "1h", Candle: &api.Candle{Close: 7}}}})
	v.expect(
		`{"type": "snapshot", "channel": "ticker/0", "height": 4, "ticker": {"lastPrice": 9}}`,
		`{"type": "update", "channel": "candles/0/1m", "height": 4, "candle": {"close": 9}}`,
		`{"type": "snapshot", "channel": "best/0", "height": 4, "sequence": 2, "bids": [{"price": 8, "lots": 3}]}`,
		`{"type": "update", "channel": "book/0/10", "height": 4, "sequence": 3, "bids": [{"price": 9}]}`)

	s.change(func() { s.down = true })
	v.until(func(m *api.RelayMessage) bool { return strings.Contains(m.PostedStalled, "it is down") })
	s.post(&api.WatchBlocksResponse{Books: bids(7, 1)})
	s.post(new(api.WatchBlocksResponse))
	s.change(func() { s.down = false })
	told := map[string]string{}
	for range 3 {
		m := v.next()
		told[m.Channel] = fmt.Sprint(m.Type, m.Height, len(m.Bids))
	}
	require.Equal(t, map[string]string{"ticker/0": "snapshot6 0", "candles/0/1m": "snapshot6 0", "book/0/10": "update6 1"}, told,
		"a candle may have closed unseen")
	v.until(func(m *api.RelayMessage) bool { return m.PostedStalled == "" })
}

func TestAnEndedOrderIsToldOnceAndToEachNewReaderUntilItIsRemoved(t *testing.T) {
	t.Parallel()
	s := newSource(t)
	r := s.startRelay(t, 0)
	v := r.visit(`{"subscribe": ["orders/3"]}`)
	v.expect(`{"type": "subscribed", "channel": "orders/3", "height": 1}`)
	for range 2 {
		s.post(&api.WatchBlocksResponse{Ended: []*api.OrderEvent{{Account: 3, OrderId: 5}}})
	}
	v.expect(`{"type": "ended", "channel": "orders/3", "height": 2, "events": [{"account": 3, "orderId": 5}]}`)
	v.until(func(m *api.RelayMessage) bool { return m.Height == 3 })
	r.visit(resumeRequest("orders/3", 3, testChain)).expect(`{"type": "ended", "channel": "orders/3", "height": 3, "events": [{"account": 3, "orderId": 5}]}`)
	s.post(new(api.WatchBlocksResponse))
	r.visit(resumeRequest("orders/3", 4, testChain)).expect(`{"type": "subscribed", "channel": "orders/3", "height": 4}`)
}

func ask(ticket, price, lots uint64) *api.WatchLevelsResponse {
	return &api.WatchLevelsResponse{Ticket: ticket, Sides: []uint32{3}, Prices: []uint64{price}, Lots: []uint64{lots}}
}

func TestAProvisionalBookSaysWhenItResetsOrStalls(t *testing.T) {
	t.Parallel()
	for pace := range paces {
		s, name := newSource(t), "provisional/book/1/10/"+pace
		about := `{"channel": "` + name + `", "provisional": true, `
		r := s.startRelay(t, 0)
		v := r.visit(`{"subscribe": ["` + name + `"]}`)
		v.expect(about+`"type": "snapshot", "sequence": 1, "reason": "subscribed"}`, about+`"type": "subscribed"}`)
		half := ask(0, 20, 9)
		half.More = true
		s.match(half, ask(7, 20, 5))
		v.expect(about + `"type": "update", "sequence": 2, "ticket": 7, "asks": [{"price": 20, "lots": 5}]}`)
		rebuilt := ask(7, 21, 4)
		rebuilt.StartOver = true
		s.match(rebuilt)
		v.expect(about + `"type": "snapshot", "sequence": 3, "ticket": 7, "reason": "rebuilt", "asks": [{"price": 21, "lots": 4}]}`)

		s.change(func() { s.down = true })
		require.Contains(t, v.next().Reason, "it is down")
		v.until(func(m *api.RelayMessage) bool { return m.ProvisionalStalled != "" && m.PostedStalled != "" })
		require.False(t, r.status().Ready)
		late := r.visit(`{"subscribe": ["` + name + `"]}`)
		require.Equal(t, "stalled", late.next().Type)
		late.expect(about + `"type": "subscribed"}`)
		s.change(func() { s.down = false })
		for _, v := range []*visitor{v, late} {
			v.expect(about + `"type": "snapshot", "sequence": 4, "ticket": 7, "reason": "new_source", "asks": [{"price": 21, "lots": 4}]}`)
		}
	}
}

func TestASourceThatFallsSilentIsReported(t *testing.T) {
	t.Parallel()
	s := newSource(t)
	s.patience = 500 * time.Millisecond
	v := s.startRelay(t, 0).visit()
	s.change(func() { s.frozen = true })
	v.until(func(m *api.RelayMessage) bool {
		return strings.Contains(m.PostedStalled, "silent") && strings.Contains(m.ProvisionalStalled, "silent")
	})
}

func TestAStallLastsUntilTheBooksHaveCaughtUp(t *testing.T) {
	t.Parallel()
	s := newSource(t)
	v := s.startRelay(t, 0).visit()
	s.change(func() { s.down = true })
	v.until(func(m *api.RelayMessage) bool { return m.PostedStalled != "" })
	var last uint64
	for range 5 {
		last = s.post(paid(3, 1))
	}
	s.change(func() { s.down = false })
	v.until(func(m *api.RelayMessage) bool {
		require.True(t, m.PostedStalled != "" || m.Height == last, "its books are older than block %d", m.Height)
		return m.PostedStalled == ""
	})
}

func TestARestoreEndsEveryFeedAndVoidsItsCursors(t *testing.T) {
	t.Parallel()
	s := newSource(t)
	s.post(paid(3, 100))
	r := s.startRelay(t, 0)
	r.visit(resumeRequest("payments/3", 1, afterRestore)).expectFarewell(unavailable)
	v := r.visit()
	s.change(func() { s.signingID, s.blocks = afterRestore, s.blocks[:1:1] })
	v.expectFarewell(restored)
	s.post(paid(3, 5))
	r.awaitReady()
	r.visit(resumeRequest("payments/3", 2, testChain)).expectFarewell(restored)
	v = r.visit(resumeRequest("payments/3", 1, afterRestore))
	for m := v.next(); len(m.Payments) == 0 || m.Payments[0].Credit != 5; m = v.next() {
		require.Equal(t, "subscribed", m.Type)
	}
}

func TestBadRequestsAreRefusedWithTheirCause(t *testing.T) {
	t.Parallel()
	s := newSource(t)
	s.post(paid(3, 100))
	s.change(func() { s.oldest = 2 })
	r := s.startRelay(t, 0)
	for request, cause := range map[string]string{
		`subscribe trades/0`:                      "is JSON",
		`{"subscribe": ["trades/0"], "from": 1}`:  `unknown field "from"`,
		`{"subscribe": ["trades/0"], "after": 1}`: "needs signingId",
		`{}`: "must have a channel",
		resumeRequest("trades/0", 1, frame.ChainID{7}): "no signing id of chain",
		strings.Repeat(" ", 2*maxRequestBytes):         "at most",
	} {
		require.Contains(t, r.visit(request).expectFarewell(badRequest), cause)
	}
	v := r.visit()
	for _, name := range []string{"", "trades", "trades/2", "trades/00", "trades/0/", "trades/0/1", "payments/3D", "payments/4294967296",
		"book/0", "book/0/1", "provisional/book/0/10", "provisional/trades/0/instant", "candles/0/2m", "ticker/LAX-USD"} {
		v.ask(`{"subscribe": ["` + name + `"]}`)
		if name == "" {
			v.expectFarewell(badRequest)
			v = r.visit()
			continue
		}
		m := v.next()
		require.Equal(t, []string{"error", name, "no_such_channel"}, []string{m.Type, m.Channel, m.Code})
	}
	v.ask(resumeRequest("payments/3", 1, testChain))
	require.Equal(t, "too_old", v.next().Code)
	for account := range maxSubscriptions {
		v.ask(fmt.Sprintf(`{"subscribe": ["fills/%d"]}`, account))
		require.Equal(t, "subscribed", v.next().Type)
	}
	v.ask(`{"subscribe": ["fills/0", "trades/0"]}`)
	require.Equal(t, []string{"bad_request", "too_many"}, []string{v.next().Code, v.next().Code})
}

func TestAFullRelayRefusesAndAStoppingOneSaysSo(t *testing.T) {
	t.Parallel()
	r := newSource(t).startRelay(t, 64)
	var visitors []*visitor
	for range r.status().MaxConnections {
		visitors = append(visitors, r.visit())
	}
	for range 64 { // a crowd at the door must not push readers out
		idle, err := net.Dial("tcp", r.address)
		require.NoError(t, err)
		t.Cleanup(func() { idle.Close() })
	}
	r.dial().expectFarewell(full)
	require.Contains(t, r.status().Problems[0], "it is full")
	go r.stop()
	for _, v := range visitors {
		v.expectFarewell(unavailable)
	}
}

func minuteCandles(timesAndTrades ...int64) *api.WatchBlocksResponse {
	block := new(api.WatchBlocksResponse)
	for c := range slices.Chunk(timesAndTrades, 2) {
		block.Candles = append(block.Candles, &api.MarketCandle{Interval: "1m", Candle: &api.Candle{TimeMs: c[0], Trades: uint64(c[1])}})
	}
	return block
}

func TestABlockTellsOnlyItsLatestCandle(t *testing.T) {
	t.Parallel()
	s := newSource(t)
	s.post(minuteCandles(60_000, 5, 120_000, 1))
	v := s.startRelay(t, 0).visit(`{"subscribe": ["candles/0/1m"]}`)
	require.Equal(t, []string{"snapshot", "subscribed"}, []string{v.next().Type, v.next().Type})
	for trades := range int64(2) {
		again := minuteCandles(60_000, 5, 120_000, 1+trades) // as another verifier begins
		again.Snapshot = true
		s.post(again)
	}
	s.post(minuteCandles(120_000, 3, 180_000, 1))
	v.expect(
		`{"type": "update", "channel": "candles/0/1m", "height": 4, "candle": {"timeMs": 120000, "trades": 2}}`,
		`{"type": "snapshot", "channel": "candles/0/1m", "height": 5, "candle": {"timeMs": 180000, "trades": 1}}`)
}

func TestARelayThatIsBehindACursorDoesNotDenyItsMarket(t *testing.T) {
	t.Parallel()
	s := newSource(t)
	r := s.startRelay(t, 0)
	listed := s.post(&api.WatchBlocksResponse{CatchingUp: true})
	require.Equal(t, "unavailable", r.visit(resumeRequest("trades/2", listed, testChain)).next().Code)
	s.post(&api.WatchBlocksResponse{Books: []*api.BookChanges{{Market: 2}}})
	require.Equal(t, "subscribed", r.visit(resumeRequest("trades/2", listed+1, testChain)).next().Type)
	require.Equal(t, "no_such_channel", r.visit(resumeRequest("trades/3", listed+1, testChain)).next().Code)
}

func TestAStalledRelayDeniesNoMarket(t *testing.T) { // LV106
	t.Parallel()
	s := newSource(t)
	v := s.startRelay(t, 0).visit()
	s.change(func() { s.down = true })
	v.until(func(m *api.RelayMessage) bool { return m.PostedStalled != "" })
	v.ask(`{"subscribe": ["trades/2", "provisional/best/2/instant", "trade/2"]}`)
	require.Equal(t, []string{"unavailable", "unavailable", "no_such_channel"}, []string{v.next().Code, v.next().Code, v.next().Code})
}

func TestARelayThatIsOneBlockBehindDeniesNoMarket(t *testing.T) { // LV3
	t.Parallel()
	s := newSource(t)
	s.patience = time.Second
	v := s.startRelay(t, 0).visit()
	s.change(func() { s.tip = 3 })
	seen := s.post(&api.WatchBlocksResponse{Freshness: &api.Freshness{BlocksBehind: 1}})
	v.until(func(m *api.RelayMessage) bool { return m.Height == seen })
	v.ask(`{"subscribe": ["provisional/best/2/instant"]}`)
	require.Equal(t, "unavailable", v.next().Code)
}
