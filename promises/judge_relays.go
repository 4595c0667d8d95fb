package main

// What relays sent, against the posted order and the model.

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"strings"
)

// subscription is what one reader has of one channel.
type subscription struct {
	kind        string
	number      Num // of its market or account
	depth       int
	length      Num // of a candle
	provisional bool

	through *Num // the last block that it has told whole, on any connection
	after   Num
	live    bool
	held    Told // of a block that is not yet whole

	book     *fedBook // nil until a snapshot, and while stalled
	sequence Num
}

func newSubscription(channel string) *subscription {
	name, provisional := strings.CutPrefix(channel, "provisional/")
	parts := append(strings.Split(name, "/"), "")
	return &subscription{kind: parts[0], number: numberIn(parts[1]), depth: max(1, int(numberIn(parts[2]))), length: intervalMs[parts[2]], provisional: provisional}
}

func (s *subscription) ofEvents() bool {
	return slices.Contains([]string{"trades", "orders", "fills", "payments"}, s.kind)
}

func (t *tape) relayProbes() (probes []probe) {
	readers, outages, heights := map[string]map[string]*subscription{}, t.outages(), t.heights()
	var quiet Event
	for _, e := range t.events {
		if zeroIfNil(e.Span).Kind == "quiet" {
			quiet = e
		}
	}
	struck := func(e *Event) bool {
		return slices.ContainsFunc(outages[e.Node], func(o outage) bool { return o.from <= e.End && e.At <= o.to })
	}
	for i := range t.events {
		e := &t.events[i]
		if e.Relayed == nil {
			continue
		}
		reader, m := e.Relayed.Reader, zeroIfNil(e.Relayed.Got)
		switch s := readers[reader][m.Channel]; {
		case e.Failure != nil:
			t.insist("RELAY-4", e.Failure.Code != unanswered || struck(e), "%s was running, and silent for %v", e.when(), relaySilence)
		case e.Relayed.Sent != nil:
			if readers[reader] == nil {
				readers[reader] = map[string]*subscription{}
			}
			resubscribe(readers[reader], e.Relayed.Sent)
		case m.Type == "heartbeat" && readers[reader] != nil:
			if tip := heights.before(e.At - freshTime - relaySilence); m.Height+freshBlocks < tip && !struck(e) || m.Stalled != "" {
				t.check("RELAY-4", m.Stalled != "", "%s was at block %d and named no stall, long after the ledger had %d", e.when(), m.Height, tip)
			}
			for _, s := range readers[reader] {
				if s.live && s.ofEvents() {
					t.judgeTold(e, s, m.Height)
				} else if s.live && (s.kind == "book" || s.kind == "best") && quiet.At < e.At && e.At < quiet.End {
					probes = append(probes, t.bookProbes(e, s, m.Height)...)
				}
			}
		case s != nil: // or it was subscribed in blocks that are lost
			probes = append(probes, t.judgeMessage(e, s)...)
		}
	}
	return probes
}

// resubscribe keeps how far the channel has told, so that a repeat shows even if the relay has led the cursor back.
func resubscribe(all map[string]*subscription, request *RelayRequest) {
	for _, channel := range request.Subscribe {
		s := newSubscription(channel)
		s.through, s.after = request.After, zeroIfNil(request.After)
		if earlier := zeroIfNil(all[channel]).through; earlier != nil {
			s.through = earlier
		}
		all[channel] = s
	}
}

func (t *tape) judgeMessage(e *Event, s *subscription) []probe {
	m := e.Relayed.Got
	switch {
	case m.Type == "subscribed":
		s.live = true
		if s.ofEvents() {
			t.judgeTold(e, s, m.Height)
		}
	case m.Type == "stalled":
		s.book = nil
	case m.Type == "error":
		s.live = false
	case m.Type == "ended":
		return []probe{{t.postedBy(m.Height), func(model *Model) {
			for _, event := range m.Events {
				t.check("RELAY-1", !model.canTrade(orderName{event.Account, event.Market, event.OrderID}, m.Height), "%s said that %s had ended, and it can still trade", e.when(), lazy{event})
			}
		}}}
	case s.ofEvents():
		s.held = Told{append(s.held.Trades, m.Trades...), append(s.held.Events, m.Events...), append(s.held.Payments, m.Payments...)}
		if !m.More {
			t.judgeTold(e, s, m.Height)
		}
	case !t.insist("RELAY-2", s.provisional || m.Height >= s.after, "%s sent %s of block %d, after %d", e.when(), m.Channel, m.Height, s.after):
	default:
		s.after = m.Height
		return t.judgeState(e, s)
	}
	return nil
}

