package main

import (
	"slices"
	"testing"
	"time"
)

func broken(j *Judge, promise string) bool { return zeroIfNil(j.Tallies[promise]).Broken > 0 }

func judgeOf(events ...Event) *Judge {
	j := &Judge{Tallies: map[string]*Tally{}, events: events, byID: map[string]*Tx{}, copies: map[string][]*Tx{}, start: &Start{
		Accounts: firstTrader + 2, Opening: opening, Room: Room{Orders: 100}, Chain: Chain{RulesEdition: 1, BlockTimeMs: 2000, Markets: []Market{{Base: 1, Lot: 1, Tick: 1}}}}}
	for _, e := range events {
		j.gather(e)
	}
	return j
}

func TestAnOrderMayStopOnlyWhereItsFrameHasNoWorkLeft(t *testing.T) {
	const maker, taker = firstTrader, firstTrader + 1
	ask := Order{Kind: "place_order", OrderID: 1, Side: sell, Price: 5, Lots: 1, TimeInForce: "gtc"}
	bid := Order{Kind: "place_order", OrderID: 1, Side: buy, Price: 5, Lots: 2, TimeInForce: "gtc"}
	fill := []Trade{{1, 0, 5, 1, taker, 1, maker, 1, 0, 0}}
	type header struct{ transactions, work int }
	// Each order keeps 4 back. The ask shares 8 to rest, and the bid 8 to meet it and 8 to rest.
	for name, c := range map[string]struct {
		frames []header
		trades []Trade
		broken bool
	}{
		"a unit short of resting":  {[]header{{2, 31}}, fill, false},
		"enough to rest":           {[]header{{2, 32}}, fill, true},
		"a unit short of meeting":  {[]header{{2, 23}}, nil, false},
		"enough to meet":           {[]header{{2, 24}}, nil, true},
		"only another frame short": {[]header{{1, 12}, {1, 20}}, fill, true},
		"only its own frame short": {[]header{{1, 99}, {1, 19}}, fill, false},
	} {
		frames, unframed := &Frames{Height: 1}, []Signed{{Key: maker, Orders: []Order{ask}}, {Key: taker, Orders: []Order{bid}}}
		for _, h := range c.frames {
			var body []byte
			for _, tx := range unframed[:h.transactions] {
				body = slices.Concat(body, tx.body(), make([]byte, 32))
			}
			frames.Frames, unframed = append(frames.Frames, frameOf(append(body, make([]byte, 32)...), h.transactions, h.work)), unframed[h.transactions:]
		}
		j := judgeOf(Event{Frames: frames})
		j.posted = []Tx{
			{Number: 0, Height: 1, Route: sequenced, Account: maker, Key: maker, Operations: []Op{{Order: ask, Outcome: "ok"}}},
			{Number: 1, Height: 1, Route: sequenced, Account: taker, Key: taker, Operations: []Op{{Order: bid, Outcome: "cut_short", Trades: c.trades}}},
		}
		if j.judgeReads(); broken(j, "RULE-1") != c.broken || len(j.Unjudged) > 0 {
			t.Errorf("%s: RULE-1 has %+v, and left %v", name, j.Tallies["RULE-1"], j.Unjudged)
		}
	}
}

func TestLostDisksExcuseOnlyWhatNoRemainingDiskHad(t *testing.T) {
	accepted := Event{At: 2, End: 3, Submit: &Submit{LogID: 1, Sent: []Signed{{ID: "never posted"}}, Receipts: []Receipt{{Status: "ACCEPTED", Ticket: 7}}}}
	next := Event{At: 9, End: 9, Next: &Key{}}
	for name, c := range map[string]struct {
		losses []Event
		broken bool
	}{
		"all three go":             {[]Event{{At: 4, Loss: &Mark{}}}, false},
		"the third disk lacks it":  {[]Event{{At: 4, Loss: &Mark{LogID: 1, Ticket: 6}}}, false},
		"the third disk has it":    {[]Event{{At: 4, Loss: &Mark{LogID: 1, Ticket: 7}}}, true},
		"it outlasts a first loss": {[]Event{{At: 4, Loss: &Mark{LogID: 1, Ticket: 7}}, {At: 5, Loss: &Mark{}}}, true},
		"it came after the loss":   {[]Event{{At: 1, Loss: &Mark{}}}, true},
	} {
		j := judgeOf(slices.Concat([]Event{accepted}, c.losses, []Event{next})...)
		j.lost = j.lostTickets()
		if j.judgeReceipts(); broken(j, "POST-2") != c.broken || broken(j, "POST-6") != c.broken {
			t.Errorf("%s: POST-2 has %+v, and POST-6 %+v", name, j.Tallies["POST-2"], j.Tallies["POST-6"])
		}
	}
}

func TestOnlyALossOfDisksExcusesASecondPosting(t *testing.T) {
	sent := Event{At: 2, End: 3, Submit: &Submit{Sent: []Signed{{ID: "twice"}}}}
	for name, c := range map[string]struct {
		loss   Event
		broken bool
	}{
		"a loss between":        {Event{At: 4, Loss: &Mark{Height: 8}}, false},
		"a loss before both":    {Event{At: 1, Loss: &Mark{Height: 2}}, true},
		"a loss after the copy": {Event{At: 4, Loss: &Mark{Height: 9}}, true},
		"no loss":               {Event{}, true},
	} {
		j := judgeOf(sent, c.loss)
		j.posted = []Tx{{Height: 5, ID: "twice", Route: sequenced}, {Number: 1, Height: 9, ID: "twice", Route: sequenced, Effect: "EFFECT_WRONG_SEQUENCE"}}
		if j.judgeOrder(); broken(j, "POST-2") != c.broken {
			t.Errorf("%s: POST-2 has %+v", name, j.Tallies["POST-2"])
		}
	}
}

func TestANodeMayStopOnlyForAFaultOfItsOwnDisk(t *testing.T) {
	for name, c := range map[string]struct {
		node   string
		faults []string
		words  string
		broken bool
	}{
		"a full disk":            {"ledger0", []string{"full"}, "the disk is full", false},
		"another cause":          {"ledger0", []string{"full"}, "consensus stopped", true},
		"a panic":                {"ledger0", []string{"full"}, "panic: no space left", true},
		"room since long":        {"ledger0", []string{"full", "room"}, "the disk is full", true},
		"a damaged file":         {"ledger0", []string{"damage"}, "file is damaged", false},
		"a disk that is new":     {"ledger0", []string{"damage", "wipe"}, "file is damaged", true},
		"damage that is to mend": {"verifier0", []string{"damage"}, "file is damaged", true},
	} {
		var events []Event
		for _, fault := range c.faults {
			events = append(events, Event{Node: c.node, State: &State{Now: fault}})
		}
		j := judgeOf(append(events, Event{At: time.Minute, Node: c.node, State: &State{"exit", c.words}})...)
		if j.judgeNodes(); broken(j, "NODE-6") != c.broken {
			t.Errorf("%s: NODE-6 has %+v", name, j.Tallies["NODE-6"])
		}
	}
}
