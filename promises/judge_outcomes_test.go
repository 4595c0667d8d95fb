package main

import "testing"

func TestOnlyALaterResetExcusesAReceiptThatPostingChanged(t *testing.T) {
	fill := Fill{Price: 5, Lots: 2, TakerBuys: true, MakerAccount: 7, TakerFee: 1}
	cheaper := fill
	cheaper.TakerFee = 0
	for name, c := range map[string]struct {
		outcome string
		fills   []Fill
		reset   Reset
		broken  bool
	}{
		"the same":                 {"ok", []Fill{fill}, Reset{LogID: 1}, false},
		"another outcome":          {"cut_short", []Fill{fill}, Reset{LogID: 1}, true},
		"another fee":              {"ok", []Fill{cheaper}, Reset{LogID: 1}, true},
		"no fill":                  {"ok", nil, Reset{LogID: 1}, true},
		"a reset from its block":   {"ok", nil, Reset{LogID: 1, Height: 10}, true},
		"a reset from a later one": {"ok", nil, Reset{LogID: 1, Height: 11}, false},
		"a reset of another log":   {"ok", nil, Reset{LogID: 2}, false},
	} {
		receipt := Receipt{Status: "ACCEPTED", Outcomes: []string{c.outcome}, Fills: c.fills, AsOf: 10}
		j := judgeOf(Event{At: 1, End: 2, Submit: &Submit{LogID: 1, Sent: []Signed{{ID: "a"}}, Receipts: []Receipt{receipt}}},
			Event{At: 3, End: 3, Provisional: &Provisional{Reset: &c.reset}})
		j.byID["a"] = &Tx{Operations: []Op{{Side: buy, Outcome: "ok", Trades: []Trade{{Price: 5, Lots: 2, Maker: 7, TakerFee: 1}}}}}
		if j.judgeOutcomes(); broken(j, "POST-10") != c.broken {
			t.Errorf("%s: POST-10 has %+v", name, j.Tallies["POST-10"])
		}
	}
}

func TestAResetComesTooLateOnceTheFeedHasGoneFarPastTheBlock(t *testing.T) {
	for asOf, late := range map[Num]bool{22: false, 23: true} { // 10 s and 5 blocks after block 12
		receipts := []Receipt{{Status: "ACCEPTED", Ticket: 1, Outcomes: []string{"expired"}, AsOf: 10}, {Status: "ACCEPTED", Ticket: 2, AsOf: asOf}}
		j := judgeOf(Event{At: 1, End: 2, Submit: &Submit{LogID: 1, Sent: []Signed{{ID: "a"}, {ID: "b"}}, Receipts: receipts}},
			Event{At: 3, End: 3, Provisional: &Provisional{Transactions: []Foreseen{{Ticket: 2}}}},
			Event{At: 4, End: 4, Provisional: &Provisional{Reset: &Reset{LogID: 1, Height: 30}}})
		j.byID["a"] = &Tx{Height: 12, Operations: []Op{{Outcome: "ok"}}}
		if j.judgeOutcomes(); broken(j, "POST-10") != late {
			t.Errorf("as of block %d, POST-10 has %+v", asOf, j.Tallies["POST-10"])
		}
	}
}