// judgeTold wants all of a channel's events since it last told a block whole, and no other.
func (t *tape) judgeTold(e *Event, s *subscription, height Num) {
	if s.through == nil {
		s.through = &height
	}
	from, to := t.postedBy(*s.through), t.postedBy(max(height, *s.through))
	var want Told
	switch s.kind {
	case "trades":
		want.Trades = t.trades(from, to, func(p *Print) bool { return p.Market == int(s.number) })
	case "payments":
		want.Payments = t.payments(s.number, from, to)
	default:
		for _, tx := range t.posted[from:to] {
			want.Events = append(want.Events, slices.DeleteFunc(tx.orderEvents(), func(event OrderEvent) bool {
				return event.Account != s.number || s.kind == "fills" && event.Kind != "filled"
			})...)
		}
	}
	held := slices.Equal(s.held.Trades, want.Trades) && slices.Equal(s.held.Events, want.Events) && slices.Equal(s.held.Payments, want.Payments)
	if !held || len(want.Trades)+len(want.Events)+len(want.Payments) > 0 {
		t.check("RELAY-1", held, "%s told %s of %s/%d after block %d through %d: %s; posted are %s", e.when(), e.Relayed.Reader, s.kind, s.number, *s.through, height, lazy{s.held}, lazy{want})
	}
	s.through, s.held = new(max(height, *s.through)), Told{}
}

// judgeState takes a message of a ticker, a candle or a book.
func (t *tape) judgeState(e *Event, s *subscription) []probe {
	m := e.Relayed.Got
	switch {
	case m.Partial:
	case s.kind == "ticker":
		return []probe{t.tickerProbe("RELAY-2", e, m.Height, m.Ticker)}
	case s.kind == "candles":
		all := append([]Candle{{}}, t.candles(int(s.number), t.postedBy(m.Height), s.length)...)
		want := all[len(all)-1]
		t.check("RELAY-2", m.Candle == want || m.Candle == Candle{} && want.TimeMs+s.length <= t.times[m.Height], "%s gave the candle of block %d as %+v, and the trades give %+v", e.when(), m.Height, m.Candle, want)
	case t.keepBook(e, s) && !s.provisional:
		return t.bookProbes(e, s, m.Height)
	}
	return nil
}

func (s *subscription) promise() string {
	if s.provisional {
		return "RELAY-3"
	}
	return "RELAY-2"
}

// keepBook follows "Keeping a book".
func (t *tape) keepBook(e *Event, s *subscription) bool {
	m := e.Relayed.Got
	if m.Type == "snapshot" {
		s.book = newFedBook()
	} else if !t.insist(s.promise(), s.book != nil && m.Sequence == s.sequence+1, "%s sent update %d of %s after %d, or with no snapshot", e.when(), m.Sequence, m.Channel, s.sequence) {
		return false
	}
	s.sequence = m.Sequence
	for side, levels := range map[string][]Level{buy: m.Bids, sell: m.Asks} {
		for _, level := range levels {
			s.book.lots[side][level.Price] = level.Lots
		}
	}
	var summed []byte
	for _, level := range slices.Concat(sortLevels(s.book.lots[buy], buy), []Level{{}}, sortLevels(s.book.lots[sell], sell)) {
		summed = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(summed, uint64(level.Price)), uint64(level.Lots))
	}
	return t.check(s.promise(), crc32.ChecksumIEEE(summed) == m.Checksum && m.Provisional == s.provisional, "%s: the checksum or the mark of a provisional book is wrong in %s", e.when(), lazy{m})
}

func (t *tape) bookProbes(e *Event, s *subscription, height Num) []probe {
	if !t.insist(s.promise(), s.book != nil, "%s: %s/%d is stalled on a healthy, quiet chain", e.when(), s.kind, s.number) {
		return nil
	}
	bids, asks := sortLevels(s.book.lots[buy], buy), sortLevels(s.book.lots[sell], sell)
	return []probe{{t.postedBy(height), func(m *Model) {
		for side, got := range map[string][]Level{buy: bids, sell: asks} {
			want := m.levels(int(s.number), side, height)
			want = want[:min(len(want), s.depth)]
			t.check(s.promise(), slices.Equal(got, want), "%s gave a side of %s/%d at block %d as %v; the model has %v", e.when(), s.kind, s.number, height, got, want)
		}
	}}}
}
